// Reads one server's stream. When a batch is overdue, it opens more, and keeps the first that delivers.

import { ensure, type Reason, TidemarkError } from "./errors.js";
import * as F from "./formats.js";
import { Exchange } from "./http.js";
import { checkEpoch } from "./input.js";
import type { Mesh } from "./mesh.js";
import { checkReal, settle } from "./settled.js";
import type { BatchHeader, SignedHeader } from "./types.js";

/** A healthy mesh has anchored a batch well within this time of its cutoff. */
const OVERDUE_MS = 2000;

export interface FollowOptions {
  /** The first epoch. By default, the one in progress. */
  from?: number;
  /** The last epoch. By default there is none. */
  to?: number;
  signal?: AbortSignal;
}

/** What `verify` makes of each epoch's batch, or of one project's result in it, in order. */
export async function* follow<V extends { epoch: number; batch: SignedHeader }>(
  mesh: Mesh,
  project: number | undefined,
  verify: (json: unknown) => V,
  { from = mesh.network.epochAt(), to, signal }: FollowOptions,
): AsyncGenerator<V, void> {
  [from, to ?? 0].forEach(checkEpoch);
  const [query, part] = project === undefined ? ["", ""] : [`&project=${project}`, `/results/${project}`];
  const streams = new Map<string, Exchange>();
  let source: string | undefined;
  let previous: BatchHeader | undefined;

  function close(url: string): void {
    streams.get(url)?.close();
    streams.delete(url);
  }

  async function deliver(
    epoch: number,
    url: string,
    signal: AbortSignal,
    onProgress: (bytes: number) => void,
  ): Promise<{ url: string; item: V }> {
    const accept = async (json: unknown) => {
      const item = await mesh.unlessReplaced(
        () => verify(json),
        (it) => it.epoch,
      );
      ensure(item.epoch === epoch, `It sent epoch ${item.epoch} in place of ${epoch}.`);
      await checkReal(mesh, item.batch.header, signal);
      return { url, item };
    };
    const open = streams.get(url);
    if (!mayStream(url)) {
      const limits = { mostBytes: mesh.maxReplyBytes, onProgress };
      return accept(await mesh.get(url, `batches/${epoch}${part}`, signal, limits));
    }
    const stream = open ?? new Exchange();
    streams.set(url, stream);
    const stop = () => stream.close();
    signal.addEventListener("abort", stop);
    try {
      if (!open) await mesh.open(stream, url, `stream?from=${epoch}${query}`, signal);
      return await accept(await stream.line(mesh.maxReplyBytes, onProgress));
    } catch (error) {
      if (streams.get(url) === stream) close(url);
      throw error;
    } finally {
      signal.removeEventListener("abort", stop);
    }
  }

  try {
    for (let epoch = from; epoch <= (to ?? Infinity); epoch++) {
      const { url, item } = await mesh.read(`the batch of epoch ${epoch}`, (...asked) => deliver(epoch, ...asked), {
        urls: () => mesh.urls(source),
        // Wrong URLs should be reported, but an outage should be waited out.
        patienceMs: previous ? Infinity : undefined,
        isHopeless: (reasons) => isHopeless(mesh, reasons),
        headStartMs: mesh.network.cutoffMs(epoch) + OVERDUE_MS - Date.now(),
        needs: () => epoch,
        signal,
      });
      source = url;
      for (const other of streams.keys()) if (other !== source) close(other);
      // A stream names the newest era only as it begins.
      if (item.batch.header.handover) mesh.network.learn([item.batch]);
      // The anchor log may show a rescue that was called off, so the caller hears of one only with a batch that followed it.
      const isReplaced = mesh.network.eras.replacedFrom(item.batch.header) !== undefined;
      if (previous && !isReplaced) checkLink(mesh, previous, item.batch.header, from);
      try {
        await settle(mesh, item.batch, { signal, patienceMs: Infinity });
      } catch (error) {
        if (!(error instanceof TidemarkError && error.code === "replaced")) throw error;
        // The caller has not seen this batch, so we just read its epoch again.
        close(url);
        epoch--;
        continue;
      }
      previous = structuredClone(item.batch.header);
      yield item;
    }
  } finally {
    for (const url of streams.keys()) close(url);
  }
}

/**
 * Without TLS a browser has only six connections to a server, for all its tabs, and a stream would hold one. So a
 * follower there asks for each batch once it is due.
 */
function mayStream(url: string): boolean {
  return !("location" in globalThis) || url.startsWith("https:");
}

/** A batch is as long at every server, but each speaks only for itself about what it keeps. */
function isHopeless(mesh: Mesh, reasons: Reason[]): boolean {
  const giving = (code: string) => new Set(reasons.filter((it) => it.code === code).map((it) => it.url));
  const [tooLong, notKept] = [giving("too_long"), giving("not_kept")];
  return mesh.areEnough(tooLong) || mesh.urls().every((url) => tooLong.has(url) || notKept.has(url));
}

function checkLink({ network }: Mesh, previous: BatchHeader, next: BatchHeader, from: number): void {
  const replaced = network.eras.replacedFrom(previous);
  if (replaced !== undefined) {
    const epoch = Math.max(from, replaced);
    throw new TidemarkError("replaced", `A rescue has replaced the batches from epoch ${epoch}: read them again.`, {
      epoch,
    });
  }
  if (next.previous !== F.batchHash(previous)) {
    throw new TidemarkError("rival", `Two batches are signed for epoch ${previous.epoch}: too many validators lie.`);
  }
}
