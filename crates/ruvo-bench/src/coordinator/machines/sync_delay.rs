//! Delays the `fsync` and `fdatasync` calls of a process, through seccomp_unotify(2).

use std::collections::VecDeque;
use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

/// A call that is waiting notices a changed delay within this time.
const MAX_POLL_TIMEOUT: Duration = Duration::from_millis(10);
/// `SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP`: the caller and the listener switch on one CPU.
const SYNC_WAKE_UP_FLAG: libc::c_ulong = 1;

/// The delay of one node's syncs.
#[derive(Default)]
pub struct SyncDelay {
    delay: Mutex<Duration>,
    delayed_call_count: AtomicU64,
}

impl SyncDelay {
    /// Sets the delay, also for the calls that are waiting. [`Duration::MAX`] blocks them.
    pub fn set_delay(&self, delay: Duration) {
        *self.delay.lock() = delay;
    }

    /// Returns how many syncs were delayed since the previous call.
    pub fn take_delayed_count(&self) -> u64 {
        self.delayed_call_count.swap(0, Ordering::Relaxed)
    }

    /// Lets each call that `listener` reports continue after the delay, until no thread has its filter.
    pub(super) fn serve_listener(&self, listener: &OwnedFd) -> io::Result<()> {
        let (mut waiting_calls, mut timeout) = (VecDeque::<(u64, Instant)>::new(), None);
        loop {
            let mut descriptors = [PollFd::new(listener, PollFlags::IN)];
            rustix::io::retry_on_intr(|| poll(&mut descriptors, timeout.as_ref()))?;
            let (events, delay) = (descriptors[0].revents(), *self.delay.lock());
            if events.contains(PollFlags::HUP) {
                return Ok(());
            }
            if events.contains(PollFlags::IN)
                && let Some(call_id) = receive_call(listener)?
            {
                waiting_calls.push_back((call_id, Instant::now()));
                self.delayed_call_count.fetch_add(u64::from(!delay.is_zero()), Ordering::Relaxed);
            }
            while let Some((call_id, _)) = waiting_calls.pop_front_if(|(_, started_at)| started_at.elapsed() >= delay) {
                continue_call(listener, call_id)?;
            }
            timeout = waiting_calls.front().map(|(_, started_at)| {
                let remaining = delay.saturating_sub(started_at.elapsed()).min(MAX_POLL_TIMEOUT);
                Timespec::try_from(remaining).expect("it is at most MAX_POLL_TIMEOUT")
            });
        }
    }
}

/// Makes every sync of the calling thread and of its descendants wait for the returned listener.
#[allow(unsafe_code)]
pub(super) fn install_filter() -> io::Result<OwnedFd> {
    let build_instruction = |code: u32, operand: u32, skip_count_if_equal: u8| libc::sock_filter {
        code: code as u16,
        jt: skip_count_if_equal,
        jf: 0,
        k: operand,
    };
    let call_number_offset = std::mem::offset_of!(libc::seccomp_data, nr) as u32;
    let mut instructions = [
        build_instruction(libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, call_number_offset, 0),
        build_instruction(libc::BPF_JMP | libc::BPF_JEQ, libc::SYS_fsync as u32, 2),
        build_instruction(libc::BPF_JMP | libc::BPF_JEQ, libc::SYS_fdatasync as u32, 1),
        build_instruction(libc::BPF_RET, libc::SECCOMP_RET_ALLOW, 0),
        build_instruction(libc::BPF_RET, libc::SECCOMP_RET_USER_NOTIF, 0),
    ];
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

/// Returns the ID of the next waiting call, unless a signal has ended it.
#[allow(unsafe_code)]
fn receive_call(listener: &OwnedFd) -> io::Result<Option<u64>> {
    let data = libc::seccomp_data { nr: 0, arch: 0, instruction_pointer: 0, args: [0; 6] };
    let mut call = libc::seccomp_notif { id: 0, pid: 0, flags: 0, data };
    // SAFETY: this request writes one `seccomp_notif`.
    let request = || unsafe { libc::ioctl(listener.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_RECV, &raw mut call) };
    Ok(run_request(request)?.then_some(call.id))
}

#[allow(unsafe_code)]
fn continue_call(listener: &OwnedFd, call_id: u64) -> io::Result<()> {
    let flags = libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32;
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
