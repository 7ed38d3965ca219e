import { once } from "node:events";
import { type AddressInfo, connect, createServer, type Socket } from "node:net";
import type { TestContext } from "node:test";
import { setTimeout } from "node:timers/promises";

const PACKET_BYTES = 1_400;

/** Puts a proxy with `bytesPerSecond` before each node of `config`. Its `resolverRules` make Chromium use them. */
export async function startSlowProxy(context: TestContext, config: string, bytesPerSecond: number) {
  const counters = { downloadedBytes: 0, uploadedBytes: 0 };
  const copySlowly = async (source: Socket, destination: Socket, counterName: keyof typeof counters) => {
    for await (const chunk of source as AsyncIterable<Buffer>) {
      for (let offset = 0; offset < chunk.length && destination.writable; offset += PACKET_BYTES) {
        const packet = chunk.subarray(offset, offset + PACKET_BYTES);
        await setTimeout((1_000 * packet.length) / bytesPerSecond);
        counters[counterName] += packet.length;
        destination.write(packet);
      }
    }
  };
  const resolverRules = [];
  for (const [address, port] of config.matchAll(/127\.0\.0\.1:(\d+)/g)) {
    const server = createServer((device) => {
      const node = connect(Number(port), "127.0.0.1");
      const closeBoth = () => [device, node].map((socket) => socket.destroy());
      for (const socket of [device, node]) socket.on("error", closeBoth);
      Promise.race([copySlowly(device, node, "uploadedBytes"), copySlowly(node, device, "downloadedBytes")]).then(
        closeBoth,
        closeBoth,
      );
    });
    await once(server.listen(0, "127.0.0.1"), "listening");
    context.after(() => server.close());
    resolverRules.push(`MAP ${address} 127.0.0.1:${(server.address() as AddressInfo).port}`);
  }
  return { counters, resolverRules };
}
