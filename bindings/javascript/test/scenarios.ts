// The behavior that both packages share. Each scenario runs in Node.js and in a browser, so it has its own assertions.

import type * as Sdk from "ruvo";

/** The public part of a class, which is the same type in both packages. */
type Public<T> = { [Key in keyof T]: T[Key] };
type Client = Omit<Public<Sdk.Client>, "subscribe">;

export interface Environment {
  sdk: typeof Sdk;
  config: string;
  createDirectory: () => string;
}

export function assertEqual(actual: unknown, expected: unknown): void {
  const [actualText, expectedText] = [JSON.stringify(actual), JSON.stringify(expected)];
  if (actualText !== expectedText) throw new Error(`expected ${expectedText}, got ${actualText}`);
}

/** Returns the code of the error with which `call` fails, or its name if it has no code. */
export async function getErrorCode(call: Promise<unknown>): Promise<string> {
  return call.then(
    () => "no error",
    (error: unknown) => ((error as Error).name === "RuvoError" ? (error as Sdk.RuvoError).code : (error as Error).name),
  );
}

export async function readTexts(client: Client, conversationId: string): Promise<(string | null)[]> {
  const texts = [];
  for await (const message of client.iterMessages(conversationId, "forward")) texts.push(message.text);
  return texts;
}

/** Returns the events up to the first for which `isLast` is true, and keeps the subscription open. */
export async function readEventsUntil(
  events: AsyncIterator<Sdk.RuvoEvent, undefined>,
  isLast: (event: Sdk.RuvoEvent) => boolean,
): Promise<Sdk.RuvoEvent[]> {
  const result = [];
  for (;;) {
    const { value } = await events.next();
    if (!value) throw new Error("the subscription has ended");
    result.push(value);
    if (isLast(value)) return result;
  }
}

export function listMessageIds(events: Sdk.RuvoEvent[]): string[] {
  return events.flatMap((event) => (event.type === "messagesChanged" ? event.messages.map(({ id }) => id) : []));
}

export function generateTexts(count: number): string[] {
  return Array.from({ length: count }, (_, index) => `message ${index}`);
}

async function runSyncRounds(...clients: Client[]): Promise<void> {
  for (let round = 0; round < 5; round++) for (const client of clients) await client.sync();
}

async function createPair({ sdk, config, createDirectory }: Environment) {
  const directory = createDirectory();
  const { client: rusalka, recoveryKey } = await sdk.createAccount(directory, config);
  const { client: vodnik } = await sdk.createAccount(createDirectory(), config);
  const { conversationId } = await rusalka.openDirectConversation(vodnik.accountId);
  await rusalka.flush();
  await vodnik.sync();
  return { rusalka, vodnik, conversationId, directory, recoveryKey };
}

export function generateFile(sizeBytes: number): File {
  const bytes = new Uint8Array(sizeBytes).map((_, index) => index % 251);
  return new File([bytes], "../photo.jpg", { type: "image/jpeg" });
}

export async function hashBlob(blob: Blob): Promise<string> {
  return new Uint8Array(await crypto.subtle.digest("SHA-256", await blob.arrayBuffer())).join();
}

export const SCENARIOS: Record<string, (environment: Environment) => Promise<void>> = {
  async "a call offer and a later signal reach a device that connects afterwards"(environment) {
    const { rusalka, vodnik, conversationId: id } = await createPair(environment);
    await vodnik.disconnect();
    const events = vodnik.subscribe();
    await rusalka.sendCallOffer(id, "offer");
    await rusalka.sendSignal(id, { contentType: "ice", body: new Uint8Array([7]) });
    await vodnik.connect();
    const received = await readEventsUntil(events, (event) => event.type === "signal" && !event.isCallOffer);
    assertEqual(
      received.flatMap((it) =>
        it.type === "signal" ? [[it.sender, it.isCallOffer, it.text, it.content?.body[0]]] : [],
      ),
      [
        [rusalka.accountId, true, "offer", null],
        [rusalka.accountId, false, null, 7],
      ],
    );
    assertEqual(await getErrorCode(rusalka.sendSignal(id, "x".repeat(20_000))), "limit_exceeded");
    await Promise.all([rusalka.close(), vodnik.close()]);
  },

  async "a request is accepted, muted and deleted, and its messages expire"(environment) {
    const { rusalka, vodnik, conversationId: id } = await createPair(environment);
    assertEqual((await vodnik.getConversation(id)).isRequest, true);
    await Promise.all([vodnik.acceptConversation(id), vodnik.setMuted(id, true), vodnik.setMessageLifetime(id, 1)]);
    await vodnik.waitForAcknowledgement(await vodnik.sendText(id, "expired"));
    await vodnik.setMessageLifetime(id, 3_600_000);
    await vodnik.waitForAcknowledgement(await vodnik.sendText(id, "current"));
    const { isRequest, isMuted, messageLifetimeMs, lastMessage } = await vodnik.getConversation(id);
    const lifetimeMs = Number(lastMessage?.expiresAt) - Number(lastMessage?.time);
    assertEqual([isRequest, isMuted, messageLifetimeMs, lifetimeMs], [false, true, 3_600_000, 3_600_000]);
    do await rusalka.sync();
    while ((await readTexts(rusalka, id)).join() !== "current");
    await rusalka.deleteConversation(id);
    assertEqual([await rusalka.listConversations(), await readTexts(rusalka, id)], [[], []]);
    await Promise.all([rusalka.close(), vodnik.close()]);
  },

  async "a file is sent offline, downloaded with progress, and deleted"(environment) {
    const { rusalka, vodnik, conversationId: id } = await createPair(environment);
    await rusalka.disconnect();
    const [file, thumbnail] = [generateFile(2_500_000), new Uint8Array([1, 2])];
    const receipt = await rusalka.sendFile(id, file, { caption: "Look", thumbnail });
    const { messageId } = receipt;
    const upload = { conversationId: id, messageId, reason: null, sizeBytes: file.size, transferredBytes: 0 };
    assertEqual(await rusalka.listUploads(), [upload]);
    await rusalka.waitForAcknowledgement(receipt);
    await rusalka.waitForAcknowledgement(await rusalka.sendFile(id, new Blob()));

    await vodnik.sync();
    const [message, emptyMessage] = await vodnik.readMessages(id, "forward");
    if (!message || !emptyMessage) throw new Error("a message is missing");
    const attachment = {
      caption: "Look",
      mediaType: "image/jpeg",
      name: ".._photo.jpg",
      sizeBytes: file.size,
      thumbnail,
    };
    assertEqual([message.text, message.attachment], ["[file: .._photo.jpg]\nLook", attachment]);
    const events = vodnik.subscribe();
    const [copy, secondCopy] = await Promise.all([vodnik.readFile(id, message), vodnik.readFile(id, message)]);
    assertEqual([await hashBlob(copy), await hashBlob(secondCopy)], Array(2).fill(await hashBlob(file)));
    await readEventsUntil(events, (event) => event.type === "transferProgress" && event.transferredBytes === file.size);
    assertEqual([copy.type, (await vodnik.readFile(id, emptyMessage)).size], ["application/octet-stream", 0]);

    // A download alone does not make the client receive.
    await vodnik.disconnect();
    await rusalka.deleteMessage(id, messageId);
    await rusalka.flush();
    assertEqual(await getErrorCode(vodnik.readFile(id, message)), "attachment_expired");
    await vodnik.sync();
    const errorCodes = [
      await getErrorCode(vodnik.readFile(id, message)),
      await getErrorCode(vodnik.readFile("no ID", message)),
      await getErrorCode(rusalka.sendFile(id, file, { name: "a".repeat(256) })),
      await getErrorCode(rusalka.sendFile(id, thumbnail as unknown as Blob)),
    ];
    assertEqual(errorCodes, ["message_deleted", "invalid_argument", "limit_exceeded", "invalid_argument"]);
    await Promise.all([rusalka.close(), vodnik.close()]);
  },

  async "messages are sent, edited, deleted and read"(environment) {
    const { rusalka, vodnik, conversationId: id } = await createPair(environment);
    await vodnik.setDeliveryReceipts(true);
    await vodnik.acceptConversation(id);
    const text = 'Dobrý den 👋 \u0000 {"$date":1}\r\n';
    const first = await rusalka.sendText(id, text);
    const reference = { author: rusalka.accountId, id: first.messageId };
    const pending = await rusalka.getMessage(id, reference);
    assertEqual([pending?.text, pending?.isUnread], [text, false]);
    const body = Uint8Array.from({ length: 90_000 }, (_, index) => index % 256);
    await rusalka.sendContent(id, { contentType: "image/png", body }, { relatesTo: reference, isSilent: true });
    const [edited, deleted] = await rusalka.sendBatch(id, ["typo", "mistake"]);
    await rusalka.editText(id, edited?.messageId ?? "", "lone \ud800");
    await rusalka.waitForAcknowledgement(await rusalka.deleteMessage(id, deleted?.messageId ?? ""));

    await vodnik.sync();
    const messages = await vodnik.readMessages(id, "forward");
    const [greeting, image] = messages;
    assertEqual(
      messages.map((it) => [it.text, it.isEdited, it.isDeleted, it.isSilent]),
      [
        [text, false, false, false],
        [null, false, false, true],
        ["lone \ufffd", true, false, false],
        [null, false, true, false],
      ],
    );
    assertEqual([image?.content, image?.relatesTo], [{ body, contentType: "image/png" }, reference]);
    assertEqual(Math.abs(Date.now() - (greeting?.time?.getTime() ?? 0)) < 600_000, true);
    assertEqual(await vodnik.readMessages(id, "forward", { after: greeting?.position, limit: 1 }), [image]);
    assertEqual(
      (await vodnik.listConversations()).map((it) => [it.directPeer, it.unreadCount]),
      [[rusalka.accountId, 2]],
    );
    await vodnik.markMessagesRead(id, messages.slice(0, 1));
    assertEqual((await vodnik.getConversation(id)).unreadCount, 1);
    await vodnik.markRead(id);
    assertEqual((await vodnik.listRecentConversations(1))[0]?.unreadCount, 0);
    await runSyncRounds(vodnik, rusalka);
    assertEqual((await rusalka.getDelivery(id, first.messageId)).deliveredAccounts, [vodnik.accountId]);
    assertEqual((await vodnik.getSyncProgress()).pendingCount, 0);
    assertEqual((await vodnik.pruneHistory(id, new Date(Date.now() + 1_000))) >= 3, true);
    await Promise.all([rusalka.close(), vodnik.close()]);
  },

  async "a group changes its members and its state"(environment) {
    const { rusalka, vodnik } = await createPair(environment);
    const { conversationId: id } = await rusalka.createGroup([]);
    await rusalka.verifyAccounts([vodnik.accountId]);
    await rusalka.addMembers(id, [vodnik.accountId]);
    await rusalka.setState(id, "conversation", "title", new TextEncoder().encode("Pond"));
    await runSyncRounds(rusalka, vodnik);
    assertEqual(new TextDecoder().decode((await vodnik.getState(id, "conversation", "title")) ?? undefined), "Pond");
    assertEqual(await vodnik.getState(id, "account", "title"), null);
    assertEqual(await getErrorCode(vodnik.removeMembers(id, [rusalka.accountId])), "not_admin");
    await rusalka.addAdmins(id, [vodnik.accountId]);
    assertEqual(
      (await rusalka.listMembers(id)).map((member) => member.isAdmin),
      [true, true],
    );
    await rusalka.removeAdmins(id, [vodnik.accountId]);
    await rusalka.removeMembers(id, [vodnik.accountId]);
    await runSyncRounds(rusalka, vodnik);
    assertEqual(await vodnik.listMembers(id), [{ accountId: rusalka.accountId, isAdmin: true }]);
    assertEqual(await getErrorCode(vodnik.sendText(id, "Hello?")), "not_member");
    assertEqual([await rusalka.listGaps(), await rusalka.listFailedOperations(id)], [[], []]);
    await Promise.all([rusalka.close(), vodnik.close()]);
  },

  async "a group's policy binds its members, and its log names the author of each change"(environment) {
    const { rusalka, vodnik } = await createPair(environment);
    const { conversationId: id } = await rusalka.createGroup([vodnik.accountId]);
    const policy = { onlyAdminsPost: true, onlyAdminsWriteState: false };
    await rusalka.setGroupPolicy(id, policy);
    await runSyncRounds(rusalka, vodnik);
    assertEqual(await vodnik.getGroupPolicy(id), policy);
    assertEqual(await getErrorCode(vodnik.sendText(id, "Hello?")), "not_admin");
    assertEqual(
      (await vodnik.readGroupLog(id)).map((entry) => [entry.version, entry.author, entry.promoted, entry.policy]),
      [
        [1, rusalka.accountId, [rusalka.accountId], null],
        [2, rusalka.accountId, [], policy],
      ],
    );
    await Promise.all([rusalka.close(), vodnik.close()]);
  },

  async "devices are linked, recovered and revoked"(environment) {
    const { sdk, config, createDirectory } = environment;
    const { rusalka, vodnik, conversationId: id, recoveryKey } = await createPair(environment);
    await rusalka.sendText(id, "before the link");
    const [directory, storeKey] = [createDirectory(), crypto.getRandomValues(new Uint8Array(32))];
    const code = await sdk.requestLink(directory, config, { storeKey });
    assertEqual(await getErrorCode(sdk.openDevice(directory, { storeKey })), "link_pending");
    const [phone] = await Promise.all([sdk.completeLink(directory, { storeKey }), rusalka.approveLink(code)]);
    const recovered = await sdk.recoverAccount(createDirectory(), config, recoveryKey);
    await rusalka.scheduleHistoryAudit();
    await runSyncRounds(phone, rusalka, recovered, vodnik);
    for (const device of [phone, recovered]) {
      assertEqual(await device.getConversation(id), await rusalka.getConversation(id));
      assertEqual(await readTexts(device, id), ["before the link"]);
    }
    await rusalka.revokeDevice(recovered.deviceId);
    assertEqual(
      (await rusalka.listDevices()).map((device) => device.isRevoked),
      [false, false, true],
    );
    assertEqual(await getErrorCode(recovered.sync()), "device_revoked");
    assertEqual(
      await rusalka.computeSafetyNumber(vodnik.accountId),
      await vodnik.computeSafetyNumber(rusalka.accountId),
    );
    assertEqual((await rusalka.replaceRecoveryKey()) === recoveryKey, false);

    await phone.close();
    assertEqual(await getErrorCode(sdk.openDevice(directory)), "wrong_store_key");
    assertEqual(await getErrorCode(sdk.openDevice(directory, { storeKey: new Uint8Array(32) })), "wrong_store_key");
    const reopened = await sdk.openDevice(directory, { storeKey });
    assertEqual([reopened.deviceId, await readTexts(reopened, id)], [phone.deviceId, ["before the link"]]);
    await Promise.all([rusalka, vodnik, recovered, reopened].map((client) => client.close()));
  },

  async "a recovered device imports the backup"(environment) {
    const { sdk, config, createDirectory } = environment;
    const { rusalka, vodnik, conversationId: id, recoveryKey } = await createPair(environment);
    assertEqual([await rusalka.fetchBackupStatus(), await getErrorCode(rusalka.backUp())], [null, "backup_disabled"]);
    assertEqual(await rusalka.enableBackup(), { sizeBytes: 0, updatedAt: null });
    const { messageId } = await rusalka.sendText(id, "deleted");
    await rusalka.sendText(id, "kept");
    await rusalka.backUp();
    await rusalka.deleteMessage(id, messageId);
    const status = await rusalka.backUp();
    assertEqual(status.sizeBytes > 0 && status.updatedAt instanceof Date, true);
    const expected = await rusalka.readMessages(id, "forward");
    await Promise.all([rusalka.close(), vodnik.close()]);

    const recovered = await sdk.recoverAccount(createDirectory(), config, recoveryKey);
    await recovered.sync();
    assertEqual([await recovered.readMessages(id, "forward"), await recovered.fetchBackupStatus()], [expected, status]);
    await recovered.disableBackup();
    assertEqual(await recovered.fetchBackupStatus(), null);
    await recovered.close();
  },

  async "the account blocks another and is deleted"(environment) {
    const { rusalka, vodnik } = await createPair(environment);
    await rusalka.setPushToken("token");
    await rusalka.setBlocked(vodnik.accountId, true);
    assertEqual([await rusalka.isConnected(), await rusalka.listBlockedAccounts()], [true, [vodnik.accountId]]);
    await rusalka.probeConnection();
    await rusalka.updateRelayConfig(environment.config);
    assertEqual(await rusalka.isConnected(), false);
    await vodnik.deleteAccount();
    assertEqual(await getErrorCode(rusalka.verifyAccounts([vodnik.accountId])), "unknown_account");
    await Promise.all([rusalka.close(), vodnik.close()]);
  },

  async "bad input names its cause"(environment) {
    const { sdk, config, createDirectory } = environment;
    const { rusalka, vodnik, conversationId: id, directory } = await createPair(environment);
    const message = await rusalka.sendText("pond", "Hello").catch((error: unknown) => (error as Error).message);
    assertEqual(typeof message === "string" && message.startsWith("conversationId is invalid"), true);
    const cases: [string, Promise<unknown>][] = [
      ["invalid_argument", rusalka.sendText(id, 7 as unknown as string)],
      ["invalid_argument", rusalka.readMessages(id, "forward", { after: "nowhere" })],
      ["invalid_argument", rusalka.sync({ timeoutMs: NaN })],
      ["invalid_argument", rusalka.subscribe({ cursor: "nothing" }).next()],
      ["limit_exceeded", rusalka.sendText(id, "x".repeat(100_000))],
      ["unknown_conversation", rusalka.getConversation("0".repeat(32))],
      ["invalid_link_code", rusalka.approveLink("ruvo")],
      ["no_device", sdk.openDevice(createDirectory())],
      ["invalid_config", sdk.createAccount(createDirectory(), "addresses = 1")],
      ["invalid_store_key", sdk.createAccount(createDirectory(), config, { storeKey: new Uint8Array(5) })],
    ];
    assertEqual(
      await Promise.all(cases.map(([, call]) => getErrorCode(call))),
      cases.map(([code]) => code),
    );
    await Promise.all([rusalka.close(), rusalka.close(), vodnik.close()]);
    assertEqual(await getErrorCode(rusalka.listConversations()), "closed");
    assertEqual(await getErrorCode(sdk.createAccount(directory, config)), "device_exists");
  },

  async "calls keep their order, time out and are cancelled while offline"(environment) {
    const { rusalka, vodnik, conversationId: id } = await createPair(environment);
    // Nothing listens on the cluster's ports at this loopback address.
    await rusalka.updateRelayConfig(environment.config.replaceAll("127.0.0.1:", "127.0.0.9:"));
    const texts = generateTexts(300);
    const receipts = await Promise.all(texts.map((text) => rusalka.sendText(id, text)));
    assertEqual(await readTexts(rusalka, id), texts);
    assertEqual(await getErrorCode(rusalka.flush({ timeoutMs: 100 })), "timeout");
    assertEqual(
      await getErrorCode(rusalka.setBlocked(vodnik.accountId, true, { signal: AbortSignal.timeout(100) })),
      "TimeoutError",
    );

    await rusalka.updateRelayConfig(environment.config);
    await Promise.all(receipts.map((receipt) => rusalka.waitForAcknowledgement(receipt)));
    await vodnik.sync();
    assertEqual([await readTexts(vodnik, id), await rusalka.listBlockedAccounts()], [texts, []]);

    const events = vodnik.subscribe();
    await events.next();
    const [lastEvent, call] = [events.next(), getErrorCode(vodnik.sync())];
    await Promise.all([rusalka.close(), vodnik.close()]);
    assertEqual([(await lastEvent).done, ["closed", "no error"].includes(await call)], [true, true]);
  },

  async "events resume from a checkpoint after a restart"(environment) {
    const { rusalka, vodnik, conversationId: id, directory } = await createPair(environment);
    const events = rusalka.subscribe();
    await rusalka.connect();
    const handled = await vodnik.sendText(id, "handled");
    await readEventsUntil(events, (event) => listMessageIds([event]).includes(handled.messageId));
    const checkpoint = (await readEventsUntil(events, (event) => event.type === "checkpoint")).at(-1);
    const cursor = checkpoint?.type === "checkpoint" ? checkpoint.cursor : undefined;
    const missed = await vodnik.sendText(id, "stored, but not handled");
    await vodnik.waitForAcknowledgement(missed);
    await rusalka.sync();
    await rusalka.close();

    const reopened = await environment.sdk.openDevice(directory);
    const replay = await readEventsUntil(reopened.subscribe({ cursor }), (event) => event.type === "checkpoint");
    assertEqual(listMessageIds(replay), [missed.messageId]);
    assertEqual(await getErrorCode(vodnik.subscribe({ cursor }).next()), "invalid_argument");
    await Promise.all([reopened.close(), vodnik.close()]);
  },

  async "a subscription that lags misses no message"({ sdk, config, createDirectory }) {
    const { client } = await sdk.createAccount(createDirectory(), config);
    const { conversationId: id } = await client.createGroup([]);
    const events = client.subscribe();
    const expectedIds = new Set<string>();
    // The SDK's queue holds 32,768 messages.
    for (let batch = 0; batch < 9; batch++) {
      for (const { messageId } of await client.sendBatch(id, generateTexts(4_000))) expectedIds.add(messageId);
    }
    const received = await readEventsUntil(events, (event) => {
      for (const messageId of listMessageIds([event])) expectedIds.delete(messageId);
      return expectedIds.size === 0;
    });
    assertEqual(received.filter((event) => event.type === "lagged").length, 1);
    await client.close();
  },
};
