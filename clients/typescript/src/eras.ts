// The chain of trust from the genesis to each later committee, through handovers and rescues.

import { hexToBytes } from "@noble/hashes/utils.js";
import { ensure, passes, TidemarkError } from "./errors.js";
import * as F from "./formats.js";
import { isSigned } from "./signatures.js";
import type { BatchHeader, Charter, Council, Handover, Quorum, SignedHeader, SignedRescue } from "./types.js";

/** A rescue's era has the next multiple of this as its number. */
const STRIDE = 1_000_000;
export const SMALLEST_COMMITTEE = 4;

/** The epochs under one council. */
export interface Era {
  readonly number: number;
  readonly hash: string;
  readonly firstEpoch: number;
  readonly council: Council;
  /** What announced it. Era 0 has none, and nor has the second of two that one rescue begins. */
  readonly handover?: Handover;
  /** The epochs that were open when a rescue began it. */
  readonly reopened?: number[];
}

/** Who told of some handovers: the anchor log, or another server with its latest signed header. */
export type Teller = "log" | { latest?: unknown };

/** How many of an era's validators may be faulty. */
export const faults = (era: Era): number => Math.floor((era.council.validators.length - 1) / 3);
const quorum = (era: Era): number => era.council.validators.length - faults(era);

/** Whether a quorum of an era has signed a hash, each under the tag that `nameOf` gives for that signer. */
export function signs(
  era: Era,
  { signers, signatures }: Quorum,
  hash: string,
  nameOf: (signer: number) => string,
): boolean {
  const hasSigned = (signer: number, at: number) => {
    const [member, signature] = [era.council.validators[signer], signatures[at]];
    return (
      member && signature && isSigned(member.key, F.message(nameOf(signer), era.hash, hexToBytes(hash)), signature)
    );
  };
  return signers.length >= quorum(era) && signers.length === signatures.length && signers.every(hasSigned);
}

/** The eras that a reader knows, oldest first. It never changes: to learn more is to get another. */
export class Eras {
  readonly all: readonly [Era, ...Era[]];

  private constructor(all: readonly Era[]) {
    this.all = all as [Era, ...Era[]];
    const size = this.newest.council.validators.length;
    ensure(size >= SMALLEST_COMMITTEE && size <= 100, `A committee has 4 to 100 validators, not ${size}.`);
  }

  static founding({ validators, coin, limits, registrar }: Charter, hash: string): Eras {
    const council = { validators, contacts: [], coin, limits, registrar, version: 1 };
    return new Eras([{ number: 0, hash, firstEpoch: 0, council }]);
  }

  get newest(): Era {
    return this.at(Infinity);
  }

  /** The era that signs an epoch's batch. */
  at(epoch: number): Era {
    return this.all.findLast((era) => era.firstEpoch <= epoch) ?? this.all[0];
  }

  /** The era that acks an epoch's parcels: the one that first opened it, even if a rescue has reopened it. */
  opener(epoch: number): Era {
    return this.all.findLast((era) => era.firstEpoch <= epoch && !era.reopened?.includes(epoch)) ?? this.all[0];
  }

  /** Whether any later batch may list a claim whose late window is these epochs, because a rescue reopened one. */
  isRedeemable(first: number, last: number): boolean {
    const redeems = ({ handover }: Era) => handover && "rescue" in handover && handover.rescue.redeemable;
    return this.all.some((era) => redeems(era) && era.reopened?.some((it) => first <= it && it <= last));
  }

  /** Throws unless `isSignedBy(era)`. The error says so if the signatures were good until a rescue. */
  checkSigned(epoch: number, era: Era, isSignedBy: (era: Era) => boolean): void {
    if (isSignedBy(era)) return;
    const replacedIt = (rescued: Era, place: number) =>
      rescued.reopened &&
      rescued.handover &&
      rescued.firstEpoch <= epoch &&
      isSignedBy(new Eras(this.all.slice(0, place)).at(epoch));
    throw this.all.some(replacedIt)
      ? new TidemarkError("replaced", `A rescue has replaced what this shows of epoch ${epoch}.`)
      : new TidemarkError("invalid", `No quorum of the validators known for epoch ${epoch} signed this.`);
  }

  /** Checks that a header is final, and gives its batch's hash. */
  checkFinal({ header, signatures }: SignedHeader): string {
    ensure(header.schedule.open.length > 0, "The header leaves no epoch open.");
    const hash = F.batchHash(header);
    this.checkSigned(header.epoch, this.at(header.epoch), (era) => signs(era, signatures, hash, () => "batch"));
    return hash;
  }

  /** If a rescue has replaced a header that was final, the first epoch that it replaced. */
  replacedFrom(header: BatchHeader): number | undefined {
    const named = header.schedule.open.at(-1)?.editions.committee.number ?? 0;
    const next = this.all.find((era) => era.reopened && era.number > named);
    return next && next.firstEpoch <= header.epoch ? next.firstEpoch : undefined;
  }

  /** These eras, less the one with this number and any later ones. */
  before(number: number): Eras {
    return new Eras(this.all.filter((era) => era.number < number));
  }

  /** These eras, and those of as many of the untrusted handovers as may be believed. */
  told(handovers: readonly unknown[], teller: Teller): Eras {
    let eras: Eras = this;
    for (const [at, json] of handovers.entries()) {
      const follow = () => {
        const handover = parseHandover(json);
        if ("header" in handover) eras = eras.#afterHeader(handover);
        else if (handover.rescue.era <= eras.newest.number) return;
        else if (teller === "log") eras = eras.#afterRescue(handover);
        else eras = eras.#afterProvedRescue(handover, parseHandover(handovers[at + 1] ?? teller.latest));
      };
      if (!passes(follow)) break;
    }
    return eras;
  }

  #afterHeader(handover: SignedHeader): Eras {
    const { epoch, handover: council, schedule } = handover.header;
    if (!council || epoch < this.newest.firstEpoch) return this;
    this.checkFinal(handover);
    const [lastOld, firstNew] = schedule.open.slice(-2);
    ensure(lastOld && firstNew && epoch <= lastOld.epoch, "The handover does not say when its era begins.");
    const { number, hash } = firstNew.editions.committee;
    ensure(number === this.newest.number + 1, "The handover does not announce the next era.");
    return new Eras([...this.all, { number, hash, firstEpoch: lastOld.epoch + 1, council, handover }]);
  }

  #afterRescue(signed: SignedRescue): Eras {
    const [{ rescue, signatures }, founding] = [signed, this.all[0]];
    const kept = this.all.slice(0, this.all.findIndex((era) => era.hash === rescue.previous) + 1);
    const named = kept.at(-1);
    ensure(
      named && rescue.era === (Math.floor(named.number / STRIDE) + 1) * STRIDE,
      "The rescue follows no known era.",
    );
    const first = rescue.last ? rescue.last.epoch + 1 : 0;
    const atWork = kept.slice(kept.findLastIndex((era) => era.firstEpoch <= first));
    const reopened = rescue.last?.schedule.open.map((it) => it.epoch) ?? [
      ...Array(founding.council.limits.window).keys(),
    ];
    const isAtWork = (epoch: number) => atWork.some((era) => era.firstEpoch <= epoch);
    ensure(reopened.length > 0 && reopened.every(isAtWork), "The rescue reopens the wrong epochs.");

    const hash = hexToBytes(F.rescueHash(rescue));
    const unsigned = new Set(atWork.flatMap((era) => era.council.validators.map((it) => it.key)));
    for (const { key, signature } of signatures) {
      const isGood = unsigned.delete(key) && isSigned(key, F.message("rescue", founding.hash, hash), signature);
      ensure(isGood, "The rescue has a bad signature.");
    }
    const hasSigned = (era: Era) => era.council.validators.filter((it) => !unsigned.has(it.key)).length >= quorum(era);
    ensure(atWork.every(hasSigned), "Too few validators signed the rescue.");

    const renew = (old: Era, place: number): Era => ({
      number: rescue.era + place,
      hash: F.tagged("rescued-era", hash, F.u64.encode(place)),
      firstEpoch: Math.max(old.firstEpoch, first),
      council: old.council,
      handover: place === 0 ? signed : undefined,
      reopened,
    });
    return new Eras([...kept, ...atWork.map(renew)]);
  }

  /**
   * Operators may sign rescues that never happen, so this wants something that was signed after it.
   * It drops no era, or a retired committee could undo all that came after it.
   */
  #afterProvedRescue(signed: SignedRescue, later: Handover): Eras {
    ensure(signed.rescue.previous === this.newest.hash, "Only the anchor log can undo a handover.");
    const rescued = this.#afterRescue(signed);
    if ("header" in later) {
      ensure(later.header.epoch > (signed.rescue.last?.epoch ?? -1), "The header is from before the rescue.");
      rescued.checkFinal(later);
    } else {
      ensure(later.rescue.era > signed.rescue.era, "The second rescue is no later than the first.");
      rescued.#afterRescue(later);
    }
    return rescued;
  }
}

function parseHandover(json: unknown): Handover {
  return F.field(json, "rescue") ? F.parse(F.signedRescue, json, "rescue") : F.parse(F.signedHeader, json, "header");
}
