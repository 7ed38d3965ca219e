// The typing indicator. A device repeats its signal while its user types, so a lost one or a closed page needs no handling.

import { useEffect, useRef, useState } from "preact/hooks";
import type { AccountId, ConversationId, RuvoEvent } from "ruvo-web";

import { useModel } from "./model.js";

const TYPING = { contentType: "application/x.ruvo-chat.typing", body: new Uint8Array() };
const REPEAT_INTERVAL_MS = 3_000;
const DISPLAY_DURATION_MS = 5_000;
/** Each signal counts toward the rate limits like a message to all members. */
export const MAX_TYPING_MEMBER_COUNT = 32;

/** Returns the function to call when the user changes the text. An empty one lets the next change signal at once. */
export function useTypingSignal(conversationId: ConversationId, isEnabled: boolean): (text: string) => void {
  const { client } = useModel();
  const sentAt = useRef(-Infinity);
  return (text) => {
    if (!text) sentAt.current = -Infinity;
    if (!text || !isEnabled || performance.now() < sentAt.current + REPEAT_INTERVAL_MS) return;
    sentAt.current = performance.now();
    // A late signal would be wrong, and the status bar shows why the relay is unreachable.
    client.sendSignal(conversationId, TYPING, { timeoutMs: REPEAT_INTERVAL_MS }).catch(() => undefined);
  };
}

export function TypingIndicator({ conversationId }: { conversationId: ConversationId }) {
  const model = useModel();
  const [accountIds, setAccountIds] = useState<AccountId[]>([]);
  useEffect(() => {
    const timers = new Map<AccountId, ReturnType<typeof setTimeout>>();
    const setTyping = (accountId: AccountId, isTyping: boolean) => {
      clearTimeout(timers.get(accountId));
      if (isTyping) timers.set(accountId, setTimeout(setTyping, DISPLAY_DURATION_MS, accountId, false));
      else if (!timers.delete(accountId)) return;
      setAccountIds([...timers.keys()]);
    };
    const listener = (event: RuvoEvent) => {
      if (!("conversationId" in event) || event.conversationId !== conversationId) return;
      if (event.type === "messagesChanged") for (const { author } of event.messages) setTyping(author, false);
      const isTyping = event.type === "signal" && event.content?.contentType === TYPING.contentType;
      if (isTyping && event.sender !== model.client.accountId) setTyping(event.sender, true);
    };
    model.listeners.add(listener);
    return () => {
      model.listeners.delete(listener);
      timers.forEach(clearTimeout);
    };
  }, [conversationId]);
  const names = accountIds.map((accountId) => model.getName(accountId)).join(", ");
  return (
    <small class="typing" role="status">
      {names && (
        <>
          <bdi>{names}</bdi> {accountIds.length === 1 ? "is" : "are"} typing…
        </>
      )}
    </small>
  );
}
