// A quorum's signatures are not enough for a reader. A retired committee's keys may be in anyone's hands, and a
// rescue can replace the last batch, until that is *settled* by its attestation, its statement or a later header.

import { checkAttested, checkStated } from "./attestation.js";
import { ensure, type Reason, TidemarkError } from "./errors.js";
import { batchHash, field, parse, signedStatement } from "./formats.js";
import { Problem } from "./http.js";
import { type Mesh, QUICK_LOOK_MS, type Read } from "./mesh.js";
import type { Network } from "./network.js";
import type { BatchHeader, SignedHeader } from "./types.js";

/** A healthy mesh attests a batch within this time. */
const ATTESTED_MS = 400;
/** How long a server may wait for a later batch. After 15 s of silence, it would pass for dead. */
const LONGEST_WAIT_MS = 14_000;

/** Whether any of an epoch's validators has left since. */
export function hasRetired(network: Network, epoch: number): boolean {
  const inOffice = network.eras.at(Math.max(epoch, network.epochAt() - 1)).council.validators;
  return network.eras.at(epoch).council.validators.some(({ key }) => inOffice.every((it) => it.key !== key));
}

/** If a verified header's committee has retired, this throws unless the log or f + 1 validators in office give the same. */
export async function checkReal(mesh: Mesh, header: BatchHeader, signal?: AbortSignal): Promise<void> {
  const { epoch } = header;
  if (!hasRetired(mesh.network, epoch)) return;
  const [hash, agreeing] = [batchHash(header), new Set<string>()];
  // Servers that are neither log nor validator count only if all agree. Together they could hide the handover anyway.
  const areEnough = () => mesh.areEnough(agreeing) || mesh.urls().every((url) => agreeing.has(url));
  const ask = async (url: string, signal: AbortSignal) => {
    const get = (route: string) => mesh.get(url, `${route}/${epoch}?results=false`, signal);
    const json = await get("batches").catch((it) => (it?.code === "not_kept" ? get("outlines") : Promise.reject(it)));
    ensure(field(json, "hash") === hash, "It has another batch for that epoch.");
    agreeing.add(url);
    if (!mesh.isLog(url) && !areEnough()) throw new Problem("unconfirmed", "It agrees, but too few validators do.");
  };
  if (!mesh.proved.has(`real ${hash}`))
    await mesh.read(`that retired keys did not forge epoch ${epoch}`, ask, { signal, wait: false });
  remember(mesh, `real ${hash}`, `real ${header.previous}`);
}

/** The first epoch whose header settles this one. A run of gaps is signed all at once, so none settles another. */
function firstSuccessor({ epoch, digests, schedule }: BatchHeader): number {
  return digests.length > 0 ? epoch + 1 : Math.max(epoch + 1, schedule.open[0]?.epoch ?? 0);
}

/** Waits until a verified header is settled. It throws if retired keys may have forged it, or a rescue has replaced it. */
export async function settle(mesh: Mesh, batch: SignedHeader, options: Read): Promise<void> {
  await checkReal(mesh, batch.header, options.signal);
  if (options.wait === false) return seek(mesh, batch, ATTESTED_MS, options);
  if (options.isOutcome && mesh.crowd.isMember) {
    const nearby = { ...options, needs: () => batch.header.epoch, urls: () => mesh.keepers() };
    return seek(mesh, batch, LONGEST_WAIT_MS, nearby);
  }
  if (await isSettled(mesh, batch, options.signal)) return;
  // Every client may now be waiting for the next batch. So each asks one server, until that is overdue.
  const headStartMs = Math.max(0, mesh.network.cutoffMs(firstSuccessor(batch.header)) + QUICK_LOOK_MS - Date.now());
  const patienceMs = headStartMs + (options.patienceMs ?? mesh.patienceMs);
  return seek(mesh, batch, LONGEST_WAIT_MS, { signal: options.signal, headStartMs, patienceMs });
}

/** Whether some server promptly shows that a verified header is settled. */
export async function isSettled(mesh: Mesh, batch: SignedHeader, signal?: AbortSignal): Promise<boolean> {
  try {
    await seek(mesh, batch, ATTESTED_MS, { signal, wait: false, patienceMs: QUICK_LOOK_MS });
    return true;
  } catch (error) {
    if (error instanceof TidemarkError && error.code === "unavailable") return false;
    throw error;
  }
}

/** The last epoch that a verified header settles: the one before it, or before its run of gaps. It may be -1. */
export async function newestSettledBy(
  last: BatchHeader,
  read: (epoch: number) => Promise<{ batch: SignedHeader }>,
): Promise<number> {
  // A run may be very long, so the steps back double, and halve once they pass its start.
  let unsettled = last.epoch;
  for (let step = 1; last.digests.length === 0 && unsettled > 0 && step > 0;) {
    const { header } = (await read(Math.max(0, unsettled - step))).batch;
    if (firstSuccessor(header) > last.epoch) [unsettled, step] = [header.epoch, 2 * step];
    else step = Math.floor(step / 2);
  }
  return unsettled - 1;
}

/** Asks for a header's settlement, and lets each server wait this long for one. Every read ends in this decision. */
async function seek(mesh: Mesh, batch: SignedHeader, waitMs: number, options: Read): Promise<void> {
  const [{ header }, { eras }] = [batch, mesh.network];
  const [fact, successor] = [`attested ${batchHash(header)}`, firstSuccessor(header)];
  const isReplaced = () => mesh.network.eras.replacedFrom(header) !== undefined;
  const isKnown = () => mesh.hasSeenFinal(successor) || mesh.proved.has(fact) || isReplaced();
  const askForSettlement = async (url: string, signal: AbortSignal) => {
    const json = await mesh.get(url, `batches/${successor - 1}/settlement?wait_ms=${waitMs}`, signal);
    if (isKnown()) return;
    if (field(json, "stated") !== undefined) {
      const signed = parse(signedStatement, field(json, "stated"), "statement");
      const { epoch, batch } = signed.statement;
      ensure(epoch === header.epoch && batch === batchHash(header), "The statement is of another batch.");
      checkStated(mesh.network.eras, signed);
    } else if (field(json, "attested") !== undefined) checkAttested(mesh.network, header, field(json, "attested"));
    else return void (await mesh.verifyHeader(field(json, "followed")));
    remember(mesh, fact);
  };
  const ask = async (url: string, signal: AbortSignal) => {
    // A server that lacks the route may still have a later header.
    const orLatest = async (error: Problem) => error?.code === "not_attested" || mesh.latestHeader(url, signal);
    if (!isKnown()) await askForSettlement(url, signal).catch(orLatest);
    if (!isKnown()) throw new Problem("pending", "The batch has neither an attestation nor a successor there yet.");
  };
  const isHopeless = (reasons: Reason[]) =>
    options.wait === false &&
    mesh.areEnough(new Set(reasons.filter((it) => it.code === "pending").map((it) => it.url)));
  if (!isKnown()) await mesh.read(`that no rescue can replace epoch ${header.epoch}`, ask, { ...options, isHopeless });
  if (eras === mesh.network.eras && !isReplaced()) return;
  await mesh.byEras(() => mesh.network.verifyHeader(batch));
  await checkReal(mesh, header, options.signal);
  // The rescue that seemed to replace it may have been called off.
  if (!isKnown() || isReplaced()) await seek(mesh, batch, waitMs, options);
}

function remember({ proved }: Mesh, ...facts: string[]): void {
  if (proved.size > 1000) proved.clear();
  for (const fact of facts) proved.add(fact);
}
