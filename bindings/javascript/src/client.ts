// `crates/ruvo-js/src/calls.rs` maps each call to the SDK, and takes the arguments in the same order.

import type { Caller, WaitOptions } from "./caller.js";
import { downloadBlob, sendBlob, type SendFileOptions } from "./files.js";
import type {
  AccountId,
  BackupStatus,
  Content,
  Conversation,
  ConversationId,
  Delivery,
  DeviceId,
  DeviceInfo,
  Direction,
  Gap,
  GroupLogEntry,
  GroupPolicy,
  Member,
  Message,
  MessageId,
  MessageReference,
  Position,
  Receipt,
  StateScope,
  SyncProgress,
  SyncReport,
  UndeliveredOperation,
  Upload,
} from "./records.js";
import { type SubscribeOptions, Subscription } from "./subscription.js";

const DEFAULT_MESSAGE_LIMIT = 50;

export interface RelationOptions {
  /** The message that this one answers or reacts to. An edit without it keeps the message's own. */
  relatesTo?: MessageReference;
}

export interface SendOptions extends RelationOptions {
  /** A silent message is never unread or a `lastMessage`, and notifies nobody. */
  isSilent?: boolean;
}

export interface RevokeOptions extends WaitOptions {
  /** Revokes although that discards the only copy of some history, which otherwise fails with `only_copy`. */
  force?: boolean;
}

export interface ReadOptions {
  /** The page starts beyond this position, or without it at that end of the history. */
  after?: Position | undefined;
  /** 50 by default. */
  limit?: number;
}

/**
 * One device of an account.
 *
 * Calls with {@link WaitOptions} wait for the relay, and connect if necessary. The others use only the local store, work
 * offline, and take effect in the order in which they are made. The client receives operations after `connect` or `sync`.
 */
export class Client {
  /** The ID by which other users address this account. */
  readonly accountId: AccountId;
  /** The ID by which the account's devices revoke this one. */
  readonly deviceId: DeviceId;
  readonly #caller: Caller;

  /** @internal */
  constructor(caller: Caller, accountId: AccountId, deviceId: DeviceId) {
    this.#caller = caller;
    this.accountId = accountId;
    this.deviceId = deviceId;
  }

  /** Returns the events from now on. Subscribe before reading what they update. */
  subscribe(options: SubscribeOptions = {}): Subscription {
    return new Subscription(this.#caller, options);
  }

  /** Starts to upload, receive and sync in the background. The client reconnects by itself. */
  connect(): Promise<void> {
    return this.#caller.call("connect");
  }

  /** Whether the device is logged in. The events `connected`, `disconnected` and `stopped` report a change. */
  isConnected(): Promise<boolean> {
    return this.#caller.call("isConnected");
  }

  /** Checks the connection at once, and ends the backoff of a client that is reconnecting. Call it after a change of network. */
  probeConnection(): Promise<void> {
    return this.#caller.call("probeConnection");
  }

  /** Closes the connection, if there is one. Unacknowledged operations stay in the outbox. */
  disconnect(): Promise<void> {
    return this.#caller.call("disconnect");
  }

  /** Disconnects and releases the directory. Running and later calls fail with `closed`. */
  close(): Promise<void> {
    return this.#caller.close();
  }

  /** Uploads the outbox, downloads the mailbox, and sends and answers sync requests. It does not wait for other devices. */
  sync(options?: WaitOptions): Promise<SyncReport> {
    return this.#caller.wait("sync", options);
  }

  /** Returns how far the connection has come. Poll it for a progress bar. */
  getSyncProgress(): Promise<SyncProgress> {
    return this.#caller.call("getSyncProgress");
  }

  /** Waits until the change is durable in every recipient's mailbox. After a timeout it stays in the outbox. */
  waitForAcknowledgement(receipt: Receipt, options?: WaitOptions): Promise<void> {
    return this.#caller.wait("waitForAcknowledgement", options, receipt);
  }

  /** Waits until the relay has accepted everything that the device can send. Call it before the app exits. */
  flush(options?: WaitOptions): Promise<void> {
    return this.#caller.wait("flush", options);
  }

  /** After `device_superseded`, makes this copy of the device replace the other one at its next connection. */
  resume(): Promise<void> {
    return this.#caller.call("resume");
  }

  /** Disconnects, and stores the text of the cluster's new `client.toml`. */
  updateRelayConfig(config: string): Promise<void> {
    return this.#caller.call("updateRelayConfig", config);
  }

  /** Sets whether this device tells authors that their messages have reached it. It is stored, and is off at first. */
  setDeliveryReceipts(isEnabled: boolean): Promise<void> {
    return this.#caller.call("setDeliveryReceipts", isEnabled);
  }

  /** Makes the next sync compare the history with that of the account's other devices, and repair any difference. */
  scheduleHistoryAudit(): Promise<void> {
    return this.#caller.call("scheduleHistoryAudit");
  }

  /** Returns every device that the account ever had, oldest first, as of the last connection. */
  listDevices(): Promise<DeviceInfo[]> {
    return this.#caller.call("listDevices");
  }

  /** Adds the device that shows `code` to the account. It can then read everything that the account can. */
  approveLink(code: string, options?: WaitOptions): Promise<void> {
    return this.#caller.wait("approveLink", options, code);
  }

  /** Revokes a device of the account, which may be this one but not the last. */
  revokeDevice(deviceId: DeviceId, options?: RevokeOptions): Promise<void> {
    return this.#caller.wait(options?.force ? "forceRevokeDevice" : "revokeDevice", options, deviceId);
  }

  /** Replaces the account's recovery key, and returns the new one only this once. After a failure, repeat the call. */
  replaceRecoveryKey(options?: WaitOptions): Promise<string> {
    return this.#caller.wait("replaceRecoveryKey", options);
  }

  /** Creates an empty backup for the account, unless it has one. The recovery key opens all that `backUp` adds. */
  enableBackup(options?: WaitOptions): Promise<BackupStatus> {
    return this.#caller.wait("enableBackup", options);
  }

  /**
   * Resolves once the backup has everything that this device has. Call it regularly: the client never backs up by itself.
   * After a link or a recovery, `sync` and `connect` import the backup.
   */
  backUp(options?: WaitOptions): Promise<BackupStatus> {
    return this.#caller.wait("backUp", options);
  }

  /** Returns `null` unless the account's backup is enabled. */
  fetchBackupStatus(options?: WaitOptions): Promise<BackupStatus | null> {
    return this.#caller.wait("fetchBackupStatus", options);
  }

  /** Deletes the account's backup, if it has one. */
  disableBackup(options?: WaitOptions): Promise<void> {
    return this.#caller.wait("disableBackup", options);
  }

  /** Returns the digits that both users see if their account IDs are genuine and the relay hides no device. */
  computeSafetyNumber(accountId: AccountId, options?: WaitOptions): Promise<string> {
    return this.#caller.wait("computeSafetyNumber", options, accountId);
  }

  /** After `account_lost`, creates the account again with all of its devices, using the sign-up `token`. */
  registerAgain(token: string, options?: WaitOptions): Promise<void> {
    return this.#caller.wait("registerAgain", options, token);
  }

  /** Fails with `unknown_account` unless all of the accounts exist. Call it for IDs that a user typed. */
  verifyAccounts(accountIds: AccountId[], options?: WaitOptions): Promise<void> {
    return this.#caller.wait("verifyAccounts", options, accountIds);
  }

  /** Replaces or removes the token by which the operator's push gateway wakes this device. */
  setPushToken(token: string | null, options?: WaitOptions): Promise<void> {
    return this.#caller.wait("setPushToken", options, token);
  }

  /** Makes the relay withhold everything that the account sends from all devices of this one, or ends that. */
  setBlocked(accountId: AccountId, isBlocked: boolean, options?: WaitOptions): Promise<void> {
    return this.#caller.wait("setBlocked", options, accountId, isBlocked);
  }

  /** Returns the accounts that this account blocks. */
  listBlockedAccounts(options?: WaitOptions): Promise<AccountId[]> {
    return this.#caller.wait("listBlockedAccounts", options);
  }

  /** Deletes the account from the relay for good. Its devices keep their directories until the app removes them. */
  deleteAccount(options?: WaitOptions): Promise<void> {
    return this.#caller.wait("deleteAccount", options);
  }

  /**
   * Sends at most 15 KiB to the members' connected devices, such as a notice of typing. It resolves once the relay has the
   * signal, and nothing tells whether it has arrived.
   */
  sendSignal(conversationId: ConversationId, content: Content | string, options?: WaitOptions): Promise<void> {
    return this.#caller.wait("sendSignal", options, conversationId, content);
  }

  /** Like `sendSignal`, and also wakes the other members' devices. One that connects within 30 s gets the offer. */
  sendCallOffer(conversationId: ConversationId, content: Content | string, options?: WaitOptions): Promise<void> {
    return this.#caller.wait("sendCallOffer", options, conversationId, content);
  }

  /** Makes every member's later messages disappear that long after their upload, or with `null` stay. */
  setMessageLifetime(conversationId: ConversationId, lifetimeMs: number | null): Promise<Receipt> {
    return this.#caller.call("setMessageLifetime", conversationId, lifetimeMs);
  }

  /** Accepts a request on all devices of the account. So does sending in it. */
  acceptConversation(conversationId: ConversationId): Promise<Receipt> {
    return this.#caller.call("acceptConversation", conversationId);
  }

  /** Sets whether the conversation wakes no device of the account. */
  setMuted(conversationId: ConversationId, isMuted: boolean): Promise<Receipt> {
    return this.#caller.call("setMuted", conversationId, isMuted);
  }

  /**
   * Erases the conversation's messages on all devices of the account, and removes it from their lists until its next
   * message. It does not leave a group.
   */
  deleteConversation(conversationId: ConversationId): Promise<Receipt> {
    return this.#caller.call("deleteConversation", conversationId);
  }

  /** Starts the direct conversation with `peer`, unless it exists. Its ID is the same on both sides. */
  openDirectConversation(peer: AccountId): Promise<Receipt> {
    return this.#caller.call("openDirectConversation", peer);
  }

  /** Creates a group of this account, which is its admin, and `members`. */
  createGroup(members: AccountId[]): Promise<Receipt> {
    return this.#caller.call("createGroup", members);
  }

  /** Sends a text of at most 96 KiB. */
  sendText(conversationId: ConversationId, text: string, options?: SendOptions): Promise<Receipt> {
    return this.sendContent(conversationId, text, options);
  }

  /** Sends typed bytes or a text. */
  sendContent(conversationId: ConversationId, content: Content | string, options?: SendOptions): Promise<Receipt> {
    return this.#caller.call("sendContent", conversationId, content, options?.relatesTo, options?.isSilent);
  }

  /** Sends all of `contents` or none, in one transaction, which is much faster than one call for each. */
  sendBatch(conversationId: ConversationId, contents: (Content | string)[]): Promise<Receipt[]> {
    return this.#caller.call("sendBatch", conversationId, contents);
  }

  /**
   * Sends a `Blob` or, in Node.js, the file at a path: at most 100 MiB. It works offline, and resolves once the device has an
   * encrypted copy. The message is pending until a connection has uploaded the file, and `deleteMessage` cancels it.
   */
  sendFile(conversationId: ConversationId, file: Blob | string, options: SendFileOptions = {}): Promise<Receipt> {
    return typeof file === "string"
      ? this.#caller.call("sendFile", conversationId, file, options)
      : sendBlob(this.#caller, conversationId, file, options);
  }

  /** Downloads and verifies the file of a message. After an error, the next call resumes. The type is always `application/octet-stream`. */
  readFile(conversationId: ConversationId, reference: MessageReference, options?: WaitOptions): Promise<Blob> {
    return downloadBlob(this.#caller, conversationId, reference, options);
  }

  /** Like `readFile`, in Node.js only. It creates or replaces `path` once it has the whole file, which is never in memory. */
  downloadFile(
    conversationId: ConversationId,
    reference: MessageReference,
    path: string,
    options?: WaitOptions,
  ): Promise<void> {
    return this.#caller.wait("downloadFile", options, conversationId, reference, path);
  }

  /** Returns the own messages whose files are not uploaded yet, in one conversation or in all, oldest first. */
  listUploads(conversationId?: ConversationId): Promise<Upload[]> {
    return this.#caller.call("listUploads", conversationId);
  }

  /** Sets how many bytes of sent and downloaded files this device keeps, to read them offline and after their expiry. It is stored, and is 0 at first. */
  setAttachmentCacheLimit(maxBytes: number): Promise<void> {
    return this.#caller.call("setAttachmentCacheLimit", maxBytes);
  }

  /** Replaces one of the account's messages by a text, or the caption of its file. */
  editText(
    conversationId: ConversationId,
    messageId: MessageId,
    text: string,
    options?: RelationOptions,
  ): Promise<Receipt> {
    return this.editContent(conversationId, messageId, text, options);
  }

  /** Replaces one of the account's messages by typed bytes or a text. */
  editContent(
    conversationId: ConversationId,
    messageId: MessageId,
    content: Content | string,
    options?: RelationOptions,
  ): Promise<Receipt> {
    return this.#caller.call("editContent", conversationId, messageId, content, options?.relatesTo);
  }

  /** Deletes one of the account's messages. Each device that applies it erases every revision from its files. */
  deleteMessage(conversationId: ConversationId, messageId: MessageId): Promise<Receipt> {
    return this.#caller.call("deleteMessage", conversationId, messageId);
  }

  /** Marks all messages that this device has as read, on all devices of the account. Prefer `markMessagesRead` while connected. */
  markRead(conversationId: ConversationId): Promise<Receipt> {
    return this.#caller.call("markRead", conversationId);
  }

  /** Marks only `messages` as read, on all devices of the account. It ignores those that are not unread. */
  markMessagesRead(conversationId: ConversationId, messages: MessageReference[]): Promise<Receipt> {
    return this.#caller.call("markMessagesRead", conversationId, messages);
  }

  /** Adds accounts to a group, as an admin. They get no earlier message. */
  addMembers(conversationId: ConversationId, accountIds: AccountId[]): Promise<Receipt> {
    return this.#caller.call("addMembers", conversationId, accountIds);
  }

  /** Removes members, as an admin. Any member may remove itself. */
  removeMembers(conversationId: ConversationId, accountIds: AccountId[]): Promise<Receipt> {
    return this.#caller.call("removeMembers", conversationId, accountIds);
  }

  /** Makes members admins, as an admin. */
  addAdmins(conversationId: ConversationId, accountIds: AccountId[]): Promise<Receipt> {
    return this.#caller.call("addAdmins", conversationId, accountIds);
  }

  /** Makes admins ordinary members, as an admin. */
  removeAdmins(conversationId: ConversationId, accountIds: AccountId[]): Promise<Receipt> {
    return this.#caller.call("removeAdmins", conversationId, accountIds);
  }

  /** Sets what only the admins of a group may do, as an admin. */
  setGroupPolicy(conversationId: ConversationId, policy: GroupPolicy): Promise<Receipt> {
    return this.#caller.call("setGroupPolicy", conversationId, policy);
  }

  /** Writes a value, such as a title. The last writer wins. */
  setState(conversationId: ConversationId, scope: StateScope, key: string, value: Uint8Array): Promise<Receipt> {
    return this.#caller.call("setState", conversationId, scope, key, value);
  }

  /** Returns the value that `setState` wrote last. */
  getState(conversationId: ConversationId, scope: StateScope, key: string): Promise<Uint8Array | null> {
    return this.#caller.call("getState", conversationId, scope, key);
  }

  /**
   * Erases from this device the messages sent before `before`, in one conversation or with null in all. Returns their number.
   * If the account has other devices, call `flush` afterwards, which overwrites the messages in the files.
   */
  pruneHistory(conversationId: ConversationId | null, before: Date): Promise<number> {
    return this.#caller.call("pruneHistory", conversationId, before);
  }

  /** Returns all conversations, the one with the latest message first. */
  listConversations(): Promise<Conversation[]> {
    return this.#caller.call("listRecentConversations");
  }

  /** Returns the first `limit` entries of `listConversations`, and loads no others. Use it to fill a screen. */
  listRecentConversations(limit: number): Promise<Conversation[]> {
    return this.#caller.call("listRecentConversations", limit);
  }

  getConversation(conversationId: ConversationId): Promise<Conversation> {
    return this.#caller.call("getConversation", conversationId);
  }

  /** Returns the current members, by ascending account ID. */
  listMembers(conversationId: ConversationId): Promise<Member[]> {
    return this.#caller.call("listMembers", conversationId);
  }

  /** Returns what only the admins of a group may do, including a pending change. */
  getGroupPolicy(conversationId: ConversationId): Promise<GroupPolicy> {
    return this.#caller.call("getGroupPolicy", conversationId);
  }

  /** Returns at most `limit` changes of a group after `afterVersion`, oldest first: who added, removed or promoted whom. */
  readGroupLog(conversationId: ConversationId, afterVersion = 0, limit = 50): Promise<GroupLogEntry[]> {
    return this.#caller.call("readGroupLog", conversationId, afterVersion, limit);
  }

  /** Returns the message that an event or a `relatesTo` names, if this device shows it. */
  getMessage(conversationId: ConversationId, reference: MessageReference): Promise<Message | null> {
    return this.#caller.call("getMessage", conversationId, reference);
  }

  /** Returns which recipients have sent a delivery receipt for one of the account's messages. */
  getDelivery(conversationId: ConversationId, messageId: MessageId): Promise<Delivery> {
    return this.#caller.call("getDelivery", conversationId, messageId);
  }

  /** Returns a page of messages. */
  readMessages(conversationId: ConversationId, direction: Direction, options?: ReadOptions): Promise<Message[]> {
    return this.#caller.call(
      "readMessages",
      conversationId,
      direction,
      options?.after,
      options?.limit ?? DEFAULT_MESSAGE_LIMIT,
    );
  }

  /** Yields all messages, page by page. It neither skips nor repeats a pending one, although an upload moves that. */
  async *iterMessages(conversationId: ConversationId, direction: Direction): AsyncGenerator<Message, void> {
    let page: { messages: Message[]; nextPosition: Position | null } | undefined;
    while (page?.nextPosition !== null) {
      page = await this.#caller.call<NonNullable<typeof page>>(
        "readPage",
        conversationId,
        direction,
        page?.nextPosition,
      );
      yield* page.messages;
    }
  }

  /** Returns whose operations the device may lack, and why. Unless it is empty, the list of conversations may be incomplete. */
  listGaps(): Promise<Gap[]> {
    return this.#caller.call("listGaps");
  }

  /** Returns the own operations that have failed in one conversation or in all, oldest first. */
  listFailedOperations(conversationId?: ConversationId): Promise<UndeliveredOperation[]> {
    return this.#caller.call("listFailedOperations", conversationId);
  }
}
