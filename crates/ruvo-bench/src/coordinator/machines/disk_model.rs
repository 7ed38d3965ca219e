//! Delays and counts the syncs and the positioned reads of a process, through seccomp_unotify(2).

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use procfs::process::Process;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use ruvo_relay::admin::name_thread;

/// A call that is waiting notices a changed delay within this time.
const MAX_POLL_TIMEOUT: Duration = Duration::from_millis(10);
/// `SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP`: the caller and the listener switch on one CPU.
const SYNC_WAKE_UP_FLAG: libc::c_ulong = 1;

const SYNC_CALLS: [libc::c_long; 2] = [libc::SYS_fsync, libc::SYS_fdatasync];
const READ_CALLS: [libc::c_long; 3] = [libc::SYS_pread64, libc::SYS_preadv, libc::SYS_preadv2];

/// The disk of one node. A changed delay also applies to the calls that are waiting.
#[derive(Default)]
pub struct DiskModel {
    pub state: Mutex<DiskState>,
}

#[derive(Default)]
pub struct DiskState {
    pub read_delay: Duration,
    pub sync_delay: Duration,
    /// Added to `sync_delay`. [`Duration::MAX`] blocks the syncs.
    pub fault_delay: Duration,
    /// Whether a sync succeeds without reaching the disk.
    pub skips_syncs: bool,
    /// The syncs that had a `fault_delay`.
    pub delayed_sync_count: u64,
    /// By thread name.
    pub read_counts: BTreeMap<String, u64>,
}

impl DiskModel {
    /// Lets each call that `listener` reports continue after its delay, until no thread has its filter.
    pub(super) fn serve_listener(&self, listener: &OwnedFd) -> io::Result<()> {
        // The default of 50 µs would be added to each delay.
        rustix::thread::set_current_timer_slack(Some(std::num::NonZeroU64::MIN))?;
        let [mut waiting_reads, mut waiting_syncs] = [(); 2].map(|()| VecDeque::<(u64, Instant)>::new());
        let (mut thread_names, mut timeout) = (BTreeMap::new(), None);
        loop {
            let mut descriptors = [PollFd::new(listener, PollFlags::IN)];
            rustix::io::retry_on_intr(|| poll(&mut descriptors, timeout.as_ref()))?;
            let (events, mut state) = (descriptors[0].revents(), self.state.lock());
            if events.contains(PollFlags::HUP) {
                return Ok(());
            }
            if events.contains(PollFlags::IN)
                && let Some(call) = receive_call(listener)?
            {
                if READ_CALLS.contains(&call.data.nr.into()) {
                    waiting_reads.push_back((call.id, Instant::now()));
                    let name: &String = thread_names.entry(call.pid).or_insert_with(|| read_thread_name(call.pid));
                    *state.read_counts.entry(name.clone()).or_default() += 1;
                } else if state.skips_syncs {
                    answer_call(listener, call.id, 0)?;
                } else {
                    waiting_syncs.push_back((call.id, Instant::now()));
                    state.delayed_sync_count += u64::from(!state.fault_delay.is_zero());
                }
            }
            let sync_delay = state.sync_delay.saturating_add(state.fault_delay);
            let mut remaining_times = Vec::new();
            for (calls, delay) in [(&mut waiting_reads, state.read_delay), (&mut waiting_syncs, sync_delay)] {
                while let Some((call_id, _)) = calls.pop_front_if(|(_, started_at)| started_at.elapsed() >= delay) {
                    answer_call(listener, call_id, libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32)?;
                }
                remaining_times.extend(calls.front().map(|(_, started_at)| delay.saturating_sub(started_at.elapsed())));
            }
            timeout = remaining_times.into_iter().min().map(|remaining| {
                Timespec::try_from(remaining.min(MAX_POLL_TIMEOUT)).expect("it is at most MAX_POLL_TIMEOUT")
            });
        }
    }
}

fn read_thread_name(thread_id: u32) -> String {
    let status = Process::new(thread_id.cast_signed()).and_then(|thread| thread.status());
    status.map(|status| name_thread(&status.name, status.pid == status.tgid)).unwrap_or_default()
}

/// Makes every sync of the calling thread and of its descendants wait for the returned listener, and with
/// `intercepts_reads` every positioned read.
#[allow(unsafe_code)]
pub(super) fn install_filter(intercepts_reads: bool) -> io::Result<OwnedFd> {
    let build_instruction = |code: u32, operand: u32, skip_count_if_equal: u8| libc::sock_filter {
        code: code as u16,
        jt: skip_count_if_equal,
        jf: 0,
        k: operand,
    };
    let call_number_offset = std::mem::offset_of!(libc::seccomp_data, nr) as u32;
    let calls = [&SYNC_CALLS[..], if intercepts_reads { &READ_CALLS } else { &[] }].concat();
    let mut instructions = vec![build_instruction(libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, call_number_offset, 0)];
    for (index, &call) in calls.iter().enumerate() {
        instructions.push(build_instruction(libc::BPF_JMP | libc::BPF_JEQ, call as u32, (calls.len() - index) as u8));
    }
    instructions.push(build_instruction(libc::BPF_RET, libc::SECCOMP_RET_ALLOW, 0));
    instructions.push(build_instruction(libc::BPF_RET, libc::SECCOMP_RET_USER_NOTIF, 0));
    let program = libc::sock_fprog { len: instructions.len() as u16, filter: instructions.as_mut_ptr() };
    // Without `SPEC_ALLOW`, some kernels would slow the node with mitigations that it does not have in production.
    let flags = libc::SECCOMP_FILTER_FLAG_NEW_LISTENER | libc::SECCOMP_FILTER_FLAG_SPEC_ALLOW;
    rustix::thread::set_no_new_privs(true)?;
    // SAFETY: `program` and `instructions` outlive the call, which only reads them.
    let descriptor =
        unsafe { libc::syscall(libc::SYS_seccomp, libc::SECCOMP_SET_MODE_FILTER, flags, &raw const program) };
    if descriptor < 0 {
        return Err(io::Error::last_os_error());
    }
    // SAFETY: the call has returned a new descriptor.
    let listener = unsafe { OwnedFd::from_raw_fd(descriptor as i32) };
    // SAFETY: this request takes its argument by value. It only saves time, and fails before Linux 6.6.
    unsafe { libc::ioctl(listener.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_SET_FLAGS, SYNC_WAKE_UP_FLAG) };
    Ok(listener)
}

/// Returns the next waiting call, unless a signal has ended it.
#[allow(unsafe_code)]
fn receive_call(listener: &OwnedFd) -> io::Result<Option<libc::seccomp_notif>> {
    let data = libc::seccomp_data { nr: 0, arch: 0, instruction_pointer: 0, args: [0; 6] };
    let mut call = libc::seccomp_notif { id: 0, pid: 0, flags: 0, data };
    // SAFETY: this request writes one `seccomp_notif`.
    let request = || unsafe { libc::ioctl(listener.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_RECV, &raw mut call) };
    Ok(run_request(request)?.then_some(call))
}

/// Without `flags`, the call returns 0 and the kernel does not execute it.
#[allow(unsafe_code)]
fn answer_call(listener: &OwnedFd, call_id: u64, flags: u32) -> io::Result<()> {
    let mut response = libc::seccomp_notif_resp { id: call_id, val: 0, error: 0, flags };
    // SAFETY: this request reads one `seccomp_notif_resp`.
    let request = || unsafe { libc::ioctl(listener.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_SEND, &raw mut response) };
    run_request(request).map(drop)
}

/// Returns whether the call that `request` concerns still exists.
fn run_request(mut request: impl FnMut() -> libc::c_int) -> io::Result<bool> {
    while request() < 0 {
        let error = io::Error::last_os_error();
        match error.kind() {
            io::ErrorKind::Interrupted => {}
            io::ErrorKind::NotFound => return Ok(false),
            _ => return Err(error),
        }
    }
    Ok(true)
}
