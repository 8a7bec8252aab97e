// The binary encodings of docs/formats.md, which are all that is ever hashed or signed.

import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import * as P from "micro-packed";
import { TidemarkError } from "./errors.js";
import type * as T from "./types.js";

export type Format<V> = P.CoderType<V>;

// The library's own type would make each field that may be null optional too.
const struct = P.struct as <V>(fields: { [Name in keyof V]: Format<V[Name]> }) => Format<V>;

/** Checks a value before the library sees it, which would convert or copy whatever a liar sent, at any cost. */
const only = <V>(expected: string, isFit: (it: unknown) => boolean, format: Format<V>): Format<V> =>
  P.wrap({
    size: format.size,
    encodeStream: (out, it: V) => {
      if (!isFit(it)) throw out.err(`expected ${expected}`);
      format.encodeStream(out, it);
    },
    decodeStream: format.decodeStream,
  });
const number = (format: Format<number>) => only("a whole number", Number.isSafeInteger, format);
const isText = (it: unknown, most: number) => typeof it === "string" && it.length <= most;
const text = <V>(most: number, format: Format<V>) =>
  only(`text of at most ${most} characters`, (it) => isText(it, most), format);
const hex = (length: number) => text(2 * length, P.hex(length));

const u8 = number(P.U8);
export const u32: Format<number> = number(P.U32LE);
export const u64: Format<number> = number(P.apply(P.U64LE, P.coders.numberBigint));
export const hash: Format<string> = hex(32);
const key = hash;
const signature = hex(64);
const string = text(1 << 16, P.string(u32));
const bytes = text(1 << 17, P.hex(u32));

export const list = <V>(item: Format<V>, most = 2 ** 32): Format<V[]> =>
  only(`a list of at most ${most} items`, (it) => Array.isArray(it) && it.length <= most, P.array(u32, item));
/** A list that does not grow with the network: of validators, open epochs or the steps of a Merkle path. */
const few = <V>(item: Format<V>) => list(item, 128);

const nullable = <V>(value: Format<V>): Format<V | null> =>
  P.apply<V | undefined, V | null>(P.optional(P.bool, value), {
    encode: (it) => it ?? null,
    decode: (it) => it ?? undefined,
  });

const choice = <Name extends string>(...names: Name[]): Format<Name> =>
  only(
    names.join(" or "),
    (it) => names.includes(it as Name),
    P.map(u8, Object.fromEntries(names.map((name, index) => [name, index]))) as unknown as Format<Name>,
  );

const BITS = Array.from({ length: 128 }, (_, index) => index);
const set = P.apply<bigint, number[]>(P.U128LE, {
  encode: (bits) => BITS.filter((index) => (bits >> BigInt(index)) & 1n),
  decode: (members) => {
    if (!members.every((it, at) => BITS.includes(it) && it > (members[at - 1] ?? -1))) {
      throw new Error("expected validators in ascending order");
    }
    return members.reduce((bits, index) => bits | (1n << BigInt(index)), 0n);
  },
});

export const claim: Format<T.Claim> = struct({ project: u32, epoch: u64, submitter: u32, hash });
export const submission: Format<T.Submission> = struct({ claim, signature });
export const result: Format<T.ProjectResult> = struct({
  project: u32,
  hash: nullable(hash),
  backers: u32,
  submitters: u32,
});
export const entry: Format<T.Entry> = struct({ claim, listing: choice("counted", "late", "conflict") });
export const commitment: Format<T.Commitment> = struct({ count: u32, root: hash });
const pages = <V>(item: Format<V>) => few(struct({ index: u32, items: few(item), path: few(hash) }));

const validators = few(struct({ name: string, key }));
const projects = list(
  struct({ project: u32, name: nullable(string), access: choice("open", "restricted", "retired") }),
);
const laterLimits = struct({
  late_window: u32,
  parcel_submissions: u32,
  lane_parcels: u32,
  lane_submissions: u32,
  submitter_quota: u32,
  lead_parcels: u32,
  lead_submissions: u32,
  bar_epochs: u32,
});
/** A 0 in the place of `window` says that `compute_ms` comes first. */
const limits = P.wrap<T.Limits>({
  encodeStream: (out, { compute_ms = 0, window, ...later }) => {
    const isMarked = compute_ms !== 0 || window === 0;
    for (const it of isMarked ? [0, compute_ms, window] : [window]) u32.encodeStream(out, it);
    laterLimits.encodeStream(out, later);
  },
  decodeStream: (bytes) => {
    const first = u32.decodeStream(bytes);
    if (first > 0) return { window: first, ...laterLimits.decodeStream(bytes) };
    const [compute_ms, window] = [u32.decodeStream(bytes), u32.decodeStream(bytes)];
    if (compute_ms === 0 && window > 0) throw bytes.err("expected a time to compute");
    return { window, ...laterLimits.decodeStream(bytes), compute_ms };
  },
});
const severalKeys = struct({ threshold: u32, keys: few(key) });
const registrar = P.wrap<T.Registrar | null>({
  encodeStream: (out, it) => {
    out.byte(it == null ? 0 : typeof it === "string" ? 1 : 2);
    if (typeof it === "string") key.encodeStream(out, it);
    else if (it != null) severalKeys.encodeStream(out, it);
  },
  decodeStream: (bytes) => {
    const tag = bytes.byte();
    return tag === 0 ? null : (tag === 1 ? key : severalKeys).decodeStream(bytes);
  },
});
export const charter: Format<T.Charter> = struct({
  start_ms: u64,
  epoch_ms: u32,
  limits,
  validators,
  coin: bytes,
  projects: u32,
  submitters: list(key),
  described: projects,
  assignments: list(list(u32)),
  registrar,
});
export const summary: Format<Omit<T.Summary, "summary_hash">> = struct({
  genesis: hash,
  start_ms: u64,
  epoch_ms: u32,
  limits,
  validators,
  coin: bytes,
  projects: u32,
  submitters: u32,
  registrar,
});
const council = struct({
  validators,
  contacts: few(struct({ name: string, peer: string, api: string })),
  coin: bytes,
  limits,
  registrar,
  version: u32,
});

/** An amendment of the registry. Nobody needs those of the committee. */
export const amendment = struct({
  number: u64,
  previous: hash,
  // A registrar may choose any `u64`, and a JavaScript number cannot hold them all.
  expires: only(
    "a whole number",
    (it) => typeof it === "number" || isText(it, 20),
    P.apply<bigint, string>(P.U64LE, { encode: String, decode: BigInt }),
  ),
  change: struct({
    kind: P.magic(u8, 1),
    registry: struct({
      projects,
      submitters: list(struct({ submitter: u32, key: nullable(key), projects: list(u32) })),
    }),
  }),
});

const edition = struct({ number: u64, hash });
export const header: Format<T.BatchHeader> = struct({
  epoch: u64,
  previous: hash,
  results: commitment,
  entries: commitment,
  totals: struct({ late: u32, conflict: u32, no_consensus: u32 }),
  digests: set,
  schedule: struct({
    agreements: u64,
    floor: u64,
    open: few(struct({ epoch: u64, barred: set, editions: struct({ committee: edition, registry: edition }) })),
    order: few(u8),
    handicaps_ms: few(u32),
    bars: few(struct({ lane: u8, until: u64 })),
  }),
  handover: nullable(council),
});
const quorum = { signers: set, signatures: few(signature) };
export const signedHeader: Format<T.SignedHeader> = struct({ header, signatures: struct(quorum) });
const rescueStart = struct({ era: u64, previous: hash, flags: u8 });
/** One byte says both whether a last header follows and whether the rescue is redeemable. */
export const rescue: Format<T.Rescue> = P.wrap({
  encodeStream: (out, it: T.Rescue) => {
    rescueStart.encodeStream(out, { ...it, flags: (it.last ? 1 : 0) + (it.redeemable === true ? 2 : 0) });
    if (it.last) header.encodeStream(out, it.last);
  },
  decodeStream: (input): T.Rescue => {
    const { era, previous, flags } = rescueStart.decodeStream(input);
    if (flags > 3) throw input.err("expected a rescue");
    const last = flags & 1 ? header.decodeStream(input) : null;
    return flags & 2 ? { era, previous, last, redeemable: true } : { era, previous, last };
  },
});
export const rescueHash = ({ redeemable, ...rest }: T.Rescue): string =>
  tagged(redeemable ? "redeemable-rescue-hash" : "rescue-hash", rescue.encode(rest));
export const signedRescue: Format<T.SignedRescue> = struct({
  rescue,
  signatures: list(struct({ key, signature }), 256),
});

export const acks = struct({ ...quorum, checkers: set });
export const parcelHeader: Format<T.ParcelHeader> = struct({
  epoch: u64,
  lane: u8,
  height: u32,
  previous: hash,
  count: u32,
  root: hash,
  shown: nullable(hash),
  closes: P.bool,
});
const parcel = struct({ header: parcelHeader, acks });
export const acked: Format<T.Acked> = struct({ submission, index: u32, path: few(hash), parcel });
export const listed: Format<T.Listed> = struct({ claim, proof: pages(entry), batch: signedHeader });
export const resultProof = struct({ batch: signedHeader, proof: pages(result) });
export const fateProof: Format<T.FateProof> = struct({
  batch: signedHeader,
  entries: pages(entry),
  results: pages(result),
});

const fate = choice("backed", "outvoted", "no_consensus", "late", "conflict");
export const leaf: Format<T.Leaf> = struct({
  first: u32,
  last: u32,
  rows: list(struct({ project: u32, epoch: u64, hash, fate })),
});
export const outcomeStatement = struct({ epoch: u64, batch: hash, voters: u32, leaves: commitment });
export const signedStatement = struct({ statement: outcomeStatement, signature: hex(48) });
export const outcomeProof: Format<T.OutcomeProof> = struct({
  statement: signedStatement,
  leaves: list(struct({ index: u32, leaf }), 1024),
  siblings: list(hash, 32 * 1024),
});

const groupKey = hex(256);
const successor = nullable(struct({ first_epoch: u64, key: groupKey }));
export const statement = struct({ epoch: u64, batch: hash, results: commitment, successor });
export const attestation = struct({ statement, key: groupKey, signature: hex(128) });

/**
 * Reads untrusted JSON by encoding it and decoding that. So the value holds exactly what a hash of it covers:
 * no further field, and no other spelling of a number or a hash.
 */
export function parse<V>(format: Format<V>, json: unknown, what: string): V {
  return format.decode(encodeUntrusted(format, json, what));
}

export function encodeUntrusted<V>(format: Format<V>, json: unknown, what: string): Uint8Array {
  try {
    return format.encode(json as V);
  } catch (error) {
    throw new TidemarkError("invalid", `The ${what} is malformed: ${(error as Error).message}`);
  }
}

/** A field of untrusted JSON. */
export function field(json: unknown, name: string): unknown {
  return (json as Record<string, unknown> | null | undefined)?.[name];
}

export function tagged(name: string, ...value: Uint8Array[]): string {
  return bytesToHex(sha256(concatBytes(string.encode(`tidemark/v1/${name}`), ...value)));
}

/** What is signed. `scope` is the hash of the genesis, or of an era. */
export function message(name: string, scope: string, value: Uint8Array): Uint8Array {
  return concatBytes(P.string(u8).encode(`tidemark/v1/${name}`), hexToBytes(scope), value);
}

/** It begins with zeros, so that it can be told from a genesis's. */
export function summaryHash(encoding: Uint8Array): string {
  return `00000000${tagged("summary", encoding).slice(8)}`;
}

export function batchHash(value: T.BatchHeader): string {
  return tagged("batch-header", header.encode(value));
}
