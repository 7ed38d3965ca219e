use super::*;
use crate::workload::tests::read_workload_text;

const GENERATOR_COUNT: u32 = 7;

/// Returns the events of all generators, in time order.
fn generate_all_events(workload: &Workload, population: &Population, phase: &Phase) -> Vec<Event> {
    let create_schedule = |index| Schedule::new(workload, population, Partition { index, count: GENERATOR_COUNT });
    let mut events: Vec<_> =
        (0..GENERATOR_COUNT).flat_map(|index| create_schedule(index).generate_phase(phase).unwrap()).collect();
    events.sort_by_key(|event| event.time_us);
    events
}

fn generate_events(workload_text: &str, rate: &[(f64, f64)]) -> (Population, Vec<Event>) {
    let workload: Workload = workload_text.parse().unwrap();
    let population = Population::new(&workload);
    let plan = TrafficPlan { rate: rate.to_vec(), warmup_s: 0.0, duration_s: workload.duration_s, has_events: true };
    let events = generate_all_events(&workload, &population, &Phase::Traffic(plan));
    (population, events)
}

fn list_sends(events: &[Event]) -> impl Iterator<Item = (&Event, Audience)> {
    super::list_sends(events).map(|(event, operation)| (event, operation.audience))
}

#[test]
fn mean_fan_out_is_about_eight() {
    for name in ["reference", "peer"] {
        let (population, events) = generate_events(&read_workload_text(name), &[(0.0, 5_000.0)]);
        let fan_outs: Vec<_> = list_sends(&events)
            .map(|(event, audience)| audience.list_recipients(&population, event.device).count() as u32)
            .collect();
        let mean_fan_out = f64::from(fan_outs.iter().sum::<u32>()) / fan_outs.len() as f64;
        println!("{name}: {mean_fan_out}");
        assert!((7.6..8.3).contains(&mean_fan_out), "{name} has mean_fan_out {mean_fan_out}");
        assert!(!fan_outs.contains(&0));
    }
}

#[test]
fn equal_seeds_give_equal_schedules() {
    let text = read_workload_text("smoke");
    let generate = |text: &str| generate_events(text, &[(0.0, 300.0)]).1;
    assert_eq!(generate(&text), generate(&text));
    assert_ne!(generate(&text), generate(&text.replace("seed = 2", "seed = 3")));
}

#[test]
fn arrivals_follow_the_rate_steps() {
    let (_, events) = generate_events(&read_workload_text("smoke"), &[(0.0, 2_000.0), (5.0, 0.0), (10.0, 8_000.0)]);
    let mut counts = [0_u32; 3];
    list_sends(&events).for_each(|(event, _)| counts[event.time_us as usize / 5_000_000] += 1);
    assert!(counts[0].abs_diff(10_000) < 400 && counts[1] == 0 && counts[2].abs_diff(40_000) < 800, "{counts:?}");
}

#[test]
fn only_online_devices_send_during_a_storm() {
    let (population, events) = generate_events(&read_workload_text("storm"), &[(0.0, 1_000.0)]);
    let mut presence: Vec<_> =
        (0..population.device_count()).map(|device| population.is_initially_online(device)).collect();
    let (mut online_count, mut min_online_count) = (60_000, 60_000);
    for event in events {
        let is_online = &mut presence[event.device as usize];
        assert_eq!(*is_online, event.action != Action::Connect, "{event:?}");
        match event.action {
            Action::Connect => (*is_online, online_count) = (true, online_count + 1),
            Action::Disconnect => (*is_online, online_count) = (false, online_count - 1),
            Action::Send(_) => {}
        }
        min_online_count = min_online_count.min(online_count);
    }
    // A third of 60,000 leave, with a standard deviation of 115. Churn then replaces 660 of them with online devices.
    assert!((39_800..40_600).contains(&min_online_count), "min_online_count is {min_online_count}");
    assert_eq!(online_count, 61_020);
}

#[test]
fn presence_continues_across_phases_and_determines_the_awaited_envelopes() {
    let entry = "[[disconnect]]\nat_s = 1\ndevice_fraction = 0.5\nduration_s = 2\nreturn_window_s = 9";
    for offline_fraction in ["0", "0.40"] {
        let text = read_workload_text("smoke").replace("per_s = 10", "per_s = 100").replace("0.40", offline_fraction);
        let workload: Workload = (text + entry).parse().unwrap();
        let population = Population::new(&workload);
        let mut schedule = Schedule::new(&workload, &population, Partition { index: 0, count: 1 });
        let plan = TrafficPlan { rate: vec![(0.0, 300.0)], warmup_s: 1.0, duration_s: 9.0, has_events: true };
        let mut presence: Vec<_> =
            (0..population.device_count()).map(|device| population.is_initially_online(device)).collect();
        for phase in [Phase::Traffic(plan.clone()), Phase::Upload, Phase::Preload, Phase::Traffic(plan)] {
            let events = schedule.generate_phase(&phase).unwrap();
            assert!(events.is_sorted_by_key(|event| event.time_us));
            let mut awaited_counts = vec![0; presence.len()];
            for event in &events {
                let index = event.device as usize;
                assert_eq!(presence[index], event.action != Action::Connect, "{event:?}");
                match event.action {
                    Action::Send(operation) => (operation.audience.list_recipients(&population, event.device))
                        .for_each(|(_, device)| {
                            awaited_counts[device as usize] += u64::from(presence[device as usize])
                        }),
                    action => (presence[index], awaited_counts[index]) = (action == Action::Connect, 0),
                }
            }
            assert_eq!(
                schedule.count_envelopes(&events, &BTreeSet::new()).awaited_counts,
                [awaited_counts.iter().sum::<u64>()]
            );
        }
    }
}

#[test]
fn one_of_a_thousand_generators_has_its_share_of_the_rate() {
    let workload = Workload::parse_scaled(&read_workload_text("reference"), 100).unwrap();
    let population = Population::new(&workload);
    let plan = TrafficPlan { rate: vec![(0.0, 150_000.0)], warmup_s: 0.0, duration_s: 60.0, has_events: true };
    let mut schedule = Schedule::new(&workload, &population, Partition { index: 999, count: 1_000 });
    let send_count = list_sends(&schedule.generate_phase(&Phase::Traffic(plan)).unwrap()).count();
    assert!(population.device_count() == 10_000_000 && send_count.abs_diff(9_000) < 900, "send_count is {send_count}");
}

#[test]
fn hot_accounts_have_their_shares() {
    let entry =
        "[[hot_account]]\naccount_count = 2\ndevices_per_account = 3\ninbound_share = 0.2\noutbound_share = 0.1";
    let (population, events) = generate_events(&(read_workload_text("peer") + entry), &[(0.0, 1_000.0)]);
    let (inbound, outbound): (Vec<_>, Vec<_>) = list_sends(&events)
        .filter(|(_, audience)| matches!(audience, Audience::HotPair(_)))
        .partition(|(event, _)| population.ordinary_accounts.contains(&population.find_account(event.device)));
    assert!(inbound.len().abs_diff(4_000) < 300 && outbound.len().abs_diff(2_000) < 200);
}

#[test]
fn preload_gives_each_backlog_device_its_operation_count() {
    let entry = "[[backlog]]\ndevice_count = 70\noperation_count = 33\nreturn_at_s = 1";
    let workload: Workload = (read_workload_text("smoke") + entry).parse().unwrap();
    let population = Population::new(&workload);
    let events = generate_all_events(&workload, &population, &Phase::Preload);
    let mut counts = vec![0; population.account_count() as usize];
    for (event, audience) in list_sends(&events) {
        audience.list_accounts(&population, event.device).for_each(|account| counts[account as usize] += 1);
    }
    assert_eq!(counts, [vec![0; 300], vec![5_000; 2], vec![33; 70]].concat());
}
