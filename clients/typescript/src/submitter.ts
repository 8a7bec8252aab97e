// Signs votes, and never two hashes for one of them by accident.

import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToHex } from "@noble/hashes/utils.js";
import { ensureInput, TidemarkError } from "./errors.js";
import { Failover } from "./failover.js";
import * as F from "./formats.js";
import { parseHash, parseSecretKey } from "./input.js";
import type { Mesh } from "./mesh.js";
import type { Network } from "./network.js";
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
  readonly #epochs = new Map<number, Map<string, string>>();
  /** Epochs between these are not refused, or a clock that was ahead for a while would bar all that it had skipped. */
  readonly #forgotten = new Set<number>();
  /** When there are too many of those, the oldest give way to this. Every epoch before it is refused. */
  #floor = 0;

  record({ epoch, submitter, project, hash }: Claim, allowSecond: boolean, network: Network): void {
    const [votes, vote] = [this.#epochs.get(epoch) ?? new Map<string, string>(), `${submitter}/${project}`];
    const first = votes.get(vote) ?? hash;
    ensureInput(
      allowSecond || (epoch >= this.#floor && !this.#forgotten.has(epoch)),
      `Epoch ${epoch} is too old: what was signed for it is forgotten.`,
    );
    if (first !== hash && !allowSecond) {
      const message = `This submitter has signed ${first} for project ${project} in epoch ${epoch}, and a second hash would cancel both.`;
      throw new TidemarkError("second_hash", message);
    }
    this.#epochs.set(epoch, votes.set(vote, first));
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

export function submitterOf(key: string | Uint8Array, mesh: Mesh, registry: Registry, signed: Signed): Submitter {
  const [{ network }, seed, failover] = [mesh, parseSecretKey(key), new Failover(mesh)];
  const publicKey = bytesToHex(ed25519.getPublicKey(seed));
  ensureInput(mesh.hasValidators, "To submit, give the client the URLs of the `validators`.");

  async function submit({ project, hash, time, allowSecondHash, signal }: Vote): Promise<Receipted> {
    const [epoch, content] = [epochOf(network, time), parseHash(hash)];
    // Validators refuse an epoch that has not begun. With time to compute most votes wait, and must not all leave at once.
    const earlyMs = network.cutoffMs(epoch - 1) - Date.now();
    if (earlyMs > 0) {
      const start = new Race<void>(signal);
      const { limits, epoch_ms } = network.genesis;
      start.after(earlyMs + (limits.compute_ms ? (Math.random() * epoch_ms) / 3 : 0), start.win);
      await start.outcome;
    }
    const lookup = { signal, epoch: Math.max(epoch, network.epochAt()) };
    const claim = {
      hash: content,
      epoch,
      project: await registry.project(project, lookup),
      submitter: await registry.submitter(publicKey, lookup),
    };
    await mesh.turn();
    signal?.throwIfAborted();
    signed.record(claim, allowSecondHash === true, network);
    mesh.crowd.hasVoted = true;
    const receipted = await failover.send(sign(network, claim, seed), signal);
    mesh.crowd.noteReceipt(receipted);
    return receipted;
  }

  return { publicKey, submit };
}

function epochOf(network: Network, time: Date): number {
  const advice = "give the block's time, as in new Date(seconds * 1000)";
  ensureInput(time instanceof Date && !Number.isNaN(+time), `\`time\` must be a Date: ${advice}.`);
  const epoch = network.epochOfBlock(time);
  ensureInput(epoch >= 0, `${time.toISOString()} is before the network's start: ${advice}.`);
  const isNear = epoch <= network.epochOfBlock(new Date()) + 1;
  ensureInput(isNear, `${time.toISOString()} is more than an epoch ahead of this machine's clock.`);
  return epoch;
}
