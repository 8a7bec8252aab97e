// Merkle trees over sorted lists, in which an item can be proved present or absent.

import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import { ensure } from "./errors.js";
import { type Format, list } from "./formats.js";
import type { Commitment, Page } from "./types.js";

const PAGE = 16;

const leaf = (value: Uint8Array): string => bytesToHex(sha256(concatBytes(Uint8Array.of(0), value)));
const node = (left: string, right: string): string => bytesToHex(sha256(hexToBytes(`01${left}${right}`)));

function chunks<V>(items: V[], size: number): V[][] {
  return Array.from({ length: Math.ceil(items.length / size) }, (_, at) => items.slice(at * size, (at + 1) * size));
}

export function rootOf(values: Uint8Array[]): string {
  let level = values.map(leaf);
  while (level.length > 1) level = chunks(level, 2).map((pair) => pair.reduce(node));
  return level[0] ?? "00".repeat(32);
}

/** The root of a list whose leaves are its pages. */
export function pagedRoot<V>(item: Format<V>, items: V[]): string {
  return rootOf(chunks(items, PAGE).map((page) => list(item).encode(page)));
}

/** Whether `path` shows that `value` is leaf `index` of a tree. */
export function proves(path: string[], value: Uint8Array, index: number, tree: Commitment): boolean {
  return provesAll(path, [{ index, value }], tree);
}

/** The same for several leaves, in order. `siblings` has the hashes that they lack, level by level. */
export function provesAll(
  siblings: string[],
  leaves: { index: number; value: Uint8Array }[],
  { count, root }: Commitment,
): boolean {
  if (!leaves.every(({ index }, at) => index < (leaves[at + 1]?.index ?? count))) return false;
  let [known, used] = [new Map(leaves.map(({ index, value }) => [index, leaf(value)])), 0];
  for (; count > 1; count = Math.ceil(count / 2)) {
    const parents = new Map<number, string>();
    for (const [index, hash] of known) {
      const [parent, isOdd] = [Math.floor(index / 2), index % 2 === 1];
      if (parents.has(parent)) continue;
      if (!isOdd && index + 1 === count) parents.set(parent, hash);
      else {
        const sibling = (!isOdd && known.get(index + 1)) || siblings[used++];
        if (!sibling) return false;
        parents.set(parent, isOdd ? node(sibling, hash) : node(hash, sibling));
      }
    }
    known = parents;
  }
  return used === siblings.length && known.get(0) === root;
}

/** The item for which `compare` gives 0, or nothing if the proof shows that the list has none. */
export function lookUp<V>(
  item: Format<V>,
  proof: Page<V>[],
  whole: Commitment,
  compare: (it: V) => number,
): V | undefined {
  const tree = { count: Math.ceil(whole.count / PAGE), root: whole.root };
  const isProved = (page: Page<V>) => proves(page.path, list(item).encode(page.items), page.index, tree);
  ensure(proof.every(isProved), "A page of the proof is not in the batch.");
  const items = proof.flatMap((page) => page.items);
  const found = items.find((it) => compare(it) === 0);
  if (found || tree.count === 0) return found;
  const isUnbroken = proof.slice(1).every((page, before) => page.index - 1 === proof[before]?.index);
  const reachesBelow = proof[0]?.index === 0 || items.some((it) => compare(it) < 0);
  const reachesAbove = proof.at(-1)?.index === tree.count - 1 || items.some((it) => compare(it) > 0);
  ensure(isUnbroken && reachesBelow && reachesAbove, "The proof leaves out a page that could hold the answer.");
  return undefined;
}
