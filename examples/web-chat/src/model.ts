// Keeps the views current. One subscription feeds all of them, and each reads the store again after an event that concerns it.

import { createContext } from "preact";
import { useContext, useEffect, useState } from "preact/hooks";
import type { AccountId, Client, Conversation, ConversationId, RuvoEvent, StateScope } from "ruvo-web";

import { getErrorCode } from "./device.js";

/** A busy device reloads a view at most this often. */
const RELOAD_INTERVAL_MS = 100;
/** The files that can be opened again offline. */
const ATTACHMENT_CACHE_BYTES = 256 << 20;
/** The codes after which the device can never connect again. */
const FINAL_CODES = ["device_revoked", "account_deleted", "store_evicted", "no_device"];
export const BACKUP_INTERVAL_MS = 5 * 60_000;

export class Model {
  readonly client: Client;
  readonly listeners = new Set<(event: RuvoEvent) => void>();
  /** Why the client no longer works. */
  stop: { code: string; reason: string } | undefined;
  /** The contacts' names, as of the last `listConversations`. */
  readonly #names = new Map<AccountId, string>();
  readonly #titles = new Map<ConversationId, Promise<string>>();

  constructor(client: Client) {
    this.client = client;
    this.#followEvents().catch((error: unknown) => this.reportFailure(error));
    addEventListener("online", () => void client.probeConnection());
    addEventListener("offline", () => void client.probeConnection());
    // It fails while the backup is off. The next call continues after any other error, which "Back up now" shows.
    setInterval(() => void client.backUp({ timeoutMs: BACKUP_INTERVAL_MS }).catch(() => undefined), BACKUP_INTERVAL_MS);
  }

  get hasEnded(): boolean {
    return FINAL_CODES.includes(this.stop?.code ?? "");
  }

  async #followEvents(): Promise<void> {
    const events = this.client.subscribe();
    await this.client.connect();
    // Eviction would lose the device. The browser may refuse.
    void navigator.storage.persist();
    this.client.setDeliveryReceipts(true).catch((error: unknown) => this.reportFailure(error));
    this.client.setAttachmentCacheLimit(ATTACHMENT_CACHE_BYTES).catch((error: unknown) => this.reportFailure(error));
    for await (const event of events) this.#publishEvent(event);
  }

  #publishEvent(event: RuvoEvent): void {
    if (event.type === "stopped") this.stop = event;
    if (event.type === "connected") this.stop = undefined;
    if (event.type === "conversationChanged") this.#titles.delete(event.conversationId);
    if (event.type === "lagged") this.#titles.clear();
    for (const listener of this.listeners) listener(event);
  }

  reportFailure(error: unknown): void {
    const code = getErrorCode(error);
    if (code !== "closed")
      this.#publishEvent({ type: "stopped", code, reason: error instanceof Error ? error.message : String(error) });
  }

  getName(accountId: AccountId): string {
    return accountId === this.client.accountId
      ? "You"
      : (this.#names.get(accountId) ?? `Account ${accountId.slice(0, 8)}`);
  }

  async listConversations(limit: number): Promise<TitledConversation[]> {
    const conversations = await this.client.listRecentConversations(limit);
    return Promise.all(
      conversations.map(async (conversation) => {
        const { id, directPeer } = conversation;
        const titlePromise = this.#titles.get(id) ?? this.#readTitle(conversation);
        this.#titles.set(id, titlePromise);
        const title = await titlePromise;
        if (directPeer && title) this.#names.set(directPeer, title);
        const fallback = directPeer
          ? this.getName(directPeer)
          : conversation.isGroup
            ? "Untitled group"
            : "Unknown contact";
        return { ...conversation, title: title || fallback };
      }),
    );
  }

  async #readTitle({ id, isGroup }: Conversation): Promise<string> {
    return new TextDecoder().decode((await this.client.getState(id, ...getTitleKey(isGroup))) ?? undefined);
  }

  async setTitle(id: ConversationId, isGroup: boolean, title: string): Promise<void> {
    await this.client.setState(id, ...getTitleKey(isGroup), new TextEncoder().encode(title));
  }
}

export type TitledConversation = Conversation & { title: string };

/** All members see a group's title. Only this account's devices see the name that it gives a contact. */
function getTitleKey(isGroup: boolean): [StateScope, string] {
  return isGroup ? ["conversation", "title"] : ["account", "name"];
}

export const ModelContext = createContext<Model | undefined>(undefined);

export function useModel(): Model {
  const model = useContext(ModelContext);
  if (!model) throw new Error("useModel needs a ModelContext");
  return model;
}

/** Returns the latest result of `load`, which runs again when `inputs` change and after each event for which `isRelevant`. */
export function useQuery<T>(
  load: (client: Client) => Promise<T>,
  isRelevant: (event: RuvoEvent) => boolean,
  inputs: unknown[] = [],
): T | undefined {
  const model = useModel();
  const [result, setResult] = useState<T>();
  useEffect(() => {
    const state = { isActive: true, isLoading: false, isStale: true };
    const reload = async () => {
      state.isLoading = true;
      while (state.isStale) {
        state.isStale = false;
        try {
          const result = await load(model.client);
          if (state.isActive) setResult(result);
        } catch (error) {
          if (!model.stop) model.reportFailure(error);
        }
        await new Promise((resolve) => setTimeout(resolve, RELOAD_INTERVAL_MS));
      }
      state.isLoading = false;
    };
    const listener = (event: RuvoEvent) => {
      state.isStale ||= event.type === "lagged" || isRelevant(event);
      if (!state.isLoading) void reload();
    };
    model.listeners.add(listener);
    void reload();
    return () => {
      state.isActive = false;
      model.listeners.delete(listener);
    };
  }, inputs);
  return result;
}

/** Selects the events that can change what a conversation shows. */
export function concernsConversation(id?: ConversationId) {
  return (event: RuvoEvent) =>
    event.type === "gapsChanged" ||
    (event.type !== "transferProgress" &&
      event.type !== "signal" &&
      "conversationId" in event &&
      (!id || event.conversationId === id));
}
