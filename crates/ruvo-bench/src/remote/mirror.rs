//! A copy of a generator's journal in the memory of another, from which the replacement of a lost machine resumes.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::client::{Stream, connect_stream};
use super::{ControlKey, Request, RequestKind};
use crate::control::{encode_frame, read_message};
use crate::print_message;

/// The time for connecting, and for each read and write.
const IO_TIMEOUT: Duration = Duration::from_secs(3);
/// After a failure, the journal advances without its mirror for this long.
const RETRY_DELAY: Duration = Duration::from_secs(5);
const MAX_APPEND_BYTES: u64 = 1 << 20;

/// It follows the run's ID.
#[derive(Serialize, Deserialize)]
enum MirrorRequest {
    /// Appends `bytes` if the copy has `offset` bytes. The response is the length of the copy.
    Append { offset: u64, bytes: Vec<u8> },
    /// The response is the copy.
    Fetch,
}

/// The ID of a run, and a prefix of one generator's journal in it.
#[derive(Default)]
pub struct MirrorStore(Mutex<(u64, Vec<u8>)>);

impl MirrorStore {
    /// Answers the requests of a [`MirrorClient`] until the connection fails.
    pub fn serve_requests(&self, stream: &mut (impl Read + Write)) -> io::Result<()> {
        loop {
            let (run_id, request) = read_message(stream)?;
            stream.write_all(&self.handle_request(run_id, request))?;
            stream.flush()?;
        }
    }

    fn handle_request(&self, run_id: u64, request: MirrorRequest) -> Vec<u8> {
        let mut state = self.0.lock();
        if state.0 != run_id {
            *state = (run_id, Vec::new());
        }
        let contents = &mut state.1;
        let MirrorRequest::Append { offset, bytes } = request else { return encode_frame(contents) };
        if offset == contents.len() as u64 {
            contents.extend(bytes);
        }
        encode_frame(&(contents.len() as u64))
    }
}

/// A generator's connection to its mirror.
pub struct MirrorClient {
    address: String,
    key: ControlKey,
    run_id: u64,
    stream: Option<Stream>,
    /// The length of the copy in the last response.
    mirrored_bytes: u64,
    retry_at: Instant,
}

impl MirrorClient {
    /// Does not connect yet.
    pub fn new(address: &str, key: &ControlKey, run_id: u64) -> Self {
        let (address, key) = (address.to_owned(), key.clone());
        Self { address, key, run_id, stream: None, mirrored_bytes: 0, retry_at: Instant::now() }
    }

    /// Returns the copy, unless the mirror is unreachable.
    pub fn fetch_journal(&mut self) -> Option<Vec<u8>> {
        self.send_request(&MirrorRequest::Fetch).inspect_err(|error| self.handle_failure(error)).ok()
    }

    /// Sends the part of `file` that the mirror lacks, unless it is unreachable.
    pub fn copy_journal(&mut self, file: &File) {
        if Instant::now() >= self.retry_at
            && let Err(error) = self.append_missing_bytes(file)
        {
            self.handle_failure(&error);
        }
    }

    fn append_missing_bytes(&mut self, file: &File) -> io::Result<()> {
        let length = file.metadata()?.len();
        while self.mirrored_bytes < length {
            let offset = self.mirrored_bytes;
            let mut bytes = vec![0; MAX_APPEND_BYTES.min(length - offset) as usize];
            file.read_exact_at(&mut bytes, offset)?;
            self.mirrored_bytes = self.send_request(&MirrorRequest::Append { offset, bytes })?;
        }
        Ok(())
    }

    fn handle_failure(&mut self, error: &io::Error) {
        print_message(&format!("cannot reach the journal's mirror at {}: {error}", self.address));
        self.retry_at = Instant::now() + RETRY_DELAY;
    }

    /// The mirror closes an idle connection, so a request that fails on an existing one is repeated.
    fn send_request<T: DeserializeOwned>(&mut self, request: &MirrorRequest) -> io::Result<T> {
        let frame = encode_frame(&(self.run_id, request));
        let exchange_frames = |mut stream: Stream| {
            stream.write_all(&frame)?;
            stream.flush()?;
            io::Result::Ok((read_message(&mut stream)?, stream))
        };
        let (response, stream) = match self.stream.take().map(exchange_frames) {
            Some(Ok(result)) => result,
            _ => {
                let mut stream = connect_stream(&self.address, &self.key, IO_TIMEOUT)?;
                stream.write_all(&encode_frame(&Request { time_us: 0, kind: RequestKind::BeginMirror }))?;
                exchange_frames(stream)?
            }
        };
        self.stream = Some(stream);
        Ok(response)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copy_grows_only_at_its_end_and_belongs_to_one_run() {
        let store = MirrorStore::default();
        for (offset, bytes, expected_length) in [(0, "ab", 2_u64), (0, "ab", 2), (3, "x", 2), (2, "c", 3)] {
            let response = store.handle_request(1, MirrorRequest::Append { offset, bytes: bytes.into() });
            assert_eq!(response, encode_frame(&expected_length));
        }
        assert_eq!(store.handle_request(1, MirrorRequest::Fetch), encode_frame(&b"abc".to_vec()));
        assert_eq!(store.handle_request(2, MirrorRequest::Fetch), encode_frame(&Vec::<u8>::new()));
    }
}
