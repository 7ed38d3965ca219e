import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { createHash, randomBytes, X509Certificate } from "node:crypto";
import { readdir, readFile, rename, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test, type TestContext } from "node:test";

import type { BrowserContext, Page } from "playwright-core";
import * as native from "ruvo";

import { killBrowser, launchBrowser, serveProject } from "./browser.js";
import { runRuvo, startCluster, waitUntil } from "./cluster.js";
import { type Environment, generateFile, generateTexts, hashBlob, readTexts, SCENARIOS } from "./scenarios.js";
import { startSlowProxy } from "./slow-proxy.js";

const PAGE_DIRECTORY = join(import.meta.dirname, "../page");
const [cluster, url] = await Promise.all([startCluster(), serveProject(PAGE_DIRECTORY, "build")]);
const { config, createDirectory } = cluster;

async function openPage(browser: BrowserContext, pageUrl = url): Promise<Page> {
  const page = await browser.newPage();
  await page.goto(pageUrl);
  return page;
}

/** Opens a tab whose `client` is the profile's existing device. */
async function openDevice(browser: BrowserContext): Promise<Page> {
  const page = await openPage(browser);
  await page.evaluate(async () => {
    globalThis.client = await ruvo.openDevice("device", { storeKey: new Uint8Array(32).fill(7) });
  });
  return page;
}

/** Creates an account in a new browser, and its direct conversation with a new account in Node.js. */
async function createPair(context: TestContext, resolverRules: string[] = []) {
  const profile = createDirectory();
  const browser = await launchBrowser(profile, resolverRules);
  const { client: friend } = await native.createAccount(createDirectory(), config);
  context.after(() => Promise.all([browser.close(), friend.close()]));
  const page = await openPage(browser);
  const conversationId = await page.evaluate(
    async ([config, friendId]) => {
      globalThis.client = (await ruvo.createAccount("device", config, { storeKey: new Uint8Array(32).fill(7) })).client;
      const receipt = await client.openDirectConversation(friendId);
      await client.waitForAcknowledgement(receipt);
      await client.sync();
      await client.disconnect();
      return receipt.conversationId;
    },
    [config, friend.accountId] as const,
  );
  await friend.sync();
  return { profile, browser, page, friend, conversationId };
}

async function assertDelivered(
  page: Page,
  friend: native.Client,
  conversationId: string,
  expectedTexts: string[],
): Promise<void> {
  await page.evaluate(() => client.sync());
  await friend.sync();
  assert.deepEqual(await readTexts(friend, conversationId), expectedTexts);
  assert.deepEqual(await page.evaluate((id) => shared.readTexts(client, id), conversationId), expectedTexts);
}

test("the shared scenarios pass", async (context) => {
  const browser = await launchBrowser(createDirectory());
  context.after(() => browser.close());
  for (const name of Object.keys(SCENARIOS)) {
    await context.test(name, async () => {
      await (
        await openPage(browser)
      ).evaluate(
        ([name, config]) => {
          // The classes of the two packages differ in their private fields.
          const sdk = ruvo as unknown as Environment["sdk"];
          return shared.SCENARIOS[name]?.({ sdk, config, createDirectory: () => `a/../${crypto.randomUUID()}` });
        },
        [name, config] as const,
      );
    });
  }
});

test("the package works in Vite's development server", async (context) => {
  const browser = await launchBrowser(createDirectory());
  context.after(() => browser.close());
  const page = await openPage(browser, await serveProject(PAGE_DIRECTORY, "development"));
  assert.match(
    await page.evaluate(async (config) => (await ruvo.createAccount("device", config)).client.accountId, config),
    /^[0-9a-f]{32}$/,
  );
});

test("a browser, Node.js and the command line converge after a concurrent edit and delete", async (context) => {
  const { page, friend, conversationId: id } = await createPair(context);
  const approveLink = (code: string) => page.evaluate((code) => client.approveLink(code), code);
  const [phoneDirectory, tabletDirectory] = [createDirectory(), createDirectory()];
  const runTablet = <T>(...parameters: string[]) => runRuvo<T>("device", "--dir", tabletDirectory, ...parameters);
  await approveLink(await native.requestLink(phoneDirectory, config));
  await approveLink((await runTablet<{ link_code: string }>("request-link", "--relay", cluster.configPath)).link_code);
  const phone = await native.completeLink(phoneDirectory);
  context.after(() => phone.close());
  const syncLaptop = () => page.evaluate(() => client.sync().then(() => client.disconnect()));
  const [deleted = "", edited = ""] = (await page.evaluate((id) => client.sendBatch(id, ["secret", "typo"]), id)).map(
    (it) => it.messageId,
  );
  for (let round = 0; round < 3; round++) await syncLaptop().then(() => phone.sync());
  await phone.disconnect();

  await phone.editText(id, deleted, "edited offline");
  await phone.editText(id, edited, "corrected");
  await page.evaluate(([id, deleted]) => client.deleteMessage(id, deleted), [id, deleted] as const);
  await friend.waitForAcknowledgement(await friend.sendText(id, "unread"));
  for (let round = 0; round < 5; round++)
    await syncLaptop()
      .then(() => phone.sync())
      .then(() => runTablet("sync"));

  const tablet = await runTablet<{ messages: { text: string | null }[]; digest: string }>("history", id);
  assert.deepEqual(
    tablet.messages.map(({ text }) => text),
    [null, "corrected", "unread"],
  );
  const laptop = await page.evaluate((id) => client.getConversation(id), id);
  assert.deepEqual(
    [laptop.digest, laptop.hasGap, (await phone.getConversation(id)).digest],
    [tablet.digest, false, tablet.digest],
  );
});

test("the outbox survives killed browsers, and is encrypted on disk", async (context) => {
  const { profile, friend, conversationId, ...first } = await createPair(context);
  let { browser, page } = first;
  const texts = generateTexts(150).map((text) => `rusalka's ${text}`);
  for (let start = 0; start < texts.length; start += 50) {
    await page.evaluate(
      async ([id, texts, mustUpload]) => {
        if (mustUpload) await client.connect();
        for (const text of texts) await client.sendText(id, text);
      },
      [conversationId, texts.slice(start, start + 50), start === 50] as const,
    );
    await killBrowser(browser);
    browser = await launchBrowser(profile);
    page = await openDevice(browser);
  }
  context.after(() => browser.close());
  await assertDelivered(page, friend, conversationId, texts);

  const entries = await readdir(join(profile, "Default/File System"), { recursive: true, withFileTypes: true });
  const files = await Promise.all(
    entries.filter((entry) => entry.isFile()).map((entry) => readFile(join(entry.parentPath, entry.name))),
  );
  assert.ok(files.some((file) => file.length > 100_000));
  assert.ok(!files.some((file) => file.includes("rusalka's") || file.includes("CREATE TABLE")));
});

test("a file survives a killed browser, is read offline from the cache, and is erased by its delete", async (context) => {
  const { profile, browser, page, friend, conversationId } = await createPair(context);
  const receipt = await page.evaluate(async (id) => {
    await client.setAttachmentCacheLimit(10_000_000);
    return client.sendFile(id, shared.generateFile(5_000_000));
  }, conversationId);
  await killBrowser(browser);
  const nextBrowser = await launchBrowser(profile);
  context.after(() => nextBrowser.close());
  const nextPage = await openDevice(nextBrowser);
  await nextPage.evaluate((receipt) => client.waitForAcknowledgement(receipt), receipt);
  await friend.sync();
  const { lastMessage } = await friend.getConversation(conversationId);
  assert.ok(lastMessage);
  const expectedHash = await hashBlob(generateFile(5_000_000));
  assert.equal(await hashBlob(await friend.readFile(conversationId, lastMessage)), expectedHash);

  const secondTab = await openDevice(nextBrowser);
  const results = await secondTab.evaluate(async ({ conversationId, messageId }) => {
    await client.disconnect();
    const reference = { author: client.accountId, id: messageId };
    const hash = await shared.hashBlob(await client.readFile(conversationId, reference));
    return [
      hash,
      await client.isConnected(),
      await shared.getErrorCode(client.downloadFile(conversationId, reference, "a")),
    ];
  }, receipt);
  assert.deepEqual(results, [expectedHash, false, "unsupported_context"]);
  const countCopies = () =>
    nextPage.evaluate(async () => {
      const stores = await (await navigator.storage.getDirectory()).getDirectoryHandle("ruvo");
      let count = 0;
      for await (const name of (await stores.getDirectoryHandle("device.store")).keys())
        if (name.startsWith("attachment-")) count++;
      return count;
    });
  assert.equal(await countCopies(), 1);
  await nextPage.evaluate(({ conversationId, messageId }) => client.deleteMessage(conversationId, messageId), receipt);
  await waitUntil("the removal of the copy", async () => (await countCopies()) === 0);
});

test("tabs share one device, and the second takes over without missing a message", async (context) => {
  const { browser, page: first, friend, conversationId } = await createPair(context);
  const second = await openDevice(browser);
  assert.equal(await second.evaluate(() => shared.getErrorCode(ruvo.openDevice("device"))), "wrong_store_key");
  assert.equal(
    await second.evaluate(
      (config) => shared.getErrorCode(ruvo.createAccount("device", config, { storeKey: new Uint8Array(32).fill(7) })),
      config,
    ),
    "device_exists",
  );
  await second.evaluate(async () => {
    globalThis.subscription = client.subscribe();
    await client.connect();
  });
  const waitForMessage = ({ messageId }: { messageId: string }) =>
    second.evaluate(
      (id) => shared.readEventsUntil(subscription, (event) => shared.listMessageIds([event]).includes(id)),
      messageId,
    );
  await waitForMessage(await first.evaluate((id) => client.sendText(id, "from the first tab"), conversationId));

  const unseen = await friend.sendText(conversationId, "stored by the first tab");
  await friend.waitForAcknowledgement(unseen);
  await first.evaluate(() => client.sync());
  await first.close();
  await waitForMessage(unseen);
  await waitForMessage(await friend.sendText(conversationId, "received by the second tab"));

  // A closed client's worker serves the others for as long as its tab exists.
  const third = await openDevice(browser);
  await second.evaluate(() => client.close());
  await third.evaluate((id) => client.sendText(id, "from the third tab"), conversationId);
  await assertDelivered(third, friend, conversationId, [
    "from the first tab",
    "stored by the first tab",
    "received by the second tab",
    "from the third tab",
  ]);
  assert.equal(
    await second.evaluate(() => shared.getErrorCode(ruvo.deleteDevice("device", { timeoutMs: 100 }))),
    "timeout",
  );
  await third.close();
  assert.equal(
    await second.evaluate(() => ruvo.deleteDevice("device").then(() => shared.getErrorCode(ruvo.openDevice("device")))),
    "no_device",
  );
});

test("each send of a tab that outlives several leaders is stored once, or reported as interrupted", async (context) => {
  const { browser, page: first, friend, conversationId } = await createPair(context);
  const leaders = [first];
  while (leaders.length < 4) leaders.push(await openDevice(browser));
  const sender = await openDevice(browser);
  const sending = sender.evaluate(async (id) => {
    await client.connect();
    const outcomes: string[] = [];
    while (document.title !== "stop")
      outcomes.push(await shared.getErrorCode(client.sendText(id, String(outcomes.length))));
    return outcomes;
  }, conversationId);
  const countMessages = () =>
    sender.evaluate(async (id) => (await shared.readTexts(client, id)).length, conversationId);
  for (const leader of leaders) {
    await leader.close();
    const messageCount = await countMessages();
    await waitUntil("further sends", async () => (await countMessages()) > messageCount + 5);
  }
  await sender.evaluate(() => (document.title = "stop"));
  const outcomes = await sending;

  const texts = await sender.evaluate((id) => shared.readTexts(client, id), conversationId);
  assert.deepEqual(
    outcomes.filter((outcome) => !["no error", "interrupted"].includes(outcome)),
    [],
  );
  const expectedTexts = outcomes.flatMap((outcome, index) =>
    outcome === "no error" || texts.includes(String(index)) ? String(index) : [],
  );
  await assertDelivered(sender, friend, conversationId, expectedTexts);
});

test("a backlog is decrypted by other workers, or without them if their script is missing", async (context) => {
  const { page, friend, conversationId } = await createPair(context);
  const texts = generateTexts(4_000);
  const assertBacklogDelivered = async (start: number, end: number) => {
    await page.evaluate(() => client.disconnect());
    await friend.sendBatch(conversationId, texts.slice(start, end));
    await friend.flush();
    await assertDelivered(page, friend, conversationId, texts.slice(0, end));
  };
  const assetDirectory = join(PAGE_DIRECTORY, "dist/assets");
  const scriptPath = join(
    assetDirectory,
    (await readdir(assetDirectory)).find((name) => name.startsWith("decryption")) ?? "",
  );
  await rename(scriptPath, `${scriptPath}.hidden`);
  await assertBacklogDelivered(0, 2_000).finally(() => rename(`${scriptPath}.hidden`, scriptPath));

  const workerUrls: string[] = [];
  page.on("worker", (worker) => workerUrls.push(worker.url()));
  await assertBacklogDelivered(2_000, 4_000);
  assert.match(workerUrls.join(), /decryption-worker/);
  await waitUntil("the end of the idle workers", () => page.workers().length === 1);
});

test("a full quota refuses sends and downloads, and loses neither", async (context) => {
  const { browser, page, friend, conversationId } = await createPair(context);
  const session = await browser.newCDPSession(page);
  const { origin } = new URL(url);
  const { usage } = await session.send("Storage.getUsageAndQuota", { origin });
  await session.send("Storage.overrideQuotaForOrigin", { origin, quotaSize: usage + 3e6 });
  const incomingTexts = generateTexts(100).map((text) => text.padEnd(90_000, "y"));
  const { sentTexts, error } = await page.evaluate(async (id) => {
    for (const sentTexts: string[] = []; ;) {
      const text = String(sentTexts.length).padEnd(90_000, "x");
      try {
        await client.sendText(id, text);
      } catch (error) {
        return { sentTexts, error: `${(error as native.RuvoError).code}: ${(error as Error).message}` };
      }
      sentTexts.push(text);
    }
  }, conversationId);
  assert.match(error, /^io_failure: .*full/);
  assert.deepEqual(await page.evaluate((id) => shared.readTexts(client, id), conversationId), sentTexts);
  await friend.sendBatch(conversationId, incomingTexts);
  await friend.flush();
  assert.equal(await page.evaluate(() => shared.getErrorCode(client.sync())), "io_failure");

  // A quota can also shrink below the usage.
  await session.send("Storage.overrideQuotaForOrigin", { origin, quotaSize: 1_000 });
  await page.reload();
  await page.evaluate(async () => {
    globalThis.client = await ruvo.openDevice("device", { storeKey: new Uint8Array(32).fill(7) });
  });
  const storedTexts = await page.evaluate((id) => shared.readTexts(client, id), conversationId);
  assert.deepEqual(
    storedTexts.filter((text) => text?.endsWith("x")),
    sentTexts,
  );

  await session.send("Storage.overrideQuotaForOrigin", { origin });
  await page.evaluate(() => client.sync());
  await friend.sync();
  const expectedTexts = [...sentTexts, ...incomingTexts].sort();
  assert.deepEqual((await page.evaluate((id) => shared.readTexts(client, id), conversationId)).sort(), expectedTexts);
  assert.deepEqual((await readTexts(friend, conversationId)).sort(), expectedTexts);
});

test("an evicted store is an error", async (context) => {
  const { browser, page, conversationId } = await createPair(context);
  const session = await browser.newCDPSession(page);
  await session.send("Storage.clearDataForOrigin", { origin: new URL(url).origin, storageTypes: "all" });
  assert.equal(
    await page.evaluate((id) => shared.getErrorCode(client.sendText(id, "lost?")), conversationId),
    "store_evicted",
  );
  await page.reload();
  assert.equal(await page.evaluate(() => shared.getErrorCode(ruvo.openDevice("device"))), "no_device");
});

test("a tab that opens after an eviction finds no device, although an earlier one still has it open", async (context) => {
  const { browser, page, conversationId } = await createPair(context);
  const follower = await openDevice(browser);
  const session = await browser.newCDPSession(page);
  await session.send("Storage.clearDataForOrigin", { origin: new URL(url).origin, storageTypes: "all" });
  await assert.rejects(openDevice(browser), /has no device/);
  for (const tab of [page, follower]) {
    const code = await tab.evaluate((id) => shared.getErrorCode(client.sendText(id, "lost?")), conversationId);
    assert.equal(code, "store_evicted");
  }
});

test("a link of 256 kbit/s repeats no download and no upload", async (context) => {
  const proxy = await startSlowProxy(context, config, 32_000);
  const { page, friend, conversationId } = await createPair(context, proxy.resolverRules);
  const texts = [1, 2, 3].map(() => randomBytes(45_000).toString("hex"));
  await friend.sendBatch(conversationId, texts.slice(0, 2));
  await friend.flush();
  const start = { ...proxy.counters };
  await page.evaluate(
    async ([id, text]) => {
      await client.sync();
      await client.waitForAcknowledgement(await client.sendText(id, text));
    },
    [conversationId, texts[2] ?? ""] as const,
  );
  await assertDelivered(page, friend, conversationId, texts);
  const [downloadedBytes, uploadedBytes] = [
    proxy.counters.downloadedBytes - start.downloadedBytes,
    proxy.counters.uploadedBytes - start.uploadedBytes,
  ];
  assert.ok(downloadedBytes > 180_000 && downloadedBytes < 200_000, `${downloadedBytes} bytes were downloaded`);
  assert.ok(uploadedBytes > 90_000 && uploadedBytes < 110_000, `${uploadedBytes} bytes were uploaded`);
});

test("a public certificate serves a browser through a slow load balancer", async (context) => {
  const { config, directory, runCommand } = await startCluster();
  await runCommand("stop");
  const [certificatePath, keyPath] = [join(directory, "public.pem"), join(directory, "public.key")];
  const names = "subjectAltName=DNS:chat.test,DNS:*.chat.test";
  const request = `req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=chat.test -addext ${names}`;
  execFileSync("openssl", [...request.split(" "), "-out", certificatePath, "-keyout", keyPath], { stdio: "ignore" });
  for (const node of ["node-0", "node-1", "node-2"]) {
    const path = join(directory, node, "relay.toml");
    const text = (await readFile(path, "utf8"))
      .replace(/^allows_plaintext.*/m, `certificate = "${certificatePath}"\nprivate_key = "${keyPath}"`)
      .replace(/^#address.*/m, 'address = "chat.test:443"')
      // A directory store is only for devices on the same machine.
      .replace(/^\[object_store[^[]*/gm, "");
    await writeFile(path, text);
  }
  await runCommand("start");

  // Node 0 gets all connections, and proxies those for the others.
  const proxy = await startSlowProxy(context, config, 16_000);
  const publicKey = new X509Certificate(await readFile(certificatePath)).publicKey.export({
    type: "spki",
    format: "der",
  });
  const browser = await launchBrowser(
    createDirectory(),
    [(proxy.resolverRules[0] ?? "").replace(/MAP \S+/, "MAP *chat.test")],
    [`--ignore-certificate-errors-spki-list=${createHash("sha256").update(publicKey).digest("base64")}`],
  );
  context.after(() => browser.close());
  const page = await openPage(browser);
  const text = randomBytes(30_000).toString("hex");
  const receivedTexts = await page.evaluate(
    async ([config, text]) => {
      const clients = await Promise.all(
        ["a", "b"].map(async (name) => (await ruvo.createAccount(name, config)).client),
      );
      const [sender, recipient] = clients as [typeof client, typeof client];
      const { conversationId } = await sender.openDirectConversation(recipient.accountId);
      await sender.waitForAcknowledgement(await sender.sendText(conversationId, text));
      await recipient.sync();
      return shared.readTexts(recipient, conversationId);
    },
    [config.replace(/^addresses = \[[^\]]*\]/m, 'addresses = ["chat.test:443"]'), text] as const,
  );
  assert.deepEqual(receivedTexts, [text]);
  assert.ok(
    proxy.counters.downloadedBytes < 2 * text.length,
    `${proxy.counters.downloadedBytes} bytes were downloaded`,
  );
});

test("sending and receiving continue while each node fails", async (context) => {
  const { page, friend, conversationId } = await createPair(context);
  await Promise.all([page.evaluate(() => client.connect()), friend.connect()]);
  const texts: string[] = [];
  for (const node of ["0", "1", "2"]) {
    await cluster.runCommand("stop", "--node", node, "--simulate-reboot");
    texts.push(`sent without node ${node}`, `received without node ${node}`);
    await page.evaluate(async ([id, text]) => client.waitForAcknowledgement(await client.sendText(id, text)), [
      conversationId,
      texts.at(-2) ?? "",
    ] as const);
    await friend.sendText(conversationId, texts.at(-1) ?? "");
    await waitUntil(
      "the friend's message",
      async () => (await page.evaluate((id) => shared.readTexts(client, id), conversationId)).length === texts.length,
    );
    await cluster.runCommand("start");
  }
  await assertDelivered(page, friend, conversationId, texts);
});
