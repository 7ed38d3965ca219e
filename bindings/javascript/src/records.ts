// The values that calls take and return. An absent field of a result is null.

/** A user, as 32 hexadecimal digits. */
export type AccountId = string;
/** A direct conversation or a group, as 32 hexadecimal digits. */
export type ConversationId = string;
/** An installation, as 32 hexadecimal digits. */
export type DeviceId = string;
/** A message among those of its author, as 32 hexadecimal digits. */
export type MessageId = string;
/** An opaque position in display order, from which a read continues. */
export type Position = string;
/** `forward` is oldest first. */
export type Direction = "forward" | "backward";
/** Who shares a value of a conversation's state: all members, or the devices of this account. */
export type StateScope = "conversation" | "account";

/** Names a message of any author. A {@link Message} is one. */
export interface MessageReference {
  author: AccountId;
  id: MessageId;
}

/** Typed bytes, which Ruvo does not interpret. */
export interface Content {
  /** A media type, or any name that the app chooses. UTF-8 with the type `text/plain` is a text. */
  contentType: string;
  /** At most 96 KiB. */
  body: Uint8Array;
}

/** A file that a message carries. It is the same on every device, whether or not that has downloaded the file. */
export interface Attachment {
  /** The author's name for the file. It is one component of a path. */
  name: string;
  /** The author's claim, such as `image/jpeg`. */
  mediaType: string;
  sizeBytes: number;
  /** The author's text, which may be empty. */
  caption: string;
  /** A preview in a format that the author's app has chosen. */
  thumbnail: Uint8Array<ArrayBuffer> | null;
}

/** How far the upload or the download of a file has come. */
export interface TransferProgress {
  transferredBytes: number;
  sizeBytes: number;
}

/** An own message whose file the object store does not have yet. */
export interface Upload extends TransferProgress {
  conversationId: ConversationId;
  messageId: MessageId;
  /** Why the connection's last attempt has failed. It tries again by itself. */
  reason: Reason | null;
}

/** Why an operation has failed. */
export interface Reason {
  /** A stable identifier, such as `not_member`. */
  code: string;
  /** A sentence in English. */
  description: string;
}

/** A message as it is displayed. */
export interface Message extends MessageReference {
  position: Position;
  /** The relay's time at upload, or null before the upload. */
  time: Date | null;
  /** When the message disappears, if it has a lifetime and is uploaded. */
  expiresAt: Date | null;
  /** The latest revision, if it is a text. */
  text: string | null;
  /** The latest revision, if it is not a text. */
  content: Content | null;
  /** The file that the message carries. `text` is then `[file: NAME]`, followed by any caption. */
  attachment: Attachment | null;
  /** The message that this one answers or reacts to. */
  relatesTo: MessageReference | null;
  /** A deleted message has no text and no content. */
  isDeleted: boolean;
  isEdited: boolean;
  isUnread: boolean;
  isSilent: boolean;
  /**
   * `pending` is in this device's outbox. `acknowledged` is durable in every recipient's mailbox, or came from another
   * device. `delivered` is an own message for which every other recipient account has sent a delivery receipt.
   */
  state: "pending" | "acknowledged" | "delivered";
  /** Why an own message did not reach its recipient, whatever its `state`. */
  failureReason: Reason | null;
}

/** A conversation as this device knows it. */
export interface Conversation {
  id: ConversationId;
  isGroup: boolean;
  /** The other account of a direct conversation. */
  directPeer: AccountId | null;
  /** The undeleted messages of other accounts that no read marker covers. */
  unreadCount: number;
  lastMessage: Message | null;
  /** Whether operations may be missing. The device keeps asking other devices for them. */
  hasGap: boolean;
  /** Whether the account's read markers or account state may be missing, so that messages may count as unread again. */
  hasPrivateGap: boolean;
  /** Equal on all devices of the account that show the same history and read state. */
  digest: string;
  /** How long after its upload the next message expires. */
  messageLifetimeMs: number | null;
  /** Whether a stranger has started it, and the account has neither accepted it nor sent in it. It gets no delivery receipt. */
  isRequest: boolean;
  /** Whether it wakes no device of the account. */
  isMuted: boolean;
}

/** What another device has sent to connected devices only. It is at most 30 s old, and nothing stores it. */
export interface Signal {
  /** A direct conversation may be unknown to this device yet. */
  conversationId: ConversationId;
  /** A member, which may be the own account. */
  sender: AccountId;
  senderDeviceId: DeviceId;
  /** The content, if it is a text. */
  text: string | null;
  /** The content, if it is not a text. */
  content: Content | null;
  /** Whether it was sent with `sendCallOffer`. */
  isCallOffer: boolean;
}

/** A current member of a conversation. */
export interface Member {
  accountId: AccountId;
  /** Whether it may change the members and admins. */
  isAdmin: boolean;
}

/** What only the admins of a group may do. */
export interface GroupPolicy {
  /** Other members cannot send or edit messages. They can still delete their own. */
  onlyAdminsPost: boolean;
  /** Other members cannot write the state that the conversation shares, such as its title. */
  onlyAdminsWriteState: boolean;
}

/** One change of a group's members, admins or policy. */
export interface GroupLogEntry {
  /** Its position in the log, from 1. */
  version: number;
  /** The account that has made it. */
  author: AccountId;
  /** The relay's time, as the author states it. */
  time: Date;
  /** The new members. A creation adds its author too. */
  added: AccountId[];
  /** The accounts that were removed, have left or were deleted. */
  removed: AccountId[];
  /** The new admins, including a group's creator and the successor of its last admin. */
  promoted: AccountId[];
  /** The admins that became ordinary members. */
  demoted: AccountId[];
  /** The new policy, if it sets one. */
  policy: GroupPolicy | null;
}

/** A change that is stored locally. `waitForAcknowledgement` waits until the relay has saved it. */
export interface Receipt {
  conversationId: ConversationId;
  /** For a new message, its ID. */
  messageId: MessageId;
  /** Identifies the change in the outbox. */
  handle: string;
}

/** A device of the account. */
export interface DeviceInfo {
  id: DeviceId;
  /** Whether it is the device that lists it. */
  isCurrent: boolean;
  isRevoked: boolean;
}

/** An account's encrypted backup. */
export interface BackupStatus {
  /** What it counts toward the account's quota. */
  sizeBytes: number;
  /** When a device last added operations, or `null` while the backup is empty. */
  updatedAt: Date | null;
}

/** What a sync did and what remains. */
export interface SyncReport {
  /** The operations that were newly applied. */
  appliedCount: number;
  /** The own operations that are not acknowledged. */
  pendingCount: number;
  /** The own operations that have newly failed. */
  failedCount: number;
  /** The operations that wait for a dependency. */
  bufferedCount: number;
  /** Whether the relay reported missing envelopes. */
  resyncRequired: boolean;
}

/** How far the connection's work has come. */
export interface SyncProgress {
  /** The envelopes that the mailbox held for the device at its last login. */
  backlogCount: number;
  /** How many of them are stored, or have expired. */
  downloadedCount: number;
  /** About how many operations the account's last answer to a gap has, as after a link. It is 0 until one arrives. */
  historyCount: number;
  /** How many of them have arrived. */
  copiedCount: number;
  /** The operations that were applied since the device was opened. */
  appliedCount: number;
  /** The own operations from the first that is not acknowledged on. */
  pendingCount: number;
}

/** Which of the other accounts that an own message was sent to have received it. */
export interface Delivery {
  deliveredAccounts: AccountId[];
  /** They may have the message and send no receipts. */
  unconfirmedAccounts: AccountId[];
}

/** Operations that the device may lack, in known conversations or in unknown ones. */
export interface Gap {
  /** Their author, or null for accounts that the device does not know. */
  accountId: AccountId | null;
  /** A stable identifier, such as `expiry` or `block`. */
  cause: string;
}

/** An own operation that has failed. */
export interface UndeliveredOperation {
  conversationId: ConversationId;
  /** The `messageId` of its receipt. */
  messageId: MessageId;
  reason: Reason;
}

/** A notification. Whatever it reports is already stored, apart from a signal. */
export type RuvoEvent =
  /** The device logged in. */
  | { type: "connected" }
  /** The connection was lost or could not be established. The client reconnects by itself. */
  | { type: "disconnected"; reason: string }
  /** The client stopped connecting, because a retry cannot help. `code` is, for example, `device_revoked`. */
  | { type: "stopped"; code: string; reason: string }
  /** Its messages, members, read markers or state changed, or one of its own operations was acknowledged. */
  | { type: "conversationChanged"; conversationId: ConversationId }
  /** Messages appeared, changed or disappeared. `getMessage` returns each. A message may be reported repeatedly. */
  | { type: "messagesChanged"; conversationId: ConversationId; messages: MessageReference[] }
  /** Every message that changed before `cursor` has been reported. `subscribe({ cursor })` continues from here. */
  | { type: "checkpoint"; cursor: string }
  /** Events were dropped. The messages among them are reported again; read everything else that the app shows again. */
  | { type: "lagged" }
  /** A member reported which of the account's messages it has received. */
  | { type: "deliveryReceipt"; conversationId: ConversationId; accountId: AccountId }
  /** `hasGap` or `hasPrivateGap` may have changed for any conversation. */
  | { type: "gapsChanged" }
  /** This account or a correspondent added or revoked a device, which changes its safety numbers. */
  | { type: "devicesChanged"; accountId: AccountId }
  /** Envelopes expired or were lost before this device received them. It recovers them from other devices. */
  | { type: "resyncRequired" }
  /** The store turned out to be a restored backup or a clone. It recovers what the other copy sent and received. */
  | { type: "restoreDetected" }
  /** The relay refused an own operation permanently. A message or an edit is undone. */
  | { type: "operationRefused"; conversationId: ConversationId; reason: string }
  /** An own operation did not reach its recipients, or they hide it. */
  | ({ type: "operationFailed" } & UndeliveredOperation)
  /** This device has uploaded or downloaded another chunk of the file of `message`. */
  | ({ type: "transferProgress"; conversationId: ConversationId; message: MessageReference } & TransferProgress)
  /** The upload of a file has failed for a new reason. Its message stays pending, and the client tries again. */
  | ({ type: "uploadDeferred" } & UndeliveredOperation)
  /** Another device has sent a signal. */
  | ({ type: "signal" } & Signal)
  /** An envelope was malformed or forged, and was discarded. */
  | { type: "invalidEnvelope"; sender: AccountId; reason: string }
  /** An account created two different operations where there can be only one. Every device chooses the same. */
  | { type: "conflict"; conversationId: ConversationId }
  /** Another device of the account has the same operations but another digest. Both repair the conversation. */
  | { type: "digestMismatch"; conversationId: ConversationId };
