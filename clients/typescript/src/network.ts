// Verifies what servers say, with no server's help.

import { isBytes } from "@noble/hashes/utils.js";
import { checkStated } from "./attestation.js";
import { type Era, Eras, faults, signs, type Teller } from "./eras.js";
import { ensure, ensureInput, TidemarkError } from "./errors.js";
import * as F from "./formats.js";
import { parseHash, textOf } from "./input.js";
import { lookUp, pagedRoot, proves, provesAll } from "./merkle.js";
import { isGivenUp } from "./trouble.js";
import type * as T from "./types.js";

/** How many votes a voter is taken to cast in an epoch. */
const USUAL_VOTES = 3;

/**
 * A network's genesis, and the later committees that have been learned of.
 * Each `verify…` takes untrusted JSON, and returns only what that proves, or throws `invalid` or `replaced`.
 */
export class Network {
  /** It has no names, submitters or assignments unless this `isWhole`. */
  readonly genesis: T.Charter;
  /** Whether it was given the genesis, and not only its summary. */
  readonly isWhole: boolean;
  /** The hash that proves what it was given. That is the summary's own, since anyone can write `hash` into one. */
  readonly provedBy: string;
  /** The genesis hash, which is the network's identity. */
  readonly hash: string;
  /** How many submitters the genesis has. */
  readonly foundingKeys: number;
  #eras: Eras;
  #crowd: { voters: number; epoch: number };

  /** Takes the content of `genesis.json`, or of its summary: its text, its bytes or its parsed value. */
  constructor(genesis: string | object) {
    try {
      const json = typeof genesis === "string" || isBytes(genesis) ? JSON.parse(textOf(genesis)) : genesis;
      this.isWhole = F.field(json, "genesis") === undefined;
      if (this.isWhole) {
        const encoding = F.encodeUntrusted(F.charter, json, "genesis");
        [this.genesis, this.hash] = [F.charter.decode(encoding), F.tagged("genesis", encoding)];
        [this.provedBy, this.foundingKeys] = [this.hash, this.genesis.submitters.length];
      } else {
        const encoding = F.encodeUntrusted(F.summary, json, "summary");
        const { genesis: hash, submitters, ...rest } = F.summary.decode(encoding);
        [this.genesis, this.hash] = [{ ...rest, submitters: [], described: [], assignments: [] }, hash];
        [this.provedBy, this.foundingKeys] = [F.summaryHash(encoding), submitters];
        const isIntact = F.field(json, "summary_hash") === this.provedBy;
        ensure(isIntact, "The summary was changed after it was written: get a new copy.");
      }
      ensure(this.genesis.epoch_ms > 0, "Its epochs have no length.");
      this.#eras = Eras.founding(this.genesis, this.hash);
      this.#crowd = { voters: this.foundingKeys, epoch: -1 };
    } catch (error) {
      // The parser would quote the text, which may be a key file that was given by mistake.
      const why = error instanceof SyntaxError ? "It is not JSON." : (error as Error).message;
      throw new TidemarkError("bad_input", `That is not the content of a genesis.json. ${why}`);
    }
  }

  get eras(): Eras {
    return this.#eras;
  }

  /** Roughly how many vote in an epoch. Until a batch shows that, it is how many keys there are. */
  get voters(): number {
    return this.#crowd.voters;
  }

  /** An outage's empty batches do not show that the crowd has gone, so the number falls only by a quarter for each. */
  #noteVoters(epoch: number, voters: number): void {
    if (epoch > this.#crowd.epoch) this.#crowd = { epoch, voters: Math.max(voters, 0.75 * this.voters) };
  }

  /** What announced each later era. Keep it with a receipt, and `learn` it to check the receipt offline. */
  get handovers(): T.Handover[] {
    return this.#eras.all.flatMap((era) => era.handover ?? []);
  }

  /** Follows as many items of a reply from `/v1/handovers` as may be believed, and says whether any was new. */
  learn(handovers: unknown, teller: Teller = {}): boolean {
    ensure(Array.isArray(handovers), "The handovers are not a list.");
    const before = this.#eras;
    this.#eras = before.told(handovers, teller);
    return this.#eras !== before;
  }

  /** Forgets the rescue that would have begun this era, since it was called off. */
  callOff(era: number): void {
    this.#eras = this.#eras.before(era);
  }

  /** The epoch that is in progress at a time. Before the network's start, that is 0. */
  epochAt(time: Date = new Date()): number {
    return Math.max(0, Math.floor((+time - this.genesis.start_ms) / this.genesis.epoch_ms));
  }

  /** When an epoch ends, in Unix milliseconds. */
  cutoffMs(epoch: number): number {
    return this.genesis.start_ms + (epoch + 1) * this.genesis.epoch_ms;
  }

  /** The epoch that takes the votes on a block. It is negative if the block is too early for epoch 0. */
  epochOfBlock(time: Date): number {
    const { start_ms, epoch_ms, limits } = this.genesis;
    return Math.floor((+time + (limits.compute_ms ?? 0) - start_ms) / epoch_ms);
  }

  /** An epoch's results are for the blocks with times `from` this one, and before `until`. */
  blocksOf(epoch: number): { from: Date; until: Date } {
    const end = (it: number) => new Date(this.cutoffMs(it) - (this.genesis.limits.compute_ms ?? 0));
    return { from: end(epoch - 1), until: end(epoch) };
  }

  verifyHeader(json: unknown): T.SignedHeader {
    const signed = F.parse(F.signedHeader, json, "header");
    this.#eras.checkFinal(signed);
    this.#noteVoters(signed.header.epoch, signed.header.entries.count / USUAL_VOTES);
    return signed;
  }

  /** Takes `{batch, results}`. */
  verifyBatch(json: unknown): T.Batch {
    const batch = F.parse(F.signedHeader, F.field(json, "batch"), "header");
    const [hash, { count, root }] = [this.#eras.checkFinal(batch), batch.header.results];
    ensure(F.field(F.field(json, "results"), "length") === count, `The batch should have ${count} results.`);
    const results = F.parse(F.list(F.result), F.field(json, "results"), "list of results");
    ensure(pagedRoot(F.result, results) === root, "These are not the results that the validators signed.");
    return { epoch: batch.header.epoch, hash, batch, results };
  }

  /** Takes `{batch, proof}`. A project that is proved absent has no hash, no backers and no submitters. */
  verifyResult(project: number, json: unknown): T.ProvedResult {
    ensureInput(project === project >>> 0, "Give the project's number.");
    const { batch, proof } = F.parse(F.resultProof, json, "proof");
    this.#eras.checkFinal(batch);
    return { ...resultIn(batch.header, project, proof), epoch: batch.header.epoch, batch, proof };
  }

  /** Check that the `claim` which this returns is the one that you sent. */
  verifyReceipt(json: unknown): T.Receipted {
    const kind = F.field(json, "kind");
    if (kind === "listed") {
      const { claim, proof, batch } = F.parse(F.listed, json, "receipt");
      ensure(entryIn(batch.header, claim, proof), "The batch does not list the submission.");
      checkNotEarly(batch.header, claim);
      this.#eras.checkFinal(batch);
      return { claim, deadline: batch.header.epoch, receipt: { kind, claim, proof, batch } };
    }
    ensure(kind === "acked", "A receipt's kind is acked or listed.");
    const acked = F.parse(F.acked, json, "receipt");
    const [{ submission, index, path }, { header, acks }] = [acked, acked.parcel];
    ensure(proves(path, F.submission.encode(submission), index, header), "The parcel does not hold the submission.");
    checkNotEarly(header, submission.claim);
    ensure(
      acks.checkers.every((it) => acks.signers.includes(it)),
      "A checker of the parcel did not sign.",
    );
    const hash = F.tagged("parcel-header", F.parcelHeader.encode(header));
    const nameOf = (signer: number) => (acks.checkers.includes(signer) ? "ack" : "stored");
    const isAckedBy = (era: Era) => acks.checkers.length > faults(era) && signs(era, acks, hash, nameOf);
    this.#eras.checkSigned(header.epoch, this.#eras.opener(header.epoch), isAckedBy);
    return { claim: submission.claim, deadline: header.epoch, receipt: { kind, ...acked } };
  }

  /** Takes a list of proofs, for the batches from the claim's epoch on. It is `pending` if they end too soon. */
  verifyFate(asked: T.Claim, json: unknown): { claim: T.Claim; fate: T.Fate | "pending"; proofs: T.FateProof[] } {
    const [claim, proofs] = [parseClaim(asked), F.parse(F.list(F.fateProof), json, "proof")];
    const last = this.genesis.limits.late_window;
    const isRedeemable =
      this.#eras.isRedeemable(claim.epoch, claim.epoch + last) || (proofs[0] && isGivenUp(proofs[0].batch.header));
    for (const [offset, proof] of proofs.entries()) {
      const after = proof.batch.header.epoch - claim.epoch;
      ensure(offset > last ? after > last : after === offset, "The proofs skip a batch.");
      this.#eras.checkFinal(proof.batch);
      this.#noteVoters(proof.batch.header.epoch, proof.batch.header.entries.count / USUAL_VOTES);
      const fate = fateIn(proof, claim) ?? (offset === last && !isRedeemable && "absent");
      if (fate) return { claim, fate, proofs: proofs.slice(0, offset + 1) };
      ensure(offset <= last, "A proof from after the late window must list the claim.");
    }
    return { claim, fate: proofs.length > last ? "redeemable" : "pending", proofs };
  }

  /** Takes a reply of `/v1/statement`. Gives each claim's fate in that one batch, or null if the batch does not list it. */
  verifyOutcomes(claims: readonly T.Claim[], json: unknown): { fates: (T.Fate | null)[]; proof: T.OutcomeProof } {
    const proof = F.parse(F.outcomeProof, json, "proof");
    const leaves = proof.leaves.map(({ index, leaf }) => ({ index, value: F.leaf.encode(leaf) }));
    ensure(provesAll(proof.siblings, leaves, proof.statement.statement.leaves), "The leaves are not the statement's.");
    for (const row of proof.leaves.flatMap((it) => it.leaf.rows)) checkNotEarly(proof.statement.statement, row);
    checkStated(this.#eras, proof.statement);
    this.#noteVoters(proof.statement.statement.epoch, proof.statement.statement.voters);
    const fateOf = ({ project, epoch, submitter, hash }: T.Claim) => {
      const shown = proof.leaves.find(({ leaf }) => leaf.first <= submitter && submitter <= leaf.last);
      ensure(shown, `The proof leaves out submitter ${submitter}.`);
      return (
        shown.leaf.rows.find((it) => it.project === project && it.epoch === epoch && it.hash === hash)?.fate ?? null
      );
    };
    return { fates: claims.map(parseClaim).map(fateOf), proof };
  }
}

/** A caller's claim, spelt as the batches spell it. */
export function parseClaim(claim: T.Claim): T.Claim {
  try {
    return F.parse(F.claim, { ...claim, hash: parseHash(claim?.hash) }, "claim");
  } catch (error) {
    throw new TidemarkError("bad_input", (error as Error).message);
  }
}

export function compareClaims(a: T.Claim, b: T.Claim): number {
  return (
    a.project - b.project || a.epoch - b.epoch || a.submitter - b.submitter || +(a.hash > b.hash) - +(a.hash < b.hash)
  );
}

/** The epoch of what is signed chooses the signers, so an earlier one than the claim's could choose a retired committee. */
function checkNotEarly(signed: { epoch: number }, claim: { epoch: number }): void {
  ensure(signed.epoch >= claim.epoch, "It is signed for an epoch before the submission's own.");
}

function entryIn(header: T.BatchHeader, claim: T.Claim, proof: T.Page<T.Entry>[]): T.Entry | undefined {
  return lookUp(F.entry, proof, header.entries, (it) => compareClaims(it.claim, claim));
}

function resultIn(header: T.BatchHeader, project: number, proof: T.Page<T.ProjectResult>[]): T.ProjectResult {
  const found = lookUp(F.result, proof, header.results, (it) => it.project - project);
  return found ?? { project, hash: null, backers: 0, submitters: 0 };
}

function fateIn({ batch, entries, results }: T.FateProof, claim: T.Claim): T.Fate | undefined {
  const listing = entryIn(batch.header, claim, entries)?.listing;
  if (listing !== "counted") return listing;
  const { hash } = resultIn(batch.header, claim.project, results);
  if (hash === null) return "no_consensus";
  return hash === claim.hash ? "backed" : "outvoted";
}
