import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { expect, test } from "vitest";
import vectors from "../../../docs/vectors.json";
import { verifyAttestation } from "../src/attestation.js";
import * as F from "../src/formats.js";
import { Network, TidemarkError } from "../src/index.js";
import { proves, rootOf } from "../src/merkle.js";
import { CHECKS_BEFORE_TABLE, holds, isSigned } from "../src/signatures.js";
import { sign } from "../src/submitter.js";

const founded = (): Network => new Network(vectors.genesis[0].value);

function verdictOn(check: () => unknown): string {
  try {
    check();
    return "valid";
  } catch (error) {
    if (error instanceof TidemarkError) return error.code;
    throw error;
  }
}

const verdict = (isValid: unknown): string => (isValid ? "valid" : "invalid");

test("no section of the file is left out here", () => {
  const tested = `amendments attestations batch_headers batches certificates eras fates genesis outcomes parcel_headers receipts
    bundles redemptions registrars rescue_records rescues results signatures submissions trees`;
  // This client signs each claim alone, so it never has to find where a bundle ends.
  expect(Object.keys(vectors).sort()).toEqual([...tested.split(/\s+/), "bundle_splits"].sort());
});

const certificate = { encode: (it) => Uint8Array.of(...F.hash.encode(it.parcel), ...F.acks.encode(it.acks)) };

test.each([
  ["genesis", F.charter, vectors.genesis],
  ["genesis", F.charter, vectors.registrars],
  ["certificate", certificate, vectors.certificates],
  ["parcel-header", F.parcelHeader, vectors.parcel_headers],
  ["batch-header", F.header, vectors.batch_headers],
  ["amendment-hash", F.amendment, vectors.amendments],
  ["rescue-hash", F.rescue, vectors.rescue_records],
])("encoding and hash: %s", (name, format, cases) => {
  for (const { value, encoding, hash } of cases) {
    expect(bytesToHex(format.encode(value))).toBe(encoding);
    expect(F.tagged(name, format.encode(value))).toBe(hash);
  }
});

test.each(vectors.redemptions)("redeeming: $why", ({ rescue, encoding, hash, claim, proofs, fate }) => {
  expect(bytesToHex(F.rescue.encode(rescue.rescue))).toBe(encoding);
  expect(F.rescueHash(rescue.rescue)).toBe(hash);
  const rescued = new Network(vectors.genesis[0].value);
  expect(rescued.learn([rescue], "log")).toBe(true);
  if (fate) expect(rescued.verifyFate(claim, proofs).fate).toBe(fate);
  else expect(() => rescued.verifyFate(claim, proofs)).toThrow();
});

test.each(vectors.outcomes)("outcomes: $why", ({ genesis, handovers, proof, encoding, claims, fates, verdict }) => {
  const network = new Network(genesis);
  network.learn(handovers, "log");
  expect(bytesToHex(F.outcomeProof.encode(proof))).toBe(encoding);
  expect(verdictOn(() => expect(network.verifyOutcomes(claims, proof).fates).toEqual(fates))).toBe(verdict);
});

test.each(vectors.registrars)("a genesis whose registrar has several keys", ({ value }) => {
  expect(F.parse(F.charter, value, "genesis")).toEqual(value);
});

test.each(vectors.submissions)("submission %#", ({ claim, seed, signature }) => {
  expect(sign(founded(), claim, hexToBytes(seed))).toEqual({ claim, signature });
});

test.each(vectors.bundles)("bundle %#", ({ claims, message, seed, signature }) => {
  const key = vectors.genesis[0].value.submitters[claims[0].submitter];
  expect(isSigned(key, hexToBytes(message), signature)).toBe(true);
  expect(sign(founded(), claims[0], hexToBytes(seed)).signature).not.toBe(signature);
});

test.each(vectors.signatures)("signature %#: $why", ({ key, message, signature, valid }) => {
  expect(isSigned(key, hexToBytes(message), signature)).toBe(valid);
  for (let checks = 0; checks <= CHECKS_BEFORE_TABLE; checks++) {
    expect(holds(key, hexToBytes(message), signature)).toBe(valid);
  }
});

test.each(vectors.trees)("tree of $leaves", ({ leaves, root, paths }) => {
  const values = Array.from({ length: leaves }, (_, index) => F.u32.encode(index));
  expect(rootOf(values)).toBe(root);
  for (const [index, path] of paths.entries()) {
    const proved = values.filter((value) => proves(path, value, index, { count: leaves, root }));
    expect(proved).toEqual([values[index]]);
  }
});

test.each(vectors.receipts)("receipt: $why", ({ receipt, valid }) => {
  expect(verdictOn(() => expect(founded().verifyReceipt(receipt).receipt).toEqual(receipt))).toBe(verdict(valid));
});

test.each(vectors.batches)("batch: $why", (it) => {
  expect(verdictOn(() => expect(founded().verifyBatch(it).results).toEqual(it.results))).toBe(verdict(it.valid));
});

test.each(vectors.results)("result: $why", ({ epoch, project, proof, result }) => {
  const { batch } = vectors.batches[epoch];
  expect(batch.header).toEqual(vectors.batch_headers[epoch].value);
  const read = () => founded().verifyResult(project, { batch, proof });
  if (result) expect(read()).toMatchObject(result);
  else expect(verdictOn(read)).toBe("invalid");
});

test.each(vectors.fates)("fate: $why", ({ claim, proofs, fate }) => {
  expect(verdictOn(() => expect(founded().verifyFate(claim, proofs).fate).toBe(fate))).toBe(verdict(fate));
});

test.each(vectors.eras)("era: $why", ({ handovers, batch, valid }) => {
  const network = founded();
  network.learn(handovers);
  expect(verdictOn(() => network.verifyHeader(batch))).toBe(verdict(valid));
});

test.each(vectors.rescues)("rescue: $why", ({ told, eras, shown }) => {
  const network = founded();
  for (const it of told) network.learn(it.handovers, it.from_log ? "log" : { latest: it.latest });
  expect(network.eras.all.map((it) => ({ number: it.number, hash: it.hash, first_epoch: it.firstEpoch }))).toEqual(
    eras,
  );
  for (const it of shown) {
    expect(verdictOn(() => (it.batch ? network.verifyHeader(it.batch) : network.verifyReceipt(it.receipt)))).toBe(
      it.verdict,
    );
  }
});

test.each(vectors.attestations)("attestation: $why", ({ genesis, handovers, header, attestation, valid }) => {
  const network = new Network(genesis);
  network.learn(handovers);
  const check = () => expect(verifyAttestation(network, attestation).batch).toBe(F.batchHash(header));
  expect(verdictOn(check)).toBe(verdict(valid));
});
