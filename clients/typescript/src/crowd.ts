// What a client does without, because a large crowd would do it at the same moment. Only a vote is urgent
// enough for a handshake, so a member takes turns for any other connection, to a validator or to the anchor log.

import type { Reason } from "./errors.js";
import type { Network } from "./network.js";
import type { Receipted } from "./types.js";

export const LARGE_CROWD = 50_000;
/** For how long after its cutoff a batch is believed without asking for news, and how long the news lasts. */
export const FRESH_MS = 20_000;
/** The troubles that may be due to the crowd itself. */
export const PASSING = ["unreachable", "silent", "busy", "recovering"];
/** The least wait for its own validator's outcome, and between two connections that it opens for outcomes. */
const PATIENCE_MS = 12_000;
/** The mean time between two calls that a whole crowd makes to the anchor log, while its validators are silent. */
const LOG_CALL_GAP_MS = 1;
/** The same if all its members hold an outcome that is no longer fresh. They cannot report it until they have called. */
const CONFIRMING_GAP_MS = 0.25;

/** Each member draws its own time. */
export const patienceMs = (): number => PATIENCE_MS * (1 + Math.random() / 2);

/** A validator's time in a healthy mesh, and in an outage. */
export const PROMPT_MS = 700;
export const LONG_MS = 2000;
/** However patient it is, a round ends this long before the cutoff. */
export const LAST_CALL_MS = 1000;

export type Trouble = "outage" | "overload";

/**
 * A member's round: its length, how many it asks in all, and when it asks how many more before its end. A runtime does
 * not show handshakes or pings, so the first validator is taken to have given a proxy's sign, and gets two steps of four.
 */
export function crowdRound(trouble: Trouble | undefined, leftMs: number, isFirst: boolean, enough: number) {
  const [isUsual, canCount] = [isFirst && !trouble, leftMs >= LONG_MS];
  const longestMs = isUsual ? 3 * LONG_MS : canCount ? Infinity : patienceMs();
  const lengthMs = Math.min(longestMs, canCount ? leftMs - LAST_CALL_MS : Infinity);
  const paceMs = Math.max(lengthMs / 4, PROMPT_MS);
  const inTurn = (fromMs: number, stepMs: number, counts: number[]) =>
    counts.map((count, at) => [fromMs + at * stepMs, count] as const).filter(([ms]) => ms < lengthMs);
  // More handshakes would prolong an overload, and a vote that cannot count follows those that can.
  if (!isUsual && (!canCount || trouble === "overload"))
    return { lengthMs, tries: 2, steps: inTurn(paceMs, paceMs, [0, +canCount, 0]) };
  const stepMs = Math.max((lengthMs - 2 * paceMs) / 3, PROMPT_MS);
  return { lengthMs, tries: enough, steps: inTurn(2 * paceMs, stepMs, [1, 1, 2]) };
}

/** A time in the future counts as old, since the clock has then been set back. */
export function isRecent(ms = -Infinity, forMs = FRESH_MS): boolean {
  return ms <= Date.now() && Date.now() - ms <= forMs;
}

/** When something last happened, and for how long it must not happen again. */
export type Rest = [sinceMs: number, forMs: number];

export class Crowd {
  readonly #network: Network;
  /** Readers are few, and never wait. */
  hasVoted = false;
  /** When it may ask the log about the old outcomes that it holds. */
  #confirmsMs = 0;
  #call: Rest = [-Infinity, 0];
  #log: Rest = [-Infinity, 0];

  constructor(network: Network) {
    this.#network = network;
  }

  get isMember(): boolean {
    return this.hasVoted && this.#network.voters >= LARGE_CROWD;
  }

  /** Whether it must bear with silent validators, and not ask the anchor log whether they have left. */
  get sparesTheLog(): boolean {
    return this.isMember && isRecent(...this.#log);
  }

  noteReceipt({ receipt, deadline }: Receipted): void {
    if (receipt.kind === "acked" && deadline >= this.#network.epochAt()) this.putOffTheLog();
  }

  /** Its turn at the log is drawn from so long a time that the log can answer the whole crowd within it. */
  waitForTheLogMs(): number {
    return FRESH_MS + Math.random() * LOG_CALL_GAP_MS * this.#network.voters;
  }

  putOffTheLog(): void {
    this.#log = [Date.now(), this.waitForTheLogMs()];
  }

  /** How long it must hold an old outcome before it may ask the log about it. All that it holds share one turn. */
  waitToConfirmMs(): number {
    const [nowMs, longestMs] = [Date.now(), CONFIRMING_GAP_MS * this.#network.voters];
    if (this.#confirmsMs <= nowMs) this.#confirmsMs = nowMs + Math.random() * longestMs;
    return Math.min(this.#confirmsMs - nowMs, longestMs);
  }

  /** Whether it may open a connection for an outcome, after these servers have failed. That uses up its turn. */
  takesTurn(reasons: Reason[]): boolean {
    if (!reasons.some(({ code }) => PASSING.includes(code) || code === "pending")) return true;
    if (isRecent(...this.#call)) return false;
    this.#call = [Date.now(), patienceMs()];
    return true;
  }
}
