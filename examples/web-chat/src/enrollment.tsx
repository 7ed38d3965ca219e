// The screens of a browser that has no device yet.

import { useEffect, useMemo, useState } from "preact/hooks";
import { completeLink, createAccount, recoverAccount, requestLink } from "ruvo-web";
import { encode } from "uqr";

import { buildLinkUrl, DIRECTORY, fetchConfig, getErrorCode, setUnsavedKey } from "./device.js";
import type { Screen } from "./main.js";
import { CopyableText, describeError, Field, Form } from "./widgets.js";

interface Navigation {
  showScreen: (screen: Screen) => void;
}

export function WelcomeScreen({ showScreen }: Navigation) {
  const signUp = async () => {
    const account = await createAccount(DIRECTORY, await fetchConfig());
    setUnsavedKey(true);
    showScreen({ name: "recoveryKey", ...account });
  };
  const recover = async (getValues: (name: string) => string[]) => {
    showScreen({ name: "chat", client: await recoverAccount(DIRECTORY, await fetchConfig(), getValues("key").join()) });
  };
  return (
    <main class="card">
      <h1>Ruvo chat</h1>
      <p>End-to-end encrypted, with the same history on all of your devices.</p>
      <Form submitLabel="Create an account" onSubmit={signUp} />
      <h2>Already have an account?</h2>
      <button onClick={() => showScreen({ name: "link" })}>Link this device</button>
      <details>
        <summary>I have lost all of my devices</summary>
        <Form submitLabel="Recover the account" onSubmit={recover}>
          <Field label="Recovery key" name="key" />
        </Form>
      </details>
    </main>
  );
}

export function RecoveryKeyScreen(props: { recoveryKey: string; onSaved: () => void }) {
  return (
    <main class="card">
      <h1>Save your recovery key</h1>
      <RecoveryKey {...props} />
    </main>
  );
}

export function RecoveryKey({ recoveryKey, onSaved }: { recoveryKey: string; onSaved: () => void }) {
  const confirmSaving = () => {
    setUnsavedKey(false);
    onSaved();
    return Promise.resolve();
  };
  return (
    <>
      <p>
        It is the only way into your account if you lose all of your devices, and it is shown only now. Anyone who has
        it can add a device.
      </p>
      <CopyableText label="Recovery key" text={recoveryKey} />
      <a href={`data:text/plain,${encodeURIComponent(recoveryKey)}`} download="ruvo-recovery-key.txt">
        Download as a file
      </a>
      <Form submitLabel="Continue" onSubmit={confirmSaving}>
        <label class="choice">
          <input type="checkbox" required /> I have saved the key
        </label>
      </Form>
    </>
  );
}

export function LinkScreen({ showScreen }: Navigation) {
  const [code, setCode] = useState<string>();
  const [error, setError] = useState<string>();
  useEffect(() => {
    const controller = new AbortController();
    const { signal } = controller;
    const linkDevice = async () => {
      const config = await fetchConfig();
      for (;;) {
        setCode(await requestLink(DIRECTORY, config, { signal }));
        try {
          return await completeLink(DIRECTORY, { signal, timeoutMs: Infinity });
        } catch (error) {
          if (getErrorCode(error) !== "link_expired") throw error;
        }
      }
    };
    linkDevice().then(
      (client) => showScreen({ name: "chat", client }),
      (error: unknown) => setError(describeError(error)),
    );
    return () => controller.abort();
  }, []);
  return (
    <main class="card">
      <h1>Link this device</h1>
      <p>
        On a device that has your account, open <b>Devices</b> and paste this code, or scan it with that device's
        camera.
      </p>
      {code && !error && (
        <>
          <QrCode text={buildLinkUrl(code)} />
          <CopyableText label="Link code" text={code} />
        </>
      )}
      {error ? (
        <p class="error" role="alert">
          {error}
        </p>
      ) : (
        <p role="status">{code ? "Waiting for the approval…" : "Asking the relay for a code…"}</p>
      )}
      <button onClick={() => showScreen({ name: "welcome" })}>Back</button>
    </main>
  );
}

function QrCode({ text }: { text: string }) {
  const { data, size } = useMemo(() => encode(text, { border: 4 }), [text]);
  const path = data.flatMap((row, y) => row.map((isDark, x) => (isDark ? `M${x} ${y}h1v1h-1z` : ""))).join("");
  return (
    <svg class="qr-code" role="img" aria-label="QR code" viewBox={`0 0 ${size} ${size}`} shape-rendering="crispEdges">
      <path d={path} />
    </svg>
  );
}
