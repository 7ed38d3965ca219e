//! Measures how long messages queue on the links to and from this node.
//!
//! A message's transit time includes the offset between two clocks. Its excess over the link's least recent transit time
//! does not, and excludes the distance too. A delay is this node's own only if all of its links have it.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use ruvo_protocol::NodeId;

/// The least transit time is that of the current period of this length and of the previous one.
const BASELINE_PERIOD: Duration = Duration::from_secs(15);
/// A link's delay is forgotten after this long without a message.
const MAX_SAMPLE_AGE: Duration = Duration::from_millis(500);
/// The least transit time is forgotten after this long without a message, in which the peer may have restarted.
const MAX_SILENCE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct LinkDelays {
    links: BTreeMap<NodeId, Link>,
    /// The origin of the arrival times.
    origin: Option<Instant>,
    period_start: Option<Instant>,
}

#[derive(Default)]
struct Link {
    /// Of the last message.
    uptime_ms: u64,
    arrival_ms: i64,
    /// In the previous period and in the current one.
    min_transit_ms: [Option<i64>; 2],
    /// Of the messages since the last tick.
    total_excess_ms: u64,
    message_count: u64,
    /// The mean excess of the last tick that had messages, and its time.
    delay: Option<(Duration, Instant)>,
}

impl LinkDelays {
    /// Records the arrival of a message that `node` sent at its `uptime_ms`.
    pub fn record_message(&mut self, node: NodeId, uptime_ms: u64, now: Instant) {
        let arrival_ms = (now - *self.origin.get_or_insert(now)).as_millis() as i64;
        let (link, transit_ms) = (self.links.entry(node).or_default(), arrival_ms.wrapping_sub_unsigned(uptime_ms));
        if uptime_ms < link.uptime_ms || arrival_ms > link.arrival_ms + MAX_SILENCE.as_millis() as i64 {
            *link = Link::default();
        }
        (link.uptime_ms, link.arrival_ms) = (uptime_ms, arrival_ms);
        link.min_transit_ms[1] = Some(link.min_transit_ms[1].unwrap_or(transit_ms).min(transit_ms));
        let min_transit_ms = link.min_transit_ms.into_iter().flatten().fold(transit_ms, i64::min);
        link.total_excess_ms = link.total_excess_ms.saturating_add(transit_ms.abs_diff(min_transit_ms));
        link.message_count += 1;
    }

    /// Forgets the transit times from `node`, which has a new connection. If it has restarted, its uptime has another origin,
    /// although the first message may have a higher one than the last message of a short-lived process.
    pub fn reset_link(&mut self, node: NodeId) {
        self.links.remove(&node);
    }

    /// Returns the delay that all inbound links have, or that most peers report in `outbound_delays` if that is greater.
    pub(super) fn take_sample(&mut self, outbound_delays: impl Iterator<Item = Duration>, now: Instant) -> Duration {
        let is_new_period = self.period_start.is_none_or(|start| now >= start + BASELINE_PERIOD);
        self.period_start = if is_new_period { Some(now) } else { self.period_start };
        self.links.retain(|_, link| {
            let total_excess = Duration::from_millis(std::mem::take(&mut link.total_excess_ms));
            link.delay = match std::mem::take(&mut link.message_count) {
                0 => link.delay.filter(|&(_, sampled_at)| now < sampled_at + MAX_SAMPLE_AGE),
                message_count => Some((total_excess.div_f64(message_count as f64), now)),
            };
            if is_new_period {
                link.min_transit_ms = [link.min_transit_ms[1], None];
            }
            link.min_transit_ms != [None; 2]
        });
        // A single link does not show which of its ends is slow.
        let inbound_delays = Vec::from_iter(self.list_delays().map(|(_, delay)| delay));
        let inbound_delay = inbound_delays.iter().min().filter(|_| inbound_delays.len() > 1);
        let mut outbound_delays = Vec::from_iter(outbound_delays);
        outbound_delays.sort_unstable();
        let outbound_delay = (outbound_delays.len() > 1).then(|| &outbound_delays[(outbound_delays.len() - 1) / 2]);
        inbound_delay.max(outbound_delay).copied().unwrap_or_default()
    }

    /// Returns the peer whose messages are late the most, and by how much more than those of the most punctual one.
    pub(super) fn find_latest_peer(&self) -> Option<(NodeId, Duration)> {
        let min_delay = self.list_delays().map(|(_, delay)| delay).min()?;
        self.list_delays().max_by_key(|&(_, delay)| delay).map(|(node, delay)| (node, delay - min_delay))
    }

    fn list_delays(&self) -> impl Iterator<Item = (NodeId, Duration)> {
        self.links.iter().filter_map(|(&node, link)| Some((node, link.delay?.0)))
    }
}
