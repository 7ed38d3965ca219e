// Takes the picture of the web chat that is `docs/web-chat.png`. Usage: node dist/screenshot.js PATH, with `ruvo` on the PATH.

import { copyFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";

import { createAccount } from "ruvo";

import { launchBrowser, serveProject } from "./browser.js";
import { startCluster } from "./cluster.js";

const CHAT_DIRECTORY = join(import.meta.dirname, "../../../../examples/web-chat");
const [path = "web-chat.png"] = process.argv.slice(2);

test("the picture is saved", async () => {
  const [cluster, url] = await Promise.all([startCluster(), serveProject(CHAT_DIRECTORY, "build")]);
  await copyFile(cluster.configPath, join(CHAT_DIRECTORY, "dist/client.toml"));
  const browser = await launchBrowser(cluster.createDirectory());
  cluster.addCleanup(() => browser.close());
  const page = await browser.newPage();
  const clickButton = (name: string) => page.getByRole("button", { name, exact: true }).last().click();
  const sendText = async (text: string, label = "Message") => {
    await page.getByLabel(label, { exact: true }).fill(text);
    await page.keyboard.press("Enter");
    await page.locator(".message", { hasText: text }).waitFor();
  };
  await page.setViewportSize({ width: 1000, height: 560 });
  await page.goto(url);
  await clickButton("Create an account");
  await page.getByLabel("I have saved the key").check();
  await clickButton("Continue");
  const accountId = await page.getByLabel("Your account ID", { exact: true }).innerText();

  const addContact = async (name: string, text: string) => {
    const { client } = await createAccount(cluster.createDirectory(), cluster.config);
    cluster.addCleanup(() => client.close());
    await Promise.all([client.setDeliveryReceipts(true), client.connect(), clickButton("Add contact")]);
    await page.getByLabel("Their account ID").fill(client.accountId);
    await page.getByLabel("Name, which only you see").fill(name);
    await clickButton("Add");
    await page.getByRole("heading", { name }).waitFor();
    await sendText(text);
    return { client, conversationId: (await client.openDirectConversation(accountId)).conversationId };
  };
  const witch = await addContact("Ježibaba", "Is the potion ready?");
  const friend = await addContact("Vodník", "Are you coming to the pond tonight?");
  await witch.client.sendBatch(witch.conversationId, ["Almost.", "Bring a bottle."]);
  await friend.client.sendText(friend.conversationId, "Yes, when the moon is up. Which song is it?");
  await page.locator(".message", { hasText: "Which song" }).waitFor();
  const file = { name: "song-to-the-moon.pdf", mimeType: "application/pdf", buffer: Buffer.alloc(1_200_000) };
  await page.locator("input[type=file]").setInputFiles(file);
  await page.locator(".message", { hasText: /pdf.*Delivered/ }).waitFor();
  await sendText("We start at eight.");
  await clickButton("Edit");
  await sendText("We start at nine.", "Edited message");
  await Promise.all([page.getByText("Edited · Delivered").waitFor(), page.getByLabel("2 unread").waitFor()]);
  const typing = { contentType: "application/x.ruvo-chat.typing", body: new Uint8Array() };
  await friend.client.sendSignal(friend.conversationId, typing);
  await page.getByText("is typing…").waitFor();
  await page.screenshot({ path });
});
