//! What must hold once the faults have ended and all devices have synced.

use serde_json::Value;

use crate::world::{Kind, Promise, World};

/// The rounds that complete any link or recovery, after one in which superseded copies resume.
const SYNC_ROUND_COUNT: usize = 5;

/// One device's `history` of one conversation.
struct View {
    device: String,
    account_index: usize,
    history: Value,
}

impl View {
    fn list_messages(&self) -> &[Value] {
        self.history["messages"].as_array().unwrap()
    }

    fn has_gap(&self) -> bool {
        self.history["has_gap"] == true
    }

    fn shows_effect(&self, promise: &Promise) -> bool {
        let message = self.list_messages().iter().find(|message| message["message_id"] == promise.message_id);
        message.is_some_and(|message| match promise.kind {
            Kind::Message => true,
            Kind::Edit => message["edited"] == true || message["deleted"] == true,
            Kind::Delete => message["deleted"] == true && message["text"].is_null(),
        })
    }
}

/// Syncs all devices, and checks every conversation.
pub fn assert_convergence(world: &mut World) {
    world.stop_expiry();
    for _ in 0..1 + SYNC_ROUND_COUNT {
        (0..world.devices.len()).for_each(|index| world.sync(index, false));
    }
    let violations: Vec<_> = (0..world.conversations.len()).flat_map(|index| find_violations(world, index)).collect();
    assert!(violations.is_empty(), "{}", violations.join("\n"));
}

fn find_violations(world: &World, conversation_index: usize) -> Vec<String> {
    let conversation = &world.conversations[conversation_index];
    let views = load_views(world, conversation_index);
    let mut violations = Vec::new();
    let mut check = |is_satisfied: bool, view: &View, problem: &str| {
        violations.extend((!is_satisfied).then(|| format!("{} in {}: {problem}", view.device, conversation.id)));
    };
    for view in &views {
        println!("{} in {}: {}", view.device, conversation.id, view.history);
        let sibling = views.iter().find(|other| other.account_index == view.account_index).unwrap();
        for field in ["messages", "unread_count", "digest"] {
            check(view.history[field] == sibling.history[field], view, &format!("{field} differs within the account"));
        }
        let has_same_messages = conversation.has_changing_members || view.list_messages() == views[0].list_messages();
        check(has_same_messages, view, "messages differ between the accounts");
        check(
            world.loses_stores || (!view.has_gap() && view.history["has_private_gap"].is_null()),
            view,
            "a gap remains although nothing was lost",
        );

        let mut texts: Vec<_> = view.list_messages().iter().filter_map(|message| message["text"].as_str()).collect();
        check(texts.iter().all(|text| world.texts.iter().any(|sent| sent == text)), view, "a text was never sent");
        texts.sort_unstable();
        check(texts.windows(2).all(|pair| pair[0] != pair[1]), view, "a message is duplicated");

        for promise in world.promises.iter().filter(|promise| promise.conversation_index == conversation_index) {
            if !conversation.has_changing_members || (promise.account_index, view.account_index) == (0, 0) {
                let is_lost = !views.iter().any(|view| view.shows_effect(promise));
                let is_kept = view.shows_effect(promise) || (is_lost && view.has_gap());
                check(is_kept, view, &format!("{promise:?} is missing; lost: {is_lost}, has_gap: {}", view.has_gap()));
            }
        }
    }
    violations
}

/// Returns the view of each device whose account was ever in the conversation.
fn load_views(world: &World, conversation_index: usize) -> Vec<View> {
    let conversation = &world.conversations[conversation_index];
    let devices = world.devices.iter().enumerate();
    let members = devices.filter(|(_, device)| conversation.account_indexes.contains(&device.account_index));
    members
        .map(|(index, device)| View {
            device: world.describe_device(index),
            account_index: device.account_index,
            history: device.installation.run_successfully(&["history", &conversation.id]),
        })
        .collect()
}
