import { Fragment } from "preact";
import { useEffect, useLayoutEffect, useRef, useState } from "preact/hooks";
import type { AccountId, Message, Upload } from "ruvo-web";

import { AttachmentView, sendFile } from "./attachment.js";
import { getErrorCode } from "./device.js";
import { DetailsDialog } from "./members.js";
import { concernsConversation, type TitledConversation, useModel, useQuery } from "./model.js";
import { describeLifetime, RequestBanner, SettingsDialog } from "./settings.js";
import { MAX_TYPING_MEMBER_COUNT, TypingIndicator, useTypingSignal } from "./typing.js";
import { ActionButton, describeError } from "./widgets.js";

const PAGE_LENGTH = 50;
const STATE_LABELS = { pending: "Waiting to be sent", acknowledged: "Sent", delivered: "Delivered" };
const TIME_FORMAT = new Intl.DateTimeFormat(undefined, { dateStyle: "short", timeStyle: "short" });

export function describeContent({ text, content }: Message): string {
  return (
    text ?? (content ? `A message of the type ${content.contentType}, which this chat cannot show` : "Deleted message")
  );
}

function getKey({ author, id }: Message): string {
  return author + id;
}

export function ConversationView(props: {
  conversation: TitledConversation;
  contactIds: AccountId[];
  onBack: () => void;
}) {
  const { conversation } = props;
  const { id, title, isGroup, hasGap, unreadCount } = conversation;
  const model = useModel();
  const { client } = model;
  const hasEnded = useQuery(
    () => Promise.resolve(model.hasEnded),
    ({ type }) => type === "stopped",
  );
  const [limit, setLimit] = useState(PAGE_LENGTH);
  const page = useQuery((client) => client.readMessages(id, "backward", { limit }), concernsConversation(id), [limit]);
  const members = useQuery((client) => client.listMembers(id), concernsConversation(id));
  const failures = useQuery((client) => client.listFailedOperations(id), concernsConversation(id))?.filter(
    ({ reason }) => reason.code !== "operation_cancelled",
  );
  // A chunk that arrives ends the upload's failure.
  const uploads = useQuery(
    (client) => client.listUploads(id),
    (event) => "conversationId" in event && event.conversationId === id,
  );
  const messages = page?.filter((message) => !message.isSilent).toReversed();
  const firstUnreadKey = useReadMarker(id, messages);
  const [editedMessage, setEditedMessage] = useState<Message>();
  const [hasDetails, setHasDetails] = useState(false);
  const [hasSettings, setHasSettings] = useState(false);
  const showsTyping = !conversation.isRequest && members !== undefined && members.length <= MAX_TYPING_MEMBER_COUNT;
  const reportTyping = useTypingSignal(id, showsTyping && !editedMessage);
  const isFormerMember =
    isGroup && members?.length !== 0 && members?.every((member) => member.accountId !== client.accountId);
  const lastFailure = failures?.at(-1);

  return (
    <main class="conversation">
      <header>
        <button class="back" onClick={props.onBack}>
          Back
        </button>
        <h2 dir="auto">{title}</h2>
        <button onClick={() => setHasDetails(true)}>{isGroup ? `Members (${members?.length ?? 0})` : "Contact"}</button>
        <button onClick={() => setHasSettings(true)}>Options</button>
      </header>
      {conversation.isRequest && <RequestBanner conversation={conversation} />}
      {hasGap && (
        <div class="banner" role="status">
          Messages may be missing here. This device keeps asking for them.
        </div>
      )}
      {lastFailure && (
        <div class="banner failure" role="alert">
          Changes of yours that were not delivered: {failures?.length}. {describeError(lastFailure.reason.description)}
        </div>
      )}
      <div class="history" tabIndex={0} role="log" aria-label="Messages">
        <ol>
          {page?.length === limit && (
            <li class="buttons">
              <button onClick={() => setLimit(limit + PAGE_LENGTH)}>Show earlier messages</button>
              {unreadCount > 0 && <ActionButton action={() => client.markRead(id)}>Mark all as read</ActionButton>}
            </li>
          )}
          {messages?.map((message) => (
            <Fragment key={getKey(message)}>
              {getKey(message) === firstUnreadKey && <li class="read-marker">New messages</li>}
              <MessageView
                conversation={conversation}
                message={message}
                upload={uploads?.find(({ messageId }) => messageId === message.id)}
                onEdit={() => setEditedMessage(message)}
              />
            </Fragment>
          ))}
        </ol>
      </div>
      <TypingIndicator conversationId={id} />
      {hasEnded ? (
        <p class="hint">This device can no longer send messages.</p>
      ) : isFormerMember ? (
        <p class="hint">You are no longer a member of this group.</p>
      ) : (
        <Composer
          conversationId={id}
          lifetimeMs={conversation.messageLifetimeMs}
          onTextChange={reportTyping}
          editedMessage={editedMessage}
          onEditEnd={() => setEditedMessage(undefined)}
        />
      )}
      {hasDetails && members && <DetailsDialog {...props} members={members} onClose={() => setHasDetails(false)} />}
      {hasSettings && <SettingsDialog conversation={conversation} onClose={() => setHasSettings(false)} />}
    </main>
  );
}

/** Marks the shown messages as read while the page is visible. Returns the key of the first that was unread when it was opened or hidden. */
function useReadMarker(conversationId: string, messages: Message[] | undefined): string | undefined {
  const model = useModel();
  const [firstUnreadKey, setFirstUnreadKey] = useState<string>();
  const isFirstLook = useRef(true);
  useEffect(() => {
    const markRead = () => {
      isFirstLook.current ||= document.hidden;
      if (!messages || document.hidden) return;
      const unreadMessages = messages.filter((message) => message.isUnread);
      if (isFirstLook.current) setFirstUnreadKey(unreadMessages.map(getKey)[0]);
      isFirstLook.current = false;
      if (unreadMessages.length === 0 || model.stop) return;
      model.client
        .markMessagesRead(conversationId, unreadMessages)
        .catch((error: unknown) => model.reportFailure(error));
    };
    markRead();
    document.addEventListener("visibilitychange", markRead);
    return () => document.removeEventListener("visibilitychange", markRead);
  }, [messages?.map((message) => message.isUnread && getKey(message)).join()]);
  return firstUnreadKey;
}

function MessageView({
  conversation,
  message,
  upload,
  onEdit,
}: {
  conversation: TitledConversation;
  message: Message;
  upload: Upload | undefined;
  onEdit: () => void;
}) {
  const model = useModel();
  const { author, time, failureReason, isDeleted, attachment } = message;
  const isOwn = author === model.client.accountId;
  const state = failureReason
    ? `Not delivered: ${failureReason.description}`
    : upload
      ? "Waiting for the upload"
      : STATE_LABELS[message.state];
  const details = [
    time && TIME_FORMAT.format(time),
    message.expiresAt && `Disappears ${TIME_FORMAT.format(message.expiresAt)}`,
    message.isEdited && "Edited",
    isOwn && !isDeleted && state,
  ];
  return (
    <li class={["message", isOwn ? "own" : "", message.state, failureReason ? "failed" : ""].join(" ")}>
      {conversation.isGroup && !isOwn && <b dir="auto">{model.getName(author)}</b>}
      {attachment && <AttachmentView conversationId={conversation.id} {...{ message, attachment, upload }} />}
      <p dir="auto" class={message.text === null ? "placeholder" : ""}>
        {attachment?.caption ?? describeContent(message)}
      </p>
      <footer>
        <small>{details.filter(Boolean).join(" · ")}</small>
        <span>
          {isOwn && message.text !== null && <button onClick={onEdit}>Edit</button>}
          {isOwn && !isDeleted && (
            <ActionButton
              action={() => model.client.deleteMessage(conversation.id, message.id)}
              question={upload ? "Stop sending this file?" : "Delete this message for everyone?"}
            >
              {upload ? "Cancel" : "Delete"}
            </ActionButton>
          )}
        </span>
      </footer>
    </li>
  );
}

/** The unsent text of each conversation, for as long as the page is open. */
const drafts = new Map<string, string>();

function Composer({
  conversationId,
  lifetimeMs,
  editedMessage,
  onTextChange,
  onEditEnd,
}: {
  conversationId: string;
  lifetimeMs: number | null;
  onTextChange: (text: string) => void;
  editedMessage: Message | undefined;
  onEditEnd: () => void;
}) {
  const { client } = useModel();
  const input = useRef<HTMLTextAreaElement>(null);
  const fileInput = useRef<HTMLInputElement>(null);
  const [error, setError] = useState<string>();
  // A file has no message until the SDK has its copy.
  const [copyCount, setCopyCount] = useState(0);
  useLayoutEffect(() => {
    if (input.current)
      input.current.value =
        editedMessage?.attachment?.caption ?? editedMessage?.text ?? drafts.get(conversationId) ?? "";
    input.current?.focus();
  }, [editedMessage]);

  const submitText = () => {
    const element = input.current;
    const text = element?.value ?? "";
    if (!element || !(text.trim() || editedMessage?.attachment)) return;
    element.value = "";
    setError(undefined);
    if (!editedMessage) drafts.delete(conversationId);
    onTextChange("");
    const change = editedMessage
      ? client.editText(conversationId, editedMessage.id, text)
      : client.sendText(conversationId, text);
    change.then(onEditEnd, (error: unknown) => {
      // The user may already have typed the next message.
      element.value = [text, element.value].filter(Boolean).join("\n");
      const isTooLong = getErrorCode(error) === "limit_exceeded";
      setError(isTooLong ? "This message is too long. The limit is 96 KiB." : describeError(error));
    });
  };
  /** The typed text becomes the caption of the first file. */
  const submitFiles = async (files: File[]) => {
    const element = input.current;
    if (!element || files.length === 0) return;
    let caption = element.value;
    element.value = "";
    drafts.delete(conversationId);
    setError(undefined);
    setCopyCount((count) => count + 1);
    for (const file of files) {
      try {
        await sendFile(client, conversationId, file, caption);
        caption = "";
      } catch (error) {
        setError(describeError(error));
      }
    }
    setCopyCount((count) => count - 1);
    element.value = [caption, element.value].filter(Boolean).join("\n");
  };
  const handleKey = (event: KeyboardEvent) => {
    if (event.key === "Escape") onEditEnd();
    if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
    event.preventDefault();
    submitText();
  };
  return (
    <div class="composer">
      {error && (
        <p class="error" role="alert">
          {error}
        </p>
      )}
      {copyCount > 0 && <p role="status">Encrypting the file. Keep this page open.</p>}
      <textarea
        ref={input}
        dir="auto"
        rows={1}
        aria-label={editedMessage ? "Edited message" : "Message"}
        placeholder={lifetimeMs ? `Disappears after ${describeLifetime(lifetimeMs)}` : "Write a message"}
        onKeyDown={handleKey}
        onPaste={(event) => {
          // A word processor offers a picture of its text too.
          if (editedMessage || event.clipboardData?.types.includes("text/plain")) return;
          void submitFiles([...(event.clipboardData?.files ?? [])]);
        }}
        onInput={(event) => {
          setError(undefined);
          onTextChange(event.currentTarget.value);
          if (!editedMessage) drafts.set(conversationId, event.currentTarget.value);
        }}
      />
      <input
        ref={fileInput}
        type="file"
        multiple
        hidden
        onChange={({ currentTarget }) => {
          void submitFiles([...(currentTarget.files ?? [])]);
          currentTarget.value = "";
        }}
      />
      {editedMessage ? (
        <button onClick={onEditEnd}>Cancel</button>
      ) : (
        <button onClick={() => fileInput.current?.click()}>Attach</button>
      )}
      <button class="primary" onClick={submitText}>
        {editedMessage ? "Save" : "Send"}
      </button>
    </div>
  );
}
