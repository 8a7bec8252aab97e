// Gets a receipt by rules 1 and 2 of "Failing over" in docs/api.md, and starts at the validator that served last.
// Validators that restart are soon back, but f may stay away. So unless the mesh is busy, a vote that can still count
// comes back for further rounds of f + 1 tries. Once that has failed, later votes don't, until a receipt comes.

import { type Era, faults } from "./eras.js";
import { ensure, explained, type Reason, TidemarkError } from "./errors.js";
import { Problem, reasonOf } from "./http.js";
import type { Mesh } from "./mesh.js";
import { compareClaims } from "./network.js";
import { Race } from "./search.js";
import { settle } from "./settled.js";
import type { BatchHeader, Receipted, Submission } from "./types.js";

const SECOND_AT_MS = 700;
const ENOUGH_AT_MS = 1300;
const FIRST_PAUSE_MS = 700;
const MOST_RETRIES = 5;
const RECEIPTS_PER_RETRY = 10;

const jittered = (ms: number): number => ms * (0.75 + Math.random() / 2);

export class Failover {
  readonly #mesh: Mesh;
  /** The budget for retries, counted in receipts. */
  #credit = MOST_RETRIES * RECEIPTS_PER_RETRY;
  #served?: string;
  #hasHope = true;

  constructor(mesh: Mesh) {
    this.#mesh = mesh;
  }

  async send(submission: Submission, signal?: AbortSignal): Promise<Receipted> {
    const giveUpMs = Date.now() + this.#mesh.patienceMs;
    if (this.#mesh.validators().length === 0) await this.#mesh.hearNews();
    let outcome: Receipted | Era = this.#mesh.era;
    while ("council" in outcome) outcome = await this.#sendTo(outcome, submission, giveUpMs, signal);
    this.#hasHope = true;
    this.#credit = Math.min(this.#credit + 1, MOST_RETRIES * RECEIPTS_PER_RETRY);
    return outcome;
  }

  /** Gets a receipt from one era's validators, or else finds the later era to ask. */
  #sendTo(era: Era, submission: Submission, giveUpMs: number, signal?: AbortSignal): Promise<Receipted | Era> {
    const [mesh, race, enough] = [this.#mesh, new Race<Receipted | Era>(signal), faults(era) + 1];
    const [waiting, hasHope] = [this.#inTurn(mesh.validators(era)), this.#hasHope];
    const [reasons, refusals] = [new Map<string, Reason>(), [] as string[]];
    let [free, underWay, pauseMs, isEnding] = [enough, 0, FIRST_PAUSE_MS, false];
    const untilCutoff = () => mesh.network.cutoffMs(submission.claim.epoch) - Date.now();
    /** The receipts that promise only a later batch, earliest first. */
    const late: Receipted[] = [];

    const askFreely = (count: number) => {
      for (const url of waiting.splice(0, Math.min(count, free))) {
        free--;
        void ask(url);
      }
    };

    /** A receipt may have come, and be waiting for its turn. It goes first, and may make this needless. */
    const unlessServedWithin = (ms: number, then: () => void) =>
      race.after(ms, () => void mesh.turn().then(() => race.signal.aborted || then()));

    /** Giving up cannot be undone, so it also lets the receipts of its own turn finish. */
    const giveUpAfter = (ms: number) => unlessServedWithin(ms, () => race.after(0, giveUp));

    /** The longest that a copy has waited for its turn. That time was not the validators', so it uses up no patience. */
    let heldMs = 0;
    const copyAfter = (ms: number, count: number) => {
      const dueMs = Date.now() + ms;
      unlessServedWithin(ms, () => {
        heldMs = Math.max(heldMs, Date.now() - dueMs);
        askFreely(count);
      });
    };
    const losePatience = (extraMs: number): void =>
      unlessServedWithin(giveUpMs + extraMs - Date.now(), () =>
        heldMs > extraMs ? losePatience(heldMs) : race.after(0, giveUp),
      );

    const ask = async (url: string) => {
      if (!reasons.has(url)) reasons.set(url, { url, code: "silent", message: "It did not answer." });
      underWay++;
      try {
        const receipted = await this.#receiptFrom(url, submission, race.signal);
        if (receipted.deadline > submission.claim.epoch) return tryToDoBetter(url, receipted);
        race.win(receipted);
        this.#served = url;
      } catch (error) {
        if (isEnding || race.signal.aborted) return;
        underWay--;
        const reason = reasonOf(url, error);
        reasons.set(url, reason);
        if (error instanceof Problem && error.isForGood) {
          refusals.push(reason.code);
          if (refusals.filter((it) => it === reason.code).length === enough) return end(reason);
          // That validator is not asked again, so another's turn cannot feed an overload.
          free++;
        } else waiting.push(url);
        askFreely(1);
      }
    };

    /** A liar can put a timely vote off to a later batch, so that is believed only of f + 1. */
    const tryToDoBetter = (url: string, receipted: Receipted) => {
      if (this.#served === url) this.#served = undefined;
      late.push(receipted);
      late.sort((a, b) => a.deadline - b.deadline);
      if (late.length >= enough) return giveUp();
      if (untilCutoff() > 0) askFreely(1);
      else if (underWay === late.length) return giveUp();
      giveUpAfter(Math.min(untilCutoff(), ENOUGH_AT_MS + FIRST_PAUSE_MS));
    };

    /** How much longer it is worth coming back. */
    const leftMs = () => {
      const isBusy = [...reasons.values()].filter((it) => it.code === "busy").length >= enough;
      return hasHope && !isBusy ? untilCutoff() : 0;
    };

    const round = () => {
      // With more than f under way, an honest validator is at work.
      free = underWay < enough ? enough : 0;
      askFreely(1);
      copyAfter(SECOND_AT_MS, 1);
      copyAfter(ENOUGH_AT_MS, enough);
    };

    const retry = () => {
      if (isEnding) return;
      void mesh.hearNews().then(() => mesh.era.number > era.number && race.win(mesh.era));
      if (leftMs() > FIRST_PAUSE_MS && waiting.length > 0) {
        round();
        return race.after(Math.max(FIRST_PAUSE_MS, jittered(leftMs() / 2)), retry);
      }
      const url = this.#credit >= RECEIPTS_PER_RETRY && waiting.shift();
      if (url) {
        this.#credit -= RECEIPTS_PER_RETRY;
        pauseMs *= 2;
        void ask(url);
      } else if (underWay === 0) return end();
      race.after(jittered(pauseMs), retry);
    };

    const end = async (refusal?: Reason) => {
      if (late.length > 0) return giveUp();
      isEnding = true;
      await mesh.hearNews();
      const isBelieved = refusal && (await this.#isInOffice(era, race.signal));
      const isHandedOver = refusal?.code === "handed_over";
      const next = isHandedOver ? mesh.network.eras.all.find((it) => it.number > era.number) : mesh.era;
      if (next && next.number > era.number) return race.win(next);
      if (!isBelieved || isHandedOver) return giveUp();
      const details = { refusal: refusal.code, reasons: [...reasons.values()] };
      const message = `${enough} validators refused the submission as ${refusal.code}. One says: ${refusal.message}`;
      race.fail(new TidemarkError("refused", message, details));
    };

    const giveUp = () => {
      if (late[0]) return race.win(late[0]);
      this.#hasHope = false;
      const message = "No validator gave a receipt. The submission may still be listed, and sending it again is safe.";
      race.fail(explained("unavailable", message, [...reasons.values()]));
    };

    round();
    unlessServedWithin(ENOUGH_AT_MS + FIRST_PAUSE_MS, retry);
    losePatience(0);
    return race.outcome;
  }

  /** The validator that served last, and then the others in an order of their own for each submission. */
  #inTurn(urls: string[]): string[] {
    const lots = urls.map((url) => ({ url, lot: url === this.#served ? -1 : Math.random() }));
    return lots.sort((a, b) => a.lot - b.lot).map((it) => it.url);
  }

  async #receiptFrom(url: string, submission: Submission, signal: AbortSignal): Promise<Receipted> {
    const json = await this.#mesh.get(url, "submission?sole=true", signal, { body: submission, mostBytes: 256 << 10 });
    // Verifying costs far more than sending and has no cutoff, so the rest of a burst is sent first.
    await this.#mesh.turn();
    signal.throwIfAborted();
    const receipted = await this.#mesh.unlessReplaced(
      () => this.#mesh.network.verifyReceipt(json),
      (it) => it.deadline,
    );
    ensure(compareClaims(receipted.claim, submission.claim) === 0, "The receipt is for another submission.");
    // Such a receipt rests on its batch alone.
    if (receipted.receipt.kind === "listed") await settle(this.#mesh, receipted.receipt.batch, { signal });
    return receipted;
  }

  /** The URLs of validators that have left may be in anyone's hands, so a refusal needs a header that shows them in office. */
  async #isInOffice(era: Era, signal: AbortSignal): Promise<boolean> {
    const now = this.#mesh.network.epochAt();
    if (era.number === 0 && now < era.council.limits.window) return true;
    const check = ({ schedule }: BatchHeader) => {
      const terms = schedule.open.find((it) => it.epoch >= now);
      ensure(terms && terms.editions.committee.number <= era.number, "The header does not show them in office.");
    };
    return this.#mesh.headerThat(check, { signal, wait: false }).then(
      () => true,
      () => false,
    );
  }
}
