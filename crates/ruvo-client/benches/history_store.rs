//! Measures the merge engine on SQLite with durable commits, on one thread and without encryption.
//!
//! `cargo bench -p ruvo-client --bench history_store -- [OPERATION_COUNT] [BATCH_SIZE]`

use std::collections::VecDeque;
use std::error::Error;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use ruvo_client::history_store::SqliteHistoryStore;
use ruvo_client::store::{Durability, Store};
use ruvo_history::testing::TestDevice;
use ruvo_history::{
    Change, Content, ConversationId, Direction, Draft, History, MembershipCache, Operation, OperationId, SyncFilter,
    SyncRequest,
};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const SENDER_COUNT: usize = 200;
const GROUP_COUNT: usize = 50;
const SENDERS_PER_GROUP: usize = 20;
/// The latest messages, among which edits and deletes choose their target.
const TARGET_COUNT: usize = 20_000;

/// Produces the operations that account 0 receives: 75% messages of 200 bytes, 15% edits, 5% deletes and 5% attempts
/// of its other device to mark a group as read. A third of the messages are from one sender in one group.
struct Traffic {
    /// The first is the receiving account's other device.
    devices: Vec<TestDevice>,
    groups: Vec<ConversationId>,
    targets: VecDeque<(usize, ConversationId, OperationId)>,
    operations: Vec<Bytes>,
    time_ms: u64,
    rng: StdRng,
}

impl Traffic {
    fn new() -> Self {
        let mut devices: Vec<_> = (0..=SENDER_COUNT).map(|number| TestDevice::new(number as u32, 1)).collect();
        let (mut groups, mut operations) = (Vec::new(), Vec::new());
        for group_index in 0..GROUP_COUNT {
            let senders = (0..SENDERS_PER_GROUP).map(|member_index| select_sender(group_index, member_index));
            let members = senders.clone().map(|index| devices[index].account_id()).collect();
            let (conversation_id, creation) = devices[0].publish_draft(Draft::CreateGroup { members }, 1);
            senders.for_each(|index| drop(devices[index].receive(&creation)));
            groups.push(conversation_id);
            operations.extend(creation.iter().map(Operation::encode));
        }
        Self { devices, groups, targets: VecDeque::new(), operations, time_ms: 1 << 40, rng: StdRng::seed_from_u64(1) }
    }

    fn generate_batch(&mut self, operation_count: usize) -> Result<Vec<Bytes>> {
        while self.operations.len() < operation_count {
            self.time_ms += 1;
            let (sender, conversation_id, change) = self.draw_change();
            let is_message = matches!(change, Change::Send(_));
            let Ok(created) = self.devices[sender].create(Draft::Change { conversation_id, change }, self.time_ms)
            else {
                continue;
            };
            if is_message {
                self.targets.truncate(TARGET_COUNT - 1);
                self.targets.push_front((sender, conversation_id, created.operation_id));
            }
            for handle in created.handles {
                let operation = self.devices[sender].open_history().seal(handle, self.time_ms, |_| [0; 64])?.operation;
                self.devices[0].receive([&operation]);
                self.operations.push(operation.encode());
            }
        }
        Ok(std::mem::take(&mut self.operations))
    }

    fn draw_change(&mut self) -> (usize, ConversationId, Change) {
        let content = Content::from_text("x".repeat(200));
        let target = self.targets.get(self.rng.random_range(0..self.targets.len().max(1))).copied();
        let (group_index, member_index) = match self.rng.random_ratio(1, 3) {
            true => (0, 0),
            false => (self.rng.random_range(0..GROUP_COUNT), self.rng.random_range(0..SENDERS_PER_GROUP)),
        };
        match (self.rng.random_range(0..100), target) {
            (0..15, Some((sender, id, message_id))) => (sender, id, Change::Edit { message_id, content }),
            (15..20, Some((sender, id, message_id))) => (sender, id, Change::Delete { message_id }),
            (20..25, _) => (0, self.groups[group_index], Change::MarkRead),
            _ => (select_sender(group_index, member_index), self.groups[group_index], Change::Send(content)),
        }
    }
}

fn select_sender(group_index: usize, member_index: usize) -> usize {
    1 + (group_index * 7 + member_index) % SENDER_COUNT
}

fn read_cpu_time() -> Result<Duration> {
    Ok(rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime).try_into()?)
}

/// Runs `work` in a transaction, and returns its result and its duration, including the commit.
fn run_transaction<T>(
    store: &Store,
    cache: &mut MembershipCache,
    work: impl FnOnce(&mut History<'_>) -> Result<T>,
) -> Result<(T, Duration)> {
    let local_device = TestDevice::new(0, 2).local_device;
    let start = Instant::now();
    store.begin(Durability::Immediate)?;
    let result = work(&mut History::new(&mut SqliteHistoryStore::new(store), cache, local_device))?;
    store.commit()?;
    Ok((result, start.elapsed()))
}

fn main() -> Result<()> {
    let mut arguments = std::env::args().skip(1).filter(|argument| argument != "--bench").map(|text| text.parse());
    let operation_count: usize = arguments.next().unwrap_or(Ok(300_000))?;
    let batch_size: usize = arguments.next().unwrap_or(Ok(4_096))?;
    let directory = tempfile::tempdir()?;
    let account_id = TestDevice::derive_account_id(0);
    let mut traffic = Traffic::new();
    let batches: Vec<_> = (0..operation_count)
        .step_by(batch_size)
        .map(|first| traffic.generate_batch(batch_size.min(operation_count - first)))
        .collect::<Result<_>>()?;

    let store = Store::create_or_open(directory.path(), Duration::ZERO)?;
    let cache = &mut MembershipCache::default();
    let (start, mut decode_time, mut apply_time) = (Instant::now(), Duration::ZERO, Duration::ZERO);
    let start_cpu_time = read_cpu_time()?;
    for batch in batches {
        let decode_start = Instant::now();
        let operations =
            batch.into_iter().map(|bytes| Operation::decode(bytes)?.authenticate(account_id, account_id, |_| None));
        let operations = operations.collect::<std::result::Result<Vec<_>, _>>()?;
        decode_time += decode_start.elapsed();
        run_transaction(&store, cache, |history| {
            let apply_start = Instant::now();
            history.apply(&operations)?;
            apply_time += apply_start.elapsed();
            Ok(())
        })?;
    }
    store.complete_erasures()?;
    drop(store);
    let cpu_time = read_cpu_time()? - start_cpu_time;
    let total_time = start.elapsed();
    let file_lengths = std::fs::read_dir(&directory)?.map(|entry| Ok(entry?.metadata()?.len()));
    let file_mib = file_lengths.sum::<Result<u64>>()? >> 20;
    println!(
        "{operation_count} operations: {total_time:.2?} (CPU {cpu_time:.2?}, decode {decode_time:.2?}, apply {apply_time:.2?}), {file_mib} MiB"
    );

    let conversation_id = traffic.groups[0];
    let expected_digest = traffic.devices[0].open_history().compute_digest(conversation_id)?;
    let start = Instant::now();
    let (store, cache) = (Store::open(directory.path(), Duration::ZERO)?, &mut MembershipCache::default());
    run_transaction(&store, cache, |history| Ok(history.list_conversations()?))?;
    println!("open and list the conversations: {:.2?}", start.elapsed());
    let (_, duration) = run_transaction(&store, cache, |history| {
        Ok((
            history.get_conversation(conversation_id)?,
            history.read_messages(conversation_id, Direction::Backward, None, 50)?,
        ))
    })?;
    println!("read 50 messages and the unread count: {duration:.2?}");
    let (digest, duration) = run_transaction(&store, cache, |history| Ok(history.compute_digest(conversation_id)?))?;
    assert_eq!(digest, expected_digest);
    println!("compute the digest: {duration:.2?}");
    let (_, duration) = run_transaction(&store, cache, |history| {
        let draft = Draft::Change { conversation_id, change: Change::Send(Content::from_text("Hello")) };
        let created = history.create(draft, traffic.time_ms, &mut traffic.rng)?;
        Ok(history.seal(created.handles[0], traffic.time_ms, |_| [0; 64])?)
    })?;
    println!("create and seal a message: {duration:.2?}");
    let (served_count, duration) = run_transaction(&store, cache, |history| {
        let request = SyncRequest { conversation_id, account_id, known: &Default::default(), filter: SyncFilter::All };
        let (mut served_count, mut cursor) = (0, None);
        while served_count == 0 || cursor.is_some() {
            let page = history.read_missing_operations(&request, cursor, 120 << 10)?;
            (served_count, cursor) = (served_count + page.operations.len(), page.next_cursor);
        }
        Ok(served_count)
    })?;
    println!("serve {served_count} operations for sync: {duration:.2?}");
    Ok(())
}
