// Ed25519 by the rules of ZIP-215, as validators check it. The library's own `verify` gives the same verdicts,
// but cannot use the fact that the same few keys sign everything: see journal/typescript.md.

import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToNumberLE } from "@noble/curves/utils.js";
import { sha512 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes, hexToBytes } from "@noble/hashes/utils.js";

const { Point } = ed25519;
/** A key's table of multiples costs as much as several checks, so a page that reads one result makes none. */
export const CHECKS_BEFORE_TABLE = 8;
const TABLE_BITS = 4;
/** Enough for two of the largest committees, and for the signatures on their last few parcels. */
const [MOST_KEYS, MOST_VERDICTS] = [200, 1000];

const keys = new Map<string, { point: typeof Point.BASE; checks: number }>();
const verdicts = new Map<string, boolean>();

function remembered<V>(memory: Map<string, V>, most: number, name: string, make: () => V): V {
  const value = memory.get(name) ?? make();
  if (memory.size > most) memory.clear();
  memory.set(name, value);
  return value;
}

export function isSigned(key: string, message: Uint8Array, signature: string): boolean {
  const name = `${key} ${signature} ${bytesToHex(message)}`;
  return remembered(verdicts, MOST_VERDICTS, name, () => holds(key, message, signature));
}

/** Whether 8·s·B = 8·R + 8·k·A. */
export function holds(key: string, message: Uint8Array, signature: string): boolean {
  const [r, s] = [hexToBytes(signature.slice(0, 64)), bytesToNumberLE(hexToBytes(signature.slice(64)))];
  const k = Point.Fn.create(bytesToNumberLE(sha512(concatBytes(r, hexToBytes(key), message))));
  try {
    const signer = remembered(keys, MOST_KEYS, key, () => ({ point: Point.fromHex(key, true), checks: 0 }));
    if (signer.checks++ === CHECKS_BEFORE_TABLE) signer.point.precompute(TABLE_BITS);
    const right = Point.fromBytes(r, true).add(signer.point.multiplyUnsafe(k));
    return Point.BASE.multiplyUnsafe(s).subtract(right).isSmallOrder();
  } catch {
    // A point is not on the curve, or s is not below the group's order.
    return false;
  }
}
