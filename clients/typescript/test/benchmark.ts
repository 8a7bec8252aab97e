// The processor time of each feature, for a small network and for the rated one: `npm run benchmark`.

import { bytesToHex, randomBytes } from "@noble/hashes/utils.js";
import { Network } from "../src/index.js";
import { sign } from "../src/submitter.js";
import { charter, HASH, History, onePage, SEED } from "./forge.js";

const ROUNDS = 41;
const times = <V>(length: number, make: (at: number) => V): V[] => Array.from({ length }, (_, at) => make(at));

/** Each input is new, and is parsed from its text within the time. */
function measure(name: string, inputs: unknown[], use: (json: unknown) => unknown): void {
  const spent = inputs.map((input) => {
    const [text, before] = [JSON.stringify(input), process.cpuUsage()];
    use(JSON.parse(text));
    const { user, system } = process.cpuUsage(before);
    return (user + system) / 1000;
  });
  const sorted = spent.toSorted((a, b) => a - b);
  const columns = [spent[0], sorted[spent.length >> 1], sorted.at(-1)].map((ms) => ms.toFixed(1).padStart(8));
  console.log(name.padEnd(24), `${JSON.stringify(inputs[0]).length}`.padStart(8), ...columns);
}

for (const [size, submitters, projects] of [
  [4, 40, 16],
  [25, 40_000, 2000],
]) {
  console.log(
    `\n${size} validators, ${submitters} submitters, ${projects} projects: bytes; first, median and worst ms`,
  );
  const genesis = {
    ...charter({ size }),
    projects,
    submitters: times(submitters, () => bytesToHex(randomBytes(32))),
    described: times(projects, (project) => ({ project, name: `project-${project}`, access: "open" })),
    assignments: times(submitters, (at) => [0, 1, 2].map((it) => (at + it) % projects)),
  };
  const [history, network] = [new History(genesis), new Network(genesis)];
  const results = times(projects, (project) => ({ project, hash: HASH, backers: 60, submitters: 60 }));
  const batchOf = (count: number) => history.add(results.slice(0, count)).batches.at(-1);
  const [full, paged] = [projects, 16].map((count) => times(ROUNDS, () => batchOf(count)));
  const claims = times(ROUNDS + 1, (epoch) => ({ project: 1, epoch, submitter: 0, hash: HASH }));
  const receipts = claims.map((claim) => history.receipt(sign(network, claim, SEED)));
  const fates = times(ROUNDS, () => batchOf(16)).map((it) => ({
    batch: it.batch,
    entries: onePage(it.entries),
    results: onePage(it.results),
  }));

  measure("genesis", Array(7).fill(genesis), (it) => new Network(it));
  measure(
    "result",
    paged.map((it) => ({ batch: it.batch, proof: onePage(it.results) })),
    (it) => network.verifyResult(1, it),
  );
  measure(
    "batch",
    full.map(({ batch, results }) => ({ batch, results })),
    (it) => network.verifyBatch(it),
  );
  measure("fate", fates, (it) => network.verifyFate(it.entries[0].items[0].claim, [it]));
  measure("signing", claims, (it) => sign(network, it, SEED));
  measure("receipt", receipts.slice(1), (it) => network.verifyReceipt(it));
  measure("receipts of one parcel", Array(ROUNDS).fill(receipts[0]), (it) => network.verifyReceipt(it));
}
