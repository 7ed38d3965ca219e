import { useEffect, useState } from "preact/hooks";
import type { BackupStatus } from "ruvo-web";

import { formatSize } from "./attachment.js";
import { BACKUP_INTERVAL_MS, useModel } from "./model.js";
import { ActionButton, useAction } from "./widgets.js";

export function BackupSettings() {
  const { client } = useModel();
  // It is `undefined` until the relay has answered.
  const [status, setStatus] = useState<BackupStatus | null>();
  const { runAction, errorView } = useAction();
  useEffect(() => runAction(() => client.fetchBackupStatus().then(setStatus)), []);
  // A backup that this device cannot read has no status, but can be deleted.
  const mayExist = status === undefined ? Boolean(errorView) : status !== null;
  const backUp = async () => {
    await client.enableBackup();
    setStatus(await client.backUp({ timeoutMs: BACKUP_INTERVAL_MS }));
  };
  const deleteBackup = () => client.disableBackup().then(() => setStatus(null));
  return (
    <>
      <h3>Backup</h3>
      <p>The relay keeps an encrypted copy of your messages, without their files. Your recovery key opens it.</p>
      {status?.updatedAt && (
        <p role="status">
          {formatSize(status.sizeBytes)}, last changed {status.updatedAt.toLocaleString()}
        </p>
      )}
      {status === undefined && errorView}
      <div class="buttons">
        {status !== undefined && (
          <ActionButton action={backUp}>{status ? "Back up now" : "Turn on the backup"}</ActionButton>
        )}
        {mayExist && (
          <ActionButton action={deleteBackup} question="Delete the backup, and turn it off on all of your devices?">
            Delete the backup
          </ActionButton>
        )}
      </div>
    </>
  );
}
