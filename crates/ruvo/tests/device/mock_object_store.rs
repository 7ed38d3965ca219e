//! An S3 endpoint in memory, whose requests a test counts, stalls and fails. It checks no signature.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Condvar, Mutex, MutexGuard};

use ruvo_relay::{ObjectStoreConfig, S3Config};
use tempfile::NamedTempFile;

use crate::fixture::TestCluster;

#[derive(Default)]
pub struct State {
    /// By path, which ends with the chunk's index.
    pub chunks: BTreeMap<String, Vec<u8>>,
    /// The method and the chunk index of each request that has succeeded.
    pub requests: Vec<(String, usize)>,
    /// The requests for this chunk index and later ones wait.
    pub first_stalled_index: Option<usize>,
    /// The requests that have had to wait.
    pub stalled_count: usize,
    /// The answer to every request.
    pub failure_status: Option<u16>,
    /// It is part of each `ETag`. Without it, responses have none.
    pub etag_seed: Option<u64>,
    /// A request that was stalled before this last increased is dropped.
    generation: u64,
}

pub struct MockObjectStore {
    state: Arc<(Mutex<State>, Condvar)>,
    _credentials_file: NamedTempFile,
}

impl MockObjectStore {
    /// Returns a store and a cluster that uses it.
    pub fn start_with_cluster() -> (Self, TestCluster) {
        let (listener, state) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::default());
        let mut credentials_file = NamedTempFile::new().unwrap();
        writeln!(credentials_file, "access_key_id = 'id'\nsecret_access_key = 'secret'").unwrap();
        let s3 = S3Config {
            endpoint: format!("http://{}", listener.local_addr().unwrap()),
            bucket: "bucket".to_owned(),
            region: "region".to_owned(),
            uses_path_style: true,
            credentials_file: credentials_file.path().to_owned(),
        };
        let store = Self { state: Arc::clone(&state), _credentials_file: credentials_file };
        std::thread::spawn(move || {
            for socket in listener.incoming().flatten() {
                let state = Arc::clone(&state);
                std::thread::spawn(move || serve_connection(&socket, &state));
            }
        });
        let config = ObjectStoreConfig { s3: Some(s3), ..ObjectStoreConfig::default() };
        (store, TestCluster::start_with(|options| options.spec.object_store = Some(config)))
    }

    pub fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.0.lock().unwrap()
    }

    /// Ends the stall, and closes the connections of the stalled requests.
    pub fn end_stall(&self) {
        let mut state = self.lock_state();
        (state.first_stalled_index, state.generation) = (None, state.generation + 1);
        self.state.1.notify_all();
    }

    /// Returns the distinct, ascending chunk indexes of the successful requests with `method` since the last call.
    pub fn take_indexes(&self, method: &str) -> Vec<usize> {
        let mut indexes: Vec<_> =
            self.lock_state().requests.extract_if(.., |it| it.0 == method).map(|it| it.1).collect();
        indexes.sort_unstable();
        indexes.dedup();
        indexes
    }
}

fn serve_connection(mut socket: &TcpStream, (state, change): &(Mutex<State>, Condvar)) -> io::Result<()> {
    let mut reader = BufReader::new(socket);
    loop {
        let generation = state.lock().unwrap().generation;
        let lines = (&mut reader).lines().map_while(Result::ok);
        let head: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
        let Some((method, target)) = head.first().and_then(|line| line.split_once(' ')) else { return Ok(()) };
        let path = target.split(['?', ' ']).next().unwrap();
        let length = head.iter().find_map(|line| line.to_lowercase().strip_prefix("content-length: ")?.parse().ok());
        let mut body = vec![0; length.unwrap_or(0)];
        reader.read_exact(&mut body)?;
        // A node lists the bucket.
        let Ok(index) = path.rsplit('-').next().unwrap().parse::<usize>() else { return Ok(()) };
        let is_stalled = |state: &mut State| state.first_stalled_index.is_some_and(|first_index| first_index <= index);
        let mut state = state.lock().unwrap();
        state.stalled_count += usize::from(is_stalled(&mut state));
        let mut state = change.wait_while(state, is_stalled).unwrap();
        if state.generation != generation {
            return Ok(());
        }
        let (status, body) = match (state.failure_status, method) {
            (Some(status), _) => (status, Vec::new()),
            (_, "PUT") => (200, state.chunks.insert(path.to_owned(), body).map(|_| Vec::new()).unwrap_or_default()),
            (_, "DELETE") => (200, state.chunks.remove(path).map(|_| Vec::new()).unwrap_or_default()),
            _ => state.chunks.get(path).map_or((404, Vec::new()), |chunk| (200, chunk.clone())),
        };
        let etag = state
            .etag_seed
            .zip(state.chunks.get(path))
            .map(|it| BuildHasherDefault::<DefaultHasher>::default().hash_one(it));
        let etag_line = etag.map(|etag| format!("etag: \"{etag}\"\r\n")).unwrap_or_default();
        let head = format!("HTTP/1.1 {status} -\r\n{etag_line}content-length: {}\r\n\r\n", body.len());
        if status == 200 {
            state.requests.push((method.to_owned(), index));
        }
        drop(state);
        socket.write_all(&[head.as_bytes(), if method == "HEAD" { &[] } else { &body }].concat())?;
    }
}
