// Decrypts a backlog on several cores. The workers exist only while there is one, and their end frees the copies of its keys.

/** More would not help, because the leader stores the results on one thread. */
const MAX_WORKER_COUNT = 6;
const IDLE_TIMEOUT_MS = 5_000;

interface Member {
  worker: Worker;
  /** In the order of their requests. */
  jobs: { resolve: (response: Uint8Array) => void; reject: (error: Error) => void }[];
}

export class DecryptionPool {
  readonly #module: WebAssembly.Module;
  readonly #maxWorkerCount = Math.min(Math.max(navigator.hardwareConcurrency - 1, 1), MAX_WORKER_COUNT);
  readonly #members: Member[] = [];
  #idleTimer: number | undefined;

  constructor(module: WebAssembly.Module) {
    this.#module = module;
  }

  /** If it fails, the SDK decrypts `request` itself. */
  decrypt(request: Uint8Array): Promise<Uint8Array> {
    const [leastBusy] = this.#members.sort((first, second) => first.jobs.length - second.jobs.length);
    const canGrow = this.#members.length < this.#maxWorkerCount;
    const { worker, jobs } = leastBusy && !(canGrow && leastBusy.jobs.length > 0) ? leastBusy : this.#addMember();
    clearTimeout(this.#idleTimer);
    worker.postMessage(request, [request.buffer]);
    return new Promise((resolve, reject) => jobs.push({ resolve, reject }));
  }

  #addMember(): Member {
    const worker = new Worker(new URL("./decryption-worker.js", import.meta.url), { type: "module" });
    const member: Member = { worker, jobs: [] };
    worker.onmessage = ({ data }: MessageEvent<Uint8Array>) => {
      member.jobs.shift()?.resolve(data);
      if (this.#members.every(({ jobs }) => jobs.length === 0))
        this.#idleTimer = setTimeout(() => this.#stopWorkers(), IDLE_TIMEOUT_MS);
    };
    worker.onerror = (event) => {
      // The error would otherwise end the leader too.
      event.preventDefault();
      this.#stopWorkers();
    };
    worker.postMessage(this.#module);
    this.#members.push(member);
    return member;
  }

  #stopWorkers(): void {
    for (const { worker, jobs } of this.#members.splice(0)) {
      worker.terminate();
      for (const { reject } of jobs.splice(0)) reject(new Error("a decryption worker has failed"));
    }
  }
}
