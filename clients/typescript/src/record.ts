// Keeps what has been signed beyond the life of one client: see "The record of signed votes" in docs/reference.md.
// Each epoch has a text with a line for each claim, and the first line for a vote wins, so no lock is needed.

/** How many ended epochs keep their texts. They are counted, so that a wrong clock cannot delete them all. */
const KEPT_EPOCHS = 16;

/** Where the texts of one network are kept. */
export interface Shelf {
  readonly place: string;
  epochs(): number[];
  /** An epoch's text from a position on, with one character for each position. */
  read(epoch: number, from: number): string;
  append(epoch: number, text: string): void;
  remove(epoch: number): void;
}

/** The parts of Node.js that are used here. They are not imported, so that the same bundle serves browsers. */
interface Node {
  platform: string;
  env: Record<string, string | undefined>;
  getBuiltinModule(name: "node:os"): { homedir(): string };
  getBuiltinModule(name: "node:fs"): {
    mkdirSync(path: string, options: { recursive: true }): void;
    readdirSync(path: string): string[];
    appendFileSync(path: string, text: string): void;
    rmSync(path: string, options: { force: true }): void;
    openSync(path: string, flags: "a+"): number;
    fstatSync(file: number): { size: number };
    readSync(file: number, bytes: Uint8Array, options: { position: number }): number;
    closeSync(file: number): void;
  };
}

/** The files that the command and the other clients use, or else a web page's storage. A page's worker has neither. */
export function shelfFor(network: string): Shelf | undefined {
  const { process } = globalThis as { process?: Node };
  if (process?.getBuiltinModule) return folder(process, network);
  return "localStorage" in globalThis ? storage(`tidemark/signed/${network}/`) : undefined;
}

function folder(node: Node, network: string): Shelf {
  const [fs, { XDG_DATA_HOME, LOCALAPPDATA }] = [node.getBuiltinModule("node:fs"), node.env];
  const inHome = (path: string) => `${node.getBuiltinModule("node:os").homedir()}/${path}`;
  const usual = node.platform === "win32" ? LOCALAPPDATA : XDG_DATA_HOME?.match(/^\/.*/s)?.[0];
  const data = node.platform === "darwin" ? inHome("Library/Application Support") : (usual ?? inHome(".local/share"));
  const place = `${data}/tidemark/signed/${network}`;
  return {
    place,
    epochs: () => fs.readdirSync(place).map(Number),
    read(epoch, position) {
      fs.mkdirSync(place, { recursive: true });
      const file = fs.openSync(`${place}/${epoch}`, "a+");
      try {
        const bytes = new Uint8Array(Math.max(fs.fstatSync(file).size - position, 0));
        return new TextDecoder("latin1").decode(bytes.subarray(0, fs.readSync(file, bytes, { position })));
      } finally {
        fs.closeSync(file);
      }
    },
    append: (epoch, text) => fs.appendFileSync(`${place}/${epoch}`, text),
    remove: (epoch) => fs.rmSync(`${place}/${epoch}`, { force: true }),
  };
}

function storage(prefix: string): Shelf {
  const whole = (epoch: number) => localStorage.getItem(prefix + epoch) ?? "";
  return {
    place: "this page's local storage",
    epochs: () => Object.keys(localStorage).flatMap((it) => (it.startsWith(prefix) ? +it.slice(prefix.length) : [])),
    read: (epoch, from) => whole(epoch).slice(from),
    append: (epoch, text) => localStorage.setItem(prefix + epoch, whole(epoch) + text),
    remove: (epoch) => localStorage.removeItem(prefix + epoch),
  };
}

/** What is known of one epoch's votes. */
export class Votes {
  /** The first hash of each, by its submitter's and its project's numbers, with a space between them. */
  readonly first = new Map<string, string>();
  /** The votes for which a second hash has been allowed, here or by another process. */
  readonly contested = new Set<string>();
  /** The last whole line that has been read, and where it begins. */
  #last = { position: 0, line: "" };

  /** Adds a vote's first hash to the shelf, or a second that is allowed, and learns which came first there. */
  share(shelf: Shelf, epoch: number, vote: string, hash: string, allowSecond: boolean): void {
    if (!this.first.has(vote)) this.learn(shelf, epoch);
    if (allowSecond) shelf.append(epoch, `\n${vote} second ${Date.now()}\n`);
    if (this.first.has(vote) && (!allowSecond || this.first.get(vote) === hash)) return;
    // It begins a new line, since a full disk may have cut the last one short.
    shelf.append(epoch, `\n${vote} ${hash}\n`);
    this.learn(shelf, epoch);
  }

  /** Reads what has been added to the shelf. */
  learn(shelf: Shelf, epoch: number): void {
    let text = shelf.read(epoch, this.#last.position);
    if (!text.startsWith(this.#last.line)) {
      // The text has been deleted, and this is a new one.
      [this.#last, text] = [{ position: 0, line: "" }, shelf.read(epoch, 0)];
    }
    for (const [, vote = "", hash = ""] of text.matchAll(/^(\d+ \d+) ([0-9a-f]{64})$/gm)) {
      if (!this.first.has(vote)) this.first.set(vote, hash);
      else if (this.first.get(vote) !== hash) this.contested.add(vote);
    }
    // Another process may be in the middle of a line.
    const whole = text.slice(0, text.lastIndexOf("\n") + 1).trimEnd();
    const start = Math.max(whole.lastIndexOf("\n"), 0);
    this.#last = { position: this.#last.position + start, line: whole.slice(start) };
  }
}

/** Whether a second hash has been allowed for a vote since this time. It then means to cancel a hash that was being held. */
export function isSecondedSince(shelf: Shelf, epoch: number, vote: string, sinceMs: number): boolean {
  const lines = shelf.read(epoch, 0).matchAll(new RegExp(`^${vote} second (\\d+)$`, "gm"));
  return [...lines].some(([, atMs]) => Number(atMs) >= sinceMs);
}

export function tidy(shelf: Shelf, before: number): void {
  const ended = shelf.epochs().filter((it) => it < before);
  for (const epoch of ended.sort((a, b) => b - a).slice(KEPT_EPOCHS)) shelf.remove(epoch);
}
