// Sends files, and shows the file of a message.

import { useEffect, useMemo, useRef, useState } from "preact/hooks";
import type { Attachment, Client, ConversationId, Message, RuvoEvent, Upload } from "ruvo-web";

import { getErrorCode } from "./device.js";
import { type Model, useModel } from "./model.js";
import { describeError, useAction } from "./widgets.js";

const MAX_FILE_BYTES = 100 << 20;
const MAX_THUMBNAIL_BYTES = 16 << 10;
const THUMBNAIL_PIXELS = 320;
/** A link's object URL must outlive the start of its download. */
const OBJECT_URL_LIFETIME_MS = 60_000;
/** Two chunks take this long at 190 kbit/s. */
const DOWNLOAD_TIMEOUT_MS = 90_000;
const DOWNLOAD_ERRORS: Record<string, string> = {
  attachment_expired: "This file has expired. Ask its sender to send it again",
  attachment_damaged: "The stored file is not the one that was sent, so it was not saved",
};

export async function sendFile(client: Client, conversationId: ConversationId, file: File, caption: string) {
  if (file.size > MAX_FILE_BYTES) throw new Error(`the file “${file.name}” is too large. The limit is 100 MiB`);
  await client.sendFile(conversationId, file, { caption, thumbnail: await createThumbnail(file) });
}

/** Returns undefined unless the browser can decode `file` as an image. */
async function createThumbnail(file: File): Promise<Uint8Array | undefined> {
  const image = file.type.startsWith("image/") ? await createImageBitmap(file).catch(() => undefined) : undefined;
  if (!image) return undefined;
  const scale = Math.min(THUMBNAIL_PIXELS / Math.max(image.width, image.height), 1);
  const canvas = new OffscreenCanvas(Math.ceil(image.width * scale), Math.ceil(image.height * scale));
  canvas.getContext("2d")?.drawImage(image, 0, 0, canvas.width, canvas.height);
  image.close();
  for (const quality of [0.8, 0.5, 0.2]) {
    const thumbnail = await canvas.convertToBlob({ type: "image/jpeg", quality });
    if (thumbnail.size <= MAX_THUMBNAIL_BYTES) return new Uint8Array(await thumbnail.arrayBuffer());
  }
  return undefined;
}

/** Resumes after each timeout within which the download has got further, so that only a stuck one fails. */
async function readFile(model: Model, id: ConversationId, message: Message, signal: AbortSignal): Promise<Blob> {
  let transferredBytes = 0;
  const stopListening = listenToProgress(
    model,
    message,
    (bytes) => (transferredBytes = Math.max(transferredBytes, bytes)),
  );
  try {
    for (;;) {
      const previousBytes = transferredBytes;
      try {
        return await model.client.readFile(id, message, { signal, timeoutMs: DOWNLOAD_TIMEOUT_MS });
      } catch (error) {
        const code = getErrorCode(error);
        if (code !== "interrupted" && (code !== "timeout" || transferredBytes === previousBytes)) throw error;
      }
    }
  } finally {
    stopListening();
  }
}

/** Calls `report` with the bytes of each `transferProgress` of the message's file, until the result is called. */
function listenToProgress({ listeners }: Model, { author, id }: Message, report: (bytes: number) => void) {
  const listener = (event: RuvoEvent) => {
    if (event.type === "transferProgress" && event.message.author === author && event.message.id === id)
      report(event.transferredBytes);
  };
  listeners.add(listener);
  return () => void listeners.delete(listener);
}

/** `upload` is set while this device uploads the file. */
export function AttachmentView(props: {
  conversationId: ConversationId;
  message: Message;
  attachment: Attachment;
  upload: Upload | undefined;
}) {
  const { conversationId, message, attachment, upload } = props;
  const model = useModel();
  const { runAction, isRunning, errorView } = useAction();
  const [transferredBytes = upload?.transferredBytes ?? 0, setTransferredBytes] = useState<number>();
  useEffect(() => listenToProgress(model, message, setTransferredBytes), []);
  const download = useRef<AbortController>(undefined);
  // An override of the direction could disguise the extension.
  const name = attachment.name.replace(/[\p{Cc}\p{Bidi_Control}]/gu, "\ufffd");
  const thumbnailUrl = useMemo(
    () => attachment.thumbnail && `data:image/jpeg;base64,${btoa(String.fromCharCode(...attachment.thumbnail))}`,
    [message.id],
  );

  const saveFile = async () => {
    const { signal } = (download.current = new AbortController());
    setTransferredBytes(0);
    try {
      const href = URL.createObjectURL(await readFile(model, conversationId, message, signal));
      Object.assign(document.createElement("a"), { href, download: name }).click();
      setTimeout(() => URL.revokeObjectURL(href), OBJECT_URL_LIFETIME_MS);
    } catch (error) {
      const explanation = DOWNLOAD_ERRORS[getErrorCode(error)];
      if (!signal.aborted) throw explanation ? new Error(explanation) : error;
    }
  };
  const action = isRunning ? "Stop" : "Download";
  return (
    <div class="attachment">
      {thumbnailUrl && <img src={thumbnailUrl} alt="" />}
      <span>
        <bdi>{name}</bdi> <small>{formatSize(attachment.sizeBytes)}</small>
      </span>
      {!upload && (
        <button
          aria-label={`${action} ${name}`}
          onClick={() => (isRunning ? download.current?.abort() : runAction(saveFile))}
        >
          {action}
        </button>
      )}
      {(upload ?? isRunning) && (
        <progress aria-label={upload ? "Upload" : "Download"} value={transferredBytes} max={attachment.sizeBytes} />
      )}
      {upload?.reason && (
        <p class="error" role="status">
          {describeError(upload.reason.description)} The chat keeps trying.
        </p>
      )}
      {errorView}
    </div>
  );
}

export function formatSize(sizeBytes: number): string {
  const [unit, divisor] = sizeBytes < 1e3 ? ["byte", 1] : sizeBytes < 1e6 ? ["kilobyte", 1e3] : ["megabyte", 1e6];
  const unitDisplay = unit === "byte" ? "long" : "short";
  return (sizeBytes / divisor).toLocaleString(undefined, {
    style: "unit",
    unit,
    unitDisplay,
    maximumFractionDigits: 1,
  });
}
