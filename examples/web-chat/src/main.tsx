import { render } from "preact";
import { useEffect, useState } from "preact/hooks";
import { type Client, openDevice } from "ruvo-web";

import { Chat } from "./chat.js";
import { DIRECTORY, getErrorCode } from "./device.js";
import { LinkScreen, RecoveryKeyScreen, WelcomeScreen } from "./enrollment.js";
import { describeError } from "./widgets.js";

export type Screen =
  | { name: "loading" | "welcome" | "link" }
  | { name: "failure"; message: string }
  | { name: "recoveryKey"; client: Client; recoveryKey: string }
  | { name: "chat"; client: Client };

async function findFirstScreen(): Promise<Screen> {
  try {
    return { name: "chat", client: await openDevice(DIRECTORY) };
  } catch (error) {
    // A pending link continues when the user chooses it again.
    const hasNoDevice = ["no_device", "link_pending"].includes(getErrorCode(error));
    return hasNoDevice ? { name: "welcome" } : { name: "failure", message: describeError(error) };
  }
}

function App() {
  const [screen, showScreen] = useState<Screen>({ name: "loading" });
  useEffect(() => void findFirstScreen().then(showScreen), []);
  switch (screen.name) {
    case "loading":
      return <main class="card">Opening…</main>;
    case "failure":
      return (
        <main class="card">
          <h1>Ruvo cannot start</h1>
          <p class="error" role="alert">
            {screen.message}
          </p>
        </main>
      );
    case "welcome":
      return <WelcomeScreen showScreen={showScreen} />;
    case "link":
      return <LinkScreen showScreen={showScreen} />;
    case "recoveryKey":
      return (
        <RecoveryKeyScreen
          recoveryKey={screen.recoveryKey}
          onSaved={() => showScreen({ name: "chat", client: screen.client })}
        />
      );
    case "chat":
      return <Chat client={screen.client} />;
  }
}

render(<App />, document.body);
if (import.meta.env.PROD && "serviceWorker" in navigator) void navigator.serviceWorker.register("./service-worker.js");
