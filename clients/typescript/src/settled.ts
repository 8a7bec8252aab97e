// A quorum's signatures are not enough for a reader. A retired committee's keys may be in anyone's hands, and a
// rescue can replace the last batch, until that is *settled* by its attestation or by a later header.

import { checkAttested } from "./attestation.js";
import { ensure, type Reason, TidemarkError } from "./errors.js";
import { batchHash, field } from "./formats.js";
import { Problem } from "./http.js";
import { type Mesh, QUICK_LOOK_MS, type ReadOptions } from "./mesh.js";
import type { BatchHeader, SignedHeader } from "./types.js";

/** A healthy mesh attests a batch within this time. */
const ATTESTED_MS = 400;

/** If a verified header's committee has retired, this throws unless the log or f + 1 validators in office give the same. */
export async function checkReal(mesh: Mesh, header: BatchHeader, signal?: AbortSignal): Promise<void> {
  const [{ eras }, { epoch }] = [mesh.network, header];
  const inOffice = eras.at(Math.max(epoch, mesh.network.epochAt() - 1)).council.validators;
  if (eras.at(epoch).council.validators.every(({ key }) => inOffice.some((it) => it.key === key))) return;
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

/** Waits until a verified header is settled. */
export async function settle(
  mesh: Mesh,
  batch: SignedHeader,
  options: ReadOptions & { patienceMs?: number },
): Promise<void> {
  const [{ header }, { eras }] = [batch, mesh.network];
  const fact = `attested ${batchHash(header)}`;
  const isKnown = () => mesh.hasSeenFinal(header.epoch + 1) || mesh.proved.has(fact);
  const askForSettlement = async (url: string, signal: AbortSignal) => {
    const json = await mesh.get(url, `batches/${header.epoch}/settlement?wait_ms=${ATTESTED_MS}`, signal);
    if (isKnown()) return;
    if (field(json, "attested") === undefined) return void (await mesh.verifyHeader(field(json, "followed")));
    checkAttested(mesh.network, header, field(json, "attested"));
    remember(mesh, fact);
  };
  const ask = async (url: string, signal: AbortSignal) => {
    // A server that lacks the route, as the log does, may still have a later header.
    const orLatest = async (error: Problem) => error?.code === "not_attested" || mesh.latestHeader(url, signal);
    if (!isKnown())
      await (mesh.isLog(url) ? mesh.latestHeader(url, signal) : askForSettlement(url, signal).catch(orLatest));
    if (!isKnown()) throw new Problem("pending", "The batch has neither an attestation nor a successor there yet.");
  };
  const isHopeless = (reasons: Reason[]) =>
    options.wait === false &&
    mesh.areEnough(new Set(reasons.filter((it) => it.code === "pending").map((it) => it.url)));
  const urls = () => [...new Set([...mesh.keepers(), ...mesh.urls()])];
  if (!isKnown())
    await mesh.read(`that no rescue can replace epoch ${header.epoch}`, ask, { ...options, urls, isHopeless });
  if (eras === mesh.network.eras) return;
  mesh.network.verifyHeader(batch);
  await checkReal(mesh, header, options.signal);
}

/** Whether some server shows that promptly. */
export async function isSettled(mesh: Mesh, batch: SignedHeader, signal?: AbortSignal): Promise<boolean> {
  try {
    await settle(mesh, batch, { signal, wait: false, patienceMs: QUICK_LOOK_MS });
    return true;
  } catch (error) {
    if (error instanceof TidemarkError && error.code === "unavailable") return false;
    throw error;
  }
}

function remember({ proved }: Mesh, ...facts: string[]): void {
  if (proved.size > 1000) proved.clear();
  for (const fact of facts) proved.add(fact);
}
