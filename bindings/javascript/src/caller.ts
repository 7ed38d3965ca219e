import { decodeResponse, encodeRequest } from "./codec.js";
import { RuvoError } from "./error.js";

export type HostResponse = string | Uint8Array;

/** What a platform supplies: the way to one `Host` of `crates/ruvo-js`. Calls start in the order in which they are made. */
export interface Host {
  /** Returns the JSON of the response, or a part of a file. */
  executeCall(callId: number, request: string, part?: Uint8Array): Promise<HostResponse>;
  cancelCall(callId: number): void;
  /** Releases the host's thread or worker, after the call `close`. */
  stop(): void;
}

let createHost: (directory: string) => Host;

/** Sets how the package starts the host of a client. Its entry point calls this. */
export function setHostFactory(factory: typeof createHost): void {
  createHost = factory;
}

/** The options of a call that waits for the relay. */
export interface WaitOptions {
  /** 30,000 by default. After a timeout nothing is lost, and operations stay in the outbox. */
  timeoutMs?: number;
  /** Ends the call like its timeout, and rejects with the signal's reason. */
  signal?: AbortSignal;
}

/** Makes typed calls on a host. */
export class Caller {
  readonly #host: Host;
  #lastCallId = 0;
  #closing: Promise<void> | undefined;

  constructor(directory: string) {
    this.#host = createHost(directory);
  }

  call<T>(name: string, ...parameters: unknown[]): Promise<T> {
    return this.callUntilAborted(undefined, name, parameters);
  }

  /** Passes the timeout as the last argument. */
  wait<T>(name: string, options: WaitOptions | undefined, ...parameters: unknown[]): Promise<T> {
    return this.callUntilAborted(options?.signal, name, [...parameters, roundTimeout(options)]);
  }

  async callUntilAborted<T>(
    signal: AbortSignal | undefined,
    name: string,
    parameters: unknown[],
    part?: Uint8Array,
  ): Promise<T> {
    if (this.#closing) throw new RuvoError("closed", "the client is closed");
    signal?.throwIfAborted();
    const callId = ++this.#lastCallId;
    const cancelCall = () => {
      this.#host.cancelCall(callId);
    };
    signal?.addEventListener("abort", cancelCall);
    try {
      const response = await this.#host.executeCall(callId, encodeRequest(name, parameters), part);
      return (typeof response === "string" ? decodeResponse(response) : response) as T;
    } catch (error) {
      throw error instanceof RuvoError && error.code === "cancelled" && signal?.aborted ? signal.reason : error;
    } finally {
      signal?.removeEventListener("abort", cancelCall);
    }
  }

  close(): Promise<void> {
    this.#closing ??= this.call<undefined>("close").finally(() => {
      this.#host.stop();
    });
    return this.#closing;
  }
}

/** Returns `timeoutMs` as an integer. JSON would turn NaN and Infinity into null, which is the default timeout. */
export function roundTimeout({ timeoutMs }: WaitOptions = {}): number | string | undefined {
  if (typeof timeoutMs !== "number") return timeoutMs;
  return Number.isNaN(timeoutMs) ? "NaN" : Math.min(Math.max(Math.ceil(timeoutMs), 0), Number.MAX_SAFE_INTEGER);
}
