//! The count of the disk space that a shard's checkpoints need.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use ruvo_protocol::limits::compute_credit_bytes;

use super::*;

#[test]
fn count_covers_each_untrimmed_copy_and_ends_with_the_last_trim() {
    let accounts = [1, 2, 3].map(TestAccount::new);
    let [sender, recipients @ ..] = accounts.each_ref();
    for seed in 0..100 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut fixture = TestShard::new_chunked(HashRange::FULL, &accounts.each_ref());
        let (mut sizes, mut trimmed_counts) = (Vec::new(), [0; 2]);
        let (mut stored_count, mut captured_count, mut write) = (0, None, None);
        for _ in 0..100 {
            let index = random.random_range(0..2);
            match random.random_range(0..8) {
                0..4 => {
                    let body = vec![0; random.random_range(0..2_000)];
                    sizes.push(compute_credit_bytes(&body, &[]));
                    fixture.apply(sender.build_send(sizes.len() as u64, &recipients, body));
                }
                4..7 => {
                    let count = random.random_range(0..=sizes.len());
                    trimmed_counts[index] = count.max(trimmed_counts[index]);
                    fixture.apply(recipients[index].build_trim(count as u64));
                }
                _ if captured_count.is_none() => {
                    captured_count = Some(sizes.len());
                    fixture.shard.begin_checkpoint();
                }
                _ if write.is_none() => write = fixture.shard.prepare_checkpoint_write(1),
                _ => {
                    fixture.commit(write.take().unwrap());
                    fixture.shard.complete_checkpoint();
                    stored_count = captured_count.take().unwrap();
                }
            }
            let sum_copies = |start: usize, end: usize| -> u64 {
                trimmed_counts.iter().flat_map(|&count| &sizes[count.clamp(start, end)..end]).sum()
            };
            let (counted, boundary) = (fixture.shard.get_unstored_bytes(), captured_count.unwrap_or(stored_count));
            assert!(counted.captured >= sum_copies(stored_count, boundary), "seed {seed}");
            assert!(counted.recent >= sum_copies(boundary, sizes.len()), "seed {seed}");
        }
        recipients.iter().for_each(|recipient| drop(fixture.apply(recipient.build_trim(sizes.len() as u64))));
        assert_eq!(fixture.shard.get_unstored_bytes().recent, 0, "seed {seed}");
    }
}

#[test]
fn trims_shrink_a_checkpoint_that_has_begun() {
    let (sender, recipient) = (TestAccount::new(1), TestAccount::new(2));
    let mut fixture = TestShard::new_chunked(HashRange::FULL, &[&sender, &recipient]);
    (1..=4).for_each(|sequence| drop(fixture.apply(sender.build_send(sequence, &[&recipient], "body"))));
    fixture.shard.begin_checkpoint();
    for (sequence, remaining_count) in [(0, 4), (3, 1), (4, 0)] {
        fixture.apply(recipient.build_trim(sequence));
        assert_eq!(fixture.shard.get_unstored_bytes().captured, remaining_count * compute_credit_bytes(b"body", &[]));
    }
}
