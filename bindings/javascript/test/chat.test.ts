// Uses `examples/web-chat` as a person would. With SCREENSHOT_DIRECTORY set, it saves a picture of each screen there.

import assert from "node:assert/strict";
import { copyFile, readFile, rm } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";

import type { Page } from "playwright-core";
import { createAccount } from "ruvo";

import { launchBrowser, serveProject } from "./browser.js";
import { startCluster, waitUntil } from "./cluster.js";
import { generateTexts, readEventsUntil, readTexts } from "./scenarios.js";

const CHAT_DIRECTORY = join(import.meta.dirname, "../../../../examples/web-chat");
const MARKUP = '<img src=x onerror="alert(1)"> & <b>bold</b> שלום 👋';

const [cluster, url] = await Promise.all([startCluster(), serveProject(CHAT_DIRECTORY, "build")]);
await copyFile(cluster.configPath, join(CHAT_DIRECTORY, "dist/client.toml"));
const pageErrors: string[] = [];

async function openProfile(width: number, height: number): Promise<Page> {
  const browser = await launchBrowser(cluster.createDirectory());
  cluster.addCleanup(() => browser.close());
  const page = await browser.newPage();
  page.setDefaultTimeout(60_000);
  page.on("dialog", (dialog) => {
    if (dialog.type() !== "confirm") pageErrors.push(`a message has run a script: ${dialog.message()}`);
    void dialog.accept();
  });
  page.on("pageerror", (error) => pageErrors.push(error.message));
  await page.setViewportSize({ width, height });
  await page.goto(url);
  return page;
}

async function checkScreen(page: Page, name: string): Promise<void> {
  const { SCREENSHOT_DIRECTORY } = process.env;
  if (SCREENSHOT_DIRECTORY) await page.screenshot({ path: join(SCREENSHOT_DIRECTORY, `${name}.png`) });
  assert.ok(await page.evaluate(() => document.documentElement.scrollWidth <= innerWidth), `${name} is too wide`);
  assert.deepEqual(pageErrors, []);
}

/** Uses the keyboard. */
const pressButton = (page: Page, name: string | RegExp) =>
  page.getByRole("button", { name, exact: true }).last().press("Enter");
const waitForText = (page: Page, text: string | RegExp) => page.getByText(text).last().waitFor();

async function sendMessage(page: Page, text: string): Promise<void> {
  await page.getByLabel("Message", { exact: true }).fill(text);
  await page.keyboard.press("Enter");
}

function waitForHistory(page: Page, expectedTexts: string[]): Promise<void> {
  return waitUntil(
    `the history ${expectedTexts.join(", ")}`,
    async () =>
      (await page.locator(".message > p:first-of-type").allTextContents()).join("\n") === expectedTexts.join("\n"),
  );
}

const [laptop, phone] = await Promise.all([openProfile(1100, 700), openProfile(360, 700)]);
const { client: friend } = await createAccount(cluster.createDirectory(), cluster.config);
cluster.addCleanup(() => friend.close());
let recoveryKey = "";
let conversationId = "";
const history = [MARKUP, "Deleted message", "Are you there?"];

test("a person creates an account, adds a contact, and sends, edits and deletes", async () => {
  await waitForText(laptop, "Already have an account?");
  await checkScreen(laptop, "01-welcome");
  await pressButton(laptop, "Create an account");
  recoveryKey = await laptop.getByLabel("Recovery key", { exact: true }).and(laptop.locator("output")).innerText();
  await checkScreen(laptop, "02-recovery-key");
  await laptop.getByLabel("I have saved the key").press("Space");
  await pressButton(laptop, "Continue");

  await pressButton(laptop, "Add contact");
  await laptop.getByLabel("Their account ID").fill("0".repeat(32));
  await laptop.getByLabel("Name, which only you see").fill("Vodník");
  await laptop.keyboard.press("Enter");
  await waitForText(laptop, "does not exist");
  await checkScreen(laptop, "03-add-contact");
  await laptop.getByLabel("Their account ID").fill(` ${friend.accountId.toUpperCase()} `);
  await laptop.keyboard.press("Enter");

  await sendMessage(laptop, "typo");
  await waitForHistory(laptop, ["typo"]);
  await pressButton(laptop, "Edit");
  await laptop.getByLabel("Edited message").fill(MARKUP);
  await laptop.keyboard.press("Enter");
  await sendMessage(laptop, "mistake");
  await waitForHistory(laptop, [MARKUP, "mistake"]);
  await pressButton(laptop, "Delete");
  await friend.setDeliveryReceipts(true);
  await friend.connect();
  ({ conversationId } = await friend.openDirectConversation(
    await laptop.getByLabel("Your account ID", { exact: true }).innerText(),
  ));
  await waitForText(laptop, "Edited · Delivered");
  await waitUntil("the delete", async () => (await readTexts(friend, conversationId)).join() === `${MARKUP},`);
  await friend.sendText(conversationId, "Are you there?");
  await waitForHistory(laptop, history);

  await pressButton(laptop, "Contact");
  await pressButton(laptop, "Show");
  await waitForText(
    laptop,
    await friend.computeSafetyNumber((await friend.getConversation(conversationId)).directPeer ?? ""),
  );
  await checkScreen(laptop, "03-contact");
  await laptop.keyboard.press("Escape");

  await sendMessage(laptop, "x".repeat(100_000));
  await laptop.getByRole("alert").waitFor();
  assert.equal((await laptop.getByLabel("Message", { exact: true }).inputValue()).length, 100_000);
  await checkScreen(laptop, "04-refused-message");
  await laptop.getByLabel("Message", { exact: true }).clear();
});

test("a group changes its members", async () => {
  await pressButton(laptop, "New group");
  await laptop.getByLabel("Title").fill("The pond");
  await laptop.getByLabel("Vodník").press("Space");
  await checkScreen(laptop, "05-new-group");
  await pressButton(laptop, "Create");
  await laptop.getByRole("heading", { name: "The pond" }).waitFor();
  await waitUntil("the group", async () => (await friend.listConversations()).length === 2);
  const groupId = (await friend.listConversations()).find(({ isGroup }) => isGroup)?.id ?? "";
  await friend.sendBatch(groupId, generateTexts(2_000));
  await waitForText(laptop, "message 1999");
  await pressButton(laptop, "Members (2)");
  await checkScreen(laptop, "06-members");
  await pressButton(laptop, "Remove");
  await waitUntil("the removal", async () => (await friend.listMembers(groupId)).length === 1);
  await laptop.getByLabel("Vodník").press("Space");
  await pressButton(laptop, "Add members");
  await waitUntil("the addition", async () => (await friend.listMembers(groupId)).length === 2);
  await laptop.keyboard.press("Escape");
  await pressButton(laptop, "Mark all as read");
  await waitUntil("the read marker", async () => (await laptop.title()) === "Ruvo chat");
});

test("a linked phone shows the same history, unread counts and read markers", async () => {
  await pressButton(phone, "Link this device");
  const code = await phone.getByLabel("Link code", { exact: true }).innerText();
  await checkScreen(phone, "07-link");
  // This is the address in the QR code.
  await laptop.goto(`${url}#link=${code}`);
  await pressButton(laptop, "Approve");
  await laptop.getByRole("button", { name: "Revoke device 2" }).waitFor();
  await checkScreen(laptop, "08-devices");
  await pressButton(laptop, "Close");
  await waitForText(phone, "message 1999");

  await friend.sendBatch(conversationId, ["Two unread", "messages"]);
  history.push("Two unread", "messages");
  await Promise.all([laptop, phone].map((page) => page.getByLabel("2 unread", { exact: true }).waitFor()));
  await checkScreen(phone, "09-list");
  await pressButton(phone, /^Vodník/);
  await waitForHistory(phone, history);
  await waitForText(phone, "New messages");
  await checkScreen(phone, "10-conversation");
  await laptop.getByLabel("2 unread", { exact: true }).waitFor({ state: "detached" });
  await pressButton(laptop, /^Vodník/);
  await waitForHistory(laptop, history);
});

test("files are sent, downloaded on another device, cancelled, and reported as expired", async () => {
  const attachFile = async (name: string, mimeType: string, buffer: Buffer) => {
    const [chooser] = await Promise.all([laptop.waitForEvent("filechooser"), pressButton(laptop, "Attach")]);
    await chooser.setFiles({ name, mimeType, buffer });
  };
  const picture = await laptop.screenshot();
  await laptop.getByLabel("Message", { exact: true }).fill("My screen");
  await attachFile("<b>screen.png", "image/png", picture);
  await phone.locator(".attachment img").waitFor();
  const [download] = await Promise.all([phone.waitForEvent("download"), pressButton(phone, "Download <b>screen.png")]);
  assert.deepEqual(await readFile(await download.path()), picture);

  await attachFile("report.pdf", "application/pdf", Buffer.alloc(3_000_000));
  history.push("My screen", "");
  await waitForHistory(phone, history);
  // The store loses its chunks, and accepts none while a file has the name of its directory.
  const objectDirectory = join(cluster.directory, "objects");
  await rm(objectDirectory, { recursive: true });
  await pressButton(phone, "Download report.pdf");
  await waitForText(phone, "This file has expired");
  await checkScreen(phone, "10-files");
  await copyFile(cluster.configPath, objectDirectory);
  await attachFile("video.mp4", "video/mp4", Buffer.alloc(5_000_000));
  await waitForText(laptop, "The object store is unavailable");
  await checkScreen(laptop, "10-stuck-upload");
  await pressButton(laptop, "Cancel");
  await waitForHistory(laptop, history);
  await rm(objectDirectory);
});

test("the chat loads and writes offline, and sends later", async () => {
  await cluster.runCommand("stop");
  await phone.context().setOffline(true);
  await phone.reload();
  await pressButton(phone, /^Vodník/);
  await sendMessage(phone, "Written offline");
  history.push("Written offline");
  await waitForText(phone, "Waiting to be sent");
  await waitForText(phone, "Changes waiting to be sent: 1");
  await checkScreen(phone, "11-offline");
  await cluster.runCommand("start");
  await phone.context().setOffline(false);
  await laptop.reload();
  await pressButton(laptop, /^Vodník/);
  await Promise.all([laptop, phone].map((page) => waitForHistory(page, history)));
  await checkScreen(laptop, "12-conversation");
});

test("a revoked phone is erased, and recovers the account with a gap until the laptop returns", async () => {
  await pressButton(laptop, "Devices");
  await pressButton(laptop, "Revoke device 2");
  await waitForText(phone, "This device was revoked.");
  await waitForText(phone, "This device can no longer send messages.");
  await checkScreen(phone, "13-revoked");
  await laptop.getByText("Revoked", { exact: true }).waitFor();
  await Promise.all([laptop.goto("about:blank"), friend.disconnect()]);
  await pressButton(phone, "Erase and start again");
  await phone.getByText("I have lost all of my devices").press("Enter");
  await phone.getByLabel("Recovery key").fill(recoveryKey);
  await checkScreen(phone, "14-recovery");
  await phone.keyboard.press("Enter");
  await waitForText(phone, "Some history may be missing");
  await checkScreen(phone, "15-gap");
  await Promise.all([laptop.goto(url), friend.connect()]);
  await pressButton(phone, /^Vodník/);
  await waitForHistory(phone, history);
  await phone.getByText("Some history may be missing").waitFor({ state: "detached" });
});

test("revoking the device that has the only copy of the history needs a second confirmation", async () => {
  await laptop.goto(`${url}?device=new`);
  await pressButton(laptop, "Link this device");
  const code = await laptop.getByLabel("Link code", { exact: true }).innerText();
  const { client: oldPhone } = await createAccount(cluster.createDirectory(), cluster.config);
  const { conversationId: notesId } = await oldPhone.createGroup([]);
  await oldPhone.waitForAcknowledgement(await oldPhone.sendText(notesId, "Only here"));
  await oldPhone.approveLink(code).finally(() => oldPhone.close());
  await waitForText(laptop, "Some history may be missing");
  await pressButton(laptop, "Devices");
  await pressButton(laptop, "Revoke device 1");
  await waitForText(laptop, "It may have the only copy");
  await checkScreen(laptop, "15-only-copy");
  await pressButton(laptop, "Keep the device");
  await pressButton(laptop, "Revoke device 1");
  await pressButton(laptop, "Revoke anyway");
  await laptop.getByText("Revoked", { exact: true }).waitFor();
});

test("the backup restores the history of an account that has lost its only device", async () => {
  await laptop.goto(`${url}?device=lost`);
  await pressButton(laptop, "Create an account");
  const key = await laptop.getByLabel("Recovery key", { exact: true }).and(laptop.locator("output")).innerText();
  await laptop.getByLabel("I have saved the key").press("Space");
  await pressButton(laptop, "Continue");
  await pressButton(laptop, "New group");
  await laptop.getByLabel("Title").fill("Notes");
  await pressButton(laptop, "Create");
  await sendMessage(laptop, "Nobody else has this");
  await waitForHistory(laptop, ["Nobody else has this"]);
  await pressButton(laptop, "Devices");
  await pressButton(laptop, "Turn on the backup");
  await waitForText(laptop, "last changed");
  await checkScreen(laptop, "15-backup");

  await laptop.goto(`${url}?device=recovered`);
  await laptop.getByText("I have lost all of my devices").press("Enter");
  await laptop.getByLabel("Recovery key").fill(key);
  await laptop.keyboard.press("Enter");
  await pressButton(laptop, /^Notes/);
  await waitForHistory(laptop, ["Nobody else has this"]);
  await pressButton(laptop, "Devices");
  await pressButton(laptop, "Delete the backup");
  await waitForText(laptop, "Turn on the backup");
});

test("a stranger's request shows typing, is accepted and muted, loses an expired message, and is blocked and deleted", async () => {
  const { client: stranger } = await createAccount(cluster.createDirectory(), cluster.config);
  cluster.addCleanup(() => stranger.close());
  await laptop.goto(`${url}?device=recovered`);
  const accountId = await laptop.getByLabel("Your account ID", { exact: true }).innerText();
  const { conversationId: id } = await stranger.openDirectConversation(accountId);
  await stranger.connect();
  await stranger.sendText(id, "Hello");
  await pressButton(laptop, /Request · /);
  await waitUntil("the typing indicator", async () => {
    await stranger.sendSignal(id, { contentType: "application/x.ruvo-chat.typing", body: new Uint8Array() });
    return laptop.getByText("is typing…").isVisible();
  });
  await checkScreen(laptop, "15-request");
  await pressButton(laptop, "Accept");
  await waitUntil("the receipt", async () => (await stranger.getConversation(id)).lastMessage?.state === "delivered");
  const signal = { hasArrived: false };
  void readEventsUntil(stranger.subscribe(), ({ type }) => type === "signal").then(() => (signal.hasArrived = true));
  await waitUntil("the signal", async () => {
    await laptop.getByLabel("Message", { exact: true }).press("a");
    return signal.hasArrived;
  });

  await pressButton(laptop, "Options");
  await laptop.getByLabel("Disappearing messages").selectOption("1 hour");
  await pressButton(laptop, "Mute");
  await waitForText(laptop, "Muted · ");
  await checkScreen(laptop, "15-options");
  await laptop.keyboard.press("Escape");
  await waitUntil("the lifetime", async () => (await stranger.getConversation(id)).messageLifetimeMs === 3_600_000);
  await stranger.setMessageLifetime(id, 500);
  await stranger.sendText(id, "Brief");
  await stranger.setMessageLifetime(id, 3_600_000);
  await stranger.sendText(id, "For an hour");
  await waitForHistory(laptop, ["Hello", "For an hour"]);
  await waitForText(laptop, /Disappears \d/);
  await pressButton(laptop, "Contact");
  await pressButton(laptop, "Block");
  await waitForText(laptop, "Unblock");
  await laptop.keyboard.press("Escape");
  await pressButton(laptop, "Options");
  await pressButton(laptop, "Delete conversation");
  await waitForText(laptop, "Select a conversation.");
  await pressButton(laptop, "Add contact");
  await waitForText(laptop, "Blocked accounts");
  await checkScreen(laptop, "15-blocked");
  await pressButton(laptop, "Unblock");
  await laptop.getByText("Blocked accounts").waitFor({ state: "detached" });
});

test("a backlog and a link show their progress, and the user can erase the device", async () => {
  await phone.goto("about:blank");
  await friend.sendBatch(conversationId, generateTexts(20_000));
  await friend.flush({ timeoutMs: 300_000 });
  await phone.emulateMedia({ colorScheme: "dark" });
  await phone.goto(url);
  await phone.locator("progress[max]").waitFor();
  await checkScreen(phone, "16-progress");
  await waitForText(phone, "message 19999");
  await pressButton(phone, "Devices");
  await checkScreen(phone, "17-devices");
  await laptop.goto(`${url}?device=tablet`);
  await pressButton(laptop, "Link this device");
  await phone.getByLabel("Link code").fill(await laptop.getByLabel("Link code", { exact: true }).innerText());
  await phone.keyboard.press("Enter");
  await waitForText(laptop, /Copying the history: [\d,]+ of 22,0\d\d/);
  await checkScreen(laptop, "18-link-progress");
  await waitForText(laptop, "message 19999");
  await pressButton(phone, "Erase this device");
  await waitForText(phone, "Already have an account?");
});
