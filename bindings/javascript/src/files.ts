// Passes the bytes of a Blob to and from the SDK in parts. `crates/ruvo-js/src/files.rs` is the other side.

import { type Caller, roundTimeout, type WaitOptions } from "./caller.js";
import { RuvoError } from "./error.js";
import type { ConversationId, MessageReference, Receipt } from "./records.js";

const PART_BYTES = 1 << 20;

export interface SendFileOptions {
  /** At most 255 bytes. The default is the name of a `File`, or the last component of a path. */
  name?: string;
  /** The default is the type of a `Blob`, or follows from the extension of a path. */
  mediaType?: string;
  caption?: string;
  /** A preview of at most 16 KiB, which travels in the message. */
  thumbnail?: Uint8Array | undefined;
  /** The message that this one answers. */
  relatesTo?: MessageReference;
}

let lastStreamId = 0;

export async function sendBlob(
  caller: Caller,
  conversationId: ConversationId,
  blob: Blob,
  options: SendFileOptions,
): Promise<Receipt> {
  if (!(blob instanceof Blob)) throw new RuvoError("invalid_argument", "file is invalid: expected a Blob or a path");
  const streamId = ++lastStreamId;
  const { name = blob instanceof File ? blob.name : undefined, mediaType = blob.type } = options;
  const writeParts = async () => {
    for (let offset = 0; offset < blob.size; offset += PART_BYTES) {
      const part = new Uint8Array(await blob.slice(offset, offset + PART_BYTES).arrayBuffer());
      if (!(await caller.callUntilAborted<boolean>(undefined, "writeStream", [streamId], part))) return;
    }
  };
  const [sending, writing] = await Promise.allSettled([
    caller.call<Receipt>("sendStream", streamId, conversationId, blob.size, { ...options, name, mediaType }),
    writeParts().finally(() => caller.call("endStream", streamId)),
  ]);
  if (sending.status === "fulfilled") return sending.value;
  // If the Blob is unreadable, the SDK knows only that it has ended early.
  const isUnreadable = writing.status === "rejected" && !(writing.reason instanceof RuvoError);
  throw isUnreadable ? new RuvoError("io_failure", `cannot read the file: ${String(writing.reason)}`) : sending.reason;
}

export async function downloadBlob(
  caller: Caller,
  conversationId: ConversationId,
  { author, id }: MessageReference,
  options: WaitOptions = {},
): Promise<Blob> {
  const streamId = ++lastStreamId;
  const parts: Blob[] = [];
  const readParts = async () => {
    for (let part; (part = await caller.call<Uint8Array<ArrayBuffer> | null>("readStream", streamId));)
      parts.push(new Blob([part]));
  };
  const parameters = [streamId, conversationId, { author, id }, roundTimeout(options)];
  await Promise.all([
    caller.callUntilAborted(options.signal, "downloadStream", parameters),
    readParts().finally(() => caller.call("endStream", streamId)),
  ]);
  // With the author's type, a link to the Blob could run a script in the app's origin.
  return new Blob(parts, { type: "application/octet-stream" });
}
