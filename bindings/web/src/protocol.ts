// How the tabs of an origin share a device.
//
// Each client starts a worker, and the worker that gets the directory's Web Lock is the leader. Only the leader loads the
// SDK and opens the store. All clients send their calls to it over a BroadcastChannel. When its tab ends, the next worker
// gets the lock and announces itself, and the clients open the device again.

import type { HostResponse } from "../../javascript/src/caller.js";

export function buildNames(directory: string) {
  // OPFS refuses the names "", "." and "..", and those with a slash.
  const store = `${encodeURIComponent(directory)}.store`;
  return {
    store,
    leaderLock: `ruvo/${store}`,
    /** Carries {@link Announcement}. */
    announcementChannel: `ruvo/${store}/announcements`,
    /** Carries {@link Request}. */
    requestChannel: `ruvo/${store}/requests`,
    /** The channel that carries the client's {@link Response}, and the lock that it holds while it exists. */
    buildClientName: (clientId: string) => `ruvo/${store}/clients/${clientId}`,
  };
}

export interface Announcement {
  leaderId: string;
}

export type Request =
  | { type: "findLeader" }
  | { type: "call"; leaderId: string; clientId: string; callId: number; request: string; part?: Uint8Array | undefined }
  | { type: "cancel"; leaderId: string; clientId: string; callId: number };

export interface Response {
  leaderId: string;
  callId: number;
  response: HostResponse;
}

/** From a client to its own worker. After `stop`, a leader still serves other clients until they or its tab end. */
export type WorkerCommand = { type: "start"; directory: string } | { type: "stop" };

/** From a worker that cannot continue to its own client, and after an eviction to all of its clients. */
export interface WorkerFailure {
  code: string;
  message: string;
}
