// Asks servers until one proves an answer. What a server says without proof never ends the search.

import { Download } from "./downloads.js";
import type { Reason } from "./errors.js";
import { reasonOf } from "./http.js";

const HEDGE_MS = 500;
const FIRST_PAUSE_MS = 250;
const LONGEST_PAUSE_MS = 4000;
/** The download that goes on alone may be a liar's. So after a pause that doubles, another begins again, for good. */
const RESUME_MS = 10_000;
/** A download that is at least this fast uses up no patience. */
export const LEAST_BYTES_A_MS = 16;
/** How many times its patience a search can earn in that way, since a liar can send bytes too. */
const MOST_EARNED = 4;

/** The tasks and timers of one call, which all stop when it is settled or its caller gives up. */
export class Race<V> {
  readonly outcome: Promise<V>;
  readonly signal: AbortSignal;
  readonly #timers = new Set<ReturnType<typeof setTimeout>>();
  win!: (value: V) => void;
  fail!: (error: unknown) => void;

  constructor(caller?: AbortSignal) {
    caller?.throwIfAborted();
    const over = new AbortController();
    this.signal = AbortSignal.any([over.signal, ...(caller ? [caller] : [])]);
    this.outcome = new Promise<V>((resolve, reject) => {
      [this.win, this.fail] = [resolve, reject];
    }).finally(() => over.abort());
    this.signal.addEventListener(
      "abort",
      () => {
        this.fail(this.signal.reason);
        this.#timers.forEach(clearTimeout);
      },
      { once: true },
    );
  }

  after(ms: number, action: () => void): void {
    if (this.signal.aborted) return;
    const fire = () => {
      this.#timers.delete(timer);
      action();
    };
    // A longer timer would fire at once.
    const timer = setTimeout(fire, Math.max(0, Math.min(ms, 2 ** 31 - 1)));
    this.#timers.add(timer);
  }
}

export function pause(ms: number, signal?: AbortSignal): Promise<void> {
  const race = new Race<void>(signal);
  race.after(ms, race.win);
  return race.outcome;
}

export interface Search<V> {
  /** The servers, best first. The list may change meanwhile. */
  urls(): string[];
  /** One server's answer, once it has been verified. If it may be long, `onProgress` is told how much of it has come. */
  ask(url: string, signal: AbortSignal, onProgress: (bytes: number) => void): Promise<V>;
  /** Whether one more server may be asked now, beside those that these reasons are for. */
  mayAsk?(url: string, reasons: Reason[]): boolean;
  /** Whether these reasons, one for each server that was asked, show that waiting cannot help. */
  isHopeless?(reasons: Reason[]): boolean;
  /** The error for a search that has found nothing. */
  failure(reasons: Reason[]): Error;
  /** The time before which nobody is expected to have the answer. */
  dueMs?(): number;
  /** How long to go on after that time, or after the start if that is later. */
  patienceMs: number;
  /** Whether to give up when each server has failed once. */
  once?: boolean;
  /** Whether a server that says `busy` is asked again even so. */
  waitsIfBusy?: boolean;
  /** How many servers to ask at the start, if more than one. */
  width?: number;
  /** How long to wait before each doubling of the number of servers that are being asked. */
  hedgeMs?: number;
  /** How long the first server has to itself, if that is more than usual. */
  headStartMs?: number;
  /** Called now and then while there is no answer. */
  onDelay?(): void;
  signal?: AbortSignal;
}

/**
 * A server's first failure brings in the next server, and the number being asked doubles at fixed times. Each
 * is asked again at its own pace, so one that hangs or stalls holds up no other.
 */
export function search<V>(plan: Search<V>): Promise<V> {
  const { hedgeMs = HEDGE_MS } = plan;
  const [race, startMs] = [new Race<V>(plan.signal), Date.now()];
  const [reasons, failed] = [new Map<string, Reason>(), new Set<string>()];
  const [downloads, setAside] = [new Set<Download>(), [] as string[]];
  let [dropped, resumeMs, resumePauseMs] = [0, 0, RESUME_MS];
  const untilDue = () => Math.max(startMs, plan.dueMs?.() ?? 0) - Date.now();
  const giveUp = () => race.fail(plan.failure([...reasons.values()]));

  function enlist(count: number): void {
    const unasked = plan.urls().filter((url) => !reasons.has(url));
    for (const url of unasked.slice(0, count)) {
      if (reasons.size > 0 && plan.mayAsk?.(url, [...reasons.values()]) === false) return;
      reasons.set(url, { url, code: "silent", message: "It did not answer." });
      void ask(url, FIRST_PAUSE_MS);
    }
  }

  async function ask(url: string, pauseMs: number, mayStop = true): Promise<void> {
    const download = new Download(mayStop);
    downloads.add(download);
    try {
      race.win(await plan.ask(url, AbortSignal.any([race.signal, download.signal]), download.onProgress));
    } catch (error) {
      downloads.delete(download);
      if (race.signal.aborted) return;
      if (download.signal.aborted) {
        if (setAside.push(url) === 1) resumeMs = Date.now() + resumePauseMs;
        return;
      }
      reasons.set(url, reasonOf(url, error));
      if (plan.isHopeless?.([...reasons.values()])) return giveUp();
      if (!failed.has(url) && untilDue() <= 0) enlist(1);
      failed.add(url);
      if (!plan.once || (plan.waitsIfBusy && reasons.get(url)?.code === "busy")) askAgain(url, pauseMs);
      else if (++dropped === reasons.size) giveUp();
    }
  }

  function askAgain(url: string, pauseMs: number): void {
    const waitMs = Math.max(0, untilDue()) + pauseMs * (0.5 + Math.random());
    race.after(waitMs, () => ask(url, Math.min(2 * pauseMs, LONGEST_PAUSE_MS)));
  }

  function widen(): void {
    Download.thinOut(downloads);
    const [lateMs, bytes] = [-untilDue(), Math.max(0, ...[...downloads].map((it) => it.bytes))];
    const resumed = (bytes === 0 || Date.now() >= resumeMs) && setAside.shift();
    if (resumed) {
      if (bytes > 0) resumePauseMs *= 2;
      resumeMs = Date.now() + resumePauseMs;
      void ask(resumed, FIRST_PAUSE_MS, false);
    }
    if (lateMs >= plan.patienceMs + Math.min(bytes / LEAST_BYTES_A_MS, MOST_EARNED * plan.patienceMs)) giveUp();
    else if (lateMs >= 0) {
      plan.onDelay?.();
      enlist(Math.max(1, reasons.size));
    }
    race.after(hedgeMs + Math.max(0, -lateMs), widen);
  }

  enlist(plan.width ?? 1);
  race.after(Math.max(hedgeMs, plan.headStartMs ?? 0), widen);
  return race.outcome;
}
