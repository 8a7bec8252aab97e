// Waiting, giving up, and what callers may pass in.

import { expect, onTestFinished, test, vi } from "vitest";
import { Client, Network, parseHash } from "../src/index.js";
import { charter, HASH, History, OTHER } from "./forge.js";
import { down, serve, serveAll, telling } from "./servers.js";

const genesis = charter();
const validators = [1, 2, 3, 4].map((it) => `http://127.0.0.1/${it}`);

test("a fate is waited for through each batch that could list it", async () => {
  const history = new History(charter({ now: 0, epochMs: 500 }));
  const server = await serve(telling(history));
  const client = new Client({ genesis: history.network.genesis, servers: [server.url] });
  const fate = client.fate({ project: 1, epoch: 0, submitter: 0, hash: OTHER });
  for (const ms of [500, 1000]) setTimeout(() => history.agree(HASH), ms);
  expect(await fate).toMatchObject({ fate: "absent", proofs: { length: 2 } });
});

test("an epoch that has not ended is waited for, unless it is far ahead or the caller will not wait", async () => {
  const server = await serve(telling(new History(genesis)));
  const client = new Client({ genesis, servers: [server.url] });
  await expect(client.batch(3, { signal: AbortSignal.timeout(700) })).rejects.toMatchObject({ name: "TimeoutError" });
  await expect(client.batch(3, { wait: false })).rejects.toMatchObject({ code: "not_final" });
  await expect(client.batch(1e9)).rejects.toMatchObject({ code: "not_final" });
});

test("an old batch passes as the latest only within the lag that the caller allows", async () => {
  const servers = [(await serve(telling(new History(genesis).agree(HASH)))).url];
  const latest = (epochs: number) =>
    new Client({ genesis, servers, maxLagMs: epochs * genesis.epoch_ms }).batch("latest", { wait: false });
  await expect(latest(1)).rejects.toThrow("is of epoch 0, but by this clock epoch 2 has ended");
  expect(await latest(2)).toMatchObject({ epoch: 0 });
});

test("a project is unknown only by the latest registry", async () => {
  const server = await serve(telling(new History(genesis).agree(HASH, HASH, HASH)));
  const client = new Client({ genesis, servers: [server.url] });
  for (const project of [3, "nothing"])
    await expect(client.result(project)).rejects.toMatchObject({ code: "unknown_project" });
});

test("a follower waits out an outage that is longer than its patience, and closes its stream when aborted", async () => {
  const [history, stop] = [new History(genesis).agree(HASH, HASH), new AbortController()];
  const server = await serve((request, response) =>
    request.path === "stream?from=0"
      ? response.end(`${JSON.stringify(history.batches[0])}\n`)
      : (request.path.startsWith("batches/0/settlement") ? telling(history) : down)(request, response),
  );
  const batches = new Client({ genesis, servers: [server.url], patienceMs: 3000 }).follow({
    from: 0,
    signal: stop.signal,
  });
  expect((await batches.next()).value).toMatchObject({ epoch: 0 });
  setTimeout(() => Object.assign(server, { handle: telling(history) }), 3600);
  expect((await batches.next()).value).toMatchObject({ epoch: 1 });
  const third = batches.next();
  stop.abort();
  await expect(third).rejects.toMatchObject({ name: "AbortError" });
  await expect.poll(() => server.open).toBe(0);
});

test.each([
  "QmaozNR7DZHQK1ZcU9p7QdrshMvXqWK6gpu5rmrkPdT3L4",
  "bafkreifzjut3te2nhyekklss27nh3k72ysco7y32koao5eei66wof36n5e",
  "bafybeifzjut3te2nhyekklss27nh3k72ysco7y32koao5eei66wof36n5e",
])("%s holds a hash, unless it is cut short", (identifier) => {
  expect(parseHash(identifier)).toBe("b94d27b9934d3e08a52e52d7da7dabfac484efe37a5380ee9088f7ace2efcde9");
  expect(() => parseHash(identifier.slice(0, -1))).toThrow("malformed");
});

test("files are read as editors save them, or the error names the cause", () => {
  const saved = (text: string) => `\ufeff${text.replaceAll("\n", "\r\n")}\r\n`;
  const [text, client] = [saved(JSON.stringify(genesis, null, 2)), new Client({ genesis, validators })];
  for (const file of [text, Buffer.from(text)]) expect(new Network(file).hash).toBe(client.network.hash);
  expect(() => new Network(Buffer.from(text, "utf16le"))).toThrow("UTF-16");
  expect(client.submitter(Buffer.from(saved(`tidemark-secret-${HASH}`))).publicKey).toBe(
    client.submitter(HASH).publicKey,
  );
});

test.each([
  [{ genesis: "genesis.json" }, "not the content of a genesis.json"],
  [{ genesis: "hunter2" }, "not JSON"],
  [{ genesis: { ...genesis, epoch_ms: "12" } }, "epoch_ms"],
  [{ validators: undefined }, "at least one URL"],
  [{ validators: validators.slice(1) }, "for each of the genesis's 4"],
  [{ validators: { ...validators.slice(1) } }, "a URL for each validator"],
  [{ validators: { ...validators, v0: "" } }, "Validator v0 needs a URL"],
  [{ anchor: "127.0.0.1:7402" }, "starts with http://"],
  [{ anchor: "http://me:hunter2@127.0.0.1" }, "no password"],
  [{ servers: "http://127.0.0.1" }, "as lists"],
  [{ patienceMs: Number.NaN }, "patienceMs"],
])("bad options %# are named, and not repeated", (options, message) => {
  const open = () => new Client({ genesis, validators, ...options });
  expect(open).toThrow(expect.objectContaining({ code: "bad_input", message: expect.stringContaining(message) }));
  expect(open).not.toThrow("hunter2");
});

test("a genesis that takes a second to arrive is not fetched from other servers too", async () => {
  const history = new History(genesis);
  const [slow, other] = await serveAll((...call) => setTimeout(telling(history), 1000, ...call), down);
  await Client.connect({ genesisHash: history.network.hash, servers: [slow.url, other.url] });
  expect(other.asked).toEqual([]);
});

test.each([429, 502, 503])("a start goes on after a proxy's page with the status %i", async (status) => {
  const history = new History(genesis);
  const proxy = await serve((_, response) => {
    proxy.handle = telling(history);
    response.writeHead(status).end("<html>");
  });
  const { network } = await Client.connect({ genesisHash: history.network.hash, servers: [proxy.url] });
  expect([network.hash, proxy.asked.length]).toEqual([history.network.hash, 2]);
});

test("a genesis may take longer than the client's patience, while it keeps coming", async () => {
  vi.useFakeTimers({ toFake: ["Date"] });
  onTestFinished(() => vi.useRealTimers());
  const decoded = vi.spyOn(TextDecoder.prototype, "decode");
  onTestFinished(() => decoded.mockRestore());
  const server = await serve(async (_, response) => {
    response.write(" ".repeat(4 << 20));
    await vi.waitUntil(() => decoded.mock.calls.reduce((sum, [it]) => sum + (it?.length ?? 0), 0) >= 4 << 20, 60_000);
    vi.setSystemTime(Date.now() + 60_000);
    setTimeout(() => response.end(JSON.stringify(genesis)), 5100);
  });
  const { hash } = new Network(genesis);
  expect((await Client.connect({ genesisHash: hash, servers: [server.url] })).network.hash).toBe(hash);
});
