import { ed25519 } from "@noble/curves/ed25519.js";
import { hexToBytes } from "@noble/hashes/utils.js";

/** Checks a signature by the rules of ZIP-215, as validators do. */
export function isSigned(key: string, message: Uint8Array, signature: string): boolean {
  return ed25519.verify(hexToBytes(signature), message, hexToBytes(key), { zip215: true });
}
