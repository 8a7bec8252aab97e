// A project's last agreed hash. A proof shows that a hash was agreed, but not that no later one was. So unless it is
// in the latest batch, f + 1 validators are asked, of whom one is honest, and the newest proved answer wins.

import { faults } from "./eras.js";
import { ensure, ensureInput } from "./errors.js";
import { field } from "./formats.js";
import { Problem } from "./http.js";
import { checkEpoch } from "./input.js";
import { newestEpoch } from "./latest.js";
import { type Mesh, QUICK_LOOK_MS, type ReadOptions } from "./mesh.js";
import { checkReal, isSettled, settle } from "./settled.js";
import { isWithheld } from "./trouble.js";
import type { ProvedResult } from "./types.js";

export interface AgreedOptions extends ReadOptions {
  /** The fewest backers that will do. By default, 1. */
  backers?: number;
  /** The earliest epoch that will do. By default, 0. */
  from?: number;
}

export interface LastAgreed {
  /** The verified result, or null if there is none. */
  agreed: (ProvedResult & { hash: string }) | null;
  /**
   * Whether no server can have hidden a later one. It is false if that needs the word of f + 1 validators, and
   * either the client was given no `validators`, or too few keep such old batches. It is also false if no server
   * shows the batch of the last epoch that has ended, which only `maxLagMs` allows, or if a later hash is in a batch
   * that is not settled yet.
   */
  confirmed: boolean;
  /** The last result after that whose hash had enough backers, but was withheld. It is left out if there is none. */
  withheld?: ProvedResult;
}

/** Reads the project's result in a final batch, settled or not. */
type Read = (epoch: number | "latest", options: ReadOptions) => Promise<ProvedResult>;

/** If the hash is in a batch that is not settled, the batch before usually has one, though not the last. If not, we must wait. */
export async function lastAgreed(mesh: Mesh, read: Read, options: AgreedOptions): Promise<LastAgreed> {
  const last = await lastFinal(mesh, read, options);
  const { agreed } = last;
  if (agreed && agreed.epoch > (options.from ?? 0) && !(await isSettled(mesh, agreed.batch, options.signal))) {
    const { hash, ...before } = await read(agreed.epoch - 1, options);
    await settle(mesh, before.batch, options);
    const willDo = hash !== null && before.backers >= (options.backers ?? 1);
    if (willDo) return { agreed: { ...before, hash }, confirmed: false };
  }
  if (agreed) await settle(mesh, agreed.batch, options);
  return last;
}

async function lastFinal(
  mesh: Mesh,
  read: Read,
  { backers = 1, from = 0, ...options }: AgreedOptions,
): Promise<LastAgreed> {
  ensureInput(backers === backers >>> 0 && backers > 0, "`backers` must be a whole number from 1.");
  checkEpoch(from);
  const willDo = (it: ProvedResult): it is ProvedResult & { hash: string } =>
    it.hash !== null && it.backers >= backers && it.epoch >= from;
  // Every server has one chance to answer, before an unconfirmed answer will do.
  const firstRound = options.wait === false ? options : { ...options, wait: false, patienceMs: QUICK_LOOK_MS };
  const [startMs, lastEnded] = [Date.now(), mesh.network.epochAt() - 1];
  let latest = await read("latest", options);
  // `maxLagMs` lets an older batch pass as the latest, but such a batch can confirm nothing.
  if (latest.epoch < lastEnded) latest = await read(lastEnded, firstRound).catch(() => latest);
  const newest = latest.epoch >= lastEnded && (await newestEpoch(mesh, latest.epoch, startMs, firstRound));
  if (newest && newest.epoch > latest.epoch) latest = await read(newest.epoch, options);
  const isLatest = newest && !newest.doubt;
  let agreed = (willDo(latest) ? latest : null) as LastAgreed["agreed"];
  let withheld: ProvedResult | undefined;
  const noteWithheld = (it: ProvedResult) => {
    if (isWithheld(it) && it.backers >= backers && it.epoch >= (withheld?.epoch ?? from)) withheld = it;
  };
  const found = (confirmed: boolean): LastAgreed => ({
    agreed,
    confirmed,
    ...(withheld && withheld.epoch > (agreed?.epoch ?? -1) && { withheld }),
  });
  noteWithheld(latest);
  if (isLatest && (agreed || from >= latest.epoch)) return found(true);

  const [{ network }, { project }] = [mesh, latest];
  const route = (first: number) => `projects/${project}/agreed?backers=${backers}&from=${first}&seen=${latest.epoch}`;
  const [answered, pruned] = [new Set<string>(), new Set<string>()];
  const isAllThereIs = () => answered.size > 0 && (!mesh.hasValidators || mesh.areEnough(pruned));

  const hearWithheld = async (url: string, signal: AbortSignal) => {
    const first = Math.max(from, (agreed?.epoch ?? -1) + 1, (withheld?.epoch ?? -1) + 1);
    if (first >= latest.epoch) return;
    const result = network.verifyResult(project, await mesh.get(url, `${route(first)}&withheld=true`, signal));
    await checkReal(mesh, result.batch.header, signal);
    noteWithheld(result);
  };
  const hear = async (url: string, signal: AbortSignal) => {
    try {
      const json = await mesh.get(url, route(from), signal);
      // Most servers name the same epoch, and it need be proved only once.
      if (agreed === null || field(field(field(json, "batch"), "header"), "epoch") !== agreed.epoch) {
        const result = network.verifyResult(project, json);
        ensure(willDo(result), "That is not a result of the kind that was asked for.");
        await checkReal(mesh, result.batch.header, signal);
        if (result.epoch > (agreed?.epoch ?? -1)) agreed = result;
      }
    } catch (error) {
      const code = error instanceof Problem && error.code;
      if (code === "not_kept") pruned.add(url);
      if (code !== "not_agreed") throw error;
    }
    // Most servers have none to show, and those of the first release do not know the question.
    await hearWithheld(url, signal).catch(() => signal.throwIfAborted());
    answered.add(url);
  };
  const askUntil = (isDone: () => boolean, more = {}) => {
    const ask = async (url: string, signal: AbortSignal) => {
      if (!answered.has(url)) await hear(url, signal);
      if (!isDone()) throw new Problem("unconfirmed", "It answered, but too few validators did.");
    };
    return mesh.read("which hash was agreed last", ask, { ...options, width: faults(mesh.era) + 2, ...more });
  };

  const { eras } = network;
  await askUntil(() => mesh.areEnough(answered), firstRound).catch((error) => {
    options.signal?.throwIfAborted();
    if (isAllThereIs()) return;
    if (options.wait === false) throw error;
    return askUntil(() => mesh.areEnough(answered) || isAllThereIs());
  });
  await mesh.hearNews();
  // A rescue may have replaced what was verified, or a handover the validators who answered.
  if (eras !== network.eras) return lastFinal(mesh, read, { backers, from, ...options });
  return found(isLatest && mesh.areEnough(answered));
}
