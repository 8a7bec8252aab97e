// Turns the JSON of Tidemark's API into the arguments of the contract's functions.

import { bls12_381 } from "@noble/curves/bls12-381";

const u8 = (number) => number.toString(16).padStart(2, "0");
const u32 = (number) => [0, 8, 16, 24].map((shift) => u8((number >>> shift) & 0xff)).join("");

/** The constructor's arguments, from the genesis hash and the contents of `genesis.json`. */
export function constructorArguments(genesisHash, { coin }) {
  const { x, y } = bls12_381.G2.ProjectivePoint.fromHex(coin.slice(2 * 6, 2 * (6 + 96))).toAffine();
  const key = [x.c0, x.c1, y.c0, y.c1].map((element) => element.toString(16).padStart(128, "0"));
  return [`0x${genesisHash}`, `0x${key.join("")}`];
}

/** The arguments of `post`, from an attestation. */
export function postArguments({ statement: { epoch, batch, results, successor }, key, signature }) {
  const statement = {
    epoch: BigInt(epoch),
    batch: `0x${batch}`,
    resultCount: results.count,
    resultRoot: `0x${results.root}`,
    nextEpoch: BigInt(successor?.first_epoch ?? 0),
    nextKey: `0x${successor?.key ?? ""}`,
  };
  return [statement, `0x${key}`, `0x${signature}`];
}

/** The `proof` that `result` takes, from a batch's hash, its header's `results`, and the `proof` of a project's result. */
export function packProof(batch, results, pages) {
  const item = ({ project, hash, backers, submitters }) =>
    u32(project) + (hash ? `01${hash}` : "00") + u32(backers) + u32(submitters);
  const leaves = pages.map(({ items }) => u32(items.length) + items.map(item).join(""));
  const head = batch + u32(results.count) + u32(pages[0]?.index ?? 0) + u8(pages.length);
  return `0x${head}${leaves.join("")}${siblings(pages, Math.ceil(results.count / 16)).join("")}`;
}

/** Merges the paths of up to two neighbouring pages, in a tree of `width` pages. */
function siblings(pages, width) {
  const [left = [], right] = pages.map(({ path }) => [...path]);
  if (!right) return left;
  const merged = [];
  for (let { index } = pages[0]; index % 2 === 1; index >>= 1, width = Math.ceil(width / 2)) {
    merged.push(left.shift());
    if (index + 2 < width) merged.push(right.shift());
  }
  // Here the two are each other's siblings.
  return [...merged, ...left.slice(1)];
}
