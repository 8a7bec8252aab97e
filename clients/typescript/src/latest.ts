// Our clock may be slow, so shortly before a cutoff the batch of that epoch may be final already. An older one is
// then the latest only if f + 1 validators, of whom one is honest, have no later one.

import { faults } from "./eras.js";
import { Problem } from "./http.js";
import type { Mesh, ReadOptions } from "./mesh.js";

/** How far our clock may be behind a validator's. */
const CLOCK_SKEW_MS = 2000;

/** The epoch of the latest batch at a time, if some server has shown that of `epoch`. `doubt` says why it is not sure. */
export async function newestEpoch(
  mesh: Mesh,
  epoch: number,
  atMs: number,
  options: ReadOptions,
): Promise<{ epoch: number; doubt?: unknown }> {
  const answered = new Set<string>();
  const isSure = () => mesh.network.cutoffMs(epoch + 1) > atMs + CLOCK_SKEW_MS || mesh.areEnough(answered);
  const ask = async (url: string, signal: AbortSignal) => {
    const header = await mesh.latestHeader(url, signal);
    epoch = Math.max(epoch, header.epoch);
    answered.add(url);
    if (!isSure()) throw new Problem("unconfirmed", "It answered, but too few validators did.");
  };
  try {
    if (!isSure()) await mesh.read("which batch is the latest", ask, { ...options, width: faults(mesh.era) + 2 });
    return { epoch };
  } catch (doubt) {
    options.signal?.throwIfAborted();
    return { epoch, doubt };
  }
}
