// Parses a server's JSON, unless its shape alone would cost far more than any honest reply of its length.

import { ensure, TidemarkError } from "./errors.js";

/** The deepest reply of ours, a fate, nests 9 lists and objects. */
const MOST_DEPTH = 32;
/** A list, an object or a listed text takes many times its length in memory. A long reply of ours has at least twice this for each. */
const BYTES_A_RECORD = 16;
/** Each new name of a field is costly too. Our replies have under a hundred between them. */
const MOST_NAMES = 1000;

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
  const [names, open] = [new Set<string>(), [] as string[]];
  let [room, from, to] = [10_000 + text.length / BYTES_A_RECORD, 0, 0];
  for (let at = 0; at < text.length; at++) {
    const it = text[at];
    if (it === '"') {
      for (from = ++at; at < text.length && text[at] !== '"'; at++) if (text[at] === "\\") at++;
      to = at;
      if (open.at(-1) === "[") ensure(--room >= 0, "The reply has too many texts.");
    } else if (it === ":") {
      ensure(names.add(text.slice(from, to)).size <= MOST_NAMES, "The reply has too many kinds of field.");
      from = to;
    } else if (it === "]" || it === "}") open.pop();
    else if (it === "[" || it === "{") {
      ensure(open.push(it) <= MOST_DEPTH && --room >= 0, "The reply has too many lists and objects.");
    }
  }
}
