// Replies that are long for the link, or for the client's limit.

import { expect, onTestFinished, test, vi } from "vitest";
import { Client } from "../src/index.js";
import { search } from "../src/search.js";
import { charter, HASH, History } from "./forge.js";
import { down, type Handler, refusing, type Server, serveAll, telling, urls } from "./servers.js";

/** How many seconds a search takes for 900 kB. The first servers are liars, who send at most this much, for ever. */
async function secondsToFetch(linkBytesAMs: number, liarsBytesAMs: number[]): Promise<number> {
  vi.useFakeTimers();
  onTestFinished(() => void vi.useRealTimers());
  const [flows, startMs] = [new Map<(bytes: number) => void, number>(), Date.now()];
  setInterval(() => {
    let [left, sharers] = [linkBytesAMs, flows.size];
    for (const [flow, most] of [...flows].sort((a, b) => a[1] - b[1])) {
      const share = Math.min(most, left / sharers--);
      left -= share;
      flow(10 * share);
    }
  }, 10);
  const ask = (url: string, signal: AbortSignal, onProgress?: (bytes: number) => void) =>
    new Promise<number>((resolve, reject) => {
      let [bytes, most] = [0, liarsBytesAMs[+url]];
      const flow = (share: number) => {
        bytes += share;
        onProgress?.(bytes);
        if (most === undefined && bytes >= 900_000) resolve((Date.now() - startMs) / 1000);
      };
      flows.set(flow, Math.min(most ?? Infinity, linkBytesAMs));
      signal.onabort = () => flows.delete(flow) && reject(signal.reason);
    });
  const urls = () => Array.from({ length: 26 }, (_, at) => String(at));
  const seconds = search({ urls, ask, patienceMs: 30_000, failure: () => new Error() }).catch(() => Infinity);
  await vi.advanceTimersByTimeAsync(151_000);
  return seconds;
}

test.each([
  ["1 Mbit/s", 12, 125, []],
  ["256 kbit/s", 150, 32, []],
  ["1 Mbit/s, where a liar fills it", 30, 125, [Infinity]],
  ["100 Mbit/s, where eight liars trickle", 3, 12_500, Array(8).fill(20)],
])("on a link of %s, a long reply from 26 servers comes within %i s", async (_, most, link, liars) => {
  expect(await secondsToFetch(link, liars)).toBeLessThan(most);
});

test("liars' bytes cannot keep a search going for ever", async () => {
  expect(await secondsToFetch(12_500, Array(26).fill(100))).toBe(Infinity);
});

const genesis = charter({ now: 11 });
const many = Array.from({ length: 60 }, (_, project) => ({ project, hash: HASH, backers: 1, submitters: 1 }));
const history = new History(genesis).agree(...Array(10).fill(HASH)).add(many);

test("a follower gives the batches within its limit, and fails at one beyond it although a validator is down", async () => {
  const [validators, epochs] = [urls(await serveAll(down, ...Array(3).fill(telling(history)))), []];
  const read = async () => {
    for await (const it of new Client({ genesis, validators, maxReplyBytes: 5000 }).follow({ from: 0 }))
      epochs.push(it.epoch);
  };
  await expect(read()).rejects.toThrow("longer than 5000 bytes");
  expect(epochs).toHaveLength(10);
});

test("a follower gives a deleted batch up only once every server has said so", async () => {
  const only =
    (epoch: number): Handler =>
    (request, response) =>
      request.path === `stream?from=${epoch}`
        ? response.end(`${JSON.stringify(history.batches[epoch])}\n`)
        : (request.path.includes("/settlement") ? telling(history) : refusing("not_kept"))(request, response);
  const servers = await serveAll(down, only(0), only(0), only(0));
  const batches = new Client({ genesis, validators: urls(servers) }).follow({ from: 0 });
  await batches.next();
  const second = batches.next();
  await vi.waitUntil(
    () => servers.every((it) => it.asked.filter(({ path }) => path === "stream?from=1").length > 1),
    20_000,
  );
  servers[0].handle = only(1);
  expect((await second).value).toMatchObject({ epoch: 1 });
  await expect(batches.next()).rejects.toThrow("not_kept");
});

test("a client's copies of a batch that come no faster than the first are closed", async () => {
  const dripping: Handler = ({ path }, response) => {
    if (!path.startsWith("batches")) return response.end("[]");
    const timer = setInterval(() => response.write(" ".repeat(100)), 20);
    return response.on("close", () => clearInterval(timer));
  };
  const [servers, stop] = [await serveAll(dripping, dripping), new AbortController()];
  const read = new Client({ genesis, servers: urls(servers), patienceMs: Infinity }).batch(0, { signal: stop.signal });
  const isClosed = ({ asked, open }: Server) => open === 0 && asked.some((it) => it.path === "batches/0");
  await vi.waitUntil(() => servers.some(isClosed), 20_000);
  stop.abort();
  await expect(read).rejects.toMatchObject({ name: "AbortError" });
});
