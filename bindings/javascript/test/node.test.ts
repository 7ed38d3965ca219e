import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { readFile, writeFile } from "node:fs/promises";
import { test } from "node:test";
import { promisify } from "node:util";

import * as sdk from "ruvo";

import { startCluster } from "./cluster.js";
import { getErrorCode, SCENARIOS } from "./scenarios.js";

const { config, createDirectory } = await startCluster();

for (const [name, runScenario] of Object.entries(SCENARIOS)) {
  test(name, () => runScenario({ sdk, config, createDirectory }));
}

test("a second client waits for the directory", async () => {
  const directory = createDirectory();
  const { client } = await sdk.createAccount(directory, config);
  assert.equal(await getErrorCode(sdk.openDevice(directory, { timeoutMs: 50 })), "timeout");
  const [second] = await Promise.all([sdk.openDevice(directory), client.close()]);
  assert.equal(second.deviceId, client.deviceId);
  await second.close();
});

test("a file is sent from a path and downloaded to one", async () => {
  const [{ client }, path, copyPath] = [
    await sdk.createAccount(createDirectory(), config),
    `${createDirectory()}.pdf`,
    createDirectory(),
  ];
  await writeFile(path, "Hello");
  const { conversationId } = await client.createGroup([]);
  await client.waitForAcknowledgement(await client.sendFile(conversationId, path));
  const { lastMessage } = await client.getConversation(conversationId);
  assert.equal(lastMessage?.attachment?.mediaType, "application/pdf");
  await client.downloadFile(conversationId, lastMessage, copyPath);
  assert.equal(await readFile(copyPath, "utf8"), "Hello");
  await client.close();
});

test("only a running call keeps the process alive, and exiting loses no send", async () => {
  const directory = createDirectory();
  const program = `
    const { client } = await (await import("ruvo")).createAccount(...process.argv.slice(1));
    const { conversationId } = await client.createGroup([]);
    await client.connect();
    client.sendText(conversationId, "not awaited");`;
  const parameters = ["--input-type=module", "--eval", program, directory, config];
  await promisify(execFile)(process.execPath, parameters, { cwd: import.meta.dirname });
  const client = await sdk.openDevice(directory);
  assert.equal((await client.listConversations())[0]?.lastMessage?.text, "not awaited");
  await client.close();
});
