//! Measures attachments on a real cluster. `docs/attachments.md` has the method.

#[path = "../src/allocator.rs"]
mod allocator;
#[allow(dead_code, clippy::unwrap_used)]
#[path = "../tests/cluster/device.rs"]
mod device;
mod fixture {
    pub const TIMEOUT: std::time::Duration = std::time::Duration::from_secs(600);
}

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::Parser;
use fixture::TIMEOUT;
use futures_util::{StreamExt, TryStreamExt, stream};
use rand::Rng;
use ruvo_client::{Client, ConversationId, Event, FileOptions, Identity};
use ruvo_cluster::{ClusterOptions, LocalCluster};
use ruvo_protocol::limits::OBJECT_CHUNK_BYTES;
use ruvo_protocol::wire::{GetObjectUrls, ObjectMethod, request, response};
use ruvo_protocol::{ClientConfig, ObjectId};
use ruvo_relay::{ObjectStoreConfig, read_toml_file};
use ruvo_session::test_identity::TestAccount;

/// Those of a plain transfer: one, and as many as the SDK uses.
const CONNECTION_COUNTS: [usize; 2] = [1, 6];
const TEXT_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 100)]
    file_mib: usize,
    /// The runs of each transfer, which alternate.
    #[arg(long, default_value_t = 3)]
    repeat: usize,
    /// Also sends the file to a group with this many members, each of which downloads it.
    #[arg(long, default_value_t = 0)]
    member_count: usize,
    /// A file with the table [object_store.s3], without its header. The default is the directory store.
    #[arg(long)]
    s3: Option<PathBuf>,
    /// Passed by `cargo bench`.
    #[arg(long, hide = true)]
    bench: bool,
}

/// The cluster and the file.
struct Setup {
    cluster: LocalCluster,
    source_path: PathBuf,
    copy_path: PathBuf,
    size_bytes: usize,
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let mut options = ClusterOptions::new(env!("CARGO_BIN_EXE_ruvo"));
    options.spec.rate_limits.is_enabled = false;
    let s3 = arguments.s3.as_deref().map(read_toml_file).transpose()?;
    options.spec.object_store = Some(ObjectStoreConfig { s3, ..ObjectStoreConfig::default() });
    let cluster = LocalCluster::create_temporary(options)?;
    cluster.start()?;
    cluster.wait_until_ready(TIMEOUT)?;
    let [source_path, copy_path] = ["source", "copy"].map(|name| cluster.directory().join(name));
    let setup = Setup { cluster, source_path, copy_path, size_bytes: arguments.file_mib << 20 };
    let mut bytes = vec![0; setup.size_bytes];
    rand::rng().fill_bytes(&mut bytes);
    File::create(&setup.source_path).and_then(|mut file| file.write_all(&bytes).and_then(|()| file.sync_all()))?;

    let (author, friend) = (setup.create_account("author")?, setup.create_account("friend")?);
    let id = author.open_direct_conversation(friend.account_id())?.conversation_id;
    author.connect()?;
    friend.connect()?;
    let mut text_count = 0;
    print_latencies(
        "text, idle",
        measure_texts(&author, &friend, id, || {
            text_count += 1;
            text_count > 50
        })?,
    );
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    for _ in 0..arguments.repeat {
        for connection_count in CONNECTION_COUNTS {
            runtime.block_on(setup.measure_plain_transfers(connection_count))?;
            setup.check_and_remove_copy()?;
        }
        let started_at = Instant::now();
        let message = setup.send_file(&author, id)?;
        let upload_time = started_at.elapsed();
        friend.sync(TIMEOUT)?;
        let started_at = Instant::now();
        friend.download_file(id, message, &setup.copy_path, TIMEOUT)?;
        print_times("attachment", upload_time, started_at.elapsed());
        setup.check_and_remove_copy()?;
        std::thread::scope(|scope| {
            let upload = scope.spawn(|| setup.send_file(&author, id));
            print_latencies("text, beside an upload", measure_texts(&author, &friend, id, || upload.is_finished())?);
            upload.join().expect("the upload does not panic")
        })?;
    }
    if arguments.member_count > 0 { setup.measure_group(&author, arguments.member_count) } else { Ok(()) }
}

impl Setup {
    fn create_account(&self, name: &str) -> Result<Client> {
        Ok(Client::create_account(self.cluster.directory().join("devices").join(name), self.config(), None, TIMEOUT)?.0)
    }

    fn config(&self) -> &ClientConfig {
        self.cluster.client_config()
    }

    fn send_file(&self, author: &Client, id: ConversationId) -> Result<Identity> {
        let receipt = author.send_file(id, &self.source_path, FileOptions::default())?;
        author.wait_for_acknowledgement(&receipt, TIMEOUT)?;
        Ok(Identity { author: author.account_id(), id: receipt.operation_id })
    }

    fn check_and_remove_copy(&self) -> Result<()> {
        ensure!(fs::read(&self.copy_path)? == fs::read(&self.source_path)?, "the copy differs");
        Ok(fs::remove_file(&self.copy_path)?)
    }

    /// Moves the file to the same store and back to a durable copy, without encryption, hashes or a message.
    async fn measure_plain_transfers(&self, connection_count: usize) -> Result<()> {
        let mut device = device::Device::sign_up(self.config(), TestAccount::new(rand::random())).await;
        let request = GetObjectUrls {
            owner_account_id: device.account_id().to_bytes(),
            object_id: ObjectId(rand::random()).to_bytes(),
            size_bytes: self.size_bytes as u64,
            ..GetObjectUrls::default()
        };
        let mut request_urls = async |method: ObjectMethod| {
            let request = request::Kind::GetObjectUrls(GetObjectUrls { method: method.into(), ..request.clone() });
            let Some(response::Kind::ObjectUrls(answer)) = device.send_request(request).await else { bail!("no URLs") };
            Ok(stream::iter(answer.urls.into_iter().zip((0..).step_by(OBJECT_CHUNK_BYTES))).map(anyhow::Ok))
        };
        let (uploads, downloads) = (request_urls(ObjectMethod::Put).await?, request_urls(ObjectMethod::Get).await?);
        let http = &reqwest::Client::builder().no_proxy().build()?;
        let (source, copy) = (&File::open(&self.source_path)?, &File::create(&self.copy_path)?);
        let upload_chunk = |(url, offset): (String, u64)| async move {
            let mut chunk = vec![0; OBJECT_CHUNK_BYTES];
            source.read_exact_at(&mut chunk, offset)?;
            Ok(http.put(url).body(chunk).send().await?.error_for_status().map(drop)?)
        };
        let download_chunk = |(url, offset): (String, u64)| async move {
            Ok(copy.write_all_at(&http.get(url).send().await?.error_for_status()?.bytes().await?, offset)?)
        };
        let started_at = Instant::now();
        uploads.try_for_each_concurrent(connection_count, upload_chunk).await?;
        let uploaded_at = Instant::now();
        downloads.try_for_each_concurrent(connection_count, download_chunk).await?;
        copy.sync_all()?;
        print_times(&format!("plain, {connection_count} connections"), uploaded_at - started_at, uploaded_at.elapsed());
        Ok(())
    }

    fn measure_group(&self, author: &Client, member_count: usize) -> Result<()> {
        let names = Vec::from_iter((1..member_count).map(|index| format!("member-{index}")));
        let open_member = |name: &str| Client::open(self.cluster.directory().join("devices").join(name), TIMEOUT);
        let account_ids =
            names.iter().map(|name| Ok(self.create_account(name)?.account_id())).collect::<Result<Vec<_>>>()?;
        let id = author.create_group(&account_ids)?.conversation_id;
        author.wait_for_acknowledgement(&author.send_text(id, "This distributes the key")?, TIMEOUT)?;
        let object_directory = self.cluster.directory().join("objects");
        let old_bytes = sum_file_sizes(&object_directory)?;
        let message = self.send_file(author, id)?;
        for name in &names {
            let member = open_member(name)?;
            member.sync(TIMEOUT)?;
            member.download_file(id, message, &self.copy_path, TIMEOUT)?;
            self.check_and_remove_copy()?;
        }
        let stored_bytes = sum_file_sizes(&object_directory)? - old_bytes;
        println!(
            "{member_count} members have a file of {} bytes, and the store has {stored_bytes} more",
            self.size_bytes
        );
        Ok(())
    }
}

/// Sends texts until `is_done`, and returns the time from each call until the friend has stored its text.
fn measure_texts(
    author: &Client,
    friend: &Client,
    id: ConversationId,
    mut is_done: impl FnMut() -> bool,
) -> Result<Vec<Duration>> {
    let (events, mut latencies) = (friend.subscribe(), Vec::new());
    while !is_done() {
        let started_at = Instant::now();
        let message_id = author.send_text(id, "Hello")?.operation_id;
        while !matches!(
            events.wait_for_event(TIMEOUT).context("the text did not arrive")?,
            Event::MessagesChanged { messages, .. } if messages.iter().any(|message| message.id == message_id)
        ) {}
        latencies.push(started_at.elapsed());
        std::thread::sleep(TEXT_INTERVAL);
    }
    Ok(latencies)
}

fn sum_file_sizes(path: &Path) -> std::io::Result<u64> {
    match fs::metadata(path) {
        Ok(metadata) if metadata.is_dir() => fs::read_dir(path)?.map(|entry| sum_file_sizes(&entry?.path())).sum(),
        Ok(metadata) => Ok(metadata.len()),
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(0),
        Err(error) => Err(error),
    }
}

fn print_times(label: &str, upload_time: Duration, download_time: Duration) {
    println!("{label:24} upload {upload_time:9.1?}   download {download_time:9.1?}");
}

fn print_latencies(label: &str, mut latencies: Vec<Duration>) {
    latencies.sort_unstable();
    if let Some(max) = latencies.last() {
        println!("{label:24} median {:9.1?}   max {max:9.1?} of {}", latencies[latencies.len() / 2], latencies.len());
    }
}
