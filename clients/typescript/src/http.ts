// Requests to a server that may send anything, or nothing, for ever.

import { ensure, type Reason, TidemarkError } from "./errors.js";
import { field } from "./formats.js";
import { parseJson } from "./json.js";

/** A stream has an empty line every 5 s, so a connection that is silent for this long is dead. */
const SILENCE_MS = 15_000;
/** The limit on a reply that does not grow with the network: a proof, a receipt or a page of handovers. */
export const SMALL_BYTES = 4 << 20;
/** What one server's unfinished replies may take together. A liar could otherwise fill thousands, and end none. */
const SHARED_BYTES = 8 * SMALL_BYTES;
/** So much of a reply is not counted, so that long replies never keep out a short one. */
const FREE_BYTES = 16 << 10;
/** What they take, by the server's URL. */
const unfinished = new Map<string, number>();

/** Why a server has not given what was asked for. */
export class Problem extends Error {
  readonly code: string;
  /** Whether the server refused, and said that asking again cannot help. */
  readonly isForGood: boolean;
  retryAfterMs?: number;

  constructor(code: string, message: string, isForGood = false) {
    super(message);
    [this.code, this.isForGood] = [code, isForGood];
  }
}

/** What went wrong at a server, in words that are safe to print. */
export function reasonOf(url: string, error: unknown): Reason {
  const printable = (text: string, most: number) => text.slice(0, most).replace(/[\p{C}\p{Z}]/gu, " ");
  const { message, cause } = error as Error;
  const code = error instanceof Problem || error instanceof TidemarkError ? error.code : "unreachable";
  return { url, code: printable(code, 40), message: printable(String(field(cause, "message") || message), 300) };
}

/** One request, whose reply is a JSON value or a stream of them. */
export class Exchange {
  readonly #closer = new AbortController();
  readonly #decoder = new TextDecoder();
  readonly #signal: AbortSignal;
  #reader?: ReadableStreamDefaultReader<Uint8Array>;
  #unread = "";
  #url = "";
  #share = 0;

  constructor(signal?: AbortSignal) {
    this.#signal = AbortSignal.any([this.#closer.signal, ...(signal ? [signal] : [])]);
  }

  /** Posts `body` if there is one, and otherwise gets. */
  async send(url: string, route: string, body?: unknown): Promise<Response> {
    this.#url = url;
    // The body goes as plain text, which spares a browser the round trip in which it asks for permission.
    const post = body === undefined ? {} : { method: "POST", body: JSON.stringify(body) };
    // No redirect is followed. With `redirect: "error"`, Node.js 20 forgets the signal at a garbage collection.
    const response = await this.#unlessSilent(
      fetch(`${url}/v1/${route}`, { ...post, redirect: "manual", signal: this.#signal }),
    );
    this.#reader = response.body?.getReader();
    return response;
  }

  /** The whole body. `onProgress` is told how much of it has come. */
  async json(mostBytes: number, onProgress?: (bytes: number) => void): Promise<unknown> {
    while ((await this.#more()) !== undefined) {
      checkLength(this.#unread, mostBytes);
      onProgress?.(this.#unread.length);
    }
    return parseJson(this.#unread);
  }

  /** The next line that is not empty. The empty ones before it have the same limit. */
  async line(mostBytes: number, onProgress?: (bytes: number) => void): Promise<unknown> {
    let emptyBytes = 0;
    for (let piece: string | undefined = this.#unread; piece !== undefined; piece = await this.#more()) {
      if (piece.length === this.#unread.length) {
        this.#unread = piece.trimStart();
        emptyBytes += piece.length - this.#unread.length;
        ensure(emptyBytes <= mostBytes, "The stream has only empty lines.");
        piece = this.#unread;
      }
      const end = piece.indexOf("\n");
      const line = end < 0 ? this.#unread : this.#unread.slice(0, end - piece.length);
      checkLength(line, mostBytes);
      onProgress?.(line.length);
      if (end < 0) continue;
      this.#unread = piece.slice(end + 1);
      this.#count(0);
      return parseJson(line);
    }
    throw new Problem("unreachable", "The stream ended.");
  }

  /** The body of a refusal. */
  async problem(status: number): Promise<Problem> {
    const json = await this.json(16 << 10).catch(() => undefined);
    const [code, message] = [field(json, "code"), field(json, "message")];
    const retry = field(json, "retry_after_ms");
    const retryAfterMs = typeof retry === "number" ? retry : undefined;
    const isOverloaded = [429, 502, 503, 504].includes(status);
    return typeof code === "string" && typeof message === "string"
      ? Object.assign(new Problem(code, message, retryAfterMs === undefined), { retryAfterMs })
      : new Problem(
          isOverloaded ? "busy" : "unreachable",
          `The reply has the status ${status}, and is not from Tidemark.`,
        );
  }

  close(): void {
    this.#closer.abort();
    this.#count(0);
  }

  /** Sets this reply's share of its server's budget, and gives the total. Only a caller can allow a longer reply. */
  #count(bytes: number): number {
    const share = this.#closer.signal.aborted ? 0 : Math.min(bytes, 2 * SMALL_BYTES);
    const total = (unfinished.get(this.#url) ?? 0) + share - this.#share;
    this.#share = share;
    if (total > 0) unfinished.set(this.#url, total);
    else unfinished.delete(this.#url);
    return total;
  }

  /** Adds the next piece of the body to what is unread, and returns that piece. */
  async #more(): Promise<string | undefined> {
    const read = this.#reader && (await this.#unlessSilent(this.#reader.read()));
    if (!read?.value) return undefined;
    const piece = this.#decoder.decode(read.value, { stream: true });
    this.#unread += piece;
    if (this.#unread.length > FREE_BYTES && this.#count(this.#unread.length) > SHARED_BYTES) {
      throw new Problem("busy", "Too many of its replies are unfinished.");
    }
    return piece;
  }

  async #unlessSilent<V>(waiting: Promise<V>): Promise<V> {
    const timer = setTimeout(() => this.#closer.abort(new Problem("silent", "It did not answer.")), SILENCE_MS);
    return waiting.finally(() => clearTimeout(timer));
  }
}

function checkLength(text: string, mostBytes: number): void {
  if (text.length > mostBytes) throw new Problem("too_long", `The reply is longer than ${mostBytes} bytes.`);
}

/** A server's reply, whatever era it names. */
export async function getJson(
  url: string,
  route: string,
  signal: AbortSignal,
  mostBytes = SMALL_BYTES,
  onProgress?: (bytes: number) => void,
): Promise<unknown> {
  const exchange = new Exchange(signal);
  try {
    const { ok, status } = await exchange.send(url, route);
    if (!ok) throw await exchange.problem(status);
    return await exchange.json(mostBytes, onProgress);
  } finally {
    exchange.close();
  }
}
