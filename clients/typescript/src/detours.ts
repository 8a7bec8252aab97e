// Reaches a validator that an amendment has moved, at the URL that the client was given for it.
//
// That URL may be a private one that still works, or the old one, which may be in anyone's hands. So it is used only
// while the amendment's does not answer.

import { Exchange } from "./http.js";

/** How long the amendment's URL has to itself. */
const HEAD_START_MS = 500;
/** If neither has answered by then, the amendment's is chosen. */
const LONGEST_CHOICE_MS = 2000;

export class Detours {
  /** The URL that we were given, by the amendment's. */
  readonly given = new Map<string, string>();
  readonly #chosen = new Map<string, Promise<string>>();

  /** The URL at which to call a server. */
  wayTo(url: string): string | Promise<string> {
    const given = this.given.get(url);
    if (given !== undefined && !this.#chosen.has(url)) this.#chosen.set(url, choose(url, given));
    return this.#chosen.get(url) ?? url;
  }

  /** Sends a request that way. If it fails, the next chooses again. */
  async send(exchange: Exchange, url: string, route: string, body?: unknown): Promise<Response> {
    const way = this.wayTo(url);
    if (typeof way === "string") return exchange.send(way, route, body);
    let hasWorked = false;
    try {
      const response = await exchange.send(await way, route, body);
      hasWorked = ![502, 504].includes(response.status);
      return response;
    } finally {
      if (!hasWorked && this.#chosen.get(url) === way) this.#chosen.delete(url);
    }
  }
}

async function choose(amended: string, given: string): Promise<string> {
  const stop = new AbortController();
  const timer = setTimeout(() => stop.abort(), LONGEST_CHOICE_MS);
  const answering = async (url: string) => {
    const { ok, headers } = await new Exchange(stop.signal).send(url, "handovers?after=4294967295");
    if (!ok && !headers.has("tidemark-era")) throw new Error("It is not Tidemark's reply.");
    return url;
  };
  const first = answering(amended);
  const headStart = new Promise((go) => setTimeout(go, HEAD_START_MS));
  const second = Promise.race([first.catch(() => {}), headStart]).then((url) => (url ? amended : answering(given)));
  return Promise.any([first, second.catch(() => amended)]).finally(() => {
    clearTimeout(timer);
    stop.abort();
  });
}
