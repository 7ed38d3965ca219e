import { setHostFactory } from "../../javascript/src/caller.js";
import { RuvoError } from "../../javascript/src/error.js";
import { getStoreDirectory, getStoresDirectory, retryWhileInUse } from "./files.js";
import { createHost } from "./host.js";
import { buildNames } from "./protocol.js";

export * from "../../javascript/src/api.js";

setHostFactory(createHost);

/**
 * Erases the device in `directory`, with its history and its outbox, if there is one. It waits for all tabs to close their
 * clients, and fails with `timeout` after `timeoutMs`.
 */
export async function deleteDevice(directory: string, { timeoutMs = 30_000 } = {}): Promise<void> {
  const names = buildNames(directory);
  const signal = AbortSignal.timeout(timeoutMs);
  try {
    await navigator.locks.request(names.leaderLock, { signal }, async () => {
      const stores = await getStoresDirectory();
      await getStoreDirectory(names.store);
      await retryWhileInUse(() => stores.removeEntry(names.store, { recursive: true }));
    });
  } catch (error) {
    if (error === signal.reason)
      throw new RuvoError("timeout", `a client kept ${directory} open for ${timeoutMs} ms; close it first`);
    throw new RuvoError("io_failure", `cannot delete ${directory}: ${String(error)}`);
  }
}
