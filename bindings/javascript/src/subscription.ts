import type { Caller } from "./caller.js";
import { RuvoError } from "./error.js";
import type { RuvoEvent } from "./records.js";

export interface SubscribeOptions {
  /** That of a `checkpoint` event of this device. The events then begin with the messages that have changed since. */
  cursor?: string | undefined;
  /** Ends the iteration, without an error. */
  signal?: AbortSignal;
}

let lastSubscriptionId = 0;

/** The events of a client since `subscribe`. It ends when the client is closed or the loop is left. */
export class Subscription implements AsyncIterableIterator<RuvoEvent, undefined> {
  readonly #caller: Caller;
  readonly #id = ++lastSubscriptionId;
  readonly #end = new AbortController();
  readonly #events: AsyncGenerator<RuvoEvent, undefined>;

  /** @internal */
  constructor(caller: Caller, { cursor, signal }: SubscribeOptions) {
    this.#caller = caller;
    // The generator runs only at the first `next`, and the events must start now.
    const start = caller.call<string>("subscribe", cursor, this.#id);
    start.catch(() => undefined);
    this.#events = this.#generateEvents(start);
    const end = () => void this.return();
    if (signal?.aborted) end();
    signal?.addEventListener("abort", end, { signal: this.#end.signal });
  }

  next(): Promise<IteratorResult<RuvoEvent, undefined>> {
    return this.#events.next();
  }

  /** Ends the subscription, also while a `next` waits. */
  return(): Promise<IteratorResult<RuvoEvent, undefined>> {
    this.#unsubscribe();
    return this.#events.return(undefined);
  }

  [Symbol.asyncIterator](): this {
    return this;
  }

  #unsubscribe(): void {
    if (this.#end.signal.aborted) return;
    this.#end.abort();
    // A closed client has no subscriptions.
    this.#caller.call("unsubscribe", this.#id).catch(() => undefined);
  }

  async *#generateEvents(start: Promise<string>): AsyncGenerator<RuvoEvent, undefined> {
    const { signal } = this.#end;
    try {
      let cursor = await start;
      for (;;) {
        const events = await this.#caller.callUntilAborted<RuvoEvent[] | null>(signal, "readEvents", [this.#id]);
        // The host lacks the subscription if another tab has taken the device over.
        if (!events) await this.#caller.callUntilAborted(signal, "subscribe", [cursor, this.#id]);
        for (const event of events ?? [{ type: "lagged" } as const]) {
          if (event.type === "checkpoint") cursor = event.cursor;
          yield event;
        }
      }
    } catch (error) {
      if (!signal.aborted && !(error instanceof RuvoError && error.code === "closed")) throw error;
    } finally {
      this.#unsubscribe();
    }
    return undefined;
  }
}
