// The values of docs/formats.md, as the API's JSON has them. Hashes, keys and signatures are lower-case hex.

export type Claim = { project: number; epoch: number; submitter: number; hash: string };
export type Submission = { claim: Claim; signature: string };
/** `hash` is null if no hash had a majority, if nobody submitted, or if the hash is withheld, which `isWithheld` tells. */
export type ProjectResult = { project: number; hash: string | null; backers: number; submitters: number };
export type Entry = { claim: Claim; listing: "counted" | "late" | "conflict" };
export type Page<T> = { index: number; items: T[]; path: string[] };
export type Commitment = { count: number; root: string };
export type Quorum = { signers: number[]; signatures: string[] };

export type Member = { name: string; key: string };
export type Project = { project: number; name: string | null; access: "open" | "restricted" | "retired" };
export type Limits = {
  window: number;
  late_window: number;
  parcel_submissions: number;
  lane_parcels: number;
  lane_submissions: number;
  submitter_quota: number;
  lead_parcels: number;
  lead_submissions: number;
  bar_epochs: number;
  /** The least time from a block until the cutoff of its epoch. It is left out if it is 0. */
  compute_ms?: number;
};
/** One key, or several of which `threshold` must sign. */
export type Registrar = string | { threshold: number; keys: string[] };
export type Charter = {
  start_ms: number;
  epoch_ms: number;
  limits: Limits;
  validators: Member[];
  coin: string;
  projects: number;
  submitters: string[];
  described: Project[];
  assignments: number[][];
  registrar: Registrar | null;
};
/** A genesis without its registry. `genesis` is the hash of the whole, and the two numbers count what is left out. */
export type Summary = Omit<Charter, "submitters" | "described" | "assignments"> & {
  /** The hash of the other fields. It shows an edit, though not a forgery. */
  summary_hash: string;
  genesis: string;
  submitters: number;
};
export type Council = {
  validators: Member[];
  contacts: { name: string; peer: string; api: string }[];
  coin: string;
  limits: Limits;
  registrar: Registrar | null;
  version: number;
};

export type Edition = { number: number; hash: string };
export type Terms = { epoch: number; barred: number[]; editions: { committee: Edition; registry: Edition } };
export type BatchHeader = {
  epoch: number;
  previous: string;
  results: Commitment;
  entries: Commitment;
  totals: { late: number; conflict: number; no_consensus: number };
  digests: number[];
  schedule: {
    agreements: number;
    floor: number;
    open: Terms[];
    order: number[];
    handicaps_ms: number[];
    bars: { lane: number; until: number }[];
  };
  handover: Council | null;
};
export type SignedHeader = { header: BatchHeader; signatures: Quorum };
export type Rescue = { era: number; previous: string; last: BatchHeader | null; redeemable?: true };
export type SignedRescue = { rescue: Rescue; signatures: { key: string; signature: string }[] };
export type Handover = SignedHeader | SignedRescue;

export type ParcelHeader = {
  epoch: number;
  lane: number;
  height: number;
  previous: string;
  count: number;
  root: string;
  shown: string | null;
  closes: boolean;
};
export type Acked = {
  submission: Submission;
  index: number;
  path: string[];
  parcel: { header: ParcelHeader; acks: Quorum & { checkers: number[] } };
};
export type Listed = { claim: Claim; proof: Page<Entry>[]; batch: SignedHeader };
/** The validators' promise that a batch will list a submission. As JSON, it is what `tidemark verify` reads. */
export type Receipt = ({ kind: "acked" } & Acked) | ({ kind: "listed" } & Listed);

/** A final batch with all its results. */
export type Batch = { epoch: number; hash: string; batch: SignedHeader; results: ProjectResult[] };
/** One project's result in an epoch, with what proves it. */
export type ProvedResult = ProjectResult & { epoch: number; batch: SignedHeader; proof: Page<ProjectResult>[] };
export type Fate = "backed" | "outvoted" | "no_consensus" | "late" | "conflict" | "absent" | "redeemable";
export type FateProof = { batch: SignedHeader; entries: Page<Entry>[]; results: Page<ProjectResult>[] };
/** All that a batch lists of the submitters from `first` to `last`. */
export type Leaf = {
  first: number;
  last: number;
  rows: { project: number; epoch: number; hash: string; fate: Exclude<Fate, "absent" | "redeemable"> }[];
};
export type SignedStatement = {
  statement: { epoch: number; batch: string; voters: number; leaves: Commitment };
  signature: string;
};
export type OutcomeProof = { statement: SignedStatement; leaves: { index: number; leaf: Leaf }[]; siblings: string[] };
/** A verified receipt, which promises that the batch of `deadline` or an earlier one lists `claim`. */
export type Receipted = { claim: Claim; deadline: number; receipt: Receipt };
