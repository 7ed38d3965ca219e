// The worker of one client, which serves all clients of its directory while it is the leader. See `protocol.ts`.

import loadModule, { getModule, Host, mountStore, setDecryptionPool } from "#wasm";

import { AttachmentDirectory } from "./attachment-directory.js";
import { DecryptionPool } from "./decryption-pool.js";
import { getStoreDirectory, retryWhileInUse, STORES_DIRECTORY } from "./files.js";
import {
  type Announcement,
  buildNames,
  type Request,
  type Response,
  type WorkerCommand,
  type WorkerFailure,
} from "./protocol.js";

type Names = ReturnType<typeof buildNames>;

/** No client uses this ID. */
const CLOSING_CALL_ID = 0xffff_ffff;

/** The time for the clients of an evicted store to stop their workers, which would otherwise take over. */
const EVICTION_DELAY_MS = 500;
/** The requests whose responses promise nothing about the store's future. */
const QUERY_REQUEST = /^\["(get|list|is|readMessages|readPage|readStream|writeStream|close)/;

const leaderId = crypto.randomUUID();
const clients = new Map<string, { host: Host; responses: BroadcastChannel }>();
let isStopped = false;
let isEvicted = false;
/** Rejects once the browser has deleted the store. */
let findMarker: () => Promise<unknown>;

addEventListener("message", ({ data: command }: MessageEvent<WorkerCommand>) => {
  if (command.type === "start") {
    const names = buildNames(command.directory);
    navigator.locks
      .request(names.leaderLock, () => serveClients(names))
      .catch((error: unknown) => {
        reportFailure("io_failure", `cannot open the store of ${command.directory} in this browser: ${String(error)}`);
      });
  } else {
    isStopped = true;
    closeIfUnused();
  }
});

// A panic leaves the module's memory inconsistent. The store is as after a crash.
addEventListener("error", (event) => {
  reportFailure("internal_error", `the SDK has failed: ${event.message}`);
});
addEventListener("unhandledrejection", (event) => {
  reportFailure("internal_error", `the SDK has failed: ${String(event.reason)}`);
});

/** Never resolves, so that the lock is held until the worker ends. */
async function serveClients(names: Names): Promise<never> {
  const announcements = new BroadcastChannel(names.announcementChannel);
  const announce = () => {
    if (!isEvicted) announcements.postMessage({ leaderId } satisfies Announcement);
  };
  // Clients learn of the new leader before it is ready, so that they send no further call to the previous one.
  let queuedRequests: Request[] | undefined = [];
  new BroadcastChannel(names.requestChannel).onmessage = ({ data: request }: MessageEvent<Request>) => {
    if (request.type === "findLeader") announce();
    else if (queuedRequests) queuedRequests.push(request);
    else handleRequest(names, request);
  };
  announce();
  await loadStore(names);
  // Another leader exists only after an eviction, and cannot open the new files until this one has ended.
  announcements.onmessage = () => void hasStore(names);
  for (const request of queuedRequests) handleRequest(names, request);
  queuedRequests = undefined;
  return new Promise(() => undefined);
}

async function loadStore({ store }: Names): Promise<void> {
  const storeDirectory = await getStoreDirectory(store);
  const openFile = async (name: string) => {
    const file = await storeDirectory.getFileHandle(name, { create: true });
    return retryWhileInUse(() => file.createSyncAccessHandle());
  };
  const [headers, contents] = await Promise.all([
    openFile("headers"),
    openFile("contents"),
    loadModule(),
    loadMarker(storeDirectory),
  ]);
  const pool = new DecryptionPool(getModule());
  setDecryptionPool((request) => pool.decrypt(request));
  const attachments = new AttachmentDirectory(storeDirectory);
  await retryWhileInUse(() => mountStore(`${STORES_DIRECTORY}/${store}/database`, headers, contents, attachments));
}

/** A store has one file with a random name, which tells it from a later store at the same path. */
async function loadMarker(storeDirectory: FileSystemDirectoryHandle): Promise<void> {
  const directory = await storeDirectory.getDirectoryHandle("marker", { create: true });
  const { value: name = crypto.randomUUID() } = await directory.keys().next();
  await directory.getFileHandle(name, { create: true });
  findMarker = () => directory.getFileHandle(name);
}

/** Open files stay writable after the user or the browser has deleted the site's data, so a commit proves nothing. */
async function hasStore(names: Names): Promise<boolean> {
  try {
    await findMarker();
    return true;
  } catch (error) {
    const message = `the browser has deleted this device, with its history and its outbox: ${String(error)}`;
    for (const { responses } of clients.values())
      responses.postMessage({ code: "store_evicted", message } satisfies WorkerFailure);
    // Chromium deletes the locks with the store, so that a later tab's worker may already be a leader too. Its
    // announcement must be the last, also if this worker ends before the delay because its clients have stopped.
    isEvicted = true;
    new BroadcastChannel(names.requestChannel).postMessage({ type: "findLeader" } satisfies Request);
    setTimeout(() => {
      reportFailure("store_evicted", message);
    }, EVICTION_DELAY_MS);
    return false;
  }
}

function handleRequest(names: Names, request: Request): void {
  if (request.type === "findLeader" || request.leaderId !== leaderId) return;
  const { clientId, callId } = request;
  const { host, responses } = clients.get(clientId) ?? addClient(names, clientId);
  if (request.type === "cancel") {
    host.cancelCall(callId);
  } else {
    void host.executeCall(callId, request.request, request.part).then(async (response) => {
      if (!QUERY_REQUEST.test(request.request) && !(await hasStore(names))) return;
      if (clients.has(clientId)) responses.postMessage({ leaderId, callId, response } satisfies Response);
    });
  }
}

function addClient(names: Names, clientId: string) {
  const name = names.buildClientName(clientId);
  const client = { host: new Host(), responses: new BroadcastChannel(name) };
  clients.set(clientId, client);
  // The lock is granted when the client has been closed or its tab has ended.
  void navigator.locks.request(name, async () => {
    await client.host.executeCall(CLOSING_CALL_ID, JSON.stringify(["close", []]));
    clients.delete(clientId);
    client.host.free();
    client.responses.close();
    closeIfUnused();
  });
  return client;
}

function closeIfUnused(): void {
  if (isStopped && clients.size === 0) close();
}

function reportFailure(code: string, message: string): void {
  postMessage({ code, message } satisfies WorkerFailure);
  close();
}
