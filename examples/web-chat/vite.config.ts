import { defineConfig } from "vite";

/** Returns a service worker that keeps `paths`, so that the page also loads without a network. */
function buildServiceWorker(paths: string[]): string {
  return `const PATHS = ${JSON.stringify(paths)};
addEventListener("install", (event) => {
  skipWaiting();
  event.waitUntil(caches.delete("web-chat").then(() => caches.open("web-chat")).then((cache) => cache.addAll(PATHS)));
});
addEventListener("fetch", (event) => {
  const readCache = async () => (await caches.match(event.request, { ignoreSearch: true, ignoreVary: true })) ?? Response.error();
  event.respondWith(fetch(event.request).catch(readCache));
});
`;
}

// ruvo-web itself needs no configuration.
export default defineConfig({
  base: "./",
  plugins: [
    {
      name: "service-worker",
      enforce: "post",
      generateBundle(_, bundle) {
        const source = buildServiceWorker(["./", ...Object.keys(bundle)]);
        this.emitFile({ type: "asset", fileName: "service-worker.js", source });
      },
    },
  ],
});
