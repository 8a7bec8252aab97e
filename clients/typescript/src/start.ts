// Fetches what a client starts from: the genesis, or its summary.

import { ensure, explained } from "./errors.js";
import { getJson } from "./http.js";
import { DEFAULTS } from "./mesh.js";
import { Network } from "./network.js";
import { LEAST_BYTES_A_MS, search } from "./search.js";

export function fetchNetwork(
  kind: "genesis" | "summary",
  hash: string,
  urls: string[],
  options: { patienceMs?: number; maxReplyBytes?: number; signal?: AbortSignal },
): Promise<Network> {
  const startMs = Date.now();
  let earnedMs = 0;
  const earn = (bytes: number) => {
    earnedMs = Math.max(earnedMs, bytes / LEAST_BYTES_A_MS);
  };
  const ask = async (url: string, signal: AbortSignal) => {
    const network = new Network(
      Object(await getJson(url, kind, signal, options.maxReplyBytes ?? DEFAULTS.maxReplyBytes, earn)),
    );
    ensure(network.provedBy === hash, `Its ${kind} has the hash ${network.provedBy}.`);
    return network;
  };
  return search({
    urls: () => urls,
    ask,
    failure: (reasons) => explained("unavailable", `No server has the ${kind} ${hash}.`, reasons),
    patienceMs: options.patienceMs ?? DEFAULTS.patienceMs,
    dueMs: () => Math.min(Date.now(), startMs + earnedMs),
    once: true,
    waitsIfBusy: true,
    // A genesis takes megabytes, so on a slow link each further download would only delay the first.
    hedgeMs: kind === "genesis" ? 5000 : undefined,
    signal: options.signal,
  });
}
