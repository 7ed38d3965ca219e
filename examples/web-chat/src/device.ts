// What the page knows about its device besides the client.

import { type Client, deleteDevice, RuvoError } from "ruvo-web";

/** Each `?device=NAME` is a device of its own. */
export const DIRECTORY = new URLSearchParams(location.search).get("device") ?? "web-chat";

const UNSAVED_KEY_ITEM = `${DIRECTORY}/unsaved-recovery-key`;

/** Whether the user has yet to confirm that the current recovery key is saved. A reload can interrupt that. */
export function hasUnsavedKey(): boolean {
  return localStorage.getItem(UNSAVED_KEY_ITEM) !== null;
}

export function setUnsavedKey(isUnsaved: boolean): void {
  if (isUnsaved) localStorage.setItem(UNSAVED_KEY_ITEM, "");
  else localStorage.removeItem(UNSAVED_KEY_ITEM);
}

/** Fails while another tab has the device open. */
export async function eraseDevice(client: Client): Promise<void> {
  await client.close();
  await deleteDevice(DIRECTORY, { timeoutMs: 5_000 });
  setUnsavedKey(false);
  location.reload();
}

export async function fetchConfig(): Promise<string> {
  const response = await fetch("./client.toml");
  if (!response.ok) throw new Error(`cannot load client.toml: HTTP status ${response.status}`);
  return response.text();
}

export function getErrorCode(error: unknown): string {
  return error instanceof RuvoError ? error.code : "unknown";
}

const LINK_FRAGMENT = "#link=";

/** The fragment keeps the code's secret from the web server. */
export function buildLinkUrl(code: string): string {
  return location.origin + location.pathname + LINK_FRAGMENT + code;
}

/** Returns the code of a scanned QR code, and removes it from the address. */
export function takeScannedCode(): string | undefined {
  if (!location.hash.startsWith(LINK_FRAGMENT)) return undefined;
  const code = location.hash.slice(LINK_FRAGMENT.length);
  history.replaceState(null, "", location.pathname + location.search);
  return code;
}
