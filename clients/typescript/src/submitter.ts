// Signs votes, and never two hashes for one of them by accident.

import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToHex } from "@noble/hashes/utils.js";
import { ensureInput, TidemarkError } from "./errors.js";
import { Failover } from "./failover.js";
import * as F from "./formats.js";
import { type Holding, MOST_AHEAD_MS } from "./holding.js";
import { parseHash, parseSecretKey } from "./input.js";
import type { Mesh } from "./mesh.js";
import type { Network } from "./network.js";
import { isSecondedSince, type Shelf, tidy, Votes } from "./record.js";
import type { Registry } from "./registry.js";
import { Race } from "./search.js";
import type { Claim, Receipted, Submission } from "./types.js";

/** For how many epochs votes are remembered, besides those in which validators still take them. */
const SPARE_EPOCHS = 16;
/** How many forgotten epochs are told apart from those in which nothing was signed. */
const MOST_FORGOTTEN = 1 << 16;

export interface Vote {
  /** The project's name or number. */
  project: number | string;
  /** The snapshot's hash: 32 bytes, hex or an IPFS identifier. */
  hash: string | Uint8Array;
  /** The time of the block that the snapshot is of, which decides the epoch. */
  time: Date;
  /** Sign even if another hash was signed for this project and epoch. A batch that lists both counts neither. */
  allowSecondHash?: boolean;
  signal?: AbortSignal;
}

export interface Submitter {
  readonly publicKey: string;
  /** Signs a vote, and gets a verified receipt for it. To send the same vote again is always safe. */
  submit(vote: Vote): Promise<Receipted>;
}

export function sign(network: Network, claim: Claim, seed: Uint8Array): Submission {
  return {
    claim,
    signature: bytesToHex(ed25519.sign(F.message("submission", network.hash, F.claim.encode(claim)), seed)),
  };
}

/** The first hash that was signed for each vote. A vote belongs to a submitter's number, so a key and its replacement share it. */
export class Signed {
  readonly #epochs = new Map<number, Votes>();
  /** Epochs between these are not refused, or a clock that was ahead for a while would bar all that it had skipped. */
  readonly #forgotten = new Set<number>();
  /** When there are too many of those, the oldest give way to this. Every epoch before it is refused. */
  #floor = 0;
  /** For each vote that is still to be recorded, the end of the last call that has given it a hash. */
  readonly #turns = new Map<string, Promise<unknown>>();
  readonly #shelf?: Shelf;

  constructor(shelf?: Shelf) {
    this.#shelf = shelf;
  }

  /** Of two calls for one vote, the earlier is recorded first, however long each is held or takes to look its numbers up. */
  inTurn(vote: string, due: Promise<Claim>, record: (claim: Claim) => void, signal?: AbortSignal): Promise<Claim> {
    const earlier = this.#turns.get(vote);
    const recorded = due.then(async (claim) => {
      const turn = new Race<unknown>(signal);
      void Promise.resolve(earlier).then(turn.win);
      await turn.outcome;
      record(claim);
      return claim;
    });
    const ours = Promise.allSettled([earlier, recorded]).then(() => {
      if (this.#turns.get(vote) === ours) this.#turns.delete(vote);
    });
    this.#turns.set(vote, ours);
    return recorded;
  }

  /** Whether validators should keep a claim from cancelling a hash that the record does not know of. */
  keepsFirst({ epoch, submitter, project }: Claim): boolean {
    return this.#epochs.get(epoch)?.contested.has(`${submitter} ${project}`) === false;
  }

  /** Whether a second hash has by now been allowed for a claim's vote, perhaps by another process. */
  isContested(claim: Claim): boolean {
    try {
      if (this.#shelf) this.#epochs.get(claim.epoch)?.learn(this.#shelf, claim.epoch);
    } catch {
      // What is in memory must do.
    }
    return !this.keepsFirst(claim);
  }

  /** A claim is recorded when its hold ends, so that it can be aborted until then. It was given at `givenMs`. */
  record({ epoch, submitter, project, hash }: Claim, allowSecond: boolean, network: Network, givenMs = Infinity): void {
    const [votes, vote] = [this.#epochs.get(epoch) ?? new Votes(), `${submitter} ${project}`];
    ensureInput(
      allowSecond || (epoch >= this.#floor && !this.#forgotten.has(epoch)),
      `Epoch ${epoch} is too old: what was signed for it is forgotten.`,
    );
    try {
      if (this.#shelf) votes.share(this.#shelf, epoch, vote, hash, allowSecond);
      if (this.#shelf && !allowSecond && votes.first.get(vote) !== hash)
        allowSecond = isSecondedSince(this.#shelf, epoch, vote, givenMs);
      if (this.#shelf && !this.#epochs.has(epoch)) tidy(this.#shelf, Math.min(epoch, network.epochAt()));
    } catch (error) {
      const message = `Cannot record the vote in ${this.#shelf?.place}, so another run could cancel it: ${(error as Error).message}`;
      if (!allowSecond) throw new TidemarkError("unrecorded", message);
    }
    const first = votes.first.get(vote) ?? hash;
    if (first !== hash && !allowSecond) {
      const message = `This submitter has signed ${first} for project ${project} in epoch ${epoch}, and a second hash would cancel both.`;
      throw new TidemarkError("second_hash", message);
    }
    votes.first.set(vote, first);
    if (allowSecond) votes.contested.add(vote);
    this.#epochs.set(epoch, votes);
    const [oldest, lateWindow] = [Math.min(...this.#epochs.keys()), network.genesis.limits.late_window];
    if (this.#epochs.size > lateWindow + SPARE_EPOCHS && oldest + lateWindow < network.epochAt()) {
      this.#epochs.delete(oldest);
      this.#forgotten.add(oldest);
    }
    if (this.#forgotten.size > MOST_FORGOTTEN) {
      const first = [...this.#forgotten].reduce((a, b) => Math.min(a, b));
      this.#forgotten.delete(first);
      this.#floor = Math.max(this.#floor, first + 1);
    }
  }
}

export function submitterOf(
  key: string | Uint8Array,
  mesh: Mesh,
  registry: Registry,
  signed: Signed,
  holding: Holding,
): Submitter {
  const [{ network }, seed, failover] = [mesh, parseSecretKey(key), new Failover(mesh)];
  const publicKey = bytesToHex(ed25519.getPublicKey(seed));
  ensureInput(mesh.hasValidators, "To submit, give the client the URLs of the `validators`.");

  async function submit({ project, hash, time, allowSecondHash, signal }: Vote): Promise<Receipted> {
    const [epoch, content, givenMs] = [epochOf(network, time, holding.nowMs()), parseHash(hash), Date.now()];
    const vote = `${publicKey} ${registry.foundingProject(project) ?? project} ${epoch}`;
    let turn: Promise<void> | undefined;
    const prepare = async () => {
      const lookup = { signal, epoch: Math.max(epoch, network.epochAt()), voteEpoch: epoch };
      const claim = {
        hash: content,
        epoch,
        project: await registry.project(project, lookup),
        submitter: await registry.submitter(publicKey, lookup),
      };
      await registry.confirmSummary({ signal });
      // Its place is taken now, so that no receipt of the same burst is verified ahead of it.
      turn = mesh.turn();
      return claim;
    };
    const claim = await signed.inTurn(
      vote,
      // The registry may change during the hold.
      holding.whenDue(epoch, prepare, signal),
      (it) => signed.record(it, allowSecondHash === true, network, givenMs),
      signal,
    );
    await turn;
    signal?.throwIfAborted();
    const submission = {
      ...sign(network, claim, seed),
      // Each try asks afresh, since another call may allow a second hash meanwhile.
      get keep_first() {
        return signed.keepsFirst(claim);
      },
    };
    mesh.crowd.hasVoted = true;
    const send = () => holding.whenDue(epoch, () => failover.send(submission, signal), signal);
    let receipted = await send();
    // A hash that was meant to cancel this one must not count alone.
    if (receipted.claim.hash !== claim.hash && signed.isContested(claim)) receipted = await send();
    mesh.crowd.noteReceipt(receipted);
    if (receipted.claim.hash !== claim.hash) {
      const message = `This submitter has already sent ${receipted.claim.hash} for that project and epoch, from another machine or before its record was lost, and a second hash would cancel both.`;
      throw new TidemarkError("second_hash", message);
    }
    return receipted;
  }

  return { publicKey, submit };
}

function epochOf(network: Network, time: Date, nowMs: number): number {
  const advice = "give the block's time, as in new Date(seconds * 1000)";
  ensureInput(time instanceof Date && !Number.isNaN(+time), `\`time\` must be a Date: ${advice}.`);
  const epoch = network.epochOfBlock(time);
  ensureInput(epoch >= 0, `${time.toISOString()} is before the network's start: ${advice}.`);
  const isStampedAhead = network.genesis.limits.compute_ms && +network.blocksOf(epoch).from <= nowMs + MOST_AHEAD_MS;
  const isNear = isStampedAhead || epoch <= network.epochOfBlock(new Date(nowMs)) + 1;
  ensureInput(isNear, `${time.toISOString()} is more than an epoch ahead of this machine's clock.`);
  return epoch;
}
