// A network whose keys the tests hold, so that they can sign any history.

import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import * as F from "../src/formats.js";
import { Network } from "../src/index.js";
import { pagedRoot, rootOf } from "../src/merkle.js";
import type * as T from "../src/types.js";

export const HASH = "ab".repeat(32);
export const OTHER = "cd".repeat(32);
export const SEED = new Uint8Array(32).fill(200);

const seeds = new Map<string, Uint8Array>();

export function keyOf(seed: Uint8Array): string {
  const key = bytesToHex(ed25519.getPublicKey(seed));
  seeds.set(key, seed);
  return key;
}

const members = (length: number, from: number): T.Member[] =>
  Array.from({ length }, (_, at) => ({ name: `v${from + at}`, key: keyOf(new Uint8Array(32).fill(from + at)) }));

const signature = (key: string, name: string, scope: string, hash: string): string =>
  bytesToHex(ed25519.sign(F.message(name, scope, hexToBytes(hash)), seeds.get(key)));

/** The proof of anything in a list of one page. */
export const onePage = <V>(items: V[]): T.Page<V>[] => [{ index: 0, items, path: [] }];

/** A genesis by which epoch `now` has just begun. */
export function charter({ now = 3, epochMs = 3_600_000, size = 4 } = {}): T.Charter {
  const sizes = { parcel_submissions: 9, lane_parcels: 9, lane_submissions: 9, submitter_quota: 9 };
  return {
    start_ms: Date.now() - now * epochMs,
    epoch_ms: epochMs,
    limits: { window: 3, late_window: 1, ...sizes, lead_parcels: 9, lead_submissions: 9, bar_epochs: 9 },
    validators: members(size, 0),
    coin: "",
    projects: 3,
    submitters: [keyOf(SEED)],
    described: [{ project: 1, name: "eth-usdc", access: "open" }],
    assignments: [],
    registrar: null,
  };
}

export class History {
  readonly network: Network;
  readonly batches: (T.Batch & { entries: T.Entry[] })[] = [];
  /** Last first. */
  readonly amendments: object[] = [];
  hasStopped = false;
  #registry: T.Edition;

  constructor(genesis: T.Charter) {
    this.network = new Network(genesis);
    this.#registry = { number: 0, hash: this.network.hash };
  }

  /** The numbers that the next headers state. */
  trouble: number[] = [];
  /** How many epochs they leave open. */
  width = 3;

  /** Adds a batch for each hash, in which submitter 0 alone backs it for project 1. */
  agree(...hashes: string[]): this {
    for (const hash of hashes) this.add([{ project: 1, hash, backers: 1, submitters: 1 }]);
    return this;
  }

  add(results: T.ProjectResult[], handover: T.Council | null = null, reopens?: number, late: T.Claim[] = []): this {
    const [epoch, { newest }] = [this.batches.length, this.network.eras];
    const entries = results.map(({ project, hash }) => ({
      claim: { project, epoch, submitter: 0, hash: hash ?? HASH },
      listing: "counted",
    }));
    entries.unshift(...late.map((claim) => ({ claim, listing: "late" })));
    const terms = (ahead: number): T.Terms => {
      const { number, hash } =
        handover && ahead === 3 ? { number: newest.number + 1, hash: OTHER } : this.network.eras.at(epoch + ahead);
      // A batch applies an amendment only to the epoch that it opens.
      const opened = this.batches.at(-1)?.batch.header.schedule.open.find((it) => it.epoch === epoch + ahead);
      const registry = opened?.editions.registry ?? this.#registry;
      return { epoch: epoch + ahead, barred: [], editions: { committee: { number, hash }, registry } };
    };
    const open = [...Array(this.width).keys()].map((it) => terms(it + (reopens ? reopens - epoch : 1)));
    const header = {
      epoch,
      previous: this.batches.at(-1)?.hash ?? this.network.hash,
      results: { count: results.length, root: pagedRoot(F.result, results) },
      entries: { count: entries.length, root: pagedRoot(F.entry, entries) },
      totals: { late: 0, conflict: 0, no_consensus: 0 },
      digests: reopens ? [] : [0, 1, 2],
      schedule: { agreements: epoch, floor: 0, open, order: [], handicaps_ms: this.trouble, bars: [] },
      handover,
    };
    const hash = F.batchHash(header);
    const batch = { header, signatures: this.#quorum(epoch, "batch", hash) };
    this.batches.push({ epoch, hash, batch, results, entries });
    this.network.learn([batch]);
    return this;
  }

  /** Adds a run of gaps, which the next batch ends. */
  skip(count: number): this {
    const reopens = this.batches.length + count;
    for (let gaps = 0; gaps < count; gaps++) this.add([], null, reopens);
    return this;
  }

  /** Adds a batch that hands over to wholly new validators at these URLs. They begin three epochs later. */
  handOver(urls: string[]): this {
    const validators = members(urls.length, 100);
    const contacts = validators.map(({ name }, at) => ({ name, peer: "", api: urls[at] }));
    return this.add([], { ...this.network.eras.newest.council, validators, contacts });
  }

  rescue(more: { redeemable?: true } = {}): this {
    const { hash: previous, council } = this.network.eras.newest;
    const rescue = { era: 1_000_000, previous, last: this.batches.at(-1).batch.header, ...more };
    const hash = F.rescueHash(rescue);
    const signatures = council.validators.map(({ key }) => ({
      key,
      signature: signature(key, "rescue", this.network.hash, hash),
    }));
    this.network.learn([{ rescue, signatures }], "log");
    return this;
  }

  /** Amends the registry, as of the next batch. The amendment never expires. */
  amend(change: object): this {
    const { number, hash: previous } = this.#registry;
    const registry = { projects: [], submitters: [], ...change };
    const amendment = { number: number + 1, previous, expires: `${2n ** 64n - 1n}`, change: { registry } };
    this.amendments.unshift({ amendment, signatures: [] });
    this.#registry = { number: number + 1, hash: F.tagged("amendment-hash", F.amendment.encode(amendment)) };
    return this;
  }

  /** What settles an epoch's batch. Unless the mesh has stopped, even the last has a successor. */
  settlement(epoch: number): object | undefined {
    if (!this.batches[epoch] || (this.hasStopped && !this.batches[epoch + 1])) return undefined;
    const header = { ...this.batches.at(-1).batch.header, epoch: this.batches.length - Number(this.hasStopped) };
    return { followed: { header, signatures: this.#quorum(header.epoch, "batch", F.batchHash(header)) } };
  }

  receipt(submission: T.Submission, epoch = submission.claim.epoch): T.Receipt {
    const root = rootOf([F.submission.encode(submission)]);
    const header = { epoch, lane: 0, height: 0, previous: HASH, count: 1, root, shown: null, closes: false };
    const acks = this.#quorum(epoch, "ack", F.tagged("parcel-header", F.parcelHeader.encode(header)));
    return {
      kind: "acked",
      submission,
      index: 0,
      path: [],
      parcel: { header, acks: { ...acks, checkers: acks.signers } },
    };
  }

  #quorum(epoch: number, name: string, hash: string): T.Quorum {
    const era = this.network.eras.at(epoch);
    const signing = era.council.validators.slice(0, -Math.floor((era.council.validators.length - 1) / 3));
    return { signers: [...signing.keys()], signatures: signing.map(({ key }) => signature(key, name, era.hash, hash)) };
  }
}
