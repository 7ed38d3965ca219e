// Times a catch-up with the command line, Node.js and Chromium, and then the opening of the browser's store.
// Usage: node dist/benchmark.js [OPERATION_COUNT [RUN_COUNT]], with `ruvo` on the PATH. Each run uses three new devices of one account.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";

import * as native from "ruvo";

import { launchBrowser, serveProject } from "./browser.js";
import { runRuvo, startCluster } from "./cluster.js";

const [operationCount = 300_000, runCount = 3] = process.argv.slice(2).map(Number);
const [SENDER_COUNT, BATCH_LENGTH] = [20, 500];

const [cluster, url] = await Promise.all([startCluster(), serveProject(join(import.meta.dirname, "../page"), "build")]);
const { config, configPath, createDirectory } = cluster;
const storeKey = new Uint8Array(32).fill(7);
const keyPath = createDirectory();
await writeFile(keyPath, Buffer.from(storeKey).toString("hex"));
const runDevice = <T>(directory: string, ...parameters: string[]) =>
  runRuvo<T>("device", "--dir", directory, "--key-file", keyPath, "--timeout", "10m", ...parameters);

async function measureSeconds(run: () => Promise<unknown>): Promise<string> {
  const start = performance.now();
  await run();
  return ((performance.now() - start) / 1_000).toFixed(2);
}

async function useBrowser<T>(profile: string, run: () => Promise<T>): Promise<T> {
  const browser = await launchBrowser(profile);
  try {
    const page = await browser.newPage();
    await page.goto(url);
    return await page.evaluate(run);
  } finally {
    await browser.close();
  }
}

/** Links a device of each kind to the account of `owner`, and returns their directories. */
async function linkDevices(owner: native.Client) {
  const [commandLine, node, profile] = [createDirectory(), createDirectory(), createDirectory()];
  await owner.approveLink(
    (await runDevice<{ link_code: string }>(commandLine, "request-link", "--relay", configPath)).link_code,
  );
  await owner.approveLink(await native.requestLink(node, config, { storeKey }));
  const browser = await launchBrowser(profile);
  const page = await browser.newPage();
  await page.goto(url);
  await owner.approveLink(
    await page.evaluate(
      (config) => ruvo.requestLink("device", config, { storeKey: new Uint8Array(32).fill(7) }),
      config,
    ),
  );
  await page.evaluate(async () => (await ruvo.completeLink("device", { storeKey: new Uint8Array(32).fill(7) })).sync());
  await browser.close();
  await runDevice(commandLine, "sync");
  const client = await native.completeLink(node, { storeKey });
  await client.sync().finally(() => client.close());
  await owner.sync();
  return { commandLine, node, profile };
}

/** Sends texts of 20 to 200 bytes. A tenth of the operations are edits or deletes. */
async function sendBacklog(accountId: string): Promise<void> {
  const { client } = await native.createAccount(createDirectory(), config);
  const { conversationId } = await client.openDirectConversation(accountId);
  const generateText = () => randomBytes(10 + Math.floor(Math.random() * 90)).toString("hex");
  for (let sentCount = 0; sentCount < operationCount / SENDER_COUNT; sentCount += BATCH_LENGTH) {
    const receipts = await client.sendBatch(conversationId, Array.from({ length: BATCH_LENGTH * 0.9 }, generateText));
    for (const [index, { messageId }] of receipts.slice(0, BATCH_LENGTH * 0.1).entries()) {
      await (index % 2
        ? client.deleteMessage(conversationId, messageId)
        : client.editText(conversationId, messageId, generateText()));
    }
    await client.flush({ timeoutMs: 600_000 });
  }
  await client.close();
}

/** Runs in the page, which follows its events and its progress as an app would. */
async function catchUpInBrowser() {
  const client = await ruvo.openDevice("device", { storeKey: new Uint8Array(32).fill(7) });
  const result = { seconds: 0, maxFrameGapMs: 0, maxQueryMs: 0, queryCount: 0, digests: [""] };
  const start = performance.now();
  let lastFrameTime = start;
  requestAnimationFrame(function recordFrame() {
    result.maxFrameGapMs = Math.max(result.maxFrameGapMs, Math.round(performance.now() - lastFrameTime));
    lastFrameTime = performance.now();
    requestAnimationFrame(recordFrame);
  });
  void shared.readEventsUntil(client.subscribe(), () => result.seconds > 0).catch(() => undefined);
  const sync = client
    .sync({ timeoutMs: 600_000 })
    .finally(() => (result.seconds = Math.round(performance.now() - start) / 1_000));
  for (; result.seconds === 0; result.queryCount++) {
    const queryStart = performance.now();
    await client.getSyncProgress();
    result.maxQueryMs = Math.max(result.maxQueryMs, Math.round(performance.now() - queryStart));
    await new Promise((resolve) => setTimeout(resolve, 100));
  }
  await sync;
  result.digests = (await client.listConversations()).map(({ digest }) => digest);
  await client.close();
  return result;
}

/** Runs in a new browser, and includes the start of the worker and the compilation of the module. */
async function openInBrowser() {
  const start = performance.now();
  const client = await ruvo.openDevice("device", { storeKey: new Uint8Array(32).fill(7) });
  const [conversation] = await client.listRecentConversations(20);
  const messages = await client.readMessages(conversation?.id ?? "", "backward");
  shared.assertEqual(messages.length, 50);
  return Math.round(performance.now() - start);
}

test(`a catch-up of ${operationCount} operations`, async () => {
  const { client: owner } = await native.createAccount(createDirectory(), config);
  const runs = [];
  while (runs.length < runCount) runs.push(await linkDevices(owner));
  await owner.close();
  await Promise.all(Array.from({ length: SENDER_COUNT }, () => sendBacklog(owner.accountId)));

  for (const { commandLine, node, profile } of runs) {
    const commandLineSeconds = await measureSeconds(() => runDevice(commandLine, "sync"));
    let expectedDigests: string[] = [];
    const nodeSeconds = await measureSeconds(async () => {
      const client = await native.openDevice(node, { storeKey });
      assert.ok((await client.sync({ timeoutMs: 600_000 })).appliedCount >= operationCount);
      expectedDigests = (await client.listConversations()).map(({ digest }) => digest);
      await client.close();
    });
    const { digests, ...browser } = await useBrowser(profile, catchUpInBrowser);
    assert.deepEqual(digests, expectedDigests);
    console.log(
      JSON.stringify({ commandLineSeconds, nodeSeconds, browser, openingMs: await useBrowser(profile, openInBrowser) }),
    );
  }
});
