// Outcomes from statements, which servers forge and withhold.

import { bls12_381 as bls } from "@noble/curves/bls12-381.js";
import { expect, test } from "vitest";
import * as F from "../src/formats.js";
import { Client } from "../src/index.js";
import { rootOf } from "../src/merkle.js";
import { charter, HASH, History, OTHER, SEED } from "./forge.js";
import { down, type Handler, refusing, serveAll, telling, urls } from "./servers.js";

const { shortSignatures: scheme } = bls;
const SECRET = new Uint8Array(32).fill(7);
const genesis = { ...charter({ now: 3 }), coin: `${"00".repeat(6)}${scheme.getPublicKey(SECRET).toHex()}` };
const history = new History(genesis).agree(HASH, HASH, HASH);
const claim = { project: 1, epoch: 1, submitter: 0, hash: HASH };

/** A tree of one leaf, with these rows. */
function proof(epoch: number, rows: object[], secret = SECRET, { batches, network } = history) {
  const leaf = { first: 0, last: 0, rows };
  const leaves = { count: 1, root: rootOf([F.leaf.encode(leaf)]) };
  const statement = { epoch, batch: batches[epoch].hash, voters: 1, leaves };
  const message = F.message("outcomes", network.hash, F.outcomeStatement.encode(statement));
  const signature = scheme.sign(scheme.hash(message, "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"), secret).toHex();
  return { statement: { statement, signature }, leaves: [{ index: 0, leaf }], siblings: [] };
}

const stating =
  (answer: Handler): Handler =>
  (request, response) =>
    (request.path === "statement" ? answer : telling(history))(request, response);
const giving = (make: (epoch: number) => object) =>
  stating(({ body }, response) => response.end(JSON.stringify(make(body.epoch))));

test("timely and late votes need one statement each, and no other proof, although a validator is down", async () => {
  const late = { ...claim, hash: OTHER };
  const honest = giving((epoch) =>
    proof(epoch, [epoch === 1 ? { ...claim, fate: "backed" } : { ...late, fate: "late" }]),
  );
  const servers = await serveAll(down, honest, honest, honest);
  expect(await new Client({ genesis, validators: urls(servers) }).outcomes([late, claim])).toEqual(["late", "backed"]);
  const paths = servers.slice(1).flatMap((it) => it.asked.map(({ path }) => path));
  expect(paths.filter((it) => !it.startsWith("handovers"))).toEqual(["statement", "statement"]);
});

test.each([
  ["has no statement", stating(refusing("no_statement"))],
  ["lacks the route", stating(refusing("not_found"))],
  ["forges the signature", giving((it) => proof(it, [{ ...claim, fate: "late" }], new Uint8Array(32).fill(8)))],
  ["gives another epoch's statement", giving(() => proof(2, [{ ...claim, fate: "late" }]))],
  ["changes a row", giving((it) => ({ ...proof(it, []), leaves: proof(it, [{ ...claim, fate: "outvoted" }]).leaves }))],
])("if a server %s, the longer proofs give the fate", async (_, server) => {
  const client = new Client({ genesis, validators: urls(await serveAll(...Array(4).fill(server))) });
  expect(await client.outcomes([claim])).toEqual(["backed"]);
});

test.each([
  ["its own statement settles", proof(2, []), 2],
  ["another batch's statement does not settle", proof(1, []), 1],
  ["a forged statement does not settle", proof(2, [], new Uint8Array(32).fill(8)), 1],
])("without an attestation, %s the latest batch", async (_, { statement: stated }, latest) => {
  const stopped = Object.assign(new History(genesis).agree(HASH, HASH, HASH), { hasStopped: true });
  const server: Handler = (request, response) =>
    request.path.startsWith("batches/2/settlement")
      ? response.end(JSON.stringify({ stated }))
      : telling(stopped)(request, response);
  const client = new Client({ genesis, validators: urls(await serveAll(...Array(4).fill(server))) });
  expect((await client.batch()).epoch).toBe(latest);
});

/** A client that has voted among 100,000, just before the cutoff, at a validator that then does this with outcomes. */
async function memberWhoseValidator(withholds: Handler) {
  const submitters = [...genesis.submitters, ...Array(100_000).fill(HASH)];
  const crowded = { ...genesis, submitters, epoch_ms: 60_000, start_ms: Date.now() - 2 * 60_000 + 3000 };
  const told = new History(crowded).agree(HASH, HASH);
  const stated = (epoch: number) => proof(epoch, [{ ...claim, fate: "backed" }], SECRET, told);
  const state = { own: -1, servesVotes: true };
  const validator =
    (at: number): Handler =>
    (request, response) => {
      const isVote = request.path.startsWith("submission?");
      if (isVote && state.own < 0) state.own = at;
      if (at === state.own && !isVote) return withholds(request, response);
      if (at === state.own && !state.servesVotes) return;
      if (request.path === "statement") return response.end(JSON.stringify(stated(request.body.epoch)));
      telling(told)(request, response);
    };
  const [log, ...servers] = await serveAll(telling(told), ...[0, 1, 2, 3].map(validator));
  const client = new Client({ genesis: crowded, validators: urls(servers), anchor: log.url });
  const submitter = client.submitter(SEED);
  const vote = (epoch: number) => submitter.submit({ project: 1, hash: HASH, time: new Date(cutoffMs(epoch) - 1) });
  const cutoffMs = (epoch: number) => told.network.cutoffMs(epoch);
  await vote(1);
  // A new client asks the log once.
  await client.batch(0);
  const all = [log, ...servers];
  for (const server of all) server.asked.length = 0;
  const others = () => all.filter((it) => it !== servers[state.own] && it.asked.length > 0);
  return { client, vote, state, others, log, lateMs: () => Date.now() - cutoffMs(1) };
}

test.each([
  ["hangs", () => {}],
  ["is recovering", refusing("recovering", { retry_after_ms: 1000 })],
  ["sends clients to longer proofs, and has none", refusing("no_statement")],
])("in a crowd, an outcome follows the next vote if its validator %s", async (_, withholds) => {
  const { client, vote, state, others, log, lateMs } = await memberWhoseValidator(withholds);
  const fates = client.outcomes([claim]);
  await expect.poll(lateMs).toBeGreaterThan(6000);
  expect(others()).toEqual([]);
  state.servesVotes = false;
  await vote(2);
  expect(await fates).toEqual(["backed"]);
  expect(others()).toHaveLength(1);
  expect(log.asked).toEqual([]);
});

test("in a crowd, a liar that gives receipts and no outcomes costs one more connection", async () => {
  const { client, others, lateMs } = await memberWhoseValidator(() => {});
  expect(await client.outcomes([claim])).toEqual(["backed"]);
  expect(lateMs()).toBeGreaterThan(12_000);
  expect(others().filter((it) => it.asked.some(({ path }) => path === "statement"))).toHaveLength(1);
});

test("in a crowd, an old outcome is reported only after the anchor log has been asked", async () => {
  const { client, vote, state, log, lateMs } = await memberWhoseValidator(() => {});
  state.own = 4;
  await expect.poll(lateMs).toBeGreaterThan(21_000);
  await vote(2);
  expect(log.asked).toEqual([]);
  expect(await client.outcomes([claim])).toEqual(["backed"]);
  expect(log.asked).toHaveLength(1);
});

test("a statement says nothing of a later epoch's vote, since its key may have been retired by then", () => {
  const stated = proof(0, [{ project: 1, epoch: 1, hash: HASH, fate: "backed" }]);
  expect(() => history.network.verifyOutcomes([claim], stated)).toThrow("an epoch before");
});
