import { type AgreedOptions, type LastAgreed, lastAgreed } from "./agreed.js";
import { ensure, ensureInput, TidemarkError } from "./errors.js";
import { type FollowOptions, follow } from "./follow.js";
import { field } from "./formats.js";
import { Holding } from "./holding.js";
import { Problem } from "./http.js";
import { checkEpoch, checkFirstEpoch, parseHash } from "./input.js";
import { newestEpoch } from "./latest.js";
import { type Believe, checkOptions, Mesh, type MeshOptions, QUICK_LOOK_MS, type ReadOptions } from "./mesh.js";
import { Network, parseClaim } from "./network.js";
import { statedFates } from "./outcomes.js";
import { shelfFor } from "./record.js";
import { type ListedProject, Registry } from "./registry.js";
import { checkReal, isSettled, newestSettledBy, settle } from "./settled.js";
import { fetchNetwork } from "./start.js";
import { Signed, type Submitter, submitterOf } from "./submitter.js";
import type { Batch, Claim, Fate, FateProof, ProvedResult, SignedHeader } from "./types.js";

/** Reads from a network and submits to it. It trusts the genesis and the clock, and verifies all else. */
export class Client {
  readonly network: Network;
  readonly #mesh: Mesh;
  readonly #registry: Registry;
  readonly #signed: Signed;
  readonly #holding: Holding;

  /** `genesis` is the content of `genesis.json`, or of its summary: its text, its bytes or its parsed value. */
  constructor(options: MeshOptions & { genesis: string | object }) {
    this.network = options?.genesis instanceof Network ? options.genesis : new Network(options?.genesis);
    this.#mesh = new Mesh(this.network, options);
    this.#registry = new Registry(this.#mesh);
    this.#signed = new Signed(shelfFor(this.network.hash));
    this.#holding = new Holding(this.#mesh);
  }

  /**
   * Fetches the summary or the genesis that has this hash from any of the servers. `tidemark genesis` prints both
   * hashes. A summary takes a few kilobytes, however many submitters there are.
   */
  static async connect(
    options: MeshOptions & ({ summaryHash: string } | { genesisHash: string }) & { signal?: AbortSignal },
  ): Promise<Client> {
    const kind = options && "summaryHash" in options ? "summary" : "genesis";
    const hash = parseHash(field(options, `${kind}Hash`) as string, `\`${kind}Hash\``);
    const client = new Client({ ...options, genesis: await fetchNetwork(kind, hash, checkOptions(options), options) });
    client.#registry.isSummaryTrue = true;
    return client;
  }

  /** The number of the project with this name or number. To read a past `epoch`, give it: that works in an outage too. */
  async project(project: number | string, options: ReadOptions & { epoch?: number | "latest" } = {}): Promise<number> {
    const now = this.network.epochAt();
    const epoch = options.epoch === "latest" ? now : (options.epoch ?? now);
    checkEpoch(epoch);
    return this.#registry.project(project, { ...options, epoch: Math.min(epoch, now) });
  }

  /** Every project, with how many submitters may vote on it, as of the latest batch. */
  projects(options: ReadOptions = {}): Promise<ListedProject[]> {
    return this.#registry.projects(options);
  }

  /** A project's last result that has a hash with enough backers. */
  async lastAgreed(project: number | string, options: AgreedOptions = {}): Promise<LastAgreed> {
    ensureInput(typeof options === "object", "Give the number of backers as in `{ backers: 3 }`.");
    checkFirstEpoch(options);
    const number = await this.project(project, options);
    const verify = (json: unknown) => this.network.verifyResult(number, json);
    const found = await lastAgreed(
      this.#mesh,
      (epoch, options) => this.#readFinal(epoch, `/results/${number}`, verify, options),
      options,
    );
    return (await this.project(project, options)) === number ? found : this.lastAgreed(project, options);
  }

  /** A batch with all its results. */
  batch(epoch: number | "latest" = "latest", options: ReadOptions = {}): Promise<Batch> {
    return this.#readBatch(epoch, "", (json) => this.network.verifyBatch(json), options, this.#mesh.maxReplyBytes);
  }

  /** One project's result. Its `hash` is null if no hash had a majority, or if nobody submitted. */
  async result(
    project: number | string,
    epoch: number | "latest" = "latest",
    options: ReadOptions = {},
  ): Promise<ProvedResult> {
    const lookUp = () => this.project(project, { ...options, epoch });
    const number = await lookUp();
    const verify = (json: unknown) => this.network.verifyResult(number, json);
    const result = await this.#readBatch(epoch, `/results/${number}`, verify, options);
    // The reply may have brought news of a rescue that gave the name another number.
    return (await lookUp()) === number ? result : this.result(project, epoch, options);
  }

  /** What became of each of these submissions. This waits for their batches, and needs far fewer bytes than `fate`. */
  async outcomes(asked: readonly Claim[], options: ReadOptions = {}): Promise<Fate[]> {
    ensureInput(Array.isArray(asked), "Give the claims as a list.");
    const [mesh, claims] = [this.#mesh, asked.map(parseClaim)];
    const mayWait = mesh.hasValidators && options.wait !== false;
    const stated = await statedFates(mesh, mayWait ? claims : [], options.signal);
    return Promise.all(claims.map(async (it) => stated.get(it) ?? (await this.fate(it, options)).fate));
  }

  /** What became of a submission, with proofs to keep. This waits for the batches that decide it. */
  async fate(asked: Claim, options: ReadOptions = {}): Promise<{ claim: Claim; fate: Fate; proofs: FateProof[] }> {
    const [mesh, claim] = [this.#mesh, parseClaim(asked)];
    const { epoch, project, submitter, hash } = claim;
    ensureInput(mesh.keepers().length > 0, "The anchor log keeps no submissions: give `validators` or `servers`.");
    let needed = epoch;
    const ask = async (url: string, signal: AbortSignal, believe: Believe) => {
      const json = await mesh.get(url, `submissions/${epoch}/${project}/${submitter}/${hash}`, signal);
      if (field(json, "fate") === "unknown") throw new Problem("unknown", "It lacks the batches that would tell.");
      const { fate, proofs } = await believe(() => this.network.verifyFate(claim, field(json, "proofs")));
      for (const { batch } of proofs.toReversed()) await checkReal(mesh, batch.header, signal);
      if (fate !== "pending") return { claim, fate, proofs };
      needed = Math.max(needed, epoch + proofs.length);
      const seen = field(json, "held") === true ? " It has seen it in a parcel." : "";
      throw new Problem("pending", `No batch that it has lists the submission, but a later one may.${seen}`);
    };
    await mesh.turn();
    let found = await mesh.readOutcome("what became of the submission", epoch, ask, {
      ...options,
      needs: () => needed,
      urls: () => mesh.keepers(),
    });
    if (found.fate === "redeemable") {
      // That proof stays valid once a batch lists the claim, so one server could hide the listing.
      const unlisting = new Set<string>();
      const askForListing = async (url: string, signal: AbortSignal, believe: Believe) => {
        const answer = await ask(url, signal, believe);
        if (answer.fate !== "redeemable" || mesh.areEnough(unlisting.add(url))) return answer;
        throw new Problem("unconfirmed", "It shows no later listing, but too few validators have answered.");
      };
      const once = { signal: options.signal, wait: false, patienceMs: QUICK_LOOK_MS, urls: () => mesh.keepers() };
      found = await mesh
        .readOutcome("a later listing", epoch, askForListing, once)
        .catch((error) => (error?.code === "unavailable" ? found : Promise.reject(error)));
    }
    for (const { batch } of found.proofs.slice(-1)) await settle(mesh, batch, { ...options, isOutcome: true });
    return found;
  }

  /** Each epoch's batch, in order and with none missing. Once it has given one, it waits through any outage. */
  follow(options: FollowOptions = {}): AsyncGenerator<Batch, void> {
    checkFirstEpoch(options);
    return follow(this.#mesh, undefined, (json) => this.network.verifyBatch(json), options);
  }

  /** The same, with only one project's result from each batch. */
  async *followProject(project: number | string, options: FollowOptions = {}): AsyncGenerator<ProvedResult, void> {
    checkFirstEpoch(options);
    const lookUp = (epoch?: number) => this.project(project, { signal: options.signal, epoch });
    const number = await lookUp(options.from);
    const verify = (json: unknown) => this.network.verifyResult(number, json);
    const lookUpAgain = (epoch: number): Promise<number> =>
      lookUp(epoch).catch((error) => (error?.code === "unavailable" ? lookUpAgain(epoch) : Promise.reject(error)));
    let { eras } = this.network;
    for await (const result of follow(this.#mesh, number, verify, options)) {
      if (eras !== this.network.eras && (await lookUpAgain(result.epoch)) !== number) {
        throw new TidemarkError("replaced", `A rescue has given ${project} another number.`, { epoch: result.epoch });
      }
      eras = this.network.eras;
      yield result;
    }
  }

  /** Takes the content of a file from `tidemark keygen`, or a 32-byte seed. */
  submitter(key: string | Uint8Array): Submitter {
    return submitterOf(key, this.#mesh, this.#registry, this.#signed, this.#holding);
  }

  /** If the latest batch is not settled yet, this gives the last that is. */
  async #readBatch<V extends { epoch: number; batch: SignedHeader }>(
    epoch: number | "latest",
    part: string,
    verify: (json: unknown) => V,
    options: ReadOptions,
    mostBytes?: number,
  ): Promise<V> {
    const value = await this.#readFinal(epoch, part, verify, options, mostBytes);
    if (epoch === "latest" && !(await isSettled(this.#mesh, value.batch, options.signal))) {
      const read = (epoch: number) => this.#readFinal(epoch, part, verify, options, mostBytes);
      const settled = await newestSettledBy(await this.#mesh.verifyHeader(value.batch), read);
      if (settled >= 0) return this.#readBatch(settled, part, verify, options, mostBytes);
    }
    await settle(this.#mesh, value.batch, options);
    return value;
  }

  async #readFinal<V extends { epoch: number; batch: SignedHeader }>(
    epoch: number | "latest",
    part: string,
    verify: (json: unknown) => V,
    options: ReadOptions,
    mostBytes?: number,
  ): Promise<V> {
    if (epoch !== "latest") checkEpoch(epoch);
    const [mesh, startMs] = [this.#mesh, Date.now()];
    const ask = async (url: string, signal: AbortSignal, onProgress: (bytes: number) => void) => {
      const json = await mesh.get(
        url,
        `batches/${epoch}${part}`,
        signal,
        mostBytes === undefined ? {} : { mostBytes, onProgress },
      );
      const value = await mesh.unlessReplaced(
        () => verify(json),
        (it) => it.epoch,
      );
      if (epoch === "latest") mesh.checkLatest(value.batch.header, startMs);
      else ensure(value.epoch === epoch, `It sent epoch ${value.epoch} in place of ${epoch}.`);
      await checkReal(mesh, value.batch.header, signal);
      return value;
    };
    const [what, needed] = epoch === "latest" ? ["the latest batch", 0] : [`the batch of epoch ${epoch}`, epoch];
    const value = await mesh.read(what, ask, { ...options, needs: () => needed });
    if (epoch !== "latest") return value;
    const newest = await newestEpoch(mesh, value.epoch, startMs - mesh.maxLagMs, options);
    if (newest.epoch > value.epoch) return this.#readFinal(newest.epoch, part, verify, options, mostBytes);
    // Without validators, only waiting could tell more.
    if (newest.doubt && (mesh.hasValidators || options.wait !== false)) throw newest.doubt;
    return value;
  }
}
