//! The number that two users compare to verify each other's devices.

use std::fmt;

use ruvo_protocol::DeviceList;
use sha2::{Digest, Sha256};

/// The groups of 5 digits for each account: about 100 bits.
const GROUP_COUNT: usize = 6;

/// Two users get the same number only if they know the same two accounts with the same devices. It changes when either
/// adds or revokes a device. Its text form is 12 groups of 5 digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SafetyNumber([[u32; GROUP_COUNT]; 2]);

impl SafetyNumber {
    /// Each account has its own half, so that an attacker gains nothing by varying both lists.
    pub(crate) fn derive(lists: [&DeviceList; 2]) -> Self {
        let mut halves = lists.map(|list| {
            let hash = Sha256::new_with_prefix("ruvo safety number v1").chain_update(list.head_hash()).finalize();
            let read_group =
                |bytes: &[u8]| bytes.iter().fold(0, |group, &byte| (group * 256 + u32::from(byte)) % 100_000);
            std::array::from_fn(|index| read_group(&hash[5 * index..][..5]))
        });
        halves.sort_unstable();
        Self(halves)
    }

    /// Whether `text` has this number's digits, with any spaces or line breaks.
    pub fn matches(&self, text: &str) -> bool {
        let remove_whitespace = |text: &str| text.split_whitespace().collect::<String>();
        remove_whitespace(text) == remove_whitespace(&self.to_string())
    }
}

impl fmt::Display for SafetyNumber {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let groups: Vec<_> = self.0.as_flattened().iter().map(|group| format!("{group:05}")).collect();
        formatter.pad(&groups.join(" "))
    }
}
