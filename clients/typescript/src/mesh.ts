// Where the servers are, and the news of handovers and rescues that they bring.

import { Crowd, FRESH_MS, isRecent, patienceMs, type Rest } from "./crowd.js";
import { Dates } from "./dates.js";
import { Detours } from "./detours.js";
import { type Era, type Eras, faults, SMALLEST_COMMITTEE } from "./eras.js";
import { ensure, ensureInput, explained, type Reason } from "./errors.js";
import { field, parse, signedHeader } from "./formats.js";
import { Exchange, getJson, Problem, SMALL_BYTES } from "./http.js";
import { baseUrl, parseUrl } from "./input.js";
import type { Network } from "./network.js";
import { pause, type Search, search } from "./search.js";
import type { BatchHeader, Council, Member } from "./types.js";

/** The longest wait for an answer that the client can do without, such as news of a rescue. */
export const QUICK_LOOK_MS = 2000;
/** How many calls of a burst begin before the replies that have come are read. */
const CALLS_A_TURN = 8;
const LATEST_HEADER = "batches/latest?results=false";
export const DEFAULTS = { patienceMs: 30_000, maxLagMs: 0, maxReplyBytes: 16 << 20 };

export interface MeshOptions {
  /** As in `mesh.json`: the founders' URLs in the genesis's order, or any committee's by name. Submitting needs them. */
  validators?: readonly string[] | Readonly<Record<string, string>>;
  /** The anchor log's URL. The log is trusted to say which rescue happened, so reach it over TLS. */
  anchor?: string;
  /** Other servers to read from, such as observers. They are asked first, and are not trusted. */
  servers?: readonly string[];
  /** How long a call keeps trying, from when its answer is due. By default, 30 s. */
  patienceMs?: number;
  /** For how long after the next epoch has ended a batch still passes as the latest. By default, 0. */
  maxLagMs?: number;
  /**
   * The longest batch, genesis or page of amendments to take from a server. By default, 16 MiB.
   * A client that has a summary allows the genesis more, for the keys and projects that the summary counts.
   */
  maxReplyBytes?: number;
}

export interface ReadOptions {
  signal?: AbortSignal;
  /** With `false`, each server is asked once, and a batch that is not final yet is not waited for. */
  wait?: boolean;
}

/** A read's options, with the epoch whose batch must be final before it can succeed, and whether every voter makes it. */
export type Read = ReadOptions & { needs?: () => number; isOutcome?: boolean } & Partial<
    Pick<Search<unknown>, "urls" | "patienceMs" | "headStartMs" | "width" | "isHopeless">
  >;

/** Runs a check, once all has been heard that must be heard first. */
export type Believe = <V>(verify: () => V) => Promise<V>;

/** Checks the options, and gives every URL in them. */
export function checkOptions(options: MeshOptions): string[] {
  const { servers = [], anchor, validators = [] } = options;
  for (const name of ["patienceMs", "maxLagMs", "maxReplyBytes"] as const) {
    const value = options[name] ?? 0;
    ensureInput(typeof value === "number" && value >= 0, `\`${name}\` must be a number from 0.`);
  }
  ensureInput(Array.isArray(servers) && typeof validators === "object", "Give `servers` and `validators` as lists.");
  const urls = [
    ...servers.map((url, at) => parseUrl(url, `Server ${at}`)),
    ...(anchor === undefined ? [] : [parseUrl(anchor, "The anchor log")]),
    ...Object.entries(validators).map(([name, url]) => parseUrl(url, `Validator ${name}`)),
  ];
  ensureInput(urls.length > 0, "Give at least one URL, in `validators`, `anchor` or `servers`.");
  return [...new Set(urls)];
}

export class Mesh {
  readonly network: Network;
  readonly crowd: Crowd;
  readonly dates = new Dates(this);
  readonly patienceMs: number;
  readonly maxReplyBytes: number;
  /** Whether it was given validators. If not, it stays with the servers that it was given. */
  readonly hasValidators: boolean;
  readonly maxLagMs: number;
  /** What has lately been proved of headers, beyond their signatures. */
  readonly proved = new Set<string>();
  /** The validator that gave the last receipt. The next vote and its fate go there, on the same connection. */
  served?: string;
  /** The epoch of the newest header that was verified against each set of eras. */
  readonly #newestFinal = new WeakMap<Eras, number>();
  readonly #anchor?: string;
  readonly #others: (string | undefined)[];
  /** The URL of each validator of the genesis, by its key. */
  readonly #founders = new Map<string, string>();
  /** The URLs of later validators. They can tell of the handovers. Each replaces the one in the amendment that seated it. */
  readonly #newcomers = new Map<string, string>();
  readonly #detours = new Detours();
  /** Where in the committee this client starts, so that clients spread over it. */
  readonly #offset = Math.random();
  /** When each server last named an era that it could not prove, and for how long that counts against it. */
  readonly #disbelieved = new Map<string, Rest>();
  #lastServer?: string;
  /** A new client knows only the founders, who may have retired long ago and lost their keys since. */
  #firstNews?: Promise<void>;
  #news?: { askedMs: number; heard: Promise<void> };
  #questioning?: Promise<void>;
  /** The era of a rescue that the log told of, and that was called off. The log must then prove it, as any server must. */
  #calledOff = 0;
  #calls = 0;
  #turn = Promise.resolve();

  constructor(network: Network, options: MeshOptions) {
    checkOptions(options);
    const { validators, anchor, servers = [] } = options;
    this.network = network;
    this.crowd = new Crowd(network);
    this.patienceMs = options.patienceMs ?? DEFAULTS.patienceMs;
    this.maxReplyBytes = options.maxReplyBytes ?? DEFAULTS.maxReplyBytes;
    this.maxLagMs = options.maxLagMs ?? DEFAULTS.maxLagMs;
    this.#anchor = anchor && baseUrl(anchor);
    this.#others = servers.map(baseUrl);
    this.hasValidators = Boolean(validators);
    if (!validators) return;
    const [members, isList] = [network.genesis.validators, Array.isArray(validators)];
    const wanted = isList ? `each of the genesis's ${members.length}` : "each validator";
    ensureInput(
      Object.keys(validators).length >= (isList ? members.length : SMALLEST_COMMITTEE),
      `Give \`validators\` a URL for ${wanted}. To read from fewer, use \`servers\`.`,
    );
    for (const [name, text] of Object.entries(validators)) {
      const founder = isList ? members[Number(name)] : members.find((it) => it.name === name);
      const url = parseUrl(text, `Validator ${name}`);
      if (founder) this.#founders.set(founder.key, url);
      else this.#newcomers.set(name, url);
    }
  }

  /** The era of the epoch in progress, as far as is known. */
  get era(): Era {
    return this.network.eras.at(this.network.epochAt());
  }

  /** The URLs of an era's validators. */
  validators({ council }: Era = this.era): string[] {
    if (!this.hasValidators) return [];
    const apiIn = (it: Council | undefined, name: string) => it?.contacts.find((it) => it.name === name)?.api;
    const urlOf = ({ name, key }: Member) => {
      const [api, first] = [apiIn(council, name), this.network.eras.all.find((it) => apiIn(it.council, name))];
      const given = this.#founders.get(key) ?? this.#newcomers.get(name);
      if (api === undefined || (this.#newcomers.has(name) && api === apiIn(first?.council, name))) return given;
      const amended = baseUrl(api);
      if (amended && given && amended !== given) this.#detours.given.set(amended, given);
      return amended ?? given;
    };
    const urls = [...new Set(council.validators.flatMap((it) => baseUrl(urlOf(it) ?? "") ?? []))];
    return [...urls.splice(Math.floor(this.#offset * urls.length)), ...urls];
  }

  /** Whether these include f + 1 validators, and so an honest one. */
  areEnough(urls: Set<string>): boolean {
    return this.validators().filter((it) => urls.has(it)).length > faults(this.era);
  }

  /** Every server. The one that answered last comes early, so that one that hangs does not delay read after read. */
  urls(first?: string): string[] {
    const urls = [
      first,
      this.#lastServer,
      ...this.#others,
      this.#anchor,
      ...this.validators(),
      ...this.#newcomers.values(),
    ];
    return [...new Set(urls.filter((url) => url !== undefined))];
  }

  /** Every server but the anchor log, which keeps no entries. */
  keepers(): string[] {
    return this.urls(this.served).filter((url) => url !== this.#anchor);
  }

  /** Spreads a burst of calls over turns of the event loop. If all began in one, our own work would make every server seem silent. */
  turn(): Promise<void> {
    const turn = this.#turn;
    if (++this.#calls % CALLS_A_TURN === 0) this.#turn = turn.then(() => new Promise((go) => setTimeout(go)));
    return turn;
  }

  /** The first answer that `ask` accepts from any server. */
  async read<V>(what: string, ask: Search<V>["ask"], options: Read): Promise<V> {
    const { network } = this;
    const { signal, needs, headStartMs, width, isHopeless, wait = true } = options;
    const dueMs = () => (needs ? network.cutoffMs(needs()) : 0);
    // An epoch that is far ahead is more likely a mistake than something to wait for.
    const once = !wait || (headStartMs === undefined && dueMs() > network.cutoffMs(network.epochAt() + 1));
    const failure = (reasons: Reason[]) =>
      dueMs() > Date.now()
        ? explained("not_final", `Epoch ${needs?.()} has not ended, and no server proved ${what}.`, reasons)
        : explained("unavailable", `No server proved ${what}.`, reasons);
    // A member of a crowd asks whoever serves its votes, and others only after a long wait, and in turns.
    const waitMs = options.isOutcome && this.crowd.isMember && !once ? patienceMs() : 0;
    const mayAsk = (url: string, reasons: Reason[]) =>
      waitMs === 0 || url === this.served || (Date.now() >= dueMs() + waitMs && this.crowd.takesTurn(reasons));
    this.#firstNews ??= this.hearNews();
    const { url, answer } = await search({
      urls: options.urls ?? (() => this.urls()),
      ask: async (url, ...rest) => ({ url, answer: await ask(url, ...rest) }),
      mayAsk,
      patienceMs: (options.patienceMs ?? this.patienceMs) + waitMs,
      dueMs: once ? undefined : dueMs,
      onDelay: () => this.wonder(),
      failure,
      once,
      headStartMs,
      width,
      isHopeless,
      signal,
    });
    this.#lastServer = url;
    return answer;
  }

  /**
   * The same for an outcome, whose proofs begin with this epoch. `ask` verifies them through `believe`. A member of a
   * crowd holds an old answer back until its turn at the anchor log.
   */
  async readOutcome<V>(
    what: string,
    epoch: number,
    ask: (url: string, signal: AbortSignal, believe: Believe) => Promise<V>,
    options: Read,
  ): Promise<V> {
    const [{ eras }, holdsBack] = [this.network, this.crowd.isMember && options.wait !== false];
    const believe = async <W>(verify: () => W) =>
      holdsBack ? this.byEras(verify) : this.unlessReplaced(verify, () => epoch);
    const answer = await this.read(what, (url, signal) => ask(url, signal, believe), { ...options, isOutcome: true });
    if (!holdsBack) return answer;
    await this.#firstNews;
    if (this.#isOld(epoch)) {
      if (!isRecent(this.#news?.askedMs)) await pause(this.crowd.waitToConfirmMs(), options.signal);
      await this.hearNews();
    }
    return this.network.eras === eras ? answer : this.readOutcome(what, epoch, ask, options);
  }

  #isOld(epoch: number): boolean {
    return Date.now() - this.network.cutoffMs(epoch) > FRESH_MS;
  }

  /** One server's unverified reply. */
  async get(
    url: string,
    route: string,
    signal: AbortSignal,
    {
      mostBytes = SMALL_BYTES,
      body,
      onProgress,
    }: { mostBytes?: number; body?: unknown; onProgress?: (bytes: number) => void } = {},
  ): Promise<unknown> {
    const exchange = new Exchange(signal);
    try {
      await this.open(exchange, url, route, signal, body);
      return await exchange.json(mostBytes, onProgress);
    } finally {
      exchange.close();
    }
  }

  /** Sends a request, and learns the eras that the server needs us to know. */
  async open(exchange: Exchange, url: string, route: string, signal: AbortSignal, body?: unknown): Promise<void> {
    const { ok, status, headers } = await this.#detours.send(exchange, url, route, body);
    this.dates.note(url, headers.get("date"));
    const isAhead = () => Number(headers.get("tidemark-era")) > this.network.eras.newest.number;
    if (isAhead() && !isRecent(...(this.#disbelieved.get(url) ?? []))) {
      // Only a whole answer counts against a server. An honest one may be busy.
      const hasTold = await this.#learnFrom(url, signal);
      signal.throwIfAborted();
      if (hasTold && isAhead()) {
        this.#disbelieved.set(url, [Date.now(), FRESH_MS]);
        const hasAnswered = await this.#askLog();
        // Otherwise a liar could keep sending its part of a crowd to the log.
        if (hasAnswered && this.crowd.isMember && isAhead()) {
          this.#disbelieved.set(url, [Date.now(), FRESH_MS + this.crowd.waitForTheLogMs()]);
        }
      }
    }
    if (!ok) throw await exchange.problem(status);
  }

  /** The verified header that one server gives as its latest. */
  latestHeader(url: string, signal: AbortSignal): Promise<BatchHeader> {
    return this.#header(url, LATEST_HEADER, signal);
  }

  async #header(url: string, route: string, signal: AbortSignal): Promise<BatchHeader> {
    return this.verifyHeader(field(await this.get(url, route, signal), "batch"));
  }

  verifyHeader(json: unknown): Promise<BatchHeader> {
    const verify = () => {
      const { header } = this.network.verifyHeader(json);
      this.noteFinal(header.epoch);
      return header;
    };
    return this.unlessReplaced(verify, (it) => it.epoch);
  }

  /** Notes a header that has just been verified. It settles all before it. */
  noteFinal(epoch: number): void {
    if (!this.hasSeenFinal(epoch)) this.#newestFinal.set(this.network.eras, epoch);
  }

  hasSeenFinal(epoch: number): boolean {
    return epoch <= (this.#newestFinal.get(this.network.eras) ?? -1);
  }

  isLog(url: string): boolean {
    return url === this.#anchor;
  }

  /**
   * Some server's latest header that passes a check. Without a quorum a validator refuses to call any its latest,
   * and is then asked for that of `orEpoch`, if that epoch has ended.
   */
  headerThat(
    check: (header: BatchHeader, signal: AbortSignal) => unknown,
    options: ReadOptions,
    orEpoch = Infinity,
  ): Promise<BatchHeader> {
    const ask = async (url: string, signal: AbortSignal) => {
      const header = await this.latestHeader(url, signal).catch((error) => {
        if (!(error instanceof Problem) || orEpoch >= this.network.epochAt()) throw error;
        return this.#header(url, `batches/${orEpoch}?results=false`, signal);
      });
      await check(header, signal);
      return header;
    };
    return this.read("the latest batch", ask, { ...options, needs: () => 0 });
  }

  /** The URLs of validators that have left may be in anyone's hands, so their word needs a header that shows them in office. */
  async isInOffice(era: Era, signal?: AbortSignal): Promise<boolean> {
    const now = this.network.epochAt();
    if (era.number === 0 && now < era.council.limits.window) return true;
    const check = ({ schedule }: BatchHeader) => {
      const terms = schedule.open.find((it) => it.epoch >= now);
      ensure(terms && terms.editions.committee.number <= era.number, "The header does not show them in office.");
    };
    return this.headerThat(check, { signal, wait: false }).then(
      () => true,
      () => false,
    );
  }

  /** No signature can show that a batch is the latest, but the clock can: the next epoch had not ended. */
  checkLatest(header: BatchHeader, atMs: number): void {
    if (this.network.cutoffMs(header.epoch + 1) + this.maxLagMs > atMs) return;
    const now = this.network.epochAt(new Date(atMs));
    throw new Problem(
      "behind",
      `Its latest batch is of epoch ${header.epoch}, but by this clock epoch ${now - 1} has ended.`,
    );
  }

  /** A liar may keep quiet about a handover, or a rescue of last resort. So unless the value is fresh, this asks others. */
  async unlessReplaced<V>(verify: () => V, epochOf: (value: V) => number): Promise<V> {
    const [eras, value] = await this.byEras(() => [this.network.eras, verify()] as const);
    await this.#firstNews;
    if (this.#isOld(epochOf(value))) await this.hearNews();
    return this.network.eras === eras ? value : this.byEras(verify);
  }

  /** Runs a check against the known eras. If it fails, and the last rescue is then refuted, it runs again. */
  async byEras<V>(verify: () => V): Promise<V> {
    const { eras } = this.network;
    try {
      return verify();
    } catch (error) {
      this.#questioning ??= this.#questionTheRescue().finally(() => {
        this.#questioning = undefined;
      });
      await this.#questioning;
      if (this.network.eras === eras) throw error;
      return verify();
    }
  }

  /**
   * A lying log can show a rescue that was called off. A later batch proves a rescue. Its own signers refute it, if over f of
   * them go on from a batch that it would replace, since an honest one signs no rescue that replaces a batch which it holds.
   */
  async #questionTheRescue(): Promise<void> {
    const [{ eras }, era] = [this.network, this.era];
    const last = this.network.handovers.at(-1);
    if (!last || !("rescue" in last)) return;
    const first = (last.rescue.last?.epoch ?? -1) + 1;
    if (this.hasSeenFinal(first)) return;
    const showsReplaced = async (url: string) => {
      const reply = await getJson(await this.#detours.wayTo(url), LATEST_HEADER, AbortSignal.timeout(QUICK_LOOK_MS));
      const latest = parse(signedHeader, field(reply, "batch"), "header");
      const { epoch, digests } = latest.header;
      // An honest signer may have been given the first such batch after it signed.
      if (eras.replacedFrom(latest.header) !== undefined) return epoch > first && digests.length > 0;
      eras.checkFinal(latest);
      if (this.network.eras === eras) this.noteFinal(epoch);
      return false;
    };
    const validators = era.council.validators.filter(({ key }) => last.signatures.some((it) => it.key === key));
    const idle = this.validators({ ...era, council: { ...era.council, validators } });
    // One honest signer usually has the proof, so ever more are asked at once.
    let refuters = 0;
    for (let width = 1; refuters <= faults(era); width *= 2) {
      if (idle.length === 0 || this.hasSeenFinal(first)) return;
      const answers = await Promise.all(idle.splice(0, width).map((url) => showsReplaced(url).catch(() => false)));
      refuters += answers.filter(Boolean).length;
    }
    if (this.#anchor) await showsReplaced(this.#anchor).catch(() => false);
    if (this.network.eras !== eras || this.hasSeenFinal(first)) return;
    this.#calledOff = last.rescue.era;
    this.network.callOff(last.rescue.era);
  }

  /** Asks the anchor log for handovers, or everyone if it does not answer, unless that was done lately. */
  hearNews(): Promise<void> {
    const hear = async () => {
      if (await this.#askLog()) return;
      await Promise.all(this.keepers().map((url) => this.#quickLook(url)));
    };
    if (!this.#news || !isRecent(this.#news.askedMs)) this.#news = { askedMs: Date.now(), heard: hear() };
    return this.#news.heard;
  }

  /** The same, when validators are slow or fail, unless a whole crowd would ask. */
  async wonder(): Promise<void> {
    if (!this.crowd.sparesTheLog) await this.hearNews();
  }

  async #askLog(): Promise<boolean> {
    this.crowd.putOffTheLog();
    return this.#anchor !== undefined && this.#quickLook(this.#anchor);
  }

  #quickLook(url: string): Promise<boolean> {
    const limit = new AbortController();
    const timer = setTimeout(() => limit.abort(), QUICK_LOOK_MS);
    return this.#learnFrom(url, limit.signal).finally(() => clearTimeout(timer));
  }

  /** Learns all the eras that a server can prove, and says whether it answered. */
  async #learnFrom(url: string, signal: AbortSignal): Promise<boolean> {
    const way = await this.#detours.wayTo(url);
    try {
      for (let isNews = true; isNews;) {
        const handovers = await getJson(way, `handovers?after=${this.network.eras.newest.number}`, signal);
        const isTrusted = url === this.#anchor && this.#calledOff <= this.network.eras.newest.number;
        isNews = this.network.learn(handovers, isTrusted ? "log" : {});
        if (!isNews && field(field(handovers, "0"), "rescue")) {
          isNews = this.network.learn(handovers, { latest: field(await getJson(way, LATEST_HEADER, signal), "batch") });
        }
      }
      return true;
    } catch {
      return false;
    }
  }
}
