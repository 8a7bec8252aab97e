// Checks what the contract checks.

import { bls12_381 as bls } from "@noble/curves/bls12-381.js";
import type { Era } from "./eras.js";
import { ensure } from "./errors.js";
import * as F from "./formats.js";
import type { Network } from "./network.js";
import type { BatchHeader, Commitment } from "./types.js";

const TAG = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";

export type Statement = {
  epoch: number;
  batch: string;
  results: Commitment;
  successor: { first_epoch: number; key: string } | null;
};

/** What an untrusted attestation says, if the committee of its epoch signed that. */
export function verifyAttestation(network: Network, json: unknown): Statement {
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
export function checkAttested(network: Network, header: BatchHeader, signature: unknown): void {
  const { epoch, results } = header;
  const [era, batch] = [network.eras.at(epoch), F.batchHash(header)];
  const next = header.handover && network.eras.all.find((it) => it.number === era.number + 1);
  const successor = next && spelt(next) !== spelt(era) ? { first_epoch: next.firstEpoch, key: spelt(next) } : null;
  checkSigned(network, { epoch, batch, results, successor }, () => bls.G1.Point.fromHex(signature as string));
}

const keyOf = (era: Era) => bls.G2.Point.fromHex(era.council.coin.slice(2 * 6, 2 * (6 + 96)));

/** An era's key as EIP-2537 encodes it. */
function spelt(era: Era): string {
  const { x, y } = keyOf(era).toAffine();
  return [x.c0, x.c1, y.c0, y.c1].map((it) => it.toString(16).padStart(128, "0")).join("");
}

function checkSigned(network: Network, statement: Statement, readPoint: () => typeof bls.G1.Point.BASE): void {
  const message = F.message("attestation", network.hash, F.statement.encode(statement));
  const holds = () => {
    try {
      const [point, key] = [readPoint(), keyOf(network.eras.at(statement.epoch))];
      point.assertValidity();
      return !point.is0() && bls.shortSignatures.verify(point, bls.shortSignatures.hash(message, TAG), key);
    } catch {
      return false;
    }
  };
  ensure(holds(), "The attestation's signature fails.");
}
