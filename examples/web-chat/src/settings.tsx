// A conversation's lifetime, mute and deletion, and the answer to a stranger's request.

import { type TitledConversation, useModel } from "./model.js";
import { ActionButton, Dialog, useAction } from "./widgets.js";

const LIFETIME_LABELS = new Map([
  [0, "Off"],
  [10_000, "10 seconds"],
  [3_600_000, "1 hour"],
  [86_400_000, "1 day"],
  [604_800_000, "1 week"],
]);

/** Another app may have chosen any value. */
export function describeLifetime(lifetimeMs: number): string {
  return LIFETIME_LABELS.get(lifetimeMs) ?? `${lifetimeMs / 1000} seconds`;
}

export function SettingsDialog({ conversation, onClose }: { conversation: TitledConversation; onClose: () => void }) {
  const { client } = useModel();
  const { id, isMuted, messageLifetimeMs } = conversation;
  const { runAction, errorView } = useAction();
  return (
    <Dialog title="Options" onClose={onClose}>
      <label>
        Disappearing messages
        <select
          value={messageLifetimeMs ?? 0}
          onChange={({ currentTarget: { value } }) => runAction(() => client.setMessageLifetime(id, Number(value)))}
        >
          {[...new Set([...LIFETIME_LABELS.keys(), messageLifetimeMs ?? 0])].map((lifetimeMs) => (
            <option key={lifetimeMs} value={lifetimeMs}>
              {describeLifetime(lifetimeMs)}
            </option>
          ))}
        </select>
      </label>
      {errorView}
      <div class="buttons">
        <ActionButton action={() => client.setMuted(id, !isMuted)}>{isMuted ? "Unmute" : "Mute"}</ActionButton>
        <DeleteButton conversation={conversation} />
      </div>
    </Dialog>
  );
}

export function RequestBanner({ conversation }: { conversation: TitledConversation }) {
  const { client } = useModel();
  const { id, directPeer } = conversation;
  return (
    <div class="banner" role="status">
      A stranger has started this conversation, and gets no receipt until you accept it or answer.
      <ActionButton action={() => client.acceptConversation(id)}>Accept</ActionButton>
      <DeleteButton conversation={conversation} />
      {directPeer && (
        <ActionButton
          action={() => client.setBlocked(directPeer, true).then(() => client.deleteConversation(id))}
          question="Block this account, and delete its messages? You can unblock it under “Add contact”."
        >
          Block and delete
        </ActionButton>
      )}
    </div>
  );
}

function DeleteButton({ conversation: { id } }: { conversation: TitledConversation }) {
  const { client } = useModel();
  return (
    <ActionButton
      action={() => client.deleteConversation(id)}
      question="Erase these messages on all of your devices? The other members keep theirs."
    >
      Delete conversation
    </ActionButton>
  );
}
