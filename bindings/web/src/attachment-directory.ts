// The files of `crates/ruvo-client/src/store/attachment_files/browser.rs`. OPFS opens files only asynchronously, and admits
// one handle at a time, so the calls wait in one queue.

import { retryWhileInUse } from "./files.js";

export class AttachmentDirectory {
  readonly #directory: FileSystemDirectoryHandle;
  #lastCall: Promise<unknown> = Promise.resolve();

  constructor(directory: FileSystemDirectoryHandle) {
    this.#directory = directory;
  }

  /** Resolves to undefined unless the file covers the range. */
  async readRange(name: string, offset: number, length: number): Promise<Uint8Array | undefined> {
    try {
      return await this.#accessFile(name, false, (file) => {
        if (file.getSize() < offset + length) return undefined;
        const bytes = new Uint8Array(length);
        return file.read(bytes, { at: offset }) === length ? bytes : undefined;
      });
    } catch (error) {
      if (error instanceof DOMException && error.name === "NotFoundError") return undefined;
      throw error;
    }
  }

  writeRange(name: string, offset: number, bytes: Uint8Array): Promise<void> {
    return this.#accessFile(name, true, (file) => {
      // Chromium returns a failure of the disk as a number.
      const result = file.write(bytes, { at: offset });
      if (result !== bytes.length) throw new DOMException(`a write of ${bytes.length} bytes returned ${result}`);
    });
  }

  syncFile(name: string): Promise<void> {
    return this.#accessFile(name, false, (file) => {
      file.flush();
    });
  }

  /** Starts to remove the files whose names start with `prefix`, apart from `retainedNames`. A later call repeats a failed one. */
  retainFiles(prefix: string, retainedNames: string[]): void {
    void this.#queueCall(async () => {
      const [retained, unusedNames] = [new Set(retainedNames), [] as string[]];
      for await (const name of this.#directory.keys())
        if (name.startsWith(prefix) && !retained.has(name)) unusedNames.push(name);
      for (const name of unusedNames) await retryWhileInUse(() => this.#directory.removeEntry(name));
    });
  }

  #accessFile<T>(name: string, create: boolean, access: (file: FileSystemSyncAccessHandle) => T): Promise<T> {
    return this.#queueCall(async () => {
      const handle = await this.#directory.getFileHandle(name, { create });
      const file = await retryWhileInUse(() => handle.createSyncAccessHandle());
      try {
        return access(file);
      } finally {
        file.close();
      }
    });
  }

  #queueCall<T>(call: () => Promise<T>): Promise<T> {
    const result = this.#lastCall.then(call);
    this.#lastCall = result.catch(() => undefined);
    return result;
  }
}
