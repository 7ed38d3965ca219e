use super::*;

const TICK: Duration = Duration::from_millis(100);

/// Three nodes that exchange one message in each tick.
struct Cluster {
    nodes: [Fitness; 3],
    now: Instant,
    /// The transit times, by sender and receiver.
    transit_ms: [[u64; 3]; 3],
    uptimes_ms: [u64; 3],
}

impl Cluster {
    fn new() -> Self {
        Self { nodes: Default::default(), now: Instant::now(), transit_ms: [[0; 3]; 3], uptimes_ms: [1 << 20; 3] }
    }

    /// Runs `tick_count` ticks in which each event loop has its delay of `delays_ms`, and returns the shares.
    fn run_ticks(&mut self, tick_count: u32, delays_ms: [f64; 3]) -> [f64; 3] {
        for _ in 0..tick_count {
            let reports = self.nodes.each_ref().map(Fitness::build_report);
            (self.now, self.uptimes_ms) = (self.now + TICK, self.uptimes_ms.map(|uptime_ms| uptime_ms + 100));
            for (index, node) in self.nodes.iter_mut().enumerate() {
                let peers = [1, 2].map(|offset| (index + offset) % 3);
                for peer in peers {
                    let sent_at_ms = self.uptimes_ms[peer] - self.transit_ms[peer][index];
                    node.link_delays.record_message(NodeId(peer as u32), sent_at_ms, self.now);
                }
                let round_time = Duration::from_secs_f64((delays_ms[index] * 100.0).sqrt() / 1e3);
                node.loop_delay.record_round(round_time, self.now);
                node.tick(NodeId(index as u32), None, &peers.map(|peer| reports[peer]), self.now);
            }
        }
        self.nodes.each_ref().map(|node| node.load().share)
    }

    fn withdraw_first_node(&mut self) {
        self.run_ticks(50, [90.0, 1.0, 1.0]);
        assert_eq!(self.nodes[0].reason(), Some(WithdrawalReason::SlowCpu));
    }
}

#[test]
fn uniform_overload_and_small_differences_move_nothing() {
    for delays_ms in [[90.0, 90.0, 90.0], [90.0, 12.0, 25.0], [20.0, 8.0, 8.0], [9.0, 0.1, 0.1]] {
        let mut cluster = Cluster::new();
        cluster.run_ticks(3, delays_ms);
        assert_eq!(cluster.run_ticks(600, delays_ms), [1.0; 3], "{delays_ms:?}");
    }
}

#[test]
fn node_that_ignores_its_delay_keeps_its_load() {
    let mut cluster = Cluster::new();
    cluster.nodes[0].ignores_delay = true;
    assert_eq!(cluster.run_ticks(50, [90.0, 1.0, 1.0]), [1.0; 3]);
    cluster.nodes[0].ignores_delay = false;
    cluster.withdraw_first_node();
}

#[test]
fn load_does_not_return_while_all_nodes_are_overloaded() {
    let mut cluster = Cluster::new();
    cluster.run_ticks(15, [90.0, 1.0, 1.0]);
    let shares = cluster.run_ticks(10, [30.0, 50.0, 50.0]);
    assert!(shares[0] < 0.8, "{shares:?}");
    assert_eq!(cluster.run_ticks(600, [30.0, 50.0, 50.0]), shares);
}

#[test]
fn separate_pauses_move_nothing() {
    let mut cluster = Cluster::new();
    for _ in 0..60 {
        cluster.now += Duration::from_secs(5);
        cluster.nodes[0].loop_delay.record_timer_delay(Duration::from_secs(5), cluster.now);
        assert_eq!(cluster.run_ticks(10, [1.0; 3]), [1.0; 3]);
    }
}

#[test]
fn nodes_that_stall_in_turns_do_not_withdraw() {
    let mut cluster = Cluster::new();
    for turn in 0..120 {
        cluster.run_ticks(15, [0, 1, 2].map(|index| if index == turn % 3 { 80.0 } else { 1.0 }));
        assert_eq!(cluster.nodes.each_ref().map(Fitness::reason), [None; 3]);
    }
}

#[test]
fn share_settles_where_the_node_keeps_up() {
    for (speed, expected_shares) in [(0.5, 0.35..0.62), (0.7, 0.6..0.87), (0.25, 0.15..0.31)] {
        let (mut cluster, mut share, mut shares) = (Cluster::new(), 1.0, Vec::new());
        // A round has a fixed cost of 0.5 ms, and the nodes are 80% busy at first.
        let compute_delay_ms = |load: f64| 0.5 / (1.0 - load).max(0.01);
        for _ in 0..6_000 {
            let peer_delay_ms = compute_delay_ms(0.4 + (1.0 - share) * 0.2);
            share = cluster.run_ticks(1, [compute_delay_ms(0.8 * share / speed), peer_delay_ms, peer_delay_ms])[0];
            shares.push(share);
        }
        assert!(shares[50..].iter().all(|share| expected_shares.contains(share)), "{speed}: {:?}", &shares[..50]);
        assert!(shares[300..].is_sorted(), "the node with a speed of {speed} has relapsed");
    }
}

#[test]
fn stalling_node_without_connections_does_not_return() {
    let mut cluster = Cluster::new();
    cluster.withdraw_first_node();
    for _ in 0..100 {
        cluster.now += Duration::from_secs(2);
        cluster.nodes[0].loop_delay.record_timer_delay(Duration::from_secs(2), cluster.now);
        cluster.nodes[0].tick(NodeId(0), None, &[], cluster.now);
    }
    assert_eq!(cluster.nodes[0].reason(), Some(WithdrawalReason::SlowCpu));
}

#[test]
fn each_relapse_doubles_the_return_delay() {
    let mut cluster = Cluster::new();
    for expected_delay_s in [10, 10, 16, 32, 64, 128, 128] {
        cluster.withdraw_first_node();
        let tick_count = (0..4_000).take_while(|_| cluster.run_ticks(1, [1.0; 3])[0] == 0.0).count();
        assert_eq!(tick_count / 10, expected_delay_s);
    }
    assert!(cluster.run_ticks(190, [1.0; 3])[0] < 1.0 && cluster.nodes[0].avoids_leadership(ShardId(0)));
    assert!(cluster.run_ticks(10, [1.0; 3])[0] == 1.0 && !cluster.nodes[0].avoids_leadership(ShardId(0)));
}

#[test]
fn slowness_after_a_completed_return_is_no_relapse() {
    let mut cluster = Cluster::new();
    for _ in 0..3 {
        cluster.withdraw_first_node();
        assert_eq!(cluster.run_ticks(370, [1.0; 3]), [1.0; 3]);
    }
}

/// Returns the ticks with `delays_ms` until the first node sheds, if it does within a minute.
fn count_ticks_until_shedding(devices: DeviceLoad, delays_ms: [f64; 3]) -> Option<u32> {
    let mut cluster = Cluster::new();
    cluster.nodes[0].devices = devices;
    cluster.run_ticks(100, [delays_ms[1]; 3]);
    (1..=600).find(|_| cluster.run_ticks(1, delays_ms)[0] < 1.0)
}

#[test]
fn limit_follows_the_typical_delay_of_the_peers() {
    let count_ticks = |delays_ms| count_ticks_until_shedding(DeviceLoad::default(), delays_ms);
    assert_eq!(
        [[18.0, 4.0, 4.0], [18.0, 1.0, 1.0], [40.0, 4.0, 4.0]].map(|it| count_ticks(it).is_some()),
        [false, true, true]
    );
}

#[test]
fn node_with_more_devices_tolerates_a_small_excess_for_longer() {
    let count_ticks = |device_count, delay_ms| {
        count_ticks_until_shedding(DeviceLoad { device_count, ..DeviceLoad::default() }, [delay_ms, 1.0, 1.0]).unwrap()
    };
    assert_eq!([count_ticks(500, 30.0), count_ticks(10_000, 30.0), count_ticks(10_000, 90.0)], [3, 9, 3]);
}

#[test]
fn nearly_idle_node_sheds_only_for_a_long_and_lasting_delay() {
    let devices = DeviceLoad { is_nearly_idle: true, ..DeviceLoad::default() };
    assert_eq!([18.0, 90.0].map(|it| count_ticks_until_shedding(devices, [it, 1.0, 1.0])), [None, Some(10)]);
}

#[test]
fn share_waits_for_the_moves_that_it_has_caused() {
    let mut cluster = Cluster::new();
    let shares = cluster.run_ticks(5, [50.0, 1.0, 1.0]);
    cluster.nodes[0].devices.has_pending_moves = true;
    assert!(shares[0] < 1.0 && cluster.run_ticks(50, [50.0, 1.0, 1.0]) == shares, "{shares:?}");
}

#[test]
fn delay_on_all_links_of_a_node_degrades_only_that_node() {
    for links in [[(0, 1), (0, 2)], [(1, 0), (2, 0)]] {
        let mut cluster = Cluster::new();
        cluster.run_ticks(10, [1.0; 3]);
        links.into_iter().for_each(|(sender, receiver)| cluster.transit_ms[sender][receiver] = 60);
        assert_eq!(cluster.run_ticks(30, [1.0; 3])[1..], [1.0; 2]);
        assert_eq!(cluster.nodes[0].load().degradation_reason, Some(WithdrawalReason::SlowNetwork));
    }
}

#[test]
fn node_withdraws_if_its_links_stay_full_without_its_load() {
    for (transit_ms, expected_reason) in [(60, None), (90, Some(WithdrawalReason::SlowNetwork))] {
        let mut cluster = Cluster::new();
        cluster.run_ticks(10, [1.0; 3]);
        cluster.transit_ms = [[transit_ms, 0, 0]; 3];
        cluster.run_ticks(50, [1.0; 3]);
        assert_eq!(cluster.nodes[0].reason(), expected_reason);
    }
}

#[test]
fn node_with_slow_links_withdraws_once_a_transfer_fails() {
    let mut cluster = Cluster::new();
    cluster.nodes[0].record_failed_transfer();
    cluster.run_ticks(1, [1.0; 3]);
    cluster.transit_ms = [[60, 0, 0]; 3];
    assert!((0.01..0.9).contains(&cluster.run_ticks(9, [1.0; 3])[0]));
    cluster.nodes[0].record_failed_transfer();
    assert_eq!(cluster.run_ticks(1, [1.0; 3]), [0.0, 1.0, 1.0]);
}

#[test]
fn distance_one_slow_link_and_a_restart_move_nothing() {
    let mut cluster = Cluster::new();
    cluster.transit_ms = [[0, 75, 40], [75, 0, 1], [40, 1, 0]];
    assert_eq!(cluster.run_ticks(400, [1.0; 3]), [1.0; 3]);
    (cluster.transit_ms[0][1], cluster.transit_ms[1][0]) = (500, 500);
    assert_eq!(cluster.run_ticks(400, [1.0; 3]), [1.0; 3]);
    cluster.uptimes_ms[0] = 1_000;
    assert_eq!(cluster.run_ticks(400, [1.0; 3]), [1.0; 3]);
}

#[test]
fn peer_of_version_0_2_0_takes_no_shed_load() {
    let (mut node, mut now) = (Fitness::default(), Instant::now());
    for _ in 0..100 {
        now += TICK;
        node.loop_delay.record_round(TICK, now);
        node.tick(NodeId(0), None, &[FitnessReport::default(); 2], now);
    }
    assert_eq!(node.load().share, 1.0);
}

#[test]
fn hung_disk_and_long_stalls_withdraw_beside_busy_peers_and_those_of_version_0_2_0() {
    let busy_report = FitnessReport { delay_ms: 25, load_state: Some(LoadState::Busy.into()), ..Default::default() };
    for report in [busy_report, FitnessReport::default()] {
        for reason in [WithdrawalReason::SlowDisk, WithdrawalReason::SlowCpu] {
            let (mut node, start, mut now) = (Fitness::default(), Instant::now(), Instant::now());
            while node.reason().is_none() {
                assert!(now < start + Duration::from_secs(4), "{reason} beside {report:?}");
                let stall = if reason == WithdrawalReason::SlowCpu { 3 * TICK } else { Duration::ZERO };
                now += TICK + stall;
                node.loop_delay.record_timer_delay(stall, now);
                let latency = LatencyBounds { min: now - start, max: now - start };
                let disk = stall.is_zero().then_some(DiskSample { latency, is_blocking: false });
                node.tick(NodeId(0), disk, &[report; 2], now);
            }
            assert_eq!(node.reason(), Some(reason));
        }
    }
}

#[test]
fn node_with_full_links_sheds_nothing_to_peers_whose_links_were_just_full() {
    let mut cluster = Cluster::new();
    cluster.run_ticks(5, [1.0; 3]);
    for _ in 0..6 {
        cluster.transit_ms = [[90; 3]; 3];
        cluster.run_ticks(1, [1.0; 3]);
        cluster.transit_ms = [[90, 0, 0]; 3];
        assert_eq!(cluster.run_ticks(9, [1.0; 3]), [1.0; 3]);
    }
    assert!(cluster.run_ticks(90, [1.0; 3])[0] < 0.5);
}

#[test]
fn withdrawal_waits_longer_where_devices_have_little_traffic() {
    let count_ticks = |payback_s| {
        let mut cluster = Cluster::new();
        cluster.nodes[0].devices.payback_time = Duration::from_secs(payback_s);
        (1..600).find(|_| cluster.run_ticks(1, [40.0, 1.0, 1.0])[0] == 0.0).unwrap() / 10
    };
    assert_eq!([0, 120].map(count_ticks), [2, 7]);
}

#[test]
fn degraded_node_beside_jittery_peers_keeps_its_load_below_the_usual_limit() {
    let mut cluster = Cluster::new();
    cluster.run_ticks(100, [4.0; 3]);
    let share = cluster.run_ticks(8, [60.0, 4.0, 4.0])[0];
    assert!(share < 0.9, "{share}");
    assert_eq!(cluster.run_ticks(300, [22.0, 4.0, 4.0])[0], share);
    assert_eq!(cluster.run_ticks(300, [12.0, 4.0, 4.0])[0], 1.0);
}

#[test]
fn node_that_has_recovered_leads_again_soon_beside_a_slow_leader() {
    for (leader_count, avoids_leadership) in [(0, true), (3, false)] {
        let mut cluster = Cluster::new();
        cluster.withdraw_first_node();
        cluster.nodes[1].devices.leader_count = leader_count;
        cluster.run_ticks(30, [1.0, 30.0, 12.0]);
        assert_eq!(cluster.nodes[0].avoids_leadership(ShardId(0)), avoids_leadership);
    }
}

#[test]
fn degraded_node_hands_over_one_leadership_at_a_time_while_it_is_slow() {
    let mut cluster = Cluster::new();
    cluster.run_ticks(6, [50.0, 1.0, 1.0]);
    assert!(cluster.nodes[0].permits_handover(NodeId(1)));
    cluster.nodes[0].record_handover(NodeId(1));
    assert!(!cluster.nodes[0].permits_handover(NodeId(2)));
    cluster.run_ticks(3, [50.0, 1.0, 1.0]);
    assert!(cluster.nodes[0].permits_handover(NodeId(2)));
    cluster.run_ticks(10, [6.0, 1.0, 1.0]);
    assert!(cluster.nodes[0].avoids_leadership(ShardId(0)) && !cluster.nodes[0].permits_handover(NodeId(2)));
}

#[test]
fn node_whose_sends_wait_sheds_below_the_limit_for_jitter_and_takes_nothing_back() {
    let mut cluster = Cluster::new();
    cluster.run_ticks(100, [4.0; 3]);
    assert_eq!(cluster.run_ticks(100, [25.0, 4.0, 4.0])[0], 1.0);
    cluster.nodes[0].devices.send_wait = Duration::from_secs(1);
    let share = cluster.run_ticks(10, [25.0, 4.0, 4.0])[0];
    assert!(share < 0.9, "{share}");
    assert_eq!(cluster.run_ticks(300, [8.0, 4.0, 4.0])[0], share);
}

#[test]
fn disk_sheds_load_from_20_ms_on_a_node_with_devices() {
    for (latency_ms, peer_latency_ms, device_count, is_shed) in
        [(30, 2, 5, true), (30, 2, 0, false), (15, 1, 5, false), (30, 5, 5, false)]
    {
        let (mut node, mut now) = (Fitness::default(), Instant::now());
        node.devices.is_nearly_idle = true;
        node.devices.device_count = device_count;
        let load_state = Some(LoadState::Spare.into());
        let report = FitnessReport { disk_delay_ms: peer_latency_ms, load_state, ..Default::default() };
        for tick in 0..300 {
            now += TICK;
            // Only the first appends have traffic, and none overlaps a round.
            let latency = LatencyBounds { min: Duration::ZERO, max: Duration::from_millis(latency_ms) };
            let disk = (tick < 8 || node.suspects_disk()).then_some(DiskSample { latency, is_blocking: false });
            node.tick(NodeId(0), disk, &[report; 2], now);
        }
        assert_eq!(node.reason(), is_shed.then_some(WithdrawalReason::SlowDisk), "{latency_ms} ms");
    }
}

#[test]
fn restart_that_the_uptime_conceals_is_no_delay_after_the_new_connection() {
    for (is_reset, expected_reason) in [(false, Some(WithdrawalReason::SlowNetwork)), (true, None)] {
        let mut cluster = Cluster::new();
        cluster.run_ticks(10, [1.0; 3]);
        cluster.now += Duration::from_millis(1_100);
        cluster.uptimes_ms[1..].iter_mut().for_each(|uptime_ms| *uptime_ms += 1_100);
        if is_reset {
            cluster.nodes[1..].iter_mut().for_each(|node| node.link_delays.reset_link(NodeId(0)));
        }
        cluster.run_ticks(30, [1.0; 3]);
        assert_eq!(cluster.nodes[0].reason(), expected_reason);
    }
}
