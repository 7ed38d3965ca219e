// A client's side of `protocol.ts`.

import type { Host, HostResponse } from "../../javascript/src/caller.js";
import { RuvoError } from "../../javascript/src/error.js";
import {
  type Announcement,
  buildNames,
  type Request,
  type Response,
  type WorkerCommand,
  type WorkerFailure,
} from "./protocol.js";

/** The requests that have no further effect if the previous leader has already run them. */
const REPEATABLE_REQUEST =
  /^\["(get|list|read|is|wait|verify|compute|sync|flush|connect|disconnect|probe|subscribe|unsubscribe|close|open|confirm|createAccount|requestLink|completeLink|approveLink|mark)/;
/** `Caller` starts at 1. */
const REOPENING_CALL_ID = 0;
const RECONNECTING_CALL_ID = 0xffff_fffe;

interface PendingCall {
  request: string;
  part: Uint8Array | undefined;
  isSent: boolean;
  resolve: (response: HostResponse) => void;
}

export function createHost(directory: string): Host {
  if (!isSecureContext) {
    throw new RuvoError(
      "unsupported_context",
      `ruvo-web needs a page from https or localhost, and not from ${location.origin}`,
    );
  }
  if (typeof directory !== "string") throw new RuvoError("invalid_argument", "directory is invalid: expected a string");
  return new TabHost(directory);
}

class TabHost implements Host {
  readonly #clientId = crypto.randomUUID();
  readonly #worker = new Worker(new URL("./worker.js", import.meta.url), { type: "module" });
  readonly #requests: BroadcastChannel;
  readonly #channels: BroadcastChannel[];
  /** In the order in which they were made. */
  readonly #calls = new Map<number, PendingCall>();
  readonly #stopped = new AbortController();
  #leaderId: string | undefined;
  /** Whether the leader can take this client's calls. */
  #isReady = false;
  /** The request that opens the device at a new leader, once this client has opened it. */
  #reopeningRequest: string | undefined;
  #mustReconnect = false;
  /** The response to all calls, once this client cannot continue. */
  #failure: string | undefined;

  constructor(directory: string) {
    const names = buildNames(directory);
    const clientName = names.buildClientName(this.#clientId);
    const announcements = new BroadcastChannel(names.announcementChannel);
    const responses = new BroadcastChannel(clientName);
    this.#requests = new BroadcastChannel(names.requestChannel);
    this.#channels = [announcements, responses, this.#requests];
    responses.onmessage = ({ data }: MessageEvent<Response | WorkerFailure>) => {
      if (!("code" in data)) this.#handleResponse(data);
      // The leader of an evicted store ends. A client that has not opened that store repeats its call at the next one.
      else if (this.#reopeningRequest) this.#failAllCalls(buildErrorResponse(data.code, data.message));
    };
    this.#worker.onmessage = ({ data }: MessageEvent<WorkerFailure>) => {
      this.#failAllCalls(buildErrorResponse(data.code, data.message));
    };
    this.#worker.onerror = (event) => {
      this.#failAllCalls(
        buildErrorResponse(
          "internal_error",
          `the worker has failed: ${event.message || "its script cannot be loaded"}`,
        ),
      );
    };
    this.#worker.postMessage({ type: "start", directory } satisfies WorkerCommand);

    // The leader takes a client without its lock for one that has ended.
    void navigator.locks.request(clientName, async () => {
      const { signal } = this.#stopped;
      if (signal.aborted) return;
      announcements.onmessage = ({ data }: MessageEvent<Announcement>) => {
        if (data.leaderId !== this.#leaderId) this.#handleNewLeader(data.leaderId);
      };
      this.#requests.postMessage({ type: "findLeader" } satisfies Request);
      await new Promise((resolve) => {
        signal.addEventListener("abort", resolve);
      });
    });
  }

  executeCall(callId: number, request: string, part?: Uint8Array): Promise<HostResponse> {
    if (this.#failure) return Promise.resolve(request.startsWith('["close"') ? "{}" : this.#failure);
    if (/^\["(connect|disconnect)"/.test(request)) this.#mustReconnect = request.startsWith('["connect"');
    return new Promise((resolve) => {
      this.#calls.set(callId, { request, part, isSent: this.#isReady, resolve });
      if (this.#isReady) this.#sendCall(callId, request, part);
    });
  }

  cancelCall(callId: number): void {
    if (this.#leaderId && this.#calls.get(callId)?.isSent) {
      this.#requests.postMessage({
        type: "cancel",
        leaderId: this.#leaderId,
        clientId: this.#clientId,
        callId,
      } satisfies Request);
    } else {
      this.#completeCall(callId, buildErrorResponse("cancelled", "the call was cancelled"));
    }
  }

  stop(): void {
    this.#failAllCalls(buildErrorResponse("closed", "the client is closed"));
  }

  #sendCall(callId: number, request: string, part?: Uint8Array): void {
    const leaderId = this.#leaderId ?? "";
    this.#requests.postMessage({
      type: "call",
      leaderId,
      clientId: this.#clientId,
      callId,
      request,
      part,
    } satisfies Request);
  }

  #handleNewLeader(leaderId: string): void {
    this.#leaderId = leaderId;
    this.#isReady = false;
    for (const [callId, call] of this.#calls) {
      if (call.isSent && !REPEATABLE_REQUEST.test(call.request)) {
        const message =
          "the tab that had the device open ended during the call, which may or may not have taken effect";
        this.#completeCall(callId, buildErrorResponse("interrupted", message));
      }
      call.isSent = false;
    }
    if (this.#reopeningRequest) this.#sendCall(REOPENING_CALL_ID, this.#reopeningRequest);
    else this.#sendQueuedCalls();
  }

  #sendQueuedCalls(): void {
    this.#isReady = true;
    if (this.#mustReconnect) this.#sendCall(RECONNECTING_CALL_ID, JSON.stringify(["connect", []]));
    for (const [callId, call] of this.#calls) {
      call.isSent = true;
      this.#sendCall(callId, call.request, call.part);
    }
  }

  #handleResponse({ leaderId, callId, response }: Response): void {
    if (leaderId !== this.#leaderId) return;
    if (typeof response !== "string") {
      this.#completeCall(callId, response);
      return;
    }
    if (callId === REOPENING_CALL_ID) {
      if (response.startsWith('{"result"')) this.#sendQueuedCalls();
      else this.#failAllCalls(response);
      return;
    }
    const request = this.#calls.get(callId)?.request;
    // The first result with an account is that of the call that has opened the device.
    if (request && !this.#reopeningRequest && response.startsWith('{"result":{')) {
      const [, [directory, storeKey]] = JSON.parse(request) as [string, unknown[]];
      this.#reopeningRequest = JSON.stringify(["openDevice", [directory, storeKey]]);
    }
    this.#completeCall(callId, response);
  }

  #completeCall(callId: number, response: HostResponse): void {
    this.#calls.get(callId)?.resolve(response);
    this.#calls.delete(callId);
  }

  #failAllCalls(response: string): void {
    if (this.#failure) return;
    this.#failure = response;
    for (const [callId, { request }] of this.#calls)
      this.#completeCall(callId, request.startsWith('["close"') ? "{}" : response);
    for (const channel of this.#channels) channel.close();
    this.#stopped.abort();
    this.#worker.postMessage({ type: "stop" } satisfies WorkerCommand);
  }
}

function buildErrorResponse(code: string, message: string): string {
  return JSON.stringify({ error: { code, message } });
}
