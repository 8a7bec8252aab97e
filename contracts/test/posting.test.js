// Which batches the contract takes. `crates/types/tests/vectors/contract.rs` describes the history.

import assert from "node:assert/strict";
import { test } from "node:test";
import { keccak256 } from "viem";
import { constructorArguments } from "../calls.js";
import { expectedToFail, reverts, startChain, writtenByRust } from "./chain.js";

const { history, committees } = writtenByRust("contract-cases.json");
const { genesis, batches } = history;
const [chain, oldChain] = await Promise.all([startChain(), startChain("cancun")]);
const OTHER = "ab".repeat(32);

async function having(...epochs) {
  const contract = await chain.found(genesis);
  for (const epoch of epochs) await contract.post(batches[epoch]);
  return contract;
}

const saying = (attestation, change) => ({ ...attestation, statement: { ...attestation.statement, ...change } });

test("a batch is taken by itself, in any order", async () => {
  const contract = await having(7, 0);
  const { events } = await contract.post(batches[3]);
  assert.deepEqual(events, [{ Posted: { epoch: 3n, batch: `0x${batches[3].statement.batch}` } }]);
  const posted = await Promise.all([0, 1, 3, 7, 8].map((epoch) => contract.read("isPosted", epoch)));
  assert.deepEqual(posted, [true, false, true, true, false]);
});

test("a key counts only once the handover to it is posted", async () => {
  const contract = await having();
  await reverts(contract.post(batches[13]), "UnknownKey");
  await reverts(contract.post(batches[30]), "UnknownKey");
  const { events } = await contract.post(batches[10]);
  assert.deepEqual(events[1], { HandedOver: { firstEpoch: 13n, keyHash: keccak256(`0x${batches[13].key}`) } });
  await contract.post(batches[13]);
  await reverts(contract.post(batches[33]), "UnknownKey");
});

test("a rescue and a handover that keeps the key need no transaction, and old epochs stay open", async () => {
  const epochs = [10, 25, 31, 30, 35, 33, 32, 20, 13, 12, 0];
  const contract = await having(...epochs);
  for (const epoch of epochs) assert.ok(await contract.read("isPosted", epoch));
});

test("a key signs for no epoch outside its term", async () => {
  const contract = await having(10);
  await reverts(contract.post(history.too_late), "WrongEra");
  await reverts(contract.post(history.too_soon), "WrongEra");
});

test("a replay changes nothing, the first hash for an epoch stands, and a key hands over once", async () => {
  const contract = await having(10);
  await reverts(contract.post(batches[10]), "AlreadyPosted");
  await reverts(contract.post(history.rival), "EpochTaken");
  await reverts(contract.post(history.later_rival), "AlreadyHandedOver");
});

// An open bug: journal/what-cannot-be-known.md
test(
  "retired shares cannot name another successor before their handover is posted",
  expectedToFail(/Missing expected rejection/, async () => {
    const contract = await having(9);
    await assert.rejects(contract.post(history.later_rival));
  }),
);

// An open bug: journal/bugs/handovers/retired-shares-sign-for-the-contract.md
test(
  "retired shares cannot forge an unposted epoch after their handover is posted",
  expectedToFail(/Missing expected rejection/, async () => {
    assert.notEqual(history.forged.statement.batch, batches[history.forged.statement.epoch].statement.batch);
    const contract = await having(10, 13);
    await assert.rejects(contract.post(history.forged));
  }),
);

test("the signature covers every field, so a handover can be neither added, changed nor left out", async () => {
  const contract = await having();
  const { successor, results } = batches[10].statement;
  for (const change of [
    { epoch: 9 },
    { batch: OTHER },
    { results: { ...results, count: 1 } },
    { results: { ...results, root: OTHER } },
    { successor: null },
    { successor: { ...successor, first_epoch: 2 ** 32 + 13 } },
    { successor: { ...successor, key: batches[33].key } },
  ]) {
    await reverts(contract.post(saying(batches[10], change)), "BadSignature");
  }
  await reverts(contract.post(saying(batches[9], { successor })), "BadSignature");
  for (const change of [{ key: "" }, { key: `${successor.key}00` }, { first_epoch: 9 }]) {
    await reverts(contract.post(saying(batches[9], { successor: { ...successor, ...change } })), "BadHandover");
  }
});

test("a signature that is another's, zero, off the curve, outside the group or cut short is refused", async () => {
  const contract = await having();
  const { signature: genuine } = batches[1];
  const ofOrderThree = `${"00".repeat(127)}02`;
  const offTheCurve = genuine.slice(0, 128) + batches[2].signature.slice(128);
  const sized = ["", genuine.slice(2), `${genuine}00`];
  for (const signature of [batches[2].signature, "00".repeat(128), offTheCurve, ofOrderThree, ...sized]) {
    await reverts(contract.post({ ...batches[1], signature }), "BadSignature");
  }
});

test("another network's batch is refused, even under the same key", async () => {
  const contract = await chain.found({ ...genesis, hash: OTHER });
  await reverts(contract.post(batches[1]), "BadSignature");
});

test("it cannot be deployed with an unsound key, or on a chain without the precompiles", async () => {
  const [hash, key] = constructorArguments(genesis.hash, genesis.charter);
  for (const unsound of ["0x", `0x${"00".repeat(256)}`, key.slice(0, -64) + OTHER]) {
    assert.equal(await chain.refusal([hash, unsound]), "BadKey");
  }
  assert.equal(await oldChain.refusal([hash, key]), "PrecompileFailed");
});

for (const { size, genesis, batches } of committees) {
  test(`a handover and a batch of ${size} validators each cost at most 220,000 gas`, async (context) => {
    const contract = await chain.found(genesis);
    for (const attestation of batches) {
      const { gas } = await contract.post(attestation);
      context.diagnostic(`${attestation.statement.successor ? "handover" : "batch"}: ${gas} gas`);
      assert.ok(gas <= 220_000);
    }
  });
}
