//! Prints how many of the first N seeds fail, and the first failure. `injected-bugs/run` uses it instead of
//! `ruvo simulate`, because it builds much faster.

fn main() {
    let seed_count = std::env::args().nth(1).and_then(|text| text.parse().ok()).expect("the argument is a seed count");
    let summary = ruvo_simulator::run_seeds(0..seed_count);
    print!("{} of {seed_count} seeds failed", summary.failure_count);
    match summary.failures.first() {
        Some(failure) => println!("; seed {} {}", failure.seed, failure.message.lines().next().unwrap_or_default()),
        None => println!(),
    }
}
