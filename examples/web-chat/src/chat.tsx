// The main screen: the list of conversations beside, or on a phone instead of, the selected one.

import { useEffect, useMemo, useState } from "preact/hooks";
import type { Client, ConversationId } from "ruvo-web";

import { ConversationView, describeContent } from "./conversation.js";
import { takeScannedCode } from "./device.js";
import { DevicesDialog } from "./devices.js";
import { ContactDialog, GroupDialog } from "./members.js";
import { concernsConversation, Model, ModelContext, useModel, useQuery } from "./model.js";
import { Status } from "./status.js";
import { CopyableText } from "./widgets.js";

const LIST_PAGE_LENGTH = 100;

export function Chat({ client }: { client: Client }) {
  const model = useMemo(() => new Model(client), [client]);
  return (
    <ModelContext.Provider value={model}>
      <Layout />
    </ModelContext.Provider>
  );
}

function Layout() {
  const model = useModel();
  const [limit, setLimit] = useState(LIST_PAGE_LENGTH);
  const conversations = useQuery(() => model.listConversations(limit), concernsConversation(), [limit]);
  const [selectedId, setSelectedId] = useState<ConversationId>();
  const [scannedCode, setScannedCode] = useState(takeScannedCode);
  const [dialog, setDialog] = useState<"contact" | "group" | "devices" | undefined>(
    scannedCode ? "devices" : undefined,
  );
  const selected = conversations?.find(({ id }) => id === selectedId);
  const contactIds = conversations?.flatMap(({ directPeer }) => directPeer ?? []) ?? [];

  const unreadCount = conversations?.reduce((sum, { unreadCount, isMuted }) => sum + (isMuted ? 0 : unreadCount), 0);
  useEffect(() => {
    document.title = unreadCount ? `(${unreadCount}) Ruvo chat` : "Ruvo chat";
  }, [unreadCount]);

  useEffect(() => {
    const openScannedCode = () => {
      const code = takeScannedCode();
      setScannedCode(code);
      if (code) setDialog("devices");
    };
    addEventListener("hashchange", openScannedCode);
    return () => removeEventListener("hashchange", openScannedCode);
  }, []);

  const showList = () => {
    const button = document.querySelector<HTMLElement>('nav [aria-current="true"]');
    setSelectedId(undefined);
    requestAnimationFrame(() => button?.focus());
  };
  const closeDialog = (createdId?: ConversationId) => {
    setDialog(undefined);
    setScannedCode(undefined);
    if (createdId) setSelectedId(createdId);
  };
  return (
    <div class={selected ? "chat has-selection" : "chat"}>
      <Status openDevices={() => setDialog("devices")} />
      <nav aria-label="Conversations">
        <header>
          <h1>Ruvo chat</h1>
          <small>Your account ID, for others to add you</small>
          <CopyableText label="Your account ID" text={model.client.accountId} />
          <div class="buttons">
            <button onClick={() => setDialog("contact")}>Add contact</button>
            <button onClick={() => setDialog("group")}>New group</button>
            <button onClick={() => setDialog("devices")}>Devices</button>
          </div>
        </header>
        <ul>
          {conversations?.map(({ id, title, lastMessage, unreadCount, hasGap, isRequest, isMuted }) => (
            <li key={id}>
              <button aria-current={id === selectedId} onClick={() => setSelectedId(id)}>
                <b dir="auto">{title}</b>
                {unreadCount > 0 && (
                  <span class="badge" aria-label={`${unreadCount} unread`}>
                    {unreadCount}
                  </span>
                )}
                <small>
                  {isRequest && "Request · "}
                  {isMuted && "Muted · "}
                  {hasGap && "Incomplete · "}
                  {lastMessage ? (
                    <>
                      <bdi>{model.getName(lastMessage.author)}</bdi>:{" "}
                      <bdi>{describeContent(lastMessage).slice(0, 200)}</bdi>
                    </>
                  ) : (
                    "No messages"
                  )}
                </small>
              </button>
            </li>
          ))}
          {conversations?.length === limit && (
            <li>
              <button onClick={() => setLimit(limit + LIST_PAGE_LENGTH)}>Show more</button>
            </li>
          )}
          {conversations?.length === 0 && <li class="hint">No conversations yet. Add a contact or create a group.</li>}
        </ul>
      </nav>
      {selected ? (
        <ConversationView key={selected.id} conversation={selected} contactIds={contactIds} onBack={showList} />
      ) : (
        <main class="hint">Select a conversation.</main>
      )}
      {dialog === "contact" && <ContactDialog onClose={closeDialog} />}
      {dialog === "group" && <GroupDialog contactIds={contactIds} onClose={closeDialog} />}
      {dialog === "devices" && <DevicesDialog scannedCode={scannedCode} onClose={() => closeDialog()} />}
    </div>
  );
}
