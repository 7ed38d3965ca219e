//! Prints the median and the highest cost of a node in idle clusters of the given sizes.

use std::alloc::System;

use cap::Cap;
use ruvo_simulator::{IdleCost, measure_idle_costs};

#[global_allocator]
static ALLOCATOR: Cap<System> = Cap::new(System, usize::MAX);

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("| Nodes | Rounds/s | Frames/s | Bytes/s | CPU µs/s | Heap KiB |\n|---|---|---|---|---|---|");
    let columns: [fn(&IdleCost) -> f64; 5] = [
        |cost| cost.rounds_per_s,
        |cost| cost.frames_per_s,
        |cost| cost.bytes_per_s,
        |cost| cost.cpu_us_per_s,
        |cost| cost.heap_bytes as f64 / 1024.0,
    ];
    for argument in std::env::args().skip(1) {
        let costs = measure_idle_costs(argument.parse()?, || ALLOCATOR.allocated())?;
        let cells = columns.map(|get_value| {
            let mut values: Vec<f64> = costs.iter().map(get_value).collect();
            values.sort_by(f64::total_cmp);
            format!("{:.0} / {:.0}", values[values.len() / 2], values[values.len() - 1])
        });
        println!("| {argument} | {} |", cells.join(" | "));
    }
    Ok(())
}
