// Projects and submitters, from the genesis and the amendments that a final header commits to.

import { ensure, ensureInput, TidemarkError } from "./errors.js";
import * as F from "./formats.js";
import type { Mesh, ReadOptions } from "./mesh.js";
import { Sharing } from "./sharing.js";
import type { BatchHeader, Project } from "./types.js";

type Change = { projects: Project[]; submitters: { submitter: number; key: string | null; projects: number[] }[] };

/** `voters` is how many submitters may vote on it, leaving out the revoked. */
export type ListedProject = Project & { voters: number };

/** `epoch` is the one for which the number must hold, if that is not the present one. */
type Lookup = ReadOptions & { epoch?: number };

export class Registry {
  readonly #mesh: Mesh;
  /** Amendments by their hashes. */
  readonly #amendments = new Map<string, { previous: string; change: Change }>();
  #header?: BatchHeader;
  readonly #headers = new Sharing<BatchHeader>();
  readonly #downloads = new Sharing<void>();

  constructor(mesh: Mesh) {
    this.#mesh = mesh;
  }

  async project(project: number | string, options: Lookup): Promise<number> {
    const [{ genesis }, text] = [this.#mesh.network, String(project)];
    const number = /^\d+$/.test(text) ? Number(text) : undefined;
    const isName = typeof project === "string" && /^[a-z\d][\w.:-]{0,127}$/i.test(project);
    ensureInput(isName || number !== undefined, "A project is a whole number, or a name of letters, digits and ._:-");
    if (number !== undefined && number < genesis.projects) return number;
    const isIt = (it: Project) => it.name === text || it.project === number;
    const find = (change: Change) => change.projects.find(isIt)?.project;
    return genesis.described.find(isIt)?.project ?? this.#amended(find, "project", text, options);
  }

  /** The number of the submitter that has this key, or once had it. */
  async submitter(key: string, options: Lookup): Promise<number> {
    const founding = this.#mesh.network.genesis.submitters.indexOf(key);
    const find = (change: Change) => change.submitters.find((it) => it.key === key)?.submitter;
    return founding >= 0 ? founding : this.#amended(find, "submitter", key, options);
  }

  async projects(options: ReadOptions): Promise<ListedProject[]> {
    const [mesh, startMs, changes] = [this.#mesh, Date.now(), [] as Change[]];
    const latest = await mesh.headerThat((it) => mesh.checkLatest(it, startMs), options);
    await this.#findUnder(latest, (change) => void changes.push(change), options);

    const { projects: length, described, submitters: keys, assignments } = mesh.network.genesis;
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

  async #amended(
    find: (change: Change) => number | undefined,
    kind: "project" | "submitter",
    name: string,
    { epoch = this.#mesh.network.epochAt(), ...options }: Lookup,
  ): Promise<number> {
    const [mesh, startMs] = [this.#mesh, Date.now()];
    // A rescue can undo an amendment and give its numbers to others, but not before the header's last open epoch.
    const holds = (it: BatchHeader) =>
      epoch < it.epoch + mesh.network.genesis.limits.window && mesh.network.eras.replacedFrom(it) === undefined;
    const headerThat = (what: string, check: (it: BatchHeader) => void, orEpoch?: number) =>
      this.#shared(this.#headers, what, options, (options) => mesh.headerThat(check, options, orEpoch));
    if (!this.#header || !holds(this.#header)) {
      this.#header = await headerThat(`for ${epoch}`, (it) => holds(it) || mesh.checkLatest(it, startMs), epoch);
    }
    const known = await this.#findUnder(this.#header, find, options);
    if (known !== undefined) return known;
    const latest = await headerThat("latest", (it) => mesh.checkLatest(it, startMs));
    this.#header = latest;
    const found = await this.#findUnder(latest, find, options);
    if (found !== undefined) return found;
    throw new TidemarkError(`unknown_${kind}`, `The registry has no such ${kind} as of epoch ${latest.epoch}: ${name}`);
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
