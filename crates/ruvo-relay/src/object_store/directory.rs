//! Chunks as the files of a directory, which several processes share.

use std::fs::{self, File, ReadDir};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use ruvo_protocol::wire::ObjectKind;
use ruvo_protocol::{ChunkName, HashRange};
use ruvo_storage::read_disk_space;
use tempfile::NamedTempFile;

use super::sweep::{ChunkPage, PAGE_LENGTH, SweptStore};

/// The prefix of a file that is being written.
const TEMPORARY_PREFIX: &str = ".upload-";
/// The age from which such a file is the remainder of a crash.
const MAX_TEMPORARY_AGE: Duration = Duration::from_hours(1);

#[derive(Clone)]
pub struct Directory {
    path: Arc<Path>,
    min_free_bytes: u64,
}

pub struct DirectoryListing {
    kind: ObjectKind,
    range: HashRange,
    /// `None` before the first page.
    entries: Option<ReadDir>,
}

impl Directory {
    /// `min_free_bytes` is that of the nodes, which may be on the same disk.
    pub fn new(path: PathBuf, min_free_bytes: u64) -> Self {
        Self { path: path.into(), min_free_bytes }
    }

    pub async fn read_chunk(&self, chunk: ChunkName) -> io::Result<Vec<u8>> {
        let path = self.path.join(chunk.to_string());
        run_blocking(move || fs::read(path)).await
    }

    /// Returns once the chunk is durable. A reader gets all of it or none.
    pub async fn write_chunk(&self, chunk: ChunkName, bytes: bytes::Bytes) -> io::Result<()> {
        let (path, min_free_bytes) = (self.path.join(chunk.to_string()), self.min_free_bytes);
        run_blocking(move || {
            let directory = path.parent().expect("a chunk's name has a directory");
            create_directory(directory)?;
            // Uploads stop before the nodes would withdraw, so that messages continue.
            let space = read_disk_space(directory).map_err(io::Error::other)?;
            if space.available_bytes < min_free_bytes.min(space.total_bytes / 5) / 4 * 5 + bytes.len() as u64 {
                return Err(ErrorKind::StorageFull.into());
            }
            let mut file = NamedTempFile::with_prefix_in(TEMPORARY_PREFIX, directory)?;
            file.write_all(&bytes)?;
            file.as_file().sync_all()?;
            file.persist(&path)?;
            // Another upload may have created an ancestor and not synced it yet. Syncing a clean directory costs little.
            directory.ancestors().take(4).try_for_each(sync_directory)
        })
        .await
    }
}

impl SweptStore for Directory {
    type Listing = DirectoryListing;

    fn start_listing(&self, kind: ObjectKind, range: HashRange) -> DirectoryListing {
        DirectoryListing { kind, range, entries: None }
    }

    async fn list_page(&self, listing: &mut DirectoryListing) -> io::Result<Option<ChunkPage>> {
        let (directory_name, range) = (ChunkName::get_directory(listing.kind), listing.range);
        let (path, entries) = (self.path.join(directory_name), listing.entries.take());
        let read_page = move || {
            let Some(mut entries) = ignore_missing(entries.map_or_else(|| fs::read_dir(path), Ok))? else {
                return Ok(None);
            };
            let page_entries = entries.by_ref().take(PAGE_LENGTH).collect::<io::Result<Vec<_>>>()?;
            let chunks = page_entries.iter().map(|entry| ignore_missing(examine_entry(entry, directory_name, range)));
            let chunks =
                chunks.filter_map(|result| result.map(Option::flatten).transpose()).collect::<io::Result<_>>()?;
            Ok((!page_entries.is_empty()).then_some((entries, ChunkPage { chunks, store_time_ms: None })))
        };
        let page;
        (listing.entries, page) = run_blocking(read_page).await?.unzip();
        Ok(page)
    }

    async fn delete_chunks(&self, chunks: Vec<ChunkName>) -> io::Result<()> {
        let path = self.path.clone();
        let delete_chunk =
            move |chunk: ChunkName| ignore_missing(fs::remove_file(path.join(chunk.to_string()))).map(drop);
        run_blocking(move || chunks.into_iter().try_for_each(delete_chunk)).await
    }
}

/// Returns the chunk of `entry` and its time, if its owner is in `range`. Deletes an abandoned temporary file.
fn examine_entry(entry: &fs::DirEntry, directory_name: &str, range: HashRange) -> io::Result<Option<(ChunkName, u64)>> {
    let file_name = entry.file_name().to_string_lossy().into_owned();
    if file_name.starts_with(TEMPORARY_PREFIX)
        && entry.metadata()?.modified()?.elapsed().is_ok_and(|age| age > MAX_TEMPORARY_AGE)
    {
        fs::remove_file(entry.path())?;
    }
    let chunk = ChunkName::parse(&format!("{directory_name}/{file_name}"));
    let Some(chunk) = chunk.filter(|chunk| range.contains(chunk.owner_id.shard_hash())) else { return Ok(None) };
    let modified_at = entry.metadata()?.modified()?.duration_since(UNIX_EPOCH).unwrap_or_default();
    Ok(Some((chunk, modified_at.as_millis() as u64)))
}

fn ignore_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

fn create_directory(path: &Path) -> io::Result<()> {
    fs::DirBuilder::new().recursive(true).mode(0o700).create(path)
}

fn sync_directory(path: &Path) -> io::Result<()> {
    // The last ancestor of a relative path is empty.
    File::open(Path::new(".").join(path))?.sync_all()
}

async fn run_blocking<T: Send + 'static>(run: impl FnOnce() -> io::Result<T> + Send + 'static) -> io::Result<T> {
    tokio::task::spawn_blocking(run).await?
}
