// Exposes the package to the tests' `page.evaluate`.

import * as sdk from "ruvo-web";

import * as scenarios from "../scenarios.js";

declare global {
  var ruvo: typeof sdk;
  var shared: typeof scenarios;
  /** Set by a test. */
  var client: sdk.Client;
  var subscription: sdk.Subscription;
}

globalThis.ruvo = sdk;
globalThis.shared = scenarios;
