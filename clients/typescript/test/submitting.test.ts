import { expect, onTestFinished, test, vi } from "vitest";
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

test("with time to compute, a block's votes go to the epoch in which that time runs out", async () => {
  const patient = { ...genesis, limits: { ...genesis.limits, compute_ms: 45_000 } };
  const theirs = new History(patient).agree(...Array(30).fill(HASH));
  const { network } = theirs;
  expect(network.hash).not.toBe(history.network.hash);
  const servers = await serveAll(...Array(4).fill(telling(theirs)));
  const submitter = new Client({ genesis: patient, validators: urls(servers) }).submitter(SEED);
  const { from, until } = network.blocksOf(29);
  expect(+until).toBe(network.cutoffMs(29) - 45_000);
  expect((await submitter.submit({ ...vote, time: from })).claim.epoch).toBe(29);
  expect((await submitter.submit({ ...vote, time: new Date(+from - 1) })).claim.epoch).toBe(28);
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

test("the receipt of a hash that the record lacks stops a second, unless that is asked for", async () => {
  const knowing: Handler = ({ body }, response) =>
    response.end(JSON.stringify(history.receipt({ claim: { ...body.claim, hash: OTHER }, signature: body.signature })));
  const { client, posted } = await meshThat(knowing);
  await expect(client.submitter(SEED).submit(vote)).rejects.toMatchObject({ code: "second_hash" });
  expect(posted()).toHaveLength(1);
  expect((await client.submitter(SEED).submit({ ...vote, allowSecondHash: true })).claim.hash).toBe(HASH);
});

test("a first hash is sent again if another client's second, which is meant to cancel it, has overtaken it", async () => {
  const overtaken: Handler = async (request, response) => {
    const { claim, signature, keep_first } = request.body;
    if (!keep_first) return honest(request, response);
    const second = await other.client.submitter(SEED).submit({ ...vote, hash: OTHER, allowSecondHash: true });
    response.end(JSON.stringify(history.receipt({ claim: { ...claim, hash: second.claim.hash }, signature })));
  };
  const [{ client }, other] = [await meshThat(overtaken), await meshThat()];
  expect((await client.submitter(SEED).submit(vote)).claim.hash).toBe(HASH);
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

/** Promises a place only in the batch after the vote's own. */
const puttingOff: Handler = ({ body }, response) =>
  response.end(JSON.stringify(history.receipt(body, body.claim.epoch + 1)));

test.each([
  [1, 30],
  [4, 31],
])("if %i validators put a timely vote off, its deadline is %i", async (liars, deadline) => {
  const { client } = await meshThat(...Array(liars).fill(puttingOff));
  expect(await client.submitter(SEED).submit({ ...vote, time: new Date() })).toMatchObject({ deadline });
});

test("an overloaded mesh gets f + 1 requests for each late vote and one retry in all, and then one request each", async () => {
  const { client, posted } = await meshThat(...Array(4).fill(refusing("busy", { retry_after_ms: 1 })));
  const submitter = client.submitter(SEED);
  for (const total of [10 * 2 + 1, 10 * 2 + 1 + 10]) {
    const ends = await Promise.all(Array.from({ length: 10 }, () => submitter.submit(vote).catch((it) => it.code)));
    expect(ends).toEqual(Array(10).fill("unavailable"));
    expect(posted()).toHaveLength(total);
  }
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

test("votes at the same moment read the registry once, and one that gives up takes no other with it", async () => {
  const servers = await serveAll(honest, honest, honest, honest);
  const submitter = new Client({ genesis, validators: urls(servers) }).submitter(NEWCOMER);
  const impatient = new AbortController();
  const first = submitter.submit({ ...vote, signal: impatient.signal }).catch((it) => it.name);
  for (const server of servers) {
    server.handle = (request, response) => {
      impatient.abort();
      honest(request, response);
    };
  }
  await Promise.all(Array.from({ length: 10 }, () => submitter.submit(vote)));
  expect(await first).toBe("AbortError");
  for (const { asked } of servers) {
    const reads = asked.map((it) => it.path).filter((it) => /^(batches|amendments)/.test(it));
    expect(reads).toEqual([...new Set(reads)]);
  }
});

type Fate = "up" | "down" | "hung" | "busy" | "recovering" | "late";

/** Twenty-five validators on a clock that only the test moves. Each treats a vote as `fateAt` says at that time. */
function modelMesh(fateAt: (validator: number, ms: number) => Fate, keys = 1, fastMs = 0, options = {}) {
  vi.useFakeTimers({ toFake: ["Date", "setTimeout", "clearTimeout"] });
  let lot = 1;
  vi.spyOn(Math, "random").mockImplementation(() => {
    lot = (lot * 48_271) % 2_147_483_647;
    return lot / 2_147_483_647;
  });
  const [genesis, startMs, postedAt] = [charter({ now: 0, epochMs: 12_000, size: 25 }), Date.now(), [] as number[]];
  let receipt: string;
  vi.spyOn(globalThis, "fetch").mockImplementation(async (url, { body }) => {
    if (!body) return Response.json([]);
    postedAt.push(Date.now() - startMs);
    const fate = fateAt(Number(new URL(String(url)).port) - 1, Date.now() - startMs);
    if (fate === "hung") return new Promise(() => {});
    if (fate === "down") throw new TypeError("fetch failed");
    if (fate === "busy" || fate === "recovering")
      return Response.json({ code: fate, message: "No.", retry_after_ms: 1 }, { status: 503 });
    if (fate === "late") return Response.json(new History(genesis).receipt(JSON.parse(String(body)), 1));
    receipt ??= JSON.stringify(new History(genesis).receipt(JSON.parse(String(body))));
    return new Response(receipt, { headers: fastMs ? { date: new Date(Date.now() - fastMs).toUTCString() } : {} });
  });
  onTestFinished(() => void vi.useRealTimers().restoreAllMocks());
  const validators = genesis.validators.map((_, at) => `http://127.0.0.1:${at + 1}`);
  const client = new Client({ genesis, validators, ...options });
  vi.spyOn(client.network, "voters", "get").mockReturnValue(keys);
  const cast = (submitter = client.submitter(SEED)) =>
    submitter.submit({ ...vote, time: new Date() }).then(
      ({ claim }) => (Date.now() - startMs < 12_000 * (claim.epoch + 1) ? "timely" : "late"),
      (error) => error.code,
    );
  return { client, cast, postedAt };
}

test.each([
  [2000, "down"],
  [5000, "down"],
  [9000, "down"],
  [5000, "busy"],
  [5000, "hung"],
] as const)("after an outage of %i ms, eight validators that stay %s cost no vote its epoch", async (backMs, way) => {
  const { client, cast } = modelMesh((validator, ms) => (validator < 8 ? way : ms < backMs ? "down" : "up"));
  const [prolific, votes] = [client.submitter(SEED), []];
  for (let second = 0; second < 5; second++) {
    for (let turn = 0; turn < 4; turn++) votes.push(cast(), cast(prolific));
    await vi.advanceTimersByTimeAsync(1000);
  }
  await vi.advanceTimersByTimeAsync(30_000);
  expect(await Promise.all(votes)).toEqual(Array(40).fill("timely"));
});

test("votes come back only in the first epoch of a long outage", async () => {
  const { client, cast, postedAt } = modelMesh(() => "down");
  const submitter = client.submitter(SEED);
  for (let epoch = 0; epoch < 2; epoch++) {
    for (let turn = 0; turn < 10; turn++) cast(submitter);
    await vi.advanceTimersByTimeAsync(24_000);
  }
  expect(postedAt.filter((ms) => ms < 24_000).length).toBeLessThanOrEqual(10 * 9 * 6);
  expect(postedAt.filter((ms) => ms >= 24_000)).toHaveLength(10 * 9);
});

test.each([1, 50_000])("with %i keys, a vote counts if a long outage ends in its epoch", async (keys) => {
  const { client, cast } = modelMesh((validator, ms) => (validator < 8 || ms < 39_000 ? "down" : "up"), keys);
  const [submitter, ends] = [client.submitter(SEED), []];
  for (let epoch = 0; epoch < 2; epoch++) {
    for (let turn = 0; turn < 10; turn++) ends.push(cast(submitter));
    await vi.advanceTimersByTimeAsync(36_000);
  }
  expect(await Promise.all(ends.slice(10))).toEqual(Array(10).fill("timely"));
});

test("votes come back to a busy mesh only until it has cost one, and are then sent once", async () => {
  const { client, cast, postedAt } = modelMesh(() => "busy");
  const submitter = client.submitter(SEED);
  for (let epoch = 0; epoch < 2; epoch++) {
    for (let turn = 0; turn < 10; turn++) cast(submitter);
    await vi.advanceTimersByTimeAsync(24_000);
  }
  expect(postedAt.filter((ms) => ms < 12_000).length).toBeLessThanOrEqual(10 * 9 + 5);
  expect(postedAt.filter((ms) => ms >= 12_000)).toHaveLength(10);
});

test("a vote that a wave turned away is counted once the wave has passed", async () => {
  const { cast } = modelMesh((validator, ms) => (validator < 8 ? "down" : ms < 9000 ? "busy" : "up"));
  const votes = Array.from({ length: 40 }, () => cast());
  await vi.advanceTimersByTimeAsync(30_000);
  expect(await Promise.all(votes)).toEqual(Array(40).fill("timely"));
});

test("so are all the votes of one submitter, although only one of them kept trying", async () => {
  const { client, cast, postedAt } = modelMesh((_, ms) => (ms < 9000 ? "busy" : "up"));
  const submitter = client.submitter(SEED);
  const votes = Array.from({ length: 10 }, () => cast(submitter));
  await vi.advanceTimersByTimeAsync(30_000);
  expect(await Promise.all(votes)).toEqual(Array(10).fill("timely"));
  expect(postedAt.filter((ms) => ms < 9000).length).toBeLessThanOrEqual(10 * 9 + 5);
});

test.each([
  [1000, [0, 3000, 4000, 5000, 5000, 6000, 6000, 6000, 6000]],
  [8000, [0, 1500, 2200, 2900, 2900, 3000, 3000, 3000, 3000]],
  [11_800, [0, 3000, 4000, 5000, 5000, 6000, 6000, 6000, 6000]],
])("in a crowd, a vote at %i ms whose own validator is silent asks at %j ms", async (sentMs, times) => {
  const { cast, postedAt } = modelMesh((_, ms) => (ms < sentMs ? "up" : "hung"), 50_000);
  cast();
  await vi.advanceTimersByTimeAsync(sentMs);
  cast();
  await vi.advanceTimersByTimeAsync(6100);
  expect(postedAt.slice(1).map((ms) => ms - sentMs - (ms % 100))).toEqual(times);
});

test.each([
  [1, [0, 700, 1300, 1300, 1300, 1300, 1300, 1300, 1300]],
  [50_000, [0, 3000, 4000, 5000, 5000, 6000, 6000, 6000, 6000]],
])("with %i keys, silent validators are asked at %j ms", async (keys, times) => {
  const { cast, postedAt } = modelMesh(() => "hung", keys);
  cast();
  await vi.advanceTimersByTimeAsync(11_000);
  expect(postedAt.map((ms) => ms - (ms % 100))).toEqual(times);
});

test("a member of a crowd does not settle for a late receipt while a timely one can be had", async () => {
  const { client } = member((place) => (place === 0 ? "late" : place < 8 ? "hung" : "up"));
  const receipted = client.submitter(SEED).submit({ ...vote, time: new Date() });
  await vi.advanceTimersByTimeAsync(12_000);
  expect((await receipted).deadline).toBe(0);
});

test("a member of a crowd calls another validator once its own has twice said that it is recovering", async () => {
  const { cast, postedAt } = member((place) => (place === 0 ? "recovering" : "up"));
  const outcome = cast();
  await vi.advanceTimersByTimeAsync(12_000);
  expect([await outcome, postedAt.length, Math.max(...postedAt) < 4000]).toEqual(["timely", 3, true]);
});

// Open bug: journal/bugs/clients/typescript-member-stays-at-a-refuser.md
test("expected to fail: a member whose clock is 2 s slow leaves a liar that says busy in time", async () => {
  // The model's times are the client's own, so the cutoff is at 10 s, and the vote is sent 5.5 s before it.
  const { cast, postedAt } = member((place) => (place === 0 ? "busy" : "up"));
  await vi.advanceTimersByTimeAsync(4500);
  const outcome = cast();
  await vi.advanceTimersByTimeAsync(12_000);
  expect(await outcome).toBe("timely");
  expect(() => expect(Math.max(...postedAt), "it left too late").toBeLessThan(10_000)).toThrow("it left too late");
});

test("a member of a crowd has asked f + 1 before its patience ends", async () => {
  const { cast, postedAt } = modelMesh(() => "hung", 50_000, 0, { patienceMs: 3000 });
  cast();
  await vi.advanceTimersByTimeAsync(2100);
  expect(postedAt).toHaveLength(9);
});

/** A member of a crowd, and the validators that it has asked, in order. `fateAt` is told each one's place in that order. */
function member(fateAt: (place: number, ms: number) => Fate, fastMs = 0) {
  const asked = new Map<number, number>();
  const mesh = modelMesh(
    (validator, ms) => {
      if (!asked.has(validator)) asked.set(validator, asked.size);
      return fateAt(asked.get(validator), ms);
    },
    50_000,
    fastMs,
  );
  return { ...mesh, asked, submitter: mesh.client.submitter(SEED) };
}

test("in a crowd, a vote stays with a validator that is busy for a while", async () => {
  const { cast, asked } = member((_, ms) => (ms < 4500 ? "busy" : "up"));
  const vote = cast();
  await vi.advanceTimersByTimeAsync(12_000);
  expect([await vote, asked.size]).toEqual(["timely", 1]);
});

test.each(["busy", "hung", "down"] as const)("in a crowd, the first f being %s makes no vote late", async (way) => {
  const { cast } = member((place) => (place < 8 ? way : "up"));
  await vi.advanceTimersByTimeAsync(9500);
  const vote = cast();
  await vi.advanceTimersByTimeAsync(12_000);
  expect(await vote).toBe("timely");
});

test("in a crowd, after the whole mesh has hung, f that still do make no vote late", async () => {
  const { cast, submitter, asked } = member((place, ms) => (ms < 36_000 || place < 8 ? "hung" : "up"));
  cast(submitter);
  await vi.advanceTimersByTimeAsync(36_000);
  asked.clear();
  const vote = cast(submitter);
  await vi.advanceTimersByTimeAsync(36_000);
  expect([await vote, asked.size]).toEqual(["timely", 9]);
});

test("in a crowd, after f + 1 were busy, a vote calls only two", async () => {
  const { cast, submitter, asked, postedAt } = member(() => "busy");
  cast(submitter);
  await vi.advanceTimersByTimeAsync(36_000);
  asked.clear();
  cast(submitter);
  await vi.advanceTimersByTimeAsync(36_000);
  expect(asked.size).toBe(2);
  expect(postedAt.filter((ms) => ms % 36_000 >= 12_000)).toEqual([]);
});

test("in a crowd, a late vote follows the timely ones, and calls nobody else for 12 s", async () => {
  const { cast, submitter, asked } = member((_, ms) => (ms < 12_000 ? "up" : "hung"));
  const time = new Date();
  cast(submitter);
  await vi.advanceTimersByTimeAsync(13_000);
  submitter.submit({ ...vote, time }).catch(String);
  await vi.advanceTimersByTimeAsync(11_900);
  expect(asked.size).toBe(1);
  await vi.advanceTimersByTimeAsync(6100);
  expect(asked.size).toBe(2);
});

test("in a crowd, a vote that is late only by a fast clock still leaves a silent validator", async () => {
  const { cast, submitter, asked } = member((_, ms) => (ms < 12_000 ? "up" : "hung"), 10_000);
  const time = new Date();
  cast(submitter);
  await vi.advanceTimersByTimeAsync(13_000);
  submitter.submit({ ...vote, time }).catch(String);
  await vi.advanceTimersByTimeAsync(6100);
  expect(asked.size).toBe(9);
});

test("no vote of a burst waits to be sent while the others' receipts are verified", async () => {
  const [{ client }, fetching] = [await meshThat(), vi.spyOn(globalThis, "fetch")];
  onTestFinished(() => fetching.mockRestore());
  const submitter = client.submitter(SEED);
  await submitter.submit(vote);
  // Each receipt comes at once, as from validators that do not share our thread.
  fetching.mockImplementation(async (_, { body }) => Response.json(history.receipt(JSON.parse(body))));
  fetching.mockClear();
  const burst = Array.from({ length: 200 }, (_, at) =>
    submitter.submit({ ...vote, hash: new Uint8Array(32).fill(at), allowSecondHash: true }),
  );
  await Promise.any(burst);
  const sent = new Set(fetching.mock.calls.flatMap(([, request]) => request.body ?? []));
  await Promise.all(burst);
  expect(sent.size).toBe(burst.length);
});

test.each([1, 2, 5])("receipts that wait their turn outlast a patience of %i ms", async (patienceMs) => {
  // On this clock each turn takes a millisecond, and each receipt comes at once.
  vi.useFakeTimers({ toFake: ["Date", "setTimeout", "clearTimeout"], now: during(29) });
  const later = setTimeout;
  vi.stubGlobal("setTimeout", (action: () => void, ms = 0) => later(action, Math.max(1, ms)));
  vi.stubGlobal("fetch", async (_: unknown, { body }: { body?: string }) =>
    Response.json(body ? history.receipt(JSON.parse(body)) : []),
  );
  onTestFinished(() => void vi.unstubAllGlobals().useRealTimers());
  const validators = [1, 2, 3, 4].map((port) => `http://127.0.0.1:${port}`);
  const submitter = new Client({ genesis, validators, patienceMs }).submitter(SEED);
  const burst = Promise.allSettled(Array.from({ length: 100 }, () => submitter.submit(vote)));
  await vi.advanceTimersByTimeAsync(500);
  expect((await burst).filter((it) => it.status === "rejected").length).toBe(0);
});

test("after the cutoff, a late receipt is not preferred to a timely one that waits its turn", async () => {
  const bothAsked: (() => void)[] = [];
  vi.stubGlobal("fetch", async (_: unknown, { body }: { body?: string }) => {
    if (!body) return Response.json([]);
    const receipt = history.receipt(JSON.parse(body), bothAsked.length === 0 ? 30 : 29);
    await new Promise<void>((go) => {
      if (bothAsked.push(go) === 2) for (const answer of bothAsked) answer();
    });
    return Response.json(receipt);
  });
  onTestFinished(() => void vi.unstubAllGlobals());
  const validators = [1, 2, 3, 4].map((port) => `http://127.0.0.1:${port}`);
  expect(await new Client({ genesis, validators }).submitter(SEED).submit(vote)).toMatchObject({ deadline: 29 });
});

test("a burst that outlasts the patience still fails over from a validator that hangs", async () => {
  // On this clock each turn takes a second. Each vote's first request hangs, and its second is answered at once.
  vi.useFakeTimers({ toFake: ["Date", "setTimeout", "clearTimeout"], now: during(29) });
  const [later, sent] = [setTimeout, new Set<string>()];
  vi.stubGlobal("setTimeout", (action: () => void, ms?: number) => later(action, ms ?? 1000));
  vi.stubGlobal("fetch", async (_: unknown, { body }: { body?: string }) => {
    if (body && !sent.has(body)) await new Promise(() => sent.add(body));
    return Response.json(body ? history.receipt(JSON.parse(body)) : []);
  });
  onTestFinished(() => void vi.unstubAllGlobals().useRealTimers());
  const validators = [1, 2, 3, 4].map((port) => `http://127.0.0.1:${port}`);
  const submitter = new Client({ genesis, validators, patienceMs: 1000 }).submitter(SEED);
  const submit = (_: unknown, at: number) =>
    submitter.submit({ ...vote, hash: new Uint8Array(32).fill(at), allowSecondHash: true });
  const burst = Promise.allSettled(Array.from({ length: 100 }, submit));
  await vi.advanceTimersByTimeAsync(600_000);
  expect((await burst).filter((it) => it.status === "rejected").length).toBe(0);
});
