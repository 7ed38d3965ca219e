import { execFileSync } from "node:child_process";
import { after } from "node:test";

import { type BrowserContext, chromium } from "playwright-core";
import * as vite from "vite";

/** Serves the Vite project in `root`, either built or from the development server, and returns its URL. */
export async function serveProject(root: string, mode: "build" | "development"): Promise<string> {
  const address = { host: "127.0.0.1", port: 0 };
  const config = { root, logLevel: "warn", server: address, preview: address } as const;
  if (mode === "build") await vite.build(config);
  const server = mode === "build" ? await vite.preview(config) : await (await vite.createServer(config)).listen();
  after(() => server.close());
  return server.resolvedUrls?.local[0] ?? "";
}

/** Starts the Chromium on the PATH with the profile in `directory`. It resolves only loopback and the hosts of `resolverRules`. */
export async function launchBrowser(
  directory: string,
  resolverRules: string[] = [],
  parameters: string[] = [],
): Promise<BrowserContext> {
  const rules = [...resolverRules, "MAP 127.0.0.1 127.0.0.1", "MAP 127.0.0.9 127.0.0.9", "MAP * ~NOTFOUND"];
  // Playwright's default context would keep OPFS in memory.
  return chromium.launchPersistentContext(directory, {
    executablePath: execFileSync("which", ["chromium"], { encoding: "utf8" }).trim(),
    args: ["--no-proxy-server", "--disable-quic", `--host-resolver-rules=${rules.join(",")}`, ...parameters],
  });
}

/** Ends all processes of `context`'s browser with SIGKILL. */
export async function killBrowser(context: BrowserContext): Promise<void> {
  const session = await context.browser()?.newBrowserCDPSession();
  const processes = (await session?.send("SystemInfo.getProcessInfo"))?.processInfo ?? [];
  const closed = context.waitForEvent("close");
  for (const { id } of processes) process.kill(id, "SIGKILL");
  await closed;
}
