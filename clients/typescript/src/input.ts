// Checks what callers pass in. No message repeats a key or a URL, since either may hold a secret.

import { bytesToHex, hexToBytes, isBytes } from "@noble/hashes/utils.js";
import { base32nopad, base58 } from "@scure/base";
import { ensureInput } from "./errors.js";

/** A hash's hex, from hex with or without `0x`, 32 bytes, or an IPFS identifier (`Qm…`, `bafybei…`, `bafkrei…`). */
export function parseHash(hash: string | Uint8Array, what = "The hash"): string {
  const text = isBytes(hash) ? bytesToHex(hash) : String(hash).trim();
  const hex = /^(?:0x)?([0-9a-f]{64})$/i.exec(text) ?? /^(?:0155|0170)?1220(.{64})$/.exec(identifierAsHex(text));
  ensureInput(hex?.[1], `${what} is malformed: give 32 bytes, 64 hex digits or an IPFS identifier of a SHA-256 hash.`);
  return hex[1].toLowerCase();
}

function identifierAsHex(text: string): string {
  if (/^Qm[1-9A-HJ-NP-Za-km-z]{44}$/.test(text)) return bytesToHex(base58.decode(text));
  // The last character has two spare bits, which must be zero.
  return /^b[a-z2-7]{57}[aeimquy4]$/.test(text) ? bytesToHex(base32nopad.decode(text.slice(1).toUpperCase())) : "";
}

export function parseSecretKey(key: string | Uint8Array): Uint8Array {
  if (isBytes(key) && key.length === 32) return Uint8Array.from(key);
  const seed = /^(?:tidemark-secret-)?([0-9a-f]{64})$/i.exec(textOf(key))?.[1];
  ensureInput(seed, "That is not a secret key: give the content of a file from `tidemark keygen`, or a 32-byte seed.");
  return hexToBytes(seed);
}

/** A file's content, without a byte order mark or the space around it. */
export function textOf(file: string | Uint8Array): string {
  const text = isBytes(file) ? new TextDecoder().decode(file) : String(file);
  ensureInput(!text.includes("\0"), "The file seems to be UTF-16 or binary: save it as UTF-8.");
  return text.trim();
}

export function checkEpoch(epoch: number): void {
  ensureInput(
    Number.isSafeInteger(epoch) && epoch >= 0,
    `An epoch is a whole number from 0, not the ${typeof epoch} ${epoch}.`,
  );
}

/** The other clients take a first epoch bare, or by another name. Here it would be ignored without a word. */
export function checkFirstEpoch(options: { from?: number }): void {
  ensureInput(
    Object(options) === options && (options.from !== undefined || !("epoch" in options || "since" in options)),
    "Give the first epoch as in `{ from: 3 }`.",
  );
}

/** A server's URL in one spelling, or nothing if `fetch` could not use it. */
export function baseUrl(text: string): string | undefined {
  const url = URL.canParse(text) ? new URL(text) : undefined;
  const isPlain = url && /^https?:$/.test(url.protocol) && url.href === url.origin + url.pathname;
  return isPlain ? url.href.replace(/\/$/, "") : undefined;
}

export function parseUrl(text: string, whose: string): string {
  const url = baseUrl(text);
  ensureInput(url, `${whose} needs a URL that starts with http:// or https://, and has no password or query.`);
  return url;
}
