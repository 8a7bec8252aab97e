// What servers have told of their time of day. A `Date` header may be a liar's or a proxy's, so it can hasten a vote or
// have it sent again. Only the refusals of f + 1 validators can set our clock back, and only for votes.

import { faults } from "./eras.js";
import type { Mesh } from "./mesh.js";

/** For how long a reply tells the time. */
const FRESH_MS = 10 * 60_000;
/** A `Date` has whole seconds, so it may be this far behind. */
const DATE_STEP_MS = 1000;

/** A moment by the steady clock, which stops while a machine sleeps, and by the wall clock, which may be set back. */
type Moment = { steadyMs: number; wallMs: number };
export const moment = (): Moment => ({ steadyMs: performance.now(), wallMs: Date.now() });
const ageMs = (at: Moment) => performance.now() - at.steadyMs;

/** The time that each server last told, by its URL. */
type Told = Map<string, Moment & { timeMs: number }>;

export class Dates {
  readonly #mesh: Mesh;
  /** A reply with no `Date` has the time NaN. */
  readonly #dates: Told = new Map();
  readonly #bounds: Told = new Map();

  constructor(mesh: Mesh) {
    this.#mesh = mesh;
  }

  note(url: string, header: string | null): void {
    this.#dates.set(url, { timeMs: Date.parse(header ?? ""), ...moment() });
  }

  /** Notes the time that a refusal as `too_early` implies. It is dated by its request, since the reply may have been slow. */
  noteTooEarly(url: string, timeMs: number, askedAt: Moment): void {
    this.#bounds.set(url, { timeMs, ...askedAt });
  }

  get hasHeardAValidator(): boolean {
    return this.#times(this.#dates, FRESH_MS, () => 0).length > 0;
  }

  /** The time now, by the median of the validators that have lately replied. */
  get toldMs(): number | undefined {
    const dates = this.#datesNow();
    return dates[dates.length >> 1];
  }

  /** Our clock, set back as far as the refusals of f + 1 validators show that it is fast. */
  get voteMs(): number {
    if (this.#bounds.size === 0) return Date.now();
    // An old refusal may be of a clock that has since been put forward, so it counts only while dates would tell of that.
    const longestMs = this.toldMs === undefined ? FRESH_MS : Infinity;
    const bounds = this.#times(
      this.#bounds,
      longestMs,
      (it) => it.timeMs + Math.max(ageMs(it), Date.now() - it.wallMs),
    );
    return Math.min(Date.now(), bounds[faults(this.#mesh.era)] ?? Infinity);
  }

  /** The latest time that both our clock and f + 1 validators' have reached, or all that have replied. */
  get earliestMs(): number {
    const [reachedMs = Infinity] = this.#datesNow().slice(-1 - faults(this.#mesh.era));
    return Math.min(this.voteMs, reachedMs + DATE_STEP_MS);
  }

  #datesNow(): number[] {
    return this.#times(this.#dates, FRESH_MS, (it) => it.timeMs + ageMs(it));
  }

  /** The time now by each validator that has told it lately enough, from the earliest to the latest. */
  #times(told: Told, longestMs: number, nowMs: (it: Moment & { timeMs: number }) => number): number[] {
    const said = this.#mesh.validators().flatMap((url) => told.get(url) ?? []);
    const times = said.filter((it) => ageMs(it) < longestMs).map(nowMs);
    return times.filter(Number.isFinite).sort((a, b) => a - b);
  }
}
