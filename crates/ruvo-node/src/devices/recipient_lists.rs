//! Prepares a send that names or stores a list of recipients.

use ruvo_protocol::RECIPIENT_LIST_FEATURE_VERSION;
use ruvo_protocol::wire::{Error, ErrorCode, ListedRecipients};
use ruvo_shard::LoadPriority;
use ruvo_shard::format::{AcceptSend, command};
use ruvo_storage::StorageError;

use super::DevicesView;
use crate::effect::ConnectionId;
use crate::shards::ReadWaiter;

impl DevicesView<'_> {
    /// Adds the `listed` recipients to `command`, which is the connection's next send. Otherwise returns the refusal of the
    /// `Retransmit` that must follow. It has none if the list is read from the store: [`Self::resume_sends`] then sends it.
    pub(super) fn prepare_recipient_list(
        &mut self,
        connection_id: ConnectionId,
        command: &mut AcceptSend,
        listed: Option<&ListedRecipients>,
    ) -> Result<Result<(), Option<Error>>, StorageError> {
        let session = self.state.connections.get_session(connection_id).expect("only a session sends");
        if let Some(listed) = listed {
            let (name, shard) = (listed.list.unwrap_or_default(), self.shards.get_shard_mut(session.shard_id));
            let (list, pins) =
                shard.try_read(LoadPriority::Request, |it| it.find_recipient_list(session.device, name))?;
            session.list_pins = list.is_none().then(|| Box::new(pins.clone()));
            match list {
                Some(Some(list)) => command.add_listed_recipients(listed, &list),
                Some(None) => {
                    let message = format!("slot {} has no recipient list {:016x}", name.slot, name.list_id);
                    return Ok(Err(Some(Error::new(ErrorCode::UnknownRecipientList, message))));
                }
                None => {
                    self.shards.wait_for_records(session.shard_id, ReadWaiter::RecipientList(connection_id), pins);
                    return Ok(Err(None));
                }
            }
        }
        command.stored_list.take_if(|_| self.context.cluster_map.feature_version < RECIPIENT_LIST_FEATURE_VERSION);
        if command.stored_list.is_some() {
            let (key, now) = (self.shards.get_replica(session.shard_id).get_route_key(), self.context.now.instant);
            self.shards.submit_command(key, command::Kind::RequireFeatureVersion(RECIPIENT_LIST_FEATURE_VERSION), now);
        }
        Ok(Ok(()))
    }
}
