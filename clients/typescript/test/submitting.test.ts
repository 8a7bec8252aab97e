import { expect, test } from "vitest";
import { Client } from "../src/index.js";
import { charter, HASH, History, keyOf, OTHER, SEED } from "./forge.js";
import { type Handler, refusing, serveAll, telling, urls } from "./servers.js";

const genesis = charter({ now: 30 });
const NEWCOMER = new Uint8Array(32).fill(201);
const history = new History(genesis).amend({ submitters: [{ submitter: 1, key: keyOf(NEWCOMER), projects: [] }] });
const honest = telling(history.agree(...Array(30).fill(HASH)));
const during = (epoch: number): Date => new Date(history.network.cutoffMs(epoch) - 1);
const vote = { project: "eth-usdc", hash: HASH, time: during(29) };

/** Four validators that read honestly. The first to get a submission takes the first way to treat it, and so on. */
async function meshThat(...ways: Handler[]) {
  const order = new Set<number>();
  const handlers = [0, 1, 2, 3].map(
    (at): Handler =>
      (request, response) => {
        const way = request.body && ways[[...order.add(at)].indexOf(at)];
        (way ?? honest)(request, response);
      },
  );
  const servers = await serveAll(...handlers);
  const posted = () => servers.flatMap((server) => server.asked.flatMap((it) => it.body?.claim ?? []));
  return { client: new Client({ genesis, validators: urls(servers) }), posted };
}

test("the epoch is that of the block's time", async () => {
  const { client } = await meshThat();
  expect((await client.submitter(SEED).submit(vote)).claim).toEqual({
    project: 1,
    epoch: 29,
    submitter: 0,
    hash: HASH,
  });
});

test("a second hash is not signed unless that is asked for, even at the same moment or through another submitter", async () => {
  const { client, posted } = await meshThat();
  const submit = (change = {}) => client.submitter(SEED).submit({ ...vote, ...change });
  const [first, second] = [submit(), submit({ project: 1, hash: OTHER })];
  await expect(second).rejects.toMatchObject({ code: "second_hash" });
  expect((await submit({ hash: `0x${HASH.toUpperCase()}` })).claim).toEqual((await first).claim);
  expect(posted().map((it) => it.hash)).not.toContain(OTHER);
  expect((await submit({ hash: OTHER, allowSecondHash: true })).claim.hash).toBe(OTHER);
  await expect(submit({ hash: OTHER })).rejects.toMatchObject({ code: "second_hash" });
});

test("an epoch whose votes are forgotten gets no further one", async () => {
  const submitter = (await meshThat()).client.submitter(SEED);
  for (let epoch = 0; epoch < 20; epoch++) await submitter.submit({ ...vote, time: during(epoch) });
  await expect(submitter.submit({ ...vote, hash: OTHER, time: during(0) })).rejects.toThrow("forgotten");
});

test("a key is found in the amendments, or proved to be in none", async () => {
  const { client } = await meshThat();
  expect((await client.submitter(NEWCOMER).submit(vote)).claim.submitter).toBe(1);
  await expect(client.submitter(HASH).submit(vote)).rejects.toMatchObject({ code: "unknown_submitter" });
});

test("a refusal is final once f + 1 validators give the same code", async () => {
  const { client } = await meshThat(refusing("revoked"), ...Array(3).fill(refusing("too_late")));
  await expect(client.submitter(SEED).submit(vote)).rejects.toMatchObject({ code: "refused", refusal: "too_late" });
});

test("refusals that differ, or that name a time to retry, are not final", async () => {
  const { client } = await meshThat(
    refusing("revoked"),
    refusing("over_quota"),
    refusing("revoked", { retry_after_ms: 1 }),
  );
  expect(await client.submitter(SEED).submit(vote)).toMatchObject({ deadline: 29 });
});

test("an overloaded mesh gets f + 1 requests for each vote, and five retries in all", async () => {
  const { client, posted } = await meshThat(...Array(4).fill(refusing("busy", { retry_after_ms: 1 })));
  const submitter = client.submitter(SEED);
  const outcomes = await Promise.all(Array.from({ length: 10 }, () => submitter.submit(vote).catch((it) => it.code)));
  expect(outcomes).toEqual(Array(10).fill("unavailable"));
  expect(posted()).toHaveLength(10 * 2 + 5);
});

test("a vote for the next epoch waits for it, and a caller can give up", async () => {
  const { client, posted } = await meshThat();
  const early = client.submitter(SEED).submit({ ...vote, time: during(31), signal: AbortSignal.timeout(200) });
  await expect(early).rejects.toMatchObject({ name: "TimeoutError" });
  expect(posted()).toEqual([]);
});

test.each([
  [{ time: Date.now() }, "must be a Date"],
  [{ time: undefined }, "must be a Date"],
  [{ time: new Date(Date.now() / 1000) }, "before the network's start"],
  [{ time: new Date(Date.now() * 1000) }, "ahead of this machine's clock"],
  [{ hash: "abc" }, "hash is malformed"],
  [{ project: "../status" }, "A project is"],
  [{ project: 1.5 }, "A project is"],
])("the vote %o is refused before anything is sent", async (change, message) => {
  const { client, posted } = await meshThat();
  const refusal = { code: "bad_input", message: expect.stringContaining(message) };
  await expect(client.submitter(SEED).submit({ ...vote, ...change })).rejects.toMatchObject(refusal);
  expect(posted()).toEqual([]);
});
