// A worker of `decryption-pool.ts`. Its first message is the module, and it answers each later one in order.

import { decryptRequest, initSync } from "#wasm";

addEventListener("message", ({ data }: MessageEvent<WebAssembly.Module | Uint8Array>) => {
  if (data instanceof Uint8Array) {
    const response = decryptRequest(data);
    postMessage(response, { transfer: [response.buffer] });
  } else {
    initSync({ module: data });
  }
});
