// Projects and submitters, from the genesis and the amendments that a final header commits to. A client that has
// only the summary of the genesis takes their numbers from f + 1 validators, and fetches the rest only if that fails.

import { type Eras, faults } from "./eras.js";
import { ensure, ensureInput, type Reason, TidemarkError } from "./errors.js";
import * as F from "./formats.js";
import { Problem } from "./http.js";
import { type Mesh, QUICK_LOOK_MS, type ReadOptions } from "./mesh.js";
import { pause } from "./search.js";
import { checkReal } from "./settled.js";
import { Sharing } from "./sharing.js";
import { fetchNetwork } from "./start.js";
import type { BatchHeader, Charter, Project } from "./types.js";

/** Room in a genesis for a project with the longest name, or for a key with about twenty assignments. */
const RECORD_BYTES = 200;
const MOST_REGISTRY_BYTES = 256 << 20;

type Change = { projects: Project[]; submitters: { submitter: number; key: string | null; projects: number[] }[] };

/** `voters` is how many submitters may vote on it, leaving out the revoked. */
export type ListedProject = Project & { voters: number };

/** `epoch` is the one for which the number must hold, if that is not the present one. It is less for a vote, if our clock turns out to be fast. */
type Lookup = ReadOptions & { epoch?: number; voteEpoch?: number };

const numberIn = (project: number | string) => (/^\d+$/.test(String(project)) ? Number(project) : undefined);

export class Registry {
  readonly #mesh: Mesh;
  /** Amendments by their hashes. */
  readonly #amendments = new Map<string, { previous: string; change: Change }>();
  #header?: BatchHeader;
  readonly #headers = new Sharing<BatchHeader>();
  readonly #downloads = new Sharing<void>();
  /** The numbers that f + 1 validators have given. A rescue may undo them, so each holds for one set of eras. */
  readonly #agreed = new WeakMap<Eras, Map<string, number>>();
  readonly #canvasses = new Sharing<number | undefined>();
  #whole?: Charter;
  readonly #confirmations = new Sharing<boolean>();
  /** Whether the summary that the client began with is the network's, once that is known. */
  isSummaryTrue?: boolean;

  constructor(mesh: Mesh) {
    this.#mesh = mesh;
  }

  /** The number of a project that is known from the genesis. */
  foundingProject(project: number | string, genesis = this.#whole ?? this.#mesh.network.genesis): number | undefined {
    const number = numberIn(project);
    const isName = typeof project === "string" && /^[a-z\d][\w.:-]{0,127}$/i.test(project);
    ensureInput(isName || number !== undefined, "A project is a whole number, or a name of letters, digits and ._:-");
    if (number !== undefined && number < genesis.projects) return number;
    return genesis.described.find((it) => it.name === project)?.project;
  }

  async project(project: number | string, options: Lookup): Promise<number> {
    const isIt = (it: Project) => it.name === project || it.project === numberIn(project);
    const find = (change: Change) => change.projects.find(isIt)?.project;
    const founding = (genesis?: Charter) => this.foundingProject(project, genesis);
    return founding() ?? this.#lookUp(founding, find, "project", String(project), options);
  }

  /** The number of the submitter that has this key, or once had it. */
  async submitter(key: string, options: Lookup): Promise<number> {
    const founding = ({ submitters }: Charter) => [submitters.indexOf(key)].find((it) => it >= 0);
    const find = (change: Change) => change.submitters.find((it) => it.key === key)?.submitter;
    return (
      founding(this.#whole ?? this.#mesh.network.genesis) ?? this.#lookUp(founding, find, "submitter", key, options)
    );
  }

  async projects(options: ReadOptions): Promise<ListedProject[]> {
    const [mesh, startMs, changes] = [this.#mesh, Date.now(), [] as Change[]];
    const latest = await mesh.headerThat((it) => mesh.checkLatest(it, startMs), options);
    await this.#findUnder(latest, (change) => void changes.push(change), options);

    const { projects: length, described, submitters: keys, assignments } = await this.#genesis(options);
    const projects = Array.from({ length }, (_, project): Project => ({ project, name: null, access: "open" }));
    const submitters = keys.map((key: string | null, at) => ({ key, projects: assignments[at] ?? [] }));
    for (const change of [{ projects: described, submitters: [] }, ...changes.reverse()]) {
      for (const it of change.projects) projects[it.project] = it;
      for (const it of change.submitters) submitters[it.submitter] = it;
    }
    const [voters, assigned] = [submitters.filter((it) => it.key !== null), projects.map(() => 0)];
    for (const project of voters.flatMap((it) => it.projects)) assigned[project] = (assigned[project] ?? 0) + 1;
    return projects.map((it) => ({
      ...it,
      voters: { open: voters.length, restricted: assigned[it.project] ?? 0, retired: 0 }[it.access],
    }));
  }

  /** Anyone can give a summary another timing, which moves votes to other epochs, and work its hash out again. */
  async confirmSummary(options: ReadOptions): Promise<void> {
    if (this.#mesh.network.isWhole) return;
    this.isSummaryTrue ??= await this.#shared(this.#confirmations, "", options, (it) => this.#judgeSummary(it));
    ensureInput(this.isSummaryTrue, "The summary is not that of the genesis which it names: get a new copy.");
  }

  /** Any f + 1 validators can confirm it. Only the genesis can refute it, and that is too large to fetch when they are only busy. */
  async #judgeSummary(options: ReadOptions): Promise<boolean> {
    const [mesh, { provedBy, hash }, agreeing] = [this.#mesh, this.#mesh.network, new Set<string>()];
    const ask = async (url: string, signal: AbortSignal) => {
      ensure(F.field(await mesh.get(url, "summary", signal), "summary_hash") === provedBy, "It has another summary.");
      if (mesh.areEnough(agreeing.add(url))) return true;
      await pause(QUICK_LOOK_MS, signal);
      throw new Problem("unconfirmed", "Too few validators have this summary.");
    };
    const enough = faults(mesh.era) + 1;
    const isDenied = (reasons: Reason[] = []) => reasons.filter((it) => it.code === "invalid").length >= enough;
    const read = { ...options, urls: () => mesh.validators(), width: enough, isHopeless: isDenied };
    const unlessDenied = (error: TidemarkError) => !isDenied(error?.reasons) && Promise.reject(error);
    const hasEnoughUrls = mesh.validators().length >= mesh.era.council.validators.length - enough + 1;
    if (hasEnoughUrls && (await mesh.read("the summary", ask, read).catch(unlessDenied))) return true;
    const genesis = await this.#genesis(options);
    const fields = { ...genesis, genesis: hash, submitters: genesis.submitters.length };
    return F.summaryHash(F.summary.encode(fields)) === provedBy;
  }

  async #genesis({ signal }: ReadOptions): Promise<Charter> {
    const { network, patienceMs, maxReplyBytes } = this.#mesh;
    if (network.isWhole) return network.genesis;
    const fetch = async (signal: AbortSignal) => {
      const records = RECORD_BYTES * (network.foundingKeys + network.genesis.projects);
      const options = { patienceMs, maxReplyBytes: maxReplyBytes + Math.min(records, MOST_REGISTRY_BYTES), signal };
      this.#whole = (await fetchNetwork("genesis", network.hash, this.#mesh.urls(), options)).genesis;
    };
    if (!this.#whole) await this.#downloads.join("genesis", signal, fetch);
    return this.#whole as Charter;
  }

  /** The number that f + 1 validators in office give, if they do. It fails if a quorum know of none. */
  async #canvass(kind: "project" | "submitter", name: string, options: ReadOptions): Promise<number | undefined> {
    const [mesh, route, said] = [this.#mesh, `${kind}s/${name}`, new Map<string, unknown>()];
    const { eras } = mesh.network;
    const agreed = this.#agreed.get(eras) ?? new Map<string, number>();
    if (agreed.has(route) || !(await mesh.isInOffice(mesh.era, options.signal))) return agreed.get(route);
    const saying = (number: unknown) => new Set([...said.keys()].filter((url) => said.get(url) === number));
    const ask = async (url: string, signal: AbortSignal) => {
      const number = F.field(await mesh.get(url, route, signal), kind);
      ensure(typeof number === "number" && number === number >>> 0, "That is no number.");
      if (mesh.areEnough(saying(said.set(url, number).get(url)))) return number as number;
      // A failure would bring in another validator, although those that were asked may be enough.
      if (new Set(said.values()).size === 1) await pause(QUICK_LOOK_MS, signal);
      throw new Problem("unconfirmed", "Too few validators have given this number.");
    };
    const enough = faults(mesh.era) + 1;
    const isDenied = (reasons: Reason[] = []) =>
      reasons.filter((it) => it.code === `unknown_${kind}`).length >= mesh.era.council.validators.length - enough + 1;
    const read = { ...options, wait: false, urls: () => mesh.validators(), width: enough, isHopeless: isDenied };
    const number = await mesh
      .read(`the number of ${name}`, ask, { ...read, patienceMs: 2 * QUICK_LOOK_MS })
      .catch((error) => {
        if (isDenied(error?.reasons))
          throw new TidemarkError(`unknown_${kind}`, `The registry has no such ${kind}: ${name}`);
        return error?.code === "unavailable" ? undefined : Promise.reject(error);
      });
    if (mesh.network.eras !== eras) return this.#canvass(kind, name, options);
    if (number !== undefined) this.#agreed.set(eras, (this.#agreed.get(eras) ?? agreed).set(route, number));
    return number;
  }

  async #lookUp(
    founding: (genesis: Charter) => number | undefined,
    find: (change: Change) => number | undefined,
    kind: "project" | "submitter",
    name: string,
    { epoch = this.#mesh.network.epochAt(), voteEpoch = epoch, ...options }: Lookup,
  ): Promise<number> {
    const [mesh, startMs] = [this.#mesh, Date.now()];
    const needed = () => Math.max(voteEpoch, Math.min(epoch, mesh.network.epochAt(new Date(mesh.dates.earliestMs))));
    // A rescue can undo the amendment that a header applies, and give its numbers to others from its last open epoch on.
    const amends = ({ schedule: { open } }: BatchHeader) =>
      open.at(-1)?.editions.registry.hash !== open.at(-2)?.editions.registry.hash;
    const holds = (it: BatchHeader) =>
      needed() <= (it.schedule.open.at(amends(it) ? -2 : -1)?.epoch ?? it.epoch) &&
      mesh.network.eras.replacedFrom(it) === undefined;
    const headerThat = (what: string, check: (it: BatchHeader) => void, orEpoch?: number) => {
      const checkFully = (it: BatchHeader, signal: AbortSignal) => {
        check(it);
        return checkReal(mesh, it, signal);
      };
      return this.#shared(this.#headers, what, options, (options) => mesh.headerThat(checkFully, options, orEpoch));
    };
    if (!this.#header || !holds(this.#header)) {
      this.#header = await headerThat(
        `for ${epoch} ${voteEpoch}`,
        (it) => holds(it) || mesh.checkLatest(it, startMs),
        epoch,
      );
    }
    if (!mesh.network.isWhole) {
      const canvass = (options: ReadOptions) => this.#canvass(kind, name, options);
      const agreed = mesh.hasValidators
        ? await this.#shared(this.#canvasses, `${kind} ${name}`, options, canvass)
        : undefined;
      const number = agreed ?? founding(await this.#genesis(options));
      if (number !== undefined) return number;
    }
    // Only the latest batch can deny it. While agreements are slow that is long in coming, so any new amendment is tried.
    const edition = (it: BatchHeader) => it.schedule.open.at(-1)?.editions.registry.number ?? 0;
    for (let [header, isLatest] = [this.#header, false]; ;) {
      const found = await this.#findUnder(header, find, options);
      if (found !== undefined) return found;
      if (isLatest) {
        const message = `The registry has no such ${kind} as of epoch ${header.epoch}: ${name}`;
        throw new TidemarkError(`unknown_${kind}`, message);
      }
      const seen = edition(header);
      const isNews = (it: BatchHeader) => edition(it) > seen && holds(it);
      header = await headerThat(
        `after ${seen} ${epoch} ${voteEpoch}`,
        (it) => isNews(it) || mesh.checkLatest(it, startMs),
      );
      [this.#header, isLatest] = [header, !isNews(header)];
    }
  }

  /** Looks through the amendments from the last to the first. A name or a key never passes to another number. */
  async #findUnder(
    header: BatchHeader,
    find: (change: Change) => number | undefined,
    options: ReadOptions,
  ): Promise<number | undefined> {
    let hash = header.schedule.open.at(-1)?.editions.registry.hash;
    while (hash && hash !== this.#mesh.network.hash) {
      if (!this.#amendments.has(hash)) await this.#fetchFrom(hash, options);
      const amendment = this.#amendments.get(hash);
      const found = amendment && find(amendment.change);
      if (found !== undefined) return found;
      hash = amendment?.previous;
    }
    return undefined;
  }

  #fetchFrom(last: string, options: ReadOptions): Promise<void> {
    const ask = async (url: string, signal: AbortSignal, onProgress: (bytes: number) => void) => {
      const page = await this.#mesh.get(url, `amendments/${last}?after=0`, signal, {
        mostBytes: this.#mesh.maxReplyBytes,
        onProgress,
      });
      ensure(Array.isArray(page) && page.length > 0, "The reply has no amendments.");
      let hash = last;
      for (const signed of page) {
        const amendment = F.parse(F.amendment, F.field(signed, "amendment"), "amendment");
        ensure(F.tagged("amendment-hash", F.amendment.encode(amendment)) === hash, "That is another amendment.");
        this.#amendments.set(hash, { previous: amendment.previous, change: amendment.change.registry });
        hash = amendment.previous;
      }
    };
    const read = (options: ReadOptions) => this.#mesh.read("the registry's amendments", ask, options);
    return this.#shared(this.#downloads, last, options, read);
  }

  /** Only calls of one epoch share a read. An older read has less patience left, and takes an older batch as the latest. */
  #shared<V>(
    reads: Sharing<V>,
    what: string,
    { signal, wait = true }: ReadOptions,
    read: (options: ReadOptions) => Promise<V>,
  ): Promise<V> {
    return reads.join(`${what} ${wait} ${this.#mesh.network.epochAt()}`, signal, (signal) => read({ signal, wait }));
  }
}
