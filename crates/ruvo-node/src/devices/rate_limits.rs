//! Token buckets per account. Each node counts what its own connections submit, in memory.

use std::num::NonZeroU32;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use ruvo_protocol::AccountId;
use ruvo_protocol::wire::{Error, ErrorCode};

use super::Devices;
use crate::config::RateLimits;
use crate::context::Context;

/// A refused device transmits its whole window again, so it waits until many of its sends will pass.
const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
const SWEEP_INTERVAL: Duration = Duration::from_secs(5);

impl RateLimits {
    fn list_buckets(&self) -> [Bucket; 3] {
        [
            Bucket { unit: "recipients", per_second: self.recipients_per_second, burst: self.recipient_burst },
            Bucket { unit: "bytes", per_second: self.bytes_per_second, burst: self.byte_burst },
            Bucket { unit: "requests", per_second: self.requests_per_second, burst: self.request_burst },
        ]
    }
}

#[derive(Clone, Copy)]
struct Bucket {
    unit: &'static str,
    per_second: NonZeroU32,
    burst: u32,
}

impl Bucket {
    fn compute_refill_time(self, amount: u32) -> Duration {
        Duration::from_nanos(u64::from(amount) * 1_000_000_000 / u64::from(self.per_second.get()))
    }
}

/// What a send or a request takes from each bucket, in the order of [`RateLimits::list_buckets`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Usage([u32; 3]);

impl Usage {
    /// `size` includes the body once, but every offline recipient's mailbox stores a copy of it.
    pub fn build_send(recipient_count: usize, size: usize, body_size: usize) -> Self {
        let Self([copy_count, copy_bytes, _]) = Self::build_fan_out(recipient_count, body_size);
        Self([1 + copy_count, size as u32 + copy_bytes, 0])
    }

    /// Returns the part of a send's usage that pays for its copies. The rest, `size` and one recipient, pays for its
    /// log entry.
    pub fn build_fan_out(recipient_count: usize, body_size: usize) -> Self {
        let copy_count = recipient_count.saturating_sub(1);
        Self([copy_count as u32, (copy_count * body_size) as u32, 0])
    }

    /// An expensive request has a `request_count` above 1.
    pub fn build_request(size: usize, request_count: u32) -> Self {
        Self([0, size as u32, request_count])
    }

    /// For a request whose other recipients only its response tells.
    pub fn add_recipient(self) -> Self {
        let Self([recipient_count, size, request_count]) = self;
        Self([recipient_count + 1, size, request_count])
    }
}

pub struct RateLimiter {
    limits: RateLimits,
    /// When each bucket is full again. An account whose buckets are all full needs no entry.
    refill_times: HashMap<AccountId, [Instant; 3]>,
    next_sweep_at: Instant,
}

impl RateLimiter {
    pub fn new(limits: RateLimits, now: Instant) -> Self {
        Self { limits, refill_times: HashMap::default(), next_sweep_at: now }
    }

    pub fn forget_idle_accounts(&mut self, now: Instant) {
        if now >= self.next_sweep_at {
            self.next_sweep_at = now + SWEEP_INTERVAL;
            self.refill_times.retain(|_, refill_times| refill_times.iter().any(|&refill_time| refill_time > now));
        }
    }

    /// Takes `usage` from the account's buckets, or fails with `RATE_LIMITED` and takes nothing.
    pub fn charge_account(&mut self, account_id: AccountId, usage: Usage, context: &mut Context) -> Result<(), Error> {
        let result = self.charge(account_id, usage, context.now.instant);
        context.counters.rate_limited_count += u64::from(result.is_err());
        result
    }

    /// Takes `amounts` from the account's buckets, even if they are overdrawn. The work is already done.
    pub fn debit_account(&mut self, account_id: AccountId, Usage(amounts): Usage, now: Instant) {
        if self.limits.is_enabled {
            let refill_times = self.refill_times.entry(account_id).or_insert([now; 3]);
            for ((refill_time, bucket), amount) in refill_times.iter_mut().zip(self.limits.list_buckets()).zip(amounts)
            {
                *refill_time = now.max(*refill_time) + bucket.compute_refill_time(amount);
            }
        }
    }

    /// Returns `amounts` to the account's buckets. A bucket never exceeds its burst.
    pub fn refund_account(&mut self, account_id: AccountId, Usage(amounts): Usage) {
        let Some(refill_times) = self.refill_times.get_mut(&account_id) else { return };
        for ((refill_time, bucket), amount) in refill_times.iter_mut().zip(self.limits.list_buckets()).zip(amounts) {
            *refill_time = refill_time.checked_sub(bucket.compute_refill_time(amount)).unwrap_or(*refill_time);
        }
    }

    /// A bucket that is not overdrawn admits any amount, so that a send above the burst is not refused forever.
    fn charge(&mut self, account_id: AccountId, Usage(amounts): Usage, now: Instant) -> Result<(), Error> {
        if !self.limits.is_enabled {
            return Ok(());
        }
        let refill_times = self.refill_times.entry(account_id).or_insert([now; 3]);
        let mut new_times = *refill_times;
        for (index, bucket) in
            self.limits.list_buckets().into_iter().enumerate().filter(|&(index, _)| amounts[index] > 0)
        {
            let refill_time = new_times[index].max(now);
            let delay = (refill_time - now).saturating_sub(bucket.compute_refill_time(bucket.burst));
            if !delay.is_zero() {
                let message = format!("the account exceeds {} {} per second", bucket.per_second, bucket.unit);
                return Err(Error::new(ErrorCode::RateLimited, message).with_retry_delay(delay.max(MIN_RETRY_DELAY)));
            }
            new_times[index] = refill_time + bucket.compute_refill_time(amounts[index]);
        }
        *refill_times = new_times;
        Ok(())
    }
}

impl Devices {
    pub fn sweep_rate_limits(&mut self, now: Instant) {
        self.rate_limiter.forget_idle_accounts(now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ACCOUNT_ID: AccountId = AccountId([1; 16]);

    fn count_admitted(limiter: &mut RateLimiter, usage: Usage, now: Instant) -> usize {
        (0..100_000).take_while(|_| limiter.charge(ACCOUNT_ID, usage, now).is_ok()).count()
    }

    #[test]
    fn account_gets_its_burst_and_then_its_rate() {
        let start = Instant::now();
        let (mut limiter, usage) = (RateLimiter::new(RateLimits::default(), start), Usage::build_send(5_000, 100, 0));
        assert_eq!(count_admitted(&mut limiter, usage, start), 201);
        let error = limiter.charge(ACCOUNT_ID, usage, start).unwrap_err();
        assert_eq!((error.code(), error.retry_after_ms), (ErrorCode::RateLimited, 5_000));
        assert_eq!(error.message, "the account exceeds 1000 recipients per second");
        assert!(limiter.charge(AccountId([2; 16]), usage, start).is_ok());
        assert_eq!(count_admitted(&mut limiter, Usage::build_request(10, 1), start), 50_001);
        assert_eq!(count_admitted(&mut limiter, usage, start + Duration::from_secs(50)), 10);
    }

    #[test]
    fn body_counts_once_per_recipient() {
        let now = Instant::now();
        let mut limiter = RateLimiter::new(RateLimits::default(), now);
        assert_eq!(count_admitted(&mut limiter, Usage::build_send(1_024, 128 << 10, 128 << 10), now), 9);
    }

    #[test]
    fn sweep_forgets_only_full_buckets() {
        let start = Instant::now();
        let (mut limiter, usage) = (RateLimiter::new(RateLimits::default(), start), Usage::build_send(1, 1 << 20, 0));
        assert_eq!(count_admitted(&mut limiter, usage, start), 1_025);
        limiter.charge(AccountId([2; 16]), usage, start).unwrap();
        limiter.forget_idle_accounts(start + Duration::from_secs(2));
        assert_eq!(Vec::from_iter(limiter.refill_times.keys()), [&ACCOUNT_ID]);
        assert_eq!(count_admitted(&mut limiter, usage, start + Duration::from_secs(2)), 2);
    }

    #[test]
    fn lifted_limits_admit_everything_without_state() {
        let now = Instant::now();
        let mut limiter = RateLimiter::new(RateLimits { is_enabled: false, ..RateLimits::default() }, now);
        assert_eq!(count_admitted(&mut limiter, Usage::build_send(5_000, 4 << 20, 0), now), 100_000);
        assert!(limiter.refill_times.is_empty());
    }
}
