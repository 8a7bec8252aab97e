// Gets a receipt by the rules of "Failing over" in docs/api.md. Both start at the validator that served last, and have
// asked f + 1 by a round's end. A small network asks the next once the last has had its time, and a crowd goes in steps.

import { crowdRound, isRecent, LARGE_CROWD, LAST_CALL_MS, LONG_MS, PROMPT_MS, type Trouble } from "./crowd.js";
import { moment } from "./dates.js";
import { type Era, faults } from "./eras.js";
import { ensure, explained, type Reason, TidemarkError } from "./errors.js";
import { isHeld } from "./holding.js";
import { Problem, reasonOf } from "./http.js";
import type { Mesh } from "./mesh.js";
import { compareClaims } from "./network.js";
import { Race } from "./search.js";
import { settle } from "./settled.js";
import type { Receipted, Submission } from "./types.js";

/** The length of a round in a small and healthy network. */
const ROUND_MS = 1300;
/** The fewest tries that are spread over an outage's epoch. */
const TRIES_IN_AN_OUTAGE = 9;
/** An overload that has cost a vote is taken to last until this many have been served. */
const PROOFS_OF_ROOM = 4;
/** For how long after a vote that could count the late ones follow it. */
const FOLLOW_MS = 24_000;
/** How far our clock may be ahead of the validators'. */
const CLOCK_SKEW_MS = 2000;

/** With `keep_first`, a validator that holds another hash for the same vote answers with the receipt of that. */
type Outgoing = Submission & { keep_first?: boolean };

const jittered = (ms: number): number => ms * (0.75 + Math.random() / 2);

export class Failover {
  readonly #mesh: Mesh;
  /** What has last cost a vote, by the word of f + 1 validators, and how many receipts it takes to end that. */
  #trouble?: { kind: Trouble; receipts: number };
  #timelyAtMs = -Infinity;
  /** For each epoch, the one vote that keeps trying a busy mesh. The others follow when it has its receipt. */
  readonly #scouts = new Map<number, Promise<unknown>>();

  constructor(mesh: Mesh) {
    this.#mesh = mesh;
  }

  async send(submission: Outgoing, signal?: AbortSignal): Promise<Receipted> {
    const giveUpMs = Date.now() + this.#mesh.patienceMs;
    if (this.#mesh.validators().length === 0) await this.#mesh.hearNews();
    let outcome: Receipted | Era = this.#eraFor(submission);
    while ("council" in outcome) outcome = await this.#sendTo(outcome, submission, giveUpMs, signal);
    const isLateInACrowd = this.#mesh.network.voters >= LARGE_CROWD && outcome.deadline > submission.claim.epoch;
    if (isLateInACrowd && this.#trouble?.kind === "overload") return outcome;
    if (this.#trouble && --this.#trouble.receipts === 0) this.#trouble = undefined;
    return outcome;
  }

  /** The validators that can still count a vote by either clock, which may be fast, or else those that can list it as late. */
  #eraFor({ claim: { epoch } }: Submission): Era {
    const { network, dates, era } = this.#mesh;
    const own = network.eras.at(epoch);
    return own !== era && dates.earliestMs - CLOCK_SKEW_MS < network.cutoffMs(epoch) ? own : era;
  }

  /** Gets a receipt from one era's validators, or else finds the later era to ask. */
  #sendTo(era: Era, submission: Outgoing, giveUpMs: number, signal?: AbortSignal): Promise<Receipted | Era> {
    const [mesh, race, enough] = [this.#mesh, new Race<Receipted | Era>(signal), faults(era) + 1];
    const [waiting, trouble] = [this.#inTurn(mesh.validators(era)), this.#trouble?.kind];
    const isCrowded = mesh.network.voters >= LARGE_CROWD;
    let isPaced = trouble === "outage";
    const [reasons, refusals] = [new Map<string, Reason>(), [] as string[]];
    let [free, underWay, asks, rounds, endMs, isEnding] = [enough, 0, 0, 0, 0, false];
    const count = (is: (code: string) => boolean) => [...reasons.values()].filter((it) => is(it.code)).length;
    const isBusy = () => count((it) => it === "busy") >= (trouble === "overload" ? 1 : enough);
    const untilCutoff = () => mesh.network.cutoffMs(submission.claim.epoch) - mesh.dates.voteMs;
    const couldCount = untilCutoff() > 0;
    /** The receipts that promise only a later batch, earliest first. */
    const late: Receipted[] = [];

    const askFreely = (count: number) => {
      for (const url of waiting.splice(0, Math.min(count, free))) {
        free--;
        void ask(url);
        const turn = ++asks;
        const timeMs = isPaced ? Math.min(Math.max((endMs - Date.now()) / 3, PROMPT_MS), LONG_MS) : PROMPT_MS;
        if (!isCrowded) copyAfter(timeMs, () => +(turn === asks));
      }
    };

    /** A receipt may have come, and be waiting for its turn. It goes first, and may make this needless. */
    const unlessServedWithin = (ms: number, then: () => void) =>
      race.after(ms, () => void mesh.turn().then(() => race.signal.aborted || then()));

    /** Giving up cannot be undone, so it also lets the receipts of its own turn finish. */
    const giveUpAfter = (ms: number) => unlessServedWithin(ms, () => race.after(0, giveUp));

    /** The longest that a copy has waited for its turn. That time was not the validators', so it uses up no patience. */
    let heldMs = 0;
    const copyAfter = (ms: number, count: () => number) => {
      const dueMs = Date.now() + ms;
      unlessServedWithin(ms, () => {
        heldMs = Math.max(heldMs, Date.now() - dueMs);
        askFreely(count());
      });
    };
    const losePatience = (extraMs: number): void =>
      unlessServedWithin(giveUpMs + extraMs - Date.now(), () =>
        heldMs > extraMs ? losePatience(heldMs) : race.after(0, giveUp),
      );

    const ask = async (url: string) => {
      if (!reasons.has(url)) reasons.set(url, { url, code: "silent", message: "It did not answer." });
      underWay++;
      const askedAt = moment();
      try {
        const receipted = await this.#receiptFrom(url, submission, race.signal);
        if (receipted.deadline > submission.claim.epoch) return tryToDoBetter(url, receipted);
        race.win(receipted);
        mesh.served = url;
      } catch (error) {
        if (isEnding || race.signal.aborted) return;
        underWay--;
        const reason = reasonOf(url, error);
        reasons.set(url, reason);
        if (error instanceof Problem && error.code === "too_early" && error.retryAfterMs !== undefined) {
          const { epoch } = submission.claim;
          mesh.dates.noteTooEarly(url, mesh.network.cutoffMs(epoch - 1) - error.retryAfterMs, askedAt);
          // The vote is held again. Those who have put it off may have retired, and their URLs be in anyone's hands.
          if (mesh.network.genesis.limits.compute_ms && isHeld(mesh, epoch)) return end();
        }
        if (error instanceof Problem && error.isForGood) {
          refusals.push(reason.code);
          if (refusals.filter((it) => it === reason.code).length === enough) return end(reason);
          // That validator is not asked again, so another's turn cannot feed an overload.
          free++;
          return askFreely(1);
        }
        const isAlive = ["busy", "recovering", "no_quorum"].includes(reason.code);
        if (isCrowded && isAlive && url === (mesh.served ?? url)) return stayAt(url);
        waiting.push(url);
        // A try at a validator that is down has added nothing to an overload, so another takes its place.
        if (isBusy() && !isCrowded) free = +(reason.code !== "busy" && count((it) => it !== "busy") < enough);
        if (!isPaced || Date.now() >= endMs) askFreely(1);
        const number = rounds;
        if (isCrowded && free + underWay === 0) unlessServedWithin(jittered(PROMPT_MS), () => afterSteps(number));
      }
    };

    /** A liar can put a timely vote off to a later batch, so that is believed only of f + 1. */
    const tryToDoBetter = (url: string, receipted: Receipted) => {
      if (mesh.served === url) mesh.served = undefined;
      late.push(receipted);
      late.sort((a, b) => a.deadline - b.deadline);
      if (late.length >= enough) return giveUp();
      const leftMs = mesh.network.cutoffMs(submission.claim.epoch) - mesh.dates.earliestMs;
      if (leftMs > 0) askFreely(1);
      else if (underWay === late.length) return giveUp();
      giveUpAfter(leftMs);
    };

    const hearNews = () => void mesh.wonder().then(() => mesh.era.number > era.number && race.win(mesh.era));

    const round = (tries: number) => {
      const [leftMs, number] = [untilCutoff(), ++rounds];
      const lengthMs = isPaced && tries > 1 ? Math.max(leftMs - LAST_CALL_MS, ROUND_MS) : ROUND_MS;
      // With more than f under way, an honest validator is at work.
      [free, endMs] = [underWay < enough ? tries : 0, Date.now() + lengthMs];
      askFreely(1);
      copyAfter(lengthMs, () => (number === rounds ? tries : 0));
      // A wave or a restart is soon over, so a vote that can still count waits only about half way.
      const pauseMs = number === 1 ? PROMPT_MS : leftMs > LONG_MS ? (leftMs - PROMPT_MS) / 2 - lengthMs : 2 * LONG_MS;
      unlessServedWithin(Math.max(lengthMs + jittered(pauseMs), PROMPT_MS), () => retry(leftMs > LONG_MS));
    };

    /** How many calls the last step has put off, while it asks the validator that refused once more. */
    let putOff = 0;
    /** Asking again on the open connection costs far less than a handshake, so each step of a crowd's round does that first. */
    const stayAt = (url: string) => {
      mesh.served = url;
      if (Date.now() < endMs) free++;
      if (reasons.get(url)?.code !== "busy") askFreely(putOff);
      putOff = 0;
      waiting.unshift(url);
    };

    const inSteps = (isFirst: boolean) => {
      const [known, number] = [this.#trouble?.kind, ++rounds];
      const leftMs = Math.min(untilCutoff(), Math.max(giveUpMs - Date.now(), LONG_MS));
      const { tries, lengthMs, steps } = crowdRound(known, leftMs, isFirst, enough);
      [free, endMs, isPaced] = [Math.max(tries - underWay, 0), Date.now() + lengthMs, known === "outage"];
      askFreely(1);
      const unlessBack = (count: number) => {
        if (number !== rounds) return 0;
        putOff = waiting[0] === mesh.served ? count : 0;
        return putOff ? 1 : count;
      };
      for (const [ms, count] of steps) copyAfter(ms, () => unlessBack(count));
      const canCount = untilCutoff() >= LONG_MS;
      copyAfter(lengthMs, () => {
        if (number !== rounds) return 0;
        // Silence does not show that an overload goes on, since f validators may be frozen.
        if (canCount && tries < enough && count((it) => it === "busy") === 0) free = Math.max(enough - underWay, 0);
        return enough;
      });
      unlessServedWithin(lengthMs + LAST_CALL_MS, () => afterSteps(number));
    };

    const afterSteps = (number: number) => {
      if (isEnding || number !== rounds) return;
      hearNews();
      noteLoss();
      // Votes that an overload made late must not overload the next epoch too.
      if (!couldCount || untilCutoff() >= LONG_MS || this.#trouble?.kind !== "overload") return inSteps(false);
      if (underWay === 0) return end();
      unlessServedWithin(LONG_MS, () => afterSteps(number));
    };

    /** Votes that an overload or an outage made late must not overload the next epoch too. */
    const retry = (wasTimely: boolean) => {
      if (isEnding) return;
      hearNews();
      const canCount = wasTimely && untilCutoff() > 0;
      const known = canCount ? trouble : this.#trouble?.kind;
      const isInVain = isBusy() ? known === "overload" || (rounds > 1 && !canCount) : known === "outage";
      if (rounds > 1 && !canCount) noteLoss();
      if (!isInVain) return isBusy() ? comeBack() : round(canCount ? enough : 1);
      if (underWay === 0) return end();
      unlessServedWithin(LONG_MS, () => retry(false));
    };

    const comeBack = () => {
      const { epoch } = submission.claim;
      const scout = this.#scouts.get(epoch);
      if (scout && scout !== race.outcome) {
        const follow = () => {
          if (race.signal.aborted) return;
          // It goes where the scout was served.
          waiting.sort((a, b) => +(b === mesh.served) - +(a === mesh.served));
          round(1);
        };
        return void scout.then(follow, () => race.signal.aborted || retry(true));
      }
      if (!scout) {
        this.#scouts.set(epoch, race.outcome);
        race.signal.addEventListener("abort", () => this.#scouts.delete(epoch));
      }
      round(1);
    };

    const end = async (refusal?: Reason) => {
      if (late.length > 0) return giveUp();
      isEnding = true;
      await (refusal ? mesh.hearNews() : mesh.wonder());
      const isBelieved = refusal && (await mesh.isInOffice(era, race.signal));
      const isHandedOver = refusal?.code === "handed_over";
      const next = isHandedOver ? mesh.network.eras.all.find((it) => it.number > era.number) : mesh.era;
      if (next && next.number > era.number) return race.win(next);
      if (!isBelieved || isHandedOver) return giveUp();
      const details = { refusal: refusal.code, reasons: [...reasons.values()] };
      const message = `${enough} validators refused the submission as ${refusal.code}. One says: ${refusal.message}`;
      race.fail(new TidemarkError("refused", message, details));
    };

    const noteLoss = () => {
      if (isCrowded) {
        // It takes an honest validator to make most of f + 1.
        const isDown = 2 * count((it) => !["silent", "busy", "too_early"].includes(it)) > enough;
        if (count((it) => it !== "too_early") >= enough)
          this.#trouble = { kind: isDown ? "outage" : "overload", receipts: 1 };
        if (["silent", "unreachable"].includes(reasons.get(mesh.served ?? "")?.code ?? "")) mesh.served = undefined;
      } else if (isBusy()) [this.#trouble, mesh.served] = [{ kind: "overload", receipts: PROOFS_OF_ROOM }, undefined];
      else if (count((it) => it !== "silent" && it !== "too_early") >= enough)
        this.#trouble = { kind: "outage", receipts: 1 };
    };

    const giveUp = () => {
      if (late[0]) return race.win(late[0]);
      noteLoss();
      const message = "No validator gave a receipt. The submission may still be listed, and sending it again is safe.";
      race.fail(explained("unavailable", message, [...reasons.values()]));
    };

    if (couldCount) this.#timelyAtMs = Date.now();
    const mayCount = mesh.dates.earliestMs < mesh.network.cutoffMs(submission.claim.epoch);
    if (isCrowded) inSteps(mayCount || !isRecent(this.#timelyAtMs, FOLLOW_MS));
    else round(trouble === "outage" ? Math.max(enough, TRIES_IN_AN_OUTAGE) : enough);
    unlessServedWithin(LONG_MS, hearNews);
    losePatience(0);
    return race.outcome;
  }

  /** The validator that served last, and then the others in an order of their own for each submission. */
  #inTurn(urls: string[]): string[] {
    const lots = urls.map((url) => ({ url, lot: url === this.#mesh.served ? -1 : Math.random() }));
    return lots.sort((a, b) => a.lot - b.lot).map((it) => it.url);
  }

  async #receiptFrom(url: string, submission: Outgoing, signal: AbortSignal): Promise<Receipted> {
    const json = await this.#mesh.get(url, "submission?sole=true", signal, { body: submission, mostBytes: 256 << 10 });
    // Verifying costs far more than sending and has no cutoff, so the rest of a burst is sent first.
    await this.#mesh.turn();
    signal.throwIfAborted();
    const receipted = await this.#mesh.unlessReplaced(
      () => this.#mesh.network.verifyReceipt(json),
      (it) => it.deadline,
    );
    const mayBeFirst = submission.keep_first && receipted.deadline === submission.claim.epoch;
    const { hash } = mayBeFirst ? receipted.claim : submission.claim;
    ensure(
      compareClaims(receipted.claim, { ...submission.claim, hash }) === 0,
      "The receipt is for another submission.",
    );
    // Such a receipt rests on its batch alone.
    if (receipted.receipt.kind === "listed") await settle(this.#mesh, receipted.receipt.batch, { signal });
    return receipted;
  }
}
