// Parses a server's JSON, unless its shape alone would cost far more than any honest reply of its length.

import { ensure, TidemarkError } from "./errors.js";

/** The deepest reply of ours, a fate, nests 9 lists and objects. */
const MOST_DEPTH = 32;
/** A list, an object, a fraction or a listed text takes many times its length in memory. A reply must have this for each. */
const BYTES_A_RECORD = 16;
/** Likewise for each further item or field. Our only long lists of small numbers come with as many long keys. */
const BYTES_AN_ITEM = 3;
/** The engine makes a whole list for a field whose name is a number. Only a validator could be named so. */
const BYTES_A_NUMBERED_FIELD = 512;
/** Each new sequence of names with which an object begins is costly too. Our replies have a few hundred at most. */
const MOST_LAYOUTS = 2000;

/** A sequence of names, which maps each name that has followed it to the longer sequence. */
type Layout = Map<string, Layout>;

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
  const empty: Layout = new Map();
  /** For each open object its layout so far, and for each open list `null`. */
  const open: (Layout | null)[] = [];
  let [room, layouts, from, to] = [10_000 * BYTES_A_RECORD + text.length, 0, 0, 0];
  const spend = (bytes: number, complaint: string) => {
    room -= bytes;
    ensure(room >= 0, complaint);
  };
  const addField = (name: string) => {
    const layout = open.pop() ?? empty;
    if (!layout.has(name)) {
      ensure(++layouts <= MOST_LAYOUTS, "The reply has too many kinds of field.");
      layout.set(name, new Map());
    }
    if (!/^[a-z]/.test(name)) spend(BYTES_A_NUMBERED_FIELD, "The reply has too many numbered fields.");
    open.push(layout.get(name) ?? empty);
  };
  for (let at = 0; at < text.length; at++) {
    const it = text[at];
    if (it === '"') {
      for (from = ++at; at < text.length && text[at] !== '"'; at++) if (text[at] === "\\") at++;
      to = at;
      if (open.at(-1) === null) spend(BYTES_A_RECORD, "The reply has too many texts.");
    } else if (it === ":") {
      addField(text.slice(from, to));
      from = to;
    } else if (it === ",") room -= BYTES_AN_ITEM;
    else if (it === "-" || it === ".") spend(BYTES_A_RECORD, "The reply has too many items.");
    else if (it === "]" || it === "}") open.pop();
    else if (it === "[" || it === "{") {
      const depth = open.push(it === "{" ? empty : null);
      spend(depth > MOST_DEPTH ? Infinity : BYTES_A_RECORD, "The reply has too many lists and objects.");
    }
  }
  ensure(room >= 0, "The reply has too many items.");
}
