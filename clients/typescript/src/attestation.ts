// Checks what the contract checks. It is an entry point of its own, so that other readers load no BLS12-381.

import { bls12_381 as bls } from "@noble/curves/bls12-381.js";
import { ensure } from "./errors.js";
import * as F from "./formats.js";
import type { Network } from "./network.js";
import type { Commitment } from "./types.js";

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
  const councilKey = bls.G2.Point.fromHex(network.eras.at(statement.epoch).council.coin.slice(2 * 6, 2 * (6 + 96)));
  const { x, y } = councilKey.toAffine();
  const spelt = [x.c0, x.c1, y.c0, y.c1].map((it) => it.toString(16).padStart(128, "0")).join("");
  ensure(key === spelt, `That is not the key of the committee of epoch ${statement.epoch}.`);

  const signed = bls.shortSignatures.hash(F.message("attestation", network.hash, F.statement.encode(statement)), TAG);
  const point = pointOf(signature);
  ensure(point && bls.shortSignatures.verify(point, signed, councilKey), "The attestation's signature fails.");
  return statement;
}

/** Reads a point of G1 as EIP-2537 encodes it. */
function pointOf(hex: string): typeof bls.G1.Point.BASE | undefined {
  try {
    const point = bls.G1.Point.fromAffine({ x: BigInt(`0x${hex.slice(0, 128)}`), y: BigInt(`0x${hex.slice(128)}`) });
    point.assertValidity();
    return point.is0() ? undefined : point;
  } catch {
    return undefined;
  }
}
