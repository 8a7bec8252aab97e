// Parses a server's JSON, unless its shape alone would cost far more than any honest reply of its length.

import { ensure, TidemarkError } from "./errors.js";

/** The deepest reply of ours, a fate, nests 9 lists and objects. */
const MOST_DEPTH = 32;
/** A list or an object takes many times its length in memory. A long reply of ours has at least twice this for each. */
const BYTES_A_RECORD = 16;

export function parseJson(text: string): unknown {
  checkShape(text);
  try {
    // An amendment's `expires` may be too large for a number, which would round it.
    return JSON.parse(text.replace(/"expires":\s*(\d{16,20})\b/g, '"expires":"$1"'));
  } catch {
    throw new TidemarkError("invalid", "The reply is not JSON.");
  }
}

function checkShape(text: string): void {
  let [depth, room, isQuoted] = [0, 10_000 + text.length / BYTES_A_RECORD, false];
  for (let at = 0; at < text.length; at++) {
    const it = text[at];
    if (it === '"') isQuoted = !isQuoted;
    else if (isQuoted) at += it === "\\" ? 1 : 0;
    else if (it === "]" || it === "}") depth--;
    else if (it === "[" || it === "{") {
      ensure(++depth <= MOST_DEPTH && --room >= 0, "The reply has too many lists and objects.");
    }
  }
}
