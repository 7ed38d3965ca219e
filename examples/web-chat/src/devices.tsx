import { useState } from "preact/hooks";
import type { DeviceId } from "ruvo-web";

import { BackupSettings } from "./backup.js";
import { eraseDevice, getErrorCode, setUnsavedKey } from "./device.js";
import { RecoveryKey } from "./enrollment.js";
import { useModel, useQuery } from "./model.js";
import { ActionButton, Dialog, Field, Form } from "./widgets.js";

export function DevicesDialog({ scannedCode, onClose }: { scannedCode: string | undefined; onClose: () => void }) {
  const { client } = useModel();
  const devices = useQuery(
    (client) => client.listDevices(),
    ({ type }) => ["devicesChanged", "connected"].includes(type),
  );
  const [recoveryKey, setRecoveryKey] = useState<string>();
  const [isApproved, setApproved] = useState(false);
  const approveLink = async (getValues: (name: string) => string[]) => {
    setApproved(false);
    await client.approveLink(getValues("code").join());
    setApproved(true);
  };
  const replaceKey = async () => {
    // After a failure, the old key may no longer work.
    setUnsavedKey(true);
    setRecoveryKey(await client.replaceRecoveryKey());
  };
  const [onlyCopy, setOnlyCopy] = useState<{ id: DeviceId; name: string }>();
  const revokeDevice = async (id: DeviceId, name: string) => {
    try {
      await client.revokeDevice(id);
    } catch (error) {
      if (getErrorCode(error) !== "only_copy") throw error;
      setOnlyCopy({ id, name });
    }
  };
  if (onlyCopy) return <ForcedRevocationDialog {...onlyCopy} onClose={() => setOnlyCopy(undefined)} />;
  if (recoveryKey) {
    return (
      <Dialog title="Save your recovery key" onClose={onClose}>
        <RecoveryKey recoveryKey={recoveryKey} onSaved={onClose} />
      </Dialog>
    );
  }
  return (
    <Dialog title="Devices" onClose={onClose}>
      <h3>Link a new device</h3>
      <p>
        On it, choose <b>Link this device</b>. It can then read all of your messages, so approve only a code that you
        see on your own screen.
      </p>
      <Form submitLabel="Approve" onSubmit={approveLink}>
        <Field label="Link code" name="code" value={isApproved ? "" : scannedCode} />
      </Form>
      {isApproved && <p role="status">The device is linked. Keep this page open while it copies the history.</p>}
      <h3>Your devices</h3>
      <ul class="rows">
        {devices?.map(({ id, isCurrent, isRevoked }, index) => (
          <li key={id}>
            <span>
              Device {index + 1} <small>{id.slice(0, 8)}</small>
            </span>
            {isCurrent && <small>This device</small>}
            {isRevoked && <small>Revoked</small>}
            {!isCurrent && !isRevoked && (
              <ActionButton
                label={`Revoke device ${index + 1}`}
                action={() => revokeDevice(id, `Device ${index + 1}`)}
                question={`Revoke device ${index + 1}? It will get no further messages.`}
              >
                Revoke
              </ActionButton>
            )}
          </li>
        ))}
      </ul>
      <h3>Recovery key</h3>
      <ActionButton action={replaceKey} question="Replace the recovery key? The old one will stop working.">
        Replace the recovery key
      </ActionButton>
      <BackupSettings />
      <h3>This browser</h3>
      <ActionButton
        action={() => eraseDevice(client)}
        question="Erase the history and the unsent messages in this browser? Without another device or the recovery key, the account is lost."
      >
        Erase this device
      </ActionButton>
    </Dialog>
  );
}

function ForcedRevocationDialog({ id, name, onClose }: { id: DeviceId; name: string; onClose: () => void }) {
  const { client } = useModel();
  return (
    <Dialog title={`${name} is not revoked yet`} onClose={onClose}>
      <p>
        It may have the only copy of some of your history. If you still have it, open the chat on it, keep this page
        open until no history is missing, and then revoke it.
      </p>
      <p>If it is lost or stolen, revoke it now. What only it has is then gone for good.</p>
      <div class="buttons">
        <button class="primary" onClick={onClose}>
          Keep the device
        </button>
        <ActionButton action={() => client.revokeDevice(id, { force: true }).then(onClose)}>Revoke anyway</ActionButton>
      </div>
    </Dialog>
  );
}
