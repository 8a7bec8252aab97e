// The time of day at the servers, from the `Date` header of their replies.

/** For how long a reply tells the time. */
const FRESH_MS = 10 * 60_000;

export class Dates {
  /** What each server last said, and when by the steady clock. */
  readonly #said = new Map<string, { dateMs: number; atMs: number }>();

  note(url: string, header: string | null): void {
    const dateMs = Date.parse(header ?? "");
    if (dateMs) this.#said.set(url, { dateMs, atMs: performance.now() });
  }

  /** The time now, by those of these servers that have lately replied. The header's whole seconds leave it a little behind. */
  median(urls: string[]): number | undefined {
    const [nowMs, said] = [performance.now(), urls.flatMap((url) => this.#said.get(url) ?? [])];
    const times = said.filter((it) => nowMs - it.atMs < FRESH_MS).map((it) => it.dateMs + nowMs - it.atMs);
    return times.sort((a, b) => a - b)[times.length >> 1];
  }
}
