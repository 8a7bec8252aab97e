// Outcomes from a batch's statement, which proves all of a submitter's votes with one signature and one Merkle path.

import { PASSING } from "./crowd.js";
import { ensure } from "./errors.js";
import { reasonOf } from "./http.js";
import { type Believe, type Mesh, QUICK_LOOK_MS } from "./mesh.js";
import { Race } from "./search.js";
import { hasRetired } from "./settled.js";
import type { Claim, Fate } from "./types.js";

/** A server waits silently for the batch, and would pass for dead if it were asked much sooner than this. */
const EARLIEST_MS = 8000;
const MOST_SUBMITTERS = 1024;

/** The fates that statements show. Any other claim, such as an old or an absent one, needs the longer proofs. */
export async function statedFates(mesh: Mesh, claims: Claim[], signal?: AbortSignal): Promise<Map<Claim, Fate>> {
  const fates = new Map<Claim, Fate>();
  const follow = async (first: number, pending: Claim[]) => {
    const { eras, genesis } = mesh.network;
    for (let epoch = first; pending.length > 0 && epoch <= first + genesis.limits.late_window; epoch++) {
      const listed = await listedIn(mesh, epoch, pending, signal);
      // A rescue may have replaced the batches that were found not to list them.
      if (!listed || (epoch > first && eras !== mesh.network.eras)) return;
      for (const [claim, fate] of listed) fates.set(claim, fate);
      pending = pending.filter((it) => !listed.has(it));
    }
  };
  const requests = [...new Set(claims.map((it) => it.epoch))].flatMap((epoch) => {
    const own = claims.filter((it) => it.epoch === epoch);
    const starts = own.map((_, at) => at).filter((at) => at % MOST_SUBMITTERS === 0);
    return starts.map((at) => follow(epoch, own.slice(at, at + MOST_SUBMITTERS)));
  });
  await Promise.all(requests);
  return fates;
}

/** Waits for an epoch's statement, and gives those of the claims that it lists, or nothing if it cannot be had. */
async function listedIn(
  mesh: Mesh,
  epoch: number,
  claims: Claim[],
  signal?: AbortSignal,
): Promise<Map<Claim, Fate> | undefined> {
  const { network } = mesh;
  if (epoch > network.epochAt() + 1) return undefined;
  const untilCutoffMs = () => Math.max(0, network.cutoffMs(epoch) - Date.now());
  while (untilCutoffMs() > EARLIEST_MS) {
    const pause = new Race<void>(signal);
    pause.after(untilCutoffMs() - EARLIEST_MS, pause.win);
    await pause.outcome;
  }
  const body = { epoch, submitters: [...new Set(claims.map((it) => it.submitter))] };
  const read = async (url: string, signal: AbortSignal, believe: Believe) => {
    const json = await mesh.get(url, "statement", signal, { body });
    const { proof, fates } = await believe(() => network.verifyOutcomes(claims, json));
    ensure(proof.statement.statement.epoch === epoch && !hasRetired(network, epoch), "It sent another statement.");
    return new Map(claims.flatMap((claim, at) => (fates[at] ? [[claim, fates[at]] as const] : [])));
  };
  // After a trouble that passes, another server is asked for the statement. After any other, the longer proofs are used.
  const ask = (url: string, signal: AbortSignal, believe: Believe) =>
    read(url, signal, believe).catch((error) =>
      PASSING.includes(reasonOf(url, error).code) ? Promise.reject(error) : undefined,
    );
  const options = {
    signal,
    needs: () => epoch,
    // Observers have no statements.
    urls: () => mesh.keepers().filter((url) => mesh.validators().includes(url)),
    // A late batch is late for every client, and they should not all ask again at once.
    headStartMs: untilCutoffMs() + QUICK_LOOK_MS * (1 + Math.random()),
    patienceMs: Math.min(mesh.patienceMs, 3 * QUICK_LOOK_MS),
  };
  return mesh
    .readOutcome("the outcomes", epoch, ask, options)
    .catch((error) => (error?.code === "unavailable" ? undefined : Promise.reject(error)));
}
