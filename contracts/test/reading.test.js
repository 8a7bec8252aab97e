// What a contract can read from a posted batch. Only odd projects have results in these batches.

import assert from "node:assert/strict";
import { test } from "node:test";
import { packProof } from "../calls.js";
import { expected, NO_HASH, Outcome, reverts, startChain, writtenByRust } from "./chain.js";

const { small, large } = writtenByRust("contract-cases.json");
const chain = await startChain();
const pack = ({ statement }, pages) => packProof(statement.batch, statement.results, pages);

async function posted({ genesis, attestation, reads }) {
  const contract = await chain.found(genesis);
  await contract.post(attestation);
  const { epoch } = attestation.statement;
  return {
    contract,
    epoch,
    proofOf: (project) => pack(attestation, reads.find(({ result }) => result.project === project).proof),
    read: (project, proof, leastBackers = 1) => contract.read("result", epoch, project, leastBackers, proof),
  };
}

for (const batch of small) {
  test(`every result and absence among ${batch.attestation.statement.results.count} reads as in Rust`, async () => {
    const { read, proofOf } = await posted(batch);
    for (const { result } of batch.reads) {
      assert.deepEqual(await read(result.project, proofOf(result.project)), expected(result));
    }
  });
}

const hundred = small.at(-1);

test("a hash with too few backers for the reader is withheld", async () => {
  const { read, proofOf } = await posted(hundred);
  const agreed = expected(hundred.reads[3].result);
  assert.deepEqual(await read(3, proofOf(3), 50), { ...agreed, outcome: Outcome.Agreed });
  assert.deepEqual(await read(3, proofOf(3), 51), { ...agreed, outcome: Outcome.TooFewBackers, hash: NO_HASH });
  assert.equal((await read(7, proofOf(7), 0)).outcome, Outcome.NoConsensus);
});

test("no choice of other pages proves a listed project absent", async () => {
  const { read, proofOf } = await posted(hundred);
  // Project 97 is the first on page 3. The other proofs have the pages 0, 1 and 2, 2, 4, 4 and 5, and 6.
  for (const other of [0, 64, 95, 129, 160, 200]) await reverts(read(97, proofOf(other)), "WrongPages");
  const page = (index) => hundred.reads[32 * index + 1].proof[0];
  for (const pages of [[], [page(2), page(4)], [page(4), page(2)], [page(2), page(2)], [{ ...page(4), index: 0 }]]) {
    await reverts(read(97, pack(hundred.attestation, pages)), "BadProof");
  }
});

test("a proof that is changed in any byte, cut short or lengthened is refused", async () => {
  const { read, proofOf } = await posted(small.find((it) => it.attestation.statement.results.count === 17));
  const proof = proofOf(33);
  for (let end = 2; end < proof.length; end += 2) {
    const changed = proof.slice(0, end + 1) + (Number.parseInt(proof[end + 1], 16) ^ 1).toString(16);
    await reverts(read(33, changed + proof.slice(end + 2)), "BadProof");
    await reverts(read(33, proof.slice(0, end)), "BadProof");
  }
  await reverts(read(33, proof + "00".repeat(32)), "BadProof");
});

test("nothing is read from an epoch that is not posted, or with another batch's proof", async () => {
  const { contract, epoch, read, proofOf } = await posted(hundred);
  await reverts(contract.read("result", epoch + 1, 1, 1, proofOf(1)), "NotPosted");
  for (const { attestation, reads } of small.slice(0, 2)) {
    await reverts(read(1, pack(attestation, reads[1].proof)), "BadProof");
  }
});

test("the example keeps only a newer hash with enough backers", async () => {
  const { contract, epoch, proofOf } = await posted(hundred);
  const reader = (project) => chain.deploy("LatestSnapshot", [contract.address, project, 55]);
  for (const project of [2, 3, 7]) {
    await reverts((await reader(project)).send("update", epoch, proofOf(project)), "NotAgreed");
  }
  const example = await reader(1);
  await example.send("update", epoch, proofOf(1));
  assert.equal(await example.read("hash"), `0x${hundred.reads[1].result.hash}`);
  await reverts(example.send("update", epoch, proofOf(1)), "NotNewer");
});

test("the example does not go back after a hash of all zeros, even in epoch 0", async () => {
  // This code answers every call with four words: the outcome `Agreed`, and zeros.
  const address = `0x${"77".repeat(20)}`;
  await chain.client.setCode({ address, bytecode: "0x60035f5260805ff3" });
  const example = await chain.deploy("LatestSnapshot", [address, 1, 1]);
  await example.send("update", 0, "0x");
  await reverts(example.send("update", 0, "0x"), "NotNewer");
  await example.send("update", 3, "0x");
  await reverts(example.send("update", 2, "0x"), "NotNewer");
  assert.deepEqual([await example.read("hash"), await example.read("epoch")], [NO_HASH, 3n]);
});

for (const batch of large) {
  const { count } = batch.attestation.statement.results;
  // With the most projects that a network can have, two pages and their paths are too many bytes.
  const mostPages = count <= 20_000 ? 2 : 1;
  test(`a whole transaction with up to ${mostPages} of the pages reads a project among ${count} in 100,000 gas`, async (context) => {
    const { contract, epoch, read, proofOf } = await posted(batch);
    for (const { result, proof: pages } of batch.reads) {
      const proof = proofOf(result.project);
      assert.deepEqual(await read(result.project, proof), expected(result));
      const { gas } = await contract.send("result", epoch, result.project, 1, proof);
      context.diagnostic(`${result.hash ? "result" : "absence"} on ${pages.length} of the pages: ${gas} gas`);
      assert.ok(gas <= (pages.length <= mostPages ? 100_000 : 120_000));
    }
  });
}
