// The banners about the whole device: its connection, its progress, its gaps and its failures.

import { useEffect, useState } from "preact/hooks";
import type { RuvoEvent, SyncProgress } from "ruvo-web";

import { eraseDevice, hasUnsavedKey } from "./device.js";
import { useModel, useQuery } from "./model.js";
import { ActionButton, describeError } from "./widgets.js";

const PROGRESS_INTERVAL_MS = 250;

export function Status({ openDevices }: { openDevices: () => void }) {
  const model = useModel();
  const { client } = model;
  const [stop, setStop] = useState(model.stop);
  const isConnected = useQuery(
    (client) => client.isConnected(),
    ({ type }) => ["connected", "disconnected", "stopped"].includes(type),
  );
  const gaps = useQuery(
    (client) => client.listGaps(),
    ({ type }) => ["gapsChanged", "connected"].includes(type),
  );
  const [progress, setProgress] = useState<SyncProgress>();
  // Until an attempt has failed, the first connection is merely not complete.
  const [hasDisconnected, setHasDisconnected] = useState(false);
  useEffect(() => {
    const handleEvent = ({ type }: RuvoEvent) => {
      setStop(model.stop);
      if (type === "disconnected") setHasDisconnected(true);
    };
    model.listeners.add(handleEvent);
    // A failure of the client also ends its subscription, which reports it.
    const timer = setInterval(
      () => void client.getSyncProgress().then(setProgress, () => undefined),
      PROGRESS_INTERVAL_MS,
    );
    return () => {
      model.listeners.delete(handleEvent);
      clearInterval(timer);
    };
  }, []);

  const { backlogCount = 0, downloadedCount = 0, appliedCount = 0, pendingCount = 0 } = progress ?? {};
  const { historyCount = 0, copiedCount = 0 } = progress ?? {};
  // Nothing arrives for a block, whose gap only its conversations show.
  const hasGaps = gaps?.some(({ cause }) => cause !== "block") ?? false;
  const isCopying = hasGaps && copiedCount < historyCount;
  const isDownloading = isConnected && !isCopying && downloadedCount < backlogCount;
  return (
    <aside aria-label="Status">
      {stop && (
        <div class="banner failure" role="alert">
          {describeError(stop.reason)}
          {model.hasEnded ? (
            <ActionButton action={() => eraseDevice(client)} question="Erase this device's history from this browser?">
              Erase and start again
            </ActionButton>
          ) : (
            <button onClick={() => location.reload()}>Try again</button>
          )}
        </div>
      )}
      {!stop && isConnected === false && (hasDisconnected || pendingCount > 0) && (
        <div class="banner" role="status">
          Offline. You can read and write, and the chat reconnects by itself.
          {pendingCount > 0 && ` Changes waiting to be sent: ${pendingCount}.`}
        </div>
      )}
      {!stop && isDownloading && (
        <label class="banner">
          Downloading {downloadedCount.toLocaleString()} of {backlogCount.toLocaleString()}
          <progress value={downloadedCount} max={backlogCount} />
        </label>
      )}
      {!stop && isCopying && (
        <label class="banner">
          Copying the history: {copiedCount.toLocaleString()} of {historyCount.toLocaleString()}. Keep the chat open on
          your other device.
          <progress value={copiedCount} max={historyCount} />
        </label>
      )}
      {!stop && !isDownloading && !isCopying && hasGaps && (
        <label class="banner">
          Some history may be missing. It arrives when a device that has it is online. Changes received:{" "}
          {appliedCount.toLocaleString()}.{isConnected && <progress />}
        </label>
      )}
      {!stop && hasUnsavedKey() && (
        <div class="banner">
          You have not saved a recovery key.<button onClick={openDevices}>Create a new one</button>
        </div>
      )}
    </aside>
  );
}
