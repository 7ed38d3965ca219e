// Where stores are in the origin private file system (OPFS).

export const STORES_DIRECTORY = "ruvo";
const RETRY_INTERVAL_MS = 20;
const MAX_RETRY_COUNT = 500;

export async function getStoresDirectory(): Promise<FileSystemDirectoryHandle> {
  return (await navigator.storage.getDirectory()).getDirectoryHandle(STORES_DIRECTORY, { create: true });
}

export async function getStoreDirectory(name: string): Promise<FileSystemDirectoryHandle> {
  return (await getStoresDirectory()).getDirectoryHandle(name, { create: true });
}

/** Repeats `access` while its files are in use. A browser may release an ended worker's lock before its files. */
export async function retryWhileInUse<T>(access: () => Promise<T>): Promise<T> {
  for (let retryCount = 0; ; retryCount++) {
    try {
      return await access();
    } catch (error) {
      // The error may have passed through Rust as a text.
      if (retryCount === MAX_RETRY_COUNT || !String(error).includes("NoModificationAllowedError")) throw error;
    }
    await new Promise((resolve) => setTimeout(resolve, RETRY_INTERVAL_MS));
  }
}
