// Checks a committee's threshold signatures: on attestations, as the contract does, and on statements of outcomes.

import { bls12_381 as bls } from "@noble/curves/bls12-381.js";
import type { Era, Eras } from "./eras.js";
import { ensure } from "./errors.js";
import * as F from "./formats.js";
import type { BatchHeader, Commitment, SignedStatement } from "./types.js";

const TAG = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";

type Point = typeof bls.G1.Point.BASE;
/** What is needed of a `Network`. */
type Reader = { readonly hash: string; readonly eras: Eras };

export type Statement = {
  epoch: number;
  batch: string;
  results: Commitment;
  successor: { first_epoch: number; key: string } | null;
};

/** What an untrusted attestation says, if the committee of its epoch signed that. */
export function verifyAttestation(network: Reader, json: unknown): Statement {
  const { statement, key, signature } = F.parse(F.attestation, json, "attestation");
  ensure(
    key === spelt(network.eras.at(statement.epoch)),
    `That is not the key of the committee of epoch ${statement.epoch}.`,
  );
  // EIP-2537 gives both coordinates.
  const [x, y] = [BigInt(`0x${signature.slice(0, 128)}`), BigInt(`0x${signature.slice(128)}`)];
  checkSigned(network, statement, () => bls.G1.Point.fromAffine({ x, y }));
  return statement;
}

/** Throws unless this is the signature of a verified header's attestation, as a compressed point. */
export function checkAttested(network: Reader, header: BatchHeader, signature: unknown): void {
  const { epoch, results } = header;
  const [era, batch] = [network.eras.at(epoch), F.batchHash(header)];
  const next = header.handover && network.eras.all.find((it) => it.number === era.number + 1);
  const successor = next && spelt(next) !== spelt(era) ? { first_epoch: next.firstEpoch, key: spelt(next) } : null;
  checkSigned(network, { epoch, batch, results, successor }, () => bls.G1.Point.fromHex(signature as string));
}

/** Throws unless the committee of its epoch signed this statement of outcomes. */
export function checkStated(eras: Eras, { statement, signature }: SignedStatement): void {
  const [{ epoch }, encoding] = [statement, F.outcomeStatement.encode(statement)];
  const readPoint = () => bls.G1.Point.fromHex(signature);
  eras.checkSigned(epoch, eras.at(epoch), (era) =>
    isSignedBy(era, F.message("outcomes", era.hash, encoding), readPoint),
  );
}

const keyOf = (era: Era) => bls.G2.Point.fromHex(era.council.coin.slice(2 * 6, 2 * (6 + 96)));

/** An era's key as EIP-2537 encodes it. */
function spelt(era: Era): string {
  const { x, y } = keyOf(era).toAffine();
  return [x.c0, x.c1, y.c0, y.c1].map((it) => it.toString(16).padStart(128, "0")).join("");
}

function checkSigned(network: Reader, statement: Statement, readPoint: () => Point): void {
  const message = F.message("attestation", network.hash, F.statement.encode(statement));
  ensure(isSignedBy(network.eras.at(statement.epoch), message, readPoint), "The attestation's signature fails.");
}

function isSignedBy(era: Era, message: Uint8Array, readPoint: () => Point): boolean {
  try {
    const point = readPoint();
    point.assertValidity();
    return !point.is0() && bls.shortSignatures.verify(point, bls.shortSignatures.hash(message, TAG), keyOf(era));
  } catch {
    return false;
  }
}
