// Outcomes from statements, which servers forge and withhold.

import { bls12_381 as bls } from "@noble/curves/bls12-381.js";
import { expect, test } from "vitest";
import * as F from "../src/formats.js";
import { Client } from "../src/index.js";
import { rootOf } from "../src/merkle.js";
import { charter, HASH, History, OTHER } from "./forge.js";
import { down, type Handler, refusing, serveAll, telling, urls } from "./servers.js";

const { shortSignatures: scheme } = bls;
const SECRET = new Uint8Array(32).fill(7);
const genesis = { ...charter({ now: 3 }), coin: `${"00".repeat(6)}${scheme.getPublicKey(SECRET).toHex()}` };
const history = new History(genesis).agree(HASH, HASH, HASH);
const claim = { project: 1, epoch: 1, submitter: 0, hash: HASH };

/** A tree of one leaf, with these rows. */
function proof(epoch: number, rows: object[], secret = SECRET) {
  const leaf = { first: 0, last: 0, rows };
  const leaves = { count: 1, root: rootOf([F.leaf.encode(leaf)]) };
  const statement = { epoch, batch: history.batches[epoch].hash, voters: 1, leaves };
  const message = F.message("outcomes", history.network.hash, F.outcomeStatement.encode(statement));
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
