//! Measures WAL appends and store checkpoints on the disk of the temporary directory.
//!
//! Run it with `cargo run --release -p ruvo-storage --example measure`.

use std::error::Error;
use std::time::{Duration, Instant};

use rand::{Rng, RngExt};
use ruvo_storage::{Storage, StorageOptions, WriteBatch};

const APPEND_COUNT: usize = 10_000;
const CHECKPOINT_COUNT: u32 = 250;
const CHUNKS_PER_CHECKPOINT: usize = 4000;
const CHUNK_BYTES: usize = 1000;

fn main() -> Result<(), Box<dyn Error>> {
    let (data_directory, runtime_directory) = (tempfile::tempdir()?, tempfile::tempdir_in("/dev/shm")?);
    let storage = Storage::open(data_directory.path(), runtime_directory.path(), &StorageOptions::default())?;
    storage.activate()?;
    let mut random = rand::rng();

    for record_bytes in [4 << 10, 64 << 10] {
        let record = vec![1; record_bytes];
        let mut durations = Vec::new();
        let start_cpu_time = read_cpu_time();
        for index in 0..APPEND_COUNT {
            let start = Instant::now();
            let position = storage.wal.append(&[&record])?;
            durations.push(start.elapsed());
            if index % 256 == 0 {
                storage.wal.release_before(position)?;
            }
        }
        print_durations(&format!("append of {record_bytes} bytes"), durations, read_cpu_time() - start_cpu_time);
    }

    let mut durations = Vec::new();
    let start_cpu_time = read_cpu_time();
    for checkpoint_index in 0..CHECKPOINT_COUNT {
        let mut batch = WriteBatch::new();
        for _ in 0..CHUNKS_PER_CHECKPOINT {
            let mut chunk = vec![0; CHUNK_BYTES];
            random.fill_bytes(&mut chunk);
            let mailbox_index: u32 = random.random_range(0..1_000_000);
            batch.put([mailbox_index.to_be_bytes(), checkpoint_index.to_be_bytes()].concat(), chunk);
        }
        let start = Instant::now();
        storage.store.commit(batch)?;
        durations.push(start.elapsed());
    }
    let name = format!("commit of {CHUNKS_PER_CHECKPOINT} values of {CHUNK_BYTES} bytes");
    print_durations(&name, durations, read_cpu_time() - start_cpu_time);

    let status = std::fs::read_to_string("/proc/self/status")?;
    println!("{}", status.lines().find(|line| line.starts_with("VmHWM")).ok_or("the kernel reports no VmHWM")?);
    Ok(())
}

fn read_cpu_time() -> Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    Duration::new(time.tv_sec.unsigned_abs(), time.tv_nsec as u32)
}

fn print_durations(name: &str, mut durations: Vec<Duration>, cpu_time: Duration) {
    durations.sort();
    let [p50, p99, max] = [50, 99, 100].map(|percent| durations[(durations.len() - 1) * percent / 100]);
    println!("{name}: p50 {p50:.1?}, p99 {p99:.1?}, max {max:.1?}, CPU {:.1?}", cpu_time / durations.len() as u32);
}
