use super::*;
use crate::workload::tests::read_workload_text;

fn generate_events(workload_text: &str, rate: &[(f64, f64)]) -> (Population, Vec<Event>) {
    let workload: Workload = workload_text.parse().unwrap();
    let population = Population::new(&workload).unwrap();
    let plan = TrafficPlan { rate: rate.to_vec(), warmup_s: 0.0, duration_s: workload.duration_s, has_events: true };
    let mut events = Vec::new();
    Schedule::new(&workload, &population).generate_phase(&Phase::Traffic(plan), |event| events.push(event));
    (population, events)
}

fn list_sends(events: &[Event]) -> impl Iterator<Item = (&Event, Audience)> {
    events.iter().filter_map(|event| match event.action {
        Action::Send(operation) => Some((event, operation.audience)),
        _ => None,
    })
}

#[test]
fn mean_fan_out_is_about_eight() {
    for name in ["reference", "peer"] {
        let (population, events) = generate_events(&read_workload_text(name), &[(0.0, 5_000.0)]);
        let fan_outs: Vec<_> =
            list_sends(&events).map(|(event, audience)| audience.count_envelopes(&population, event.device)).collect();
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
    assert!(events.is_sorted_by_key(|event| event.time_us));
    let mut presence = population.initial_presence.clone();
    let (mut online_count, mut min_online_count) = (60_000, 60_000);
    for event in events {
        let is_online = &mut presence[event.device as usize];
        assert_eq!(*is_online, !matches!(event.action, Action::Connect(_)), "{event:?}");
        match event.action {
            Action::Connect(_) => (*is_online, online_count) = (true, online_count + 1),
            Action::Disconnect => (*is_online, online_count) = (false, online_count - 1),
            Action::Send(_) => {}
        }
        min_online_count = min_online_count.min(online_count);
    }
    assert_eq!((min_online_count, online_count), (40_199, 61_020));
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
    let population = Population::new(&workload).unwrap();
    let mut events = Vec::new();
    Schedule::new(&workload, &population).generate_phase(&Phase::Preload, |event| events.push(event));
    let mut counts = vec![0; population.account_count() as usize];
    for (event, audience) in list_sends(&events) {
        audience.list_accounts(&population, event.device).for_each(|account| counts[account as usize] += 1);
    }
    assert_eq!(counts, [vec![0; 300], vec![5_000; 2], vec![33; 70]].concat());
}
