//! Open bugs, which `journal/open-device-bugs.md` lists. Each test asserts the promised behavior in its last assertion,
//! and expects only that one to fail. When a bug is fixed, move its test to the module of its subject.

mod deletions;
mod forgeries;
mod leaks;
mod lost_data;
mod outboxes;
mod wrong_answers;
mod wrong_clocks;

use ruvo_client::ConversationId;

use crate::sdk_device::SdkDevice;

/// Returns whether `device` displays `text`, or reports that the conversation may lack it.
fn shows_text_or_gap(device: &SdkDevice, conversation_id: ConversationId, text: &str) -> bool {
    device.read_texts(conversation_id).iter().any(|it| it == text) || device.has_gap(conversation_id)
}
