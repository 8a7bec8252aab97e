// Holds a vote that is ready before its epoch, by the rule of "Time to compute" in docs/snapshotters.md.

import { TidemarkError } from "./errors.js";
import { type Mesh, QUICK_LOOK_MS } from "./mesh.js";
import { pause } from "./search.js";

/** How often a held vote looks at the clocks, either of which may have been corrected. */
const LOOK_MS = 1000;

export class Holding {
  readonly #mesh: Mesh;
  #askedMs = -Infinity;

  constructor(mesh: Mesh) {
    this.#mesh = mesh;
  }

  /** The time by our clock or the validators', whichever is later. A vote that leaves too soon can be sent again. */
  nowMs(): number {
    return Math.max(Date.now(), this.#toldMs() ?? 0);
  }

  /** Waits until an epoch is under way. With time to compute most votes wait, and must not all leave at once. */
  async hold(epoch: number, signal?: AbortSignal): Promise<void> {
    const { network } = this.#mesh;
    const [startMs, { limits, epoch_ms }] = [network.cutoffMs(epoch - 1), network.genesis];
    if (this.nowMs() >= startMs) return;
    const dueMs = startMs + (limits.compute_ms ? (Math.random() * epoch_ms) / 3 : 0);
    while (this.nowMs() < dueMs) {
      const nap = pause(Math.min(dueMs - this.nowMs(), LOOK_MS), signal);
      await Promise.race([nap, ...this.#askTheTime()]);
    }
  }

  /** Sends a vote, and again for as long as it may have failed only because one of the clocks is ahead. */
  async insist<V>(epoch: number, send: () => Promise<V>, signal?: AbortSignal): Promise<V> {
    const { network } = this.#mesh;
    const { limits, epoch_ms } = network.genesis;
    const giveUpAt = performance.now() + (limits.compute_ms ?? 0) + 2 * epoch_ms;
    for (;;) {
      const beganEarly = Date.now() < network.cutoffMs(epoch - 1);
      try {
        return await send();
      } catch (error) {
        const mayPass = error instanceof TidemarkError && error.code === "unavailable";
        const wasEarly = mayPass && (beganEarly || error.reasons.some((it) => it.code === "too_early"));
        if (!wasEarly || !limits.compute_ms || performance.now() > giveUpAt) throw error;
      }
      await pause(Math.min(epoch_ms / 4, LOOK_MS), signal);
      await this.hold(epoch, signal);
    }
  }

  #toldMs(): number | undefined {
    return this.#mesh.dates.median(this.#mesh.validators());
  }

  /** Asks once in half an epoch, until some validator has told the time. It gives the request, if it has begun one. */
  #askTheTime(): Promise<unknown>[] {
    const [mesh, atMs] = [this.#mesh, performance.now()];
    if (atMs < this.#askedMs + mesh.network.genesis.epoch_ms / 2 || this.#toldMs() !== undefined) return [];
    this.#askedMs = atMs;
    const ask = async (url: string, signal: AbortSignal) => {
      await mesh.get(url, `handovers?after=${mesh.network.eras.newest.number}`, signal);
      // The vote will use that connection too.
      mesh.served ??= url;
    };
    const read = { wait: false, patienceMs: QUICK_LOOK_MS, urls: () => mesh.validators() };
    return [mesh.read("the time", ask, read).catch(() => "our own clock will do")];
  }
}
