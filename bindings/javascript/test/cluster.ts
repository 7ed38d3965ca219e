import { execFile } from "node:child_process";
import { randomUUID } from "node:crypto";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after } from "node:test";
import { setTimeout } from "node:timers/promises";
import { promisify } from "node:util";

const TIMEOUT_MS = 60_000;

/** Runs `ruvo`, which must be on the PATH, and returns its JSON. */
export async function runRuvo<T>(...parameters: string[]): Promise<T> {
  const { stdout } = await promisify(execFile)("ruvo", [...parameters, "--json"], { maxBuffer: 1 << 28 });
  return JSON.parse(stdout) as T;
}

export type Cluster = Awaited<ReturnType<typeof startCluster>>;

/** Starts three nodes, which end after the tests of the file. */
export async function startCluster() {
  const directory = await mkdtemp(join(tmpdir(), "ruvo-js-"));
  const relayDirectory = join(directory, "relay");
  const runCommand = <T>(name: string, ...parameters: string[]) =>
    runRuvo<T>("cluster", name, "--dir", relayDirectory, ...parameters);
  const cleanups: (() => Promise<void>)[] = [];
  after(async () => {
    await Promise.all(cleanups.map((cleanUp) => cleanUp()));
    await runCommand("stop", "--simulate-reboot");
    await rm(directory, { recursive: true, maxRetries: 5 });
  });
  await runCommand("start");
  const configPath = join(relayDirectory, "client.toml");
  return {
    directory: relayDirectory,
    configPath,
    config: await readFile(configPath, "utf8"),
    runCommand,
    /** Runs `cleanUp` before the directories are removed. */
    addCleanup: (cleanUp: () => Promise<void>) => cleanups.push(cleanUp),
    createDirectory: () => join(directory, randomUUID()),
  };
}

export async function waitUntil(description: string, isDone: () => Promise<boolean> | boolean): Promise<void> {
  const deadline = Date.now() + TIMEOUT_MS;
  while (!(await isDone())) {
    if (Date.now() > deadline) throw new Error(`timed out after ${TIMEOUT_MS} ms while waiting for ${description}`);
    await setTimeout(50);
  }
}
