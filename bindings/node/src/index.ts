import { createRequire } from "node:module";

import { type Host, setHostFactory } from "../../javascript/src/caller.js";

export * from "../../javascript/src/api.js";

const addonPath = `../../../ruvo.${process.platform}-${process.arch}.node`;
const addon = createRequire(import.meta.url)(addonPath) as { Host: new () => Host };
setHostFactory(() => new addon.Host());
