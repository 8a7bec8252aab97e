// Holds a vote that is ready before its epoch, by the rule of "Time to compute" in docs/snapshotters.md.

import { TidemarkError } from "./errors.js";
import { type Mesh, QUICK_LOOK_MS } from "./mesh.js";
import { pause } from "./search.js";

/** How often a held vote looks at the clocks, either of which may have been corrected. */
const LOOK_MS = 1000;
/** With time to compute, how far ahead of the clock a block may be, even if that is more than an epoch. */
export const MOST_AHEAD_MS = 15_000;

/** The failures that may be due to a vote's being early: of servers that are down or behind, and of the registry. */
const PASSING = ["unavailable", "not_final"];
const DENIALS = ["refused", "unknown_project", "unknown_submitter"];

/** By our clock or the validators', whichever is later. A vote that leaves too soon can be sent again. */
const msUntil = ({ dates }: Mesh, ms: number) => ms - Math.max(dates.voteMs, dates.toldMs ?? 0);

/** No vote waits longer for its epoch, since its block was made before the vote was given. */
const longestHoldMs = ({ network: { genesis } }: Mesh) =>
  (genesis.limits.compute_ms ?? 0) + 2 * genesis.epoch_ms + MOST_AHEAD_MS;

/** Whether an epoch's votes must wait for it. */
export function isHeld(mesh: Mesh, epoch: number): boolean {
  const earlyMs = msUntil(mesh, mesh.network.cutoffMs(epoch - 1));
  return earlyMs > 0 && earlyMs <= longestHoldMs(mesh);
}

export class Holding {
  readonly #mesh: Mesh;
  #askedMs = -Infinity;

  constructor(mesh: Mesh) {
    this.#mesh = mesh;
  }

  /** The time by our clock or the validators', whichever is later. */
  nowMs(): number {
    return Math.max(Date.now(), this.#mesh.dates.toldMs ?? 0);
  }

  /**
   * Holds a step of a vote until its epoch, and takes it. It does so again for as long as it may have failed only
   * because that epoch had not begun, by our clock or the validators'.
   */
  async whenDue<V>(epoch: number, step: () => Promise<V>, signal?: AbortSignal): Promise<V> {
    const { network, dates } = this.#mesh;
    const { limits, epoch_ms } = network.genesis;
    const giveUpAt = performance.now() + longestHoldMs(this.#mesh);
    for (;;) {
      await this.#hold(epoch, signal);
      const triedAt = performance.now();
      try {
        return await step();
      } catch (error) {
        if (!(error instanceof TidemarkError) || !limits.compute_ms || performance.now() > giveUpAt) throw error;
        // The try itself may have told the time, so only now can we say when it began.
        const earlyMs = network.cutoffMs(epoch - 1) + performance.now() - triedAt - dates.earliestMs;
        const [mayPass, isDenied] = [PASSING.includes(error.code), DENIALS.includes(error.code)];
        const isTooEarly = error.reasons.some((it) => it.code === "too_early");
        // While no validator has replied, our clock may be fast by any amount.
        if (!(mayPass ? earlyMs > 0 || isTooEarly || !dates.hasHeardAValidator : isDenied && earlyMs > 0)) throw error;
        // Validators count each repeat of a denied vote as wasted work.
        const pauseMs = Math.max(Math.min(epoch_ms / 4, LOOK_MS), isDenied ? Math.min(earlyMs / 2, 4 * LOOK_MS) : 0);
        if (!isHeld(this.#mesh, epoch)) await pause(pauseMs, signal);
      }
    }
  }

  /** Waits until an epoch is under way. With time to compute most votes wait, and must not all leave at once. */
  async #hold(epoch: number, signal?: AbortSignal): Promise<void> {
    const mesh = this.#mesh;
    const [startMs, { limits, epoch_ms }] = [mesh.network.cutoffMs(epoch - 1), mesh.network.genesis];
    if (!isHeld(mesh, epoch)) return;
    const dueMs = startMs + (limits.compute_ms ? (Math.random() * epoch_ms) / 3 : 0);
    while (msUntil(mesh, dueMs) > 0) {
      const nap = pause(Math.min(msUntil(mesh, dueMs), LOOK_MS), signal);
      await Promise.race([nap, ...this.#askTheTime()]);
    }
  }

  /** Asks once in half an epoch, until some validator has told the time. It gives the request, if it has begun one. */
  #askTheTime(): Promise<unknown>[] {
    const [mesh, atMs] = [this.#mesh, performance.now()];
    if (atMs < this.#askedMs + mesh.network.genesis.epoch_ms / 2 || mesh.dates.toldMs !== undefined) return [];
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
