//! Limits the rate at which a node's devices open standby connections. See `journal/standby-connections.md`.

use std::time::{Duration, Instant};

use rand::RngExt;

/// The interval after ordinary logins: 125 per second, or 4% of a core.
const PROMPT_INTERVAL: Duration = Duration::from_millis(8);
/// A login that would wait longer is part of a storm, and is deferred, so that it does not delay later logins.
const MAX_PROMPT_DELAY: Duration = Duration::from_secs(1);
/// The interval after storms and takeovers, in which the cluster has less capacity to spare.
const DEFERRED_INTERVAL: Duration = Duration::from_millis(20);
/// Further offers get a random delay below this.
const MAX_DEFERRED_DELAY: Duration = Duration::from_secs(300);

/// When the device of the next offer of each kind may connect.
pub struct OfferSchedule {
    next_prompt_at: Instant,
    next_deferred_at: Instant,
    connection_weight: u32,
}

impl OfferSchedule {
    pub fn new(connection_weight: u32, now: Instant) -> Self {
        Self { next_prompt_at: now, next_deferred_at: now, connection_weight }
    }

    /// Returns the delay of an offer that its device will accept.
    pub fn reserve_delay(&mut self, is_takeover: bool, now: Instant, rng: &mut impl RngExt) -> Duration {
        let delay = self.next_prompt_at.saturating_duration_since(now);
        if !is_takeover && delay < MAX_PROMPT_DELAY {
            self.next_prompt_at = now + delay + PROMPT_INTERVAL * self.connection_weight;
            return delay;
        }
        let delay = self.next_deferred_at.saturating_duration_since(now);
        if delay >= MAX_DEFERRED_DELAY {
            return rng.random_range(Duration::ZERO..MAX_DEFERRED_DELAY);
        }
        self.next_deferred_at = now + delay + DEFERRED_INTERVAL * self.connection_weight;
        delay
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn storm_is_spread_and_does_not_delay_later_logins() {
        let (now, mut rng) = (Instant::now(), rand_chacha::ChaCha12Rng::seed_from_u64(1));
        let mut schedule = OfferSchedule::new(1, now);
        let mut counts_by_second = [0; MAX_DEFERRED_DELAY.as_secs() as usize];
        for _ in 0..60_000 {
            counts_by_second[schedule.reserve_delay(false, now, &mut rng).as_secs() as usize] += 1;
        }
        assert!(counts_by_second.iter().all(|count| (100..400).contains(count)), "{counts_by_second:?}");
        assert_eq!(schedule.reserve_delay(false, now + MAX_PROMPT_DELAY, &mut rng), Duration::ZERO);
        assert!(schedule.reserve_delay(true, now + MAX_PROMPT_DELAY, &mut rng) > MAX_PROMPT_DELAY);
    }
}
