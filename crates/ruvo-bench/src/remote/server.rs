//! A generator that serves the coordinators that have its key, one run at a time.

use std::fs::File;
use std::io::Write;
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use parking_lot::Mutex;
use rustls::StreamOwned;

use super::mirror::MirrorStore;
use super::{ControlKey, POLL_INTERVAL, Request, RequestKind};
use crate::clock::ClockEstimate;
use crate::control::{Command, Reply, WorkerSetup, encode_frame, read_message};
use crate::print_message;
use crate::usage::{MachineMonitor, MonitorOptions};
use crate::worker::{Contact, Environment, serve_commands};

/// The time for each read and write of the TLS handshake, and of a connection after it.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const IO_TIMEOUT: Duration = Duration::from_secs(60);
/// Further connections are closed at once.
const MAX_CONNECTION_COUNT: usize = 64;
const JOURNAL_NAME: &str = "records.journal";
const LOCK_NAME: &str = "lock";

/// The settings of `ruvo bench-generator`.
pub struct GeneratorOptions {
    /// The address of the control port.
    pub listen_address: SocketAddr,
    /// The key that a coordinator must have.
    pub key: ControlKey,
    /// Holds the records of the current run.
    pub directory: PathBuf,
    /// What the generator measures besides itself.
    pub monitor: MonitorOptions,
}

/// The control port of a generator.
pub struct GeneratorServer {
    listener: TcpListener,
    service: Arc<Service>,
}

struct Service {
    options: GeneratorOptions,
    run: Mutex<Option<Run>>,
    mirror: MirrorStore,
    _directory_lock: File,
}

struct Run {
    setup: Arc<WorkerSetup>,
    /// Absent before the first clock reading.
    worker: Option<WorkerThread>,
}

struct WorkerThread {
    contact: Arc<Mutex<Contact>>,
    commands: Sender<Command>,
    /// The frames of the replies.
    replies: Receiver<Vec<u8>>,
    thread: JoinHandle<()>,
    command_number: u64,
    /// Kept until the next command, since the coordinator may not have received it.
    reply_frame: Option<Vec<u8>>,
}

impl GeneratorServer {
    /// Locks the directory and opens the control port.
    pub fn bind(options: GeneratorOptions) -> anyhow::Result<Self> {
        MachineMonitor::new(options.monitor.clone())?;
        let directory = &options.directory;
        let directory_lock = std::fs::create_dir_all(directory)
            .and_then(|()| File::create(directory.join(LOCK_NAME)))
            .with_context(|| format!("cannot write to {}", directory.display()))?;
        directory_lock.try_lock().with_context(|| format!("another generator uses {}", directory.display()))?;
        let listener = TcpListener::bind(options.listen_address)
            .with_context(|| format!("cannot listen on {}", options.listen_address))?;
        let service =
            Service { options, run: Mutex::new(None), mirror: MirrorStore::default(), _directory_lock: directory_lock };
        Ok(Self { listener, service: Arc::new(service) })
    }

    /// Returns the address of the control port.
    pub fn local_address(&self) -> std::io::Result<SocketAddr> {
        self.listener.local_addr()
    }

    /// Serves until the process ends.
    pub fn serve(self) -> ! {
        loop {
            match self.listener.accept() {
                Ok(_) if Arc::strong_count(&self.service) > MAX_CONNECTION_COUNT => {}
                Ok((socket, address)) => {
                    let service = self.service.clone();
                    std::thread::spawn(move || {
                        if let Err(error) = service.serve_connection(socket) {
                            print_message(&format!("the connection from {address} ended: {error:#}"));
                        }
                    });
                }
                Err(error) => {
                    print_message(&format!("cannot accept a connection: {error}"));
                    std::thread::sleep(POLL_INTERVAL);
                }
            }
        }
    }
}

impl Service {
    fn serve_connection(&self, mut socket: TcpStream) -> anyhow::Result<()> {
        socket.set_nodelay(true)?;
        socket.set_read_timeout(Some(HANDSHAKE_TIMEOUT))?;
        socket.set_write_timeout(Some(IO_TIMEOUT))?;
        let mut connection = self.options.key.create_server()?;
        connection.complete_io(&mut socket)?;
        socket.set_read_timeout(Some(IO_TIMEOUT))?;
        let mut stream = StreamOwned::new(connection, socket);

        let setup = match read_message::<Request<'_>>(&mut stream)?.kind {
            RequestKind::Begin(setup) => setup,
            RequestKind::BeginMirror => return Ok(self.mirror.serve_requests(&mut stream)?),
            _ => bail!("the first request is not Begin"),
        };
        let key_seed = setup.key_seed;
        self.begin_run(*setup);
        let (mut response, mut is_ended) = (None, false);
        loop {
            let responded_at = Instant::now();
            stream.write_all(&response.take().unwrap_or_else(|| encode_frame(&())))?;
            stream.flush()?;
            if is_ended {
                return Ok(());
            }
            let Request { time_us, kind } = read_message(&mut stream)?;
            let interval = responded_at..Instant::now();
            let mut current_run = self.run.lock();
            let run = current_run.as_mut().filter(|run| run.setup.key_seed == key_seed).context("its run has ended")?;
            let previous_clock = run.worker.as_ref().map(|worker| worker.contact.lock().clock);
            let clock = ClockEstimate::refine(previous_clock, interval, time_us);
            let contact = Contact { clock, answered_at: Instant::now(), is_cancelled: false };
            let worker = run.worker.get_or_insert_with(|| self.spawn_worker(run.setup.clone(), contact));
            *worker.contact.lock() = contact;
            match kind {
                RequestKind::Begin(_) | RequestKind::BeginMirror => bail!("Begin is repeated"),
                RequestKind::SetClock => {}
                RequestKind::Run { number, command } => {
                    worker.submit_command(number, command.into_owned());
                    response = worker.await_reply();
                }
                RequestKind::AwaitReply => response = worker.await_reply(),
                RequestKind::End => {
                    current_run.take().and_then(|run| run.worker).into_iter().for_each(WorkerThread::cancel);
                    std::fs::remove_file(self.options.directory.join(JOURNAL_NAME))?;
                    is_ended = true;
                }
            }
        }
    }

    fn begin_run(&self, setup: WorkerSetup) {
        let mut run = self.run.lock();
        if run.as_ref().is_none_or(|run| run.setup.key_seed != setup.key_seed) {
            run.take().and_then(|run| run.worker).into_iter().for_each(WorkerThread::cancel);
            print_message(&format!("serving run {:016x} as generator {}", setup.key_seed, setup.partition.index));
            *run = Some(Run { setup: Arc::new(setup), worker: None });
        }
    }

    fn spawn_worker(&self, setup: Arc<WorkerSetup>, contact: Contact) -> WorkerThread {
        let contact = Arc::new(Mutex::new(contact));
        let environment = Environment::Remote {
            contact: contact.clone(),
            journal_path: self.options.directory.join(JOURNAL_NAME),
            monitor: self.options.monitor.clone(),
            key: self.options.key.clone(),
        };
        let ((commands, command_receiver), (reply_sender, replies)) = (mpsc::channel(), mpsc::channel());
        let thread = std::thread::spawn(move || {
            serve_commands(&setup, environment, &command_receiver, |reply| {
                if let Reply::Failed(cause) = reply {
                    print_message(&format!("run {:016x} has stopped: {cause}", setup.key_seed));
                }
                Ok(reply_sender.send(encode_frame(reply))?)
            })
        });
        WorkerThread { contact, commands, replies, thread, command_number: 0, reply_frame: None }
    }
}

impl WorkerThread {
    fn submit_command(&mut self, number: u64, command: Command) {
        if number > self.command_number {
            (self.command_number, self.reply_frame) = (number, None);
            // A worker that has ended says why in its last reply.
            let _ = self.commands.send(command);
        }
    }

    fn await_reply(&mut self) -> Option<Vec<u8>> {
        if self.reply_frame.is_none() {
            self.reply_frame = match self.replies.recv_timeout(POLL_INTERVAL) {
                Ok(frame) => Some(frame),
                Err(RecvTimeoutError::Timeout) => None,
                Err(RecvTimeoutError::Disconnected) => Some(encode_frame(&Reply::Failed("it has stopped".to_owned()))),
            };
        }
        self.reply_frame.clone()
    }

    fn cancel(self) {
        self.contact.lock().is_cancelled = true;
        // A panic has already printed its message.
        let _ = self.thread.join();
    }
}
