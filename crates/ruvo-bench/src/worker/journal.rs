//! An append-only file of records, which a thread of its own writes and syncs in batches.
//!
//! The file is a header and then the batches, each a control frame followed by its CRC-32. Only one batch is written at
//! a time, so a crash can damage only the last one.

use std::fs::File;
use std::io::{self, BufReader, Read, Seek, SeekFrom, Write};
use std::path::Path;
use std::sync::mpsc::{self, Receiver, Sender};

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::control::read_frame;
use crate::remote::MirrorClient;

/// The format and its version. The run's ID follows.
const MAGIC: &[u8] = b"ruvo-bench journal 2\n";

/// The writing end of a journal.
pub struct Journal {
    /// The records since the last batch.
    buffer: Vec<u8>,
    batches: Sender<Vec<u8>>,
    results: Receiver<io::Result<()>>,
    is_writing: bool,
}

impl Journal {
    /// Passes the durable records of the run with `run_id` to `visit`, and discards everything else in the file.
    /// If the file is not of that run, the records come from `mirror`, which also gets each later batch.
    pub fn open<R: DeserializeOwned>(
        path: &Path,
        run_id: u64,
        mut mirror: Option<MirrorClient>,
        mut visit: impl FnMut(R),
    ) -> io::Result<Self> {
        let mut file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        let header = [MAGIC, &run_id.to_le_bytes()].concat();
        let (mut reader, mut stored_header) = (BufReader::new(&file), Vec::new());
        (&mut reader).take(header.len() as u64).read_to_end(&mut stored_header)?;
        let mut length = header.len() as u64;
        if stored_header != header
            && let Some(contents) = mirror.as_mut().and_then(MirrorClient::fetch_journal)
            && contents.starts_with(&header)
        {
            std::fs::write(path, contents)?;
            reader.seek(SeekFrom::Start(length))?;
            stored_header.clone_from(&header);
        }
        while stored_header == header
            && let Some(batch) = read_batch(&mut reader)?
        {
            let mut rest = &batch[..];
            while !rest.is_empty() {
                let record;
                (record, rest) = postcard::take_from_bytes(rest).map_err(io::Error::other)?;
                visit(record);
            }
            length = reader.stream_position()?;
        }
        // The old batches must be gone before the header names another run.
        file.set_len(length)?;
        file.sync_all()?;
        file.rewind()?;
        file.write_all(&header)?;
        file.sync_all()?;
        path.parent().map(|directory| File::open(directory)?.sync_all()).transpose()?;
        file.seek(SeekFrom::End(0))?;

        let ((batches, batch_receiver), (result_sender, results)) = (mpsc::channel::<Vec<u8>>(), mpsc::channel());
        std::thread::spawn(move || {
            batch_receiver.iter().try_for_each(|batch| {
                let result = write_batch(&mut file, &batch);
                mirror.iter_mut().for_each(|mirror| mirror.copy_journal(&file));
                result_sender.send(result)
            })
        });
        Ok(Self { buffer: Vec::new(), batches, results, is_writing: false })
    }

    /// Adds a record to the next batch.
    pub fn append_record(&mut self, record: &impl Serialize) {
        postcard::to_io(record, &mut self.buffer).expect("every record can be serialized");
    }

    /// The size of the next batch.
    pub fn buffered_bytes(&self) -> usize {
        self.buffer.len()
    }

    /// Whether a batch is being written.
    pub fn is_writing(&self) -> bool {
        self.is_writing
    }

    /// Starts to write the next batch. The previous one must be complete.
    pub fn start_write(&mut self) {
        assert!(!std::mem::replace(&mut self.is_writing, true), "the previous batch is not complete");
        self.batches.send(std::mem::take(&mut self.buffer)).expect("the thread outlives the journal");
    }

    /// Returns whether a batch has become durable since the last call. With `blocks`, it waits for one in progress.
    pub fn poll_write(&mut self, blocks: bool) -> io::Result<bool> {
        let result = if self.is_writing && blocks { self.results.recv().ok() } else { self.results.try_recv().ok() };
        self.is_writing &= result.is_none();
        Ok(result.transpose()?.is_some())
    }
}

impl Drop for Journal {
    fn drop(&mut self) {
        // A write in progress must not reach the file after the next run has opened it. Nobody needs its result.
        let _ = self.poll_write(true);
    }
}

fn write_batch(file: &mut File, batch: &[u8]) -> io::Result<()> {
    let mut frame = [&(batch.len() as u64).to_le_bytes(), batch].concat();
    frame.extend(compute_checksum(batch));
    file.write_all(&frame)?;
    file.sync_data()
}

/// Returns `None` at the end of the file and at a torn batch.
fn read_batch(reader: &mut impl Read) -> io::Result<Option<Vec<u8>>> {
    let mut checksum = [0; 4];
    match read_frame(reader).and_then(|batch| reader.read_exact(&mut checksum).map(|()| batch)) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(None),
        result => Ok(Some(result?).filter(|batch| compute_checksum(batch) == checksum)),
    }
}

/// It is inverted, so that zeros are not a valid empty batch.
fn compute_checksum(batch: &[u8]) -> [u8; 4] {
    (!crc32fast::hash(batch)).to_le_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::remote::{ControlKey, GeneratorOptions, GeneratorServer};
    use crate::usage::MonitorOptions;

    fn open_and_append(path: &Path, run_id: u64, batches: &[&[u32]]) -> Vec<u32> {
        let mut records = Vec::new();
        let mut journal = Journal::open(path, run_id, None, |record| records.push(record)).unwrap();
        for batch in batches {
            batch.iter().for_each(|record| journal.append_record(record));
            journal.start_write();
            assert!(journal.poll_write(true).unwrap());
        }
        records
    }

    #[test]
    fn lost_file_is_restored_from_its_mirror() {
        let directory = tempfile::tempdir().unwrap();
        let [path, key_path] = ["journal", "key"].map(|name| directory.path().join(name));
        std::fs::write(&key_path, [b'k'; 32]).unwrap();
        let key = ControlKey::read(&key_path).unwrap();
        let options = GeneratorOptions {
            listen_address: "127.0.0.1:0".parse().unwrap(),
            key: key.clone(),
            directory: directory.path().join("mirror"),
            monitor: MonitorOptions { relay_pid_paths: Vec::new(), interface: None },
        };
        let server = GeneratorServer::bind(options).unwrap();
        let address = server.local_address().unwrap().to_string();
        std::thread::spawn(|| server.serve());
        let create_mirror = || Some(MirrorClient::new(&address, &key, 1));

        open_and_append(&path, 1, &[&[1, 2]]);
        // On a busy machine, a request to the mirror may time out.
        let restored_records = (0..20).find_map(|_| {
            let mut journal = Journal::open(&path, 1, create_mirror(), |_: u32| ()).unwrap();
            journal.start_write();
            assert!(journal.poll_write(true).unwrap());
            let (replacement, mut records) = (tempfile::NamedTempFile::new().unwrap(), Vec::new());
            Journal::open(replacement.path(), 1, create_mirror(), |record: u32| records.push(record)).unwrap();
            assert_eq!(open_and_append(replacement.path(), 1, &[]), records);
            (!records.is_empty()).then_some(records)
        });
        assert_eq!(restored_records, Some(vec![1, 2]));
    }

    #[test]
    fn torn_batch_and_records_of_another_run_are_discarded() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("journal");
        open_and_append(&path, 1, &[&[1, 2]]);
        let durable_bytes = std::fs::read(&path).unwrap().len();
        assert_eq!(open_and_append(&path, 1, &[&[3, 400]]), [1, 2]);
        let contents = std::fs::read(&path).unwrap();
        for length in durable_bytes..contents.len() {
            for zero_count in [0, 64] {
                std::fs::write(&path, [&contents[..length], &vec![0; zero_count]].concat()).unwrap();
                assert_eq!(open_and_append(&path, 1, &[&[5]]), [1, 2]);
                assert_eq!(open_and_append(&path, 1, &[]), [1, 2, 5]);
            }
        }
        assert_eq!(open_and_append(&path, 2, &[&[6]]), [0; 0]);
        assert_eq!(open_and_append(&path, 2, &[]), [6]);
    }
}
