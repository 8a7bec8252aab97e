// Handovers and rescues, with servers that keep quiet about them.

import { expect, onTestFinished, test, vi } from "vitest";
import { Client } from "../src/index.js";
import { charter, HASH, History, OTHER, onePage, SEED } from "./forge.js";
import { down, type Handler, refusing, serve, serveAll, telling, urls } from "./servers.js";

const genesis = charter({ now: 6 });
const vote = { project: 1, hash: HASH, time: new Date() };
const naming = (project: number) => ({ projects: [{ project, name: "new", access: "open" }] });
const replaced = new History(genesis).agree(HASH, OTHER, OTHER);
const rescued = new History(genesis).agree(HASH).rescue().agree(HASH, HASH, HASH, HASH, HASH);

test.each([
  ["answers", telling(rescued)],
  ["is down", down],
])("a liar cannot pass off a replaced batch while the log %s", async (_, anchor) => {
  const [liar, other, log] = await serveAll(telling(replaced), telling(rescued), anchor);
  const client = new Client({ genesis, servers: urls([liar, other]), anchor: log.url });
  expect(await client.result(1, 1)).toMatchObject({ hash: HASH });
});

test("a rescue that was signed and never happened is not believed", async () => {
  const abandoned = new History(genesis).agree(HASH).rescue();
  const client = new Client({ genesis, servers: urls(await serveAll(telling(abandoned), telling(replaced))) });
  expect(await client.result(1, 1)).toMatchObject({ hash: OTHER });
  expect(client.network.handovers).toEqual([]);
});

test("nor from the anchor log, once over f of its signers go on without it", async () => {
  const abandoned = new History(genesis).agree(HASH).rescue();
  const lie: Handler = (request, response) =>
    telling(request.path.startsWith("handovers") ? abandoned : replaced)(request, response);
  const misled = async (second: Handler) => {
    const [log, ...servers] = await serveAll(lie, telling(replaced), second, down, down);
    return { log, client: new Client({ genesis, validators: urls(servers), anchor: log.url }) };
  };
  await expect((await misled(down)).client.result(1, 1, { wait: false })).rejects.toThrow("replaced");
  const voter = (await misled(telling(replaced))).client;
  voter.network.learn(abandoned.network.handovers, "log");
  await voter.submitter(SEED).submit(vote);

  const { log, client } = await misled(telling(replaced));
  expect(await client.result(1, 1)).toMatchObject({ hash: OTHER });
  expect(client.network.handovers).toEqual([]);
  log.handle = telling(rescued);
  skipAhead(21_000);
  expect(await client.result(1, 1)).toMatchObject({ hash: HASH });
});

test("a follower is told from which epoch a rescue replaced what it has read", async () => {
  const server = await serve((request, response) => {
    telling(replaced)(request, response);
    if (request.path.startsWith("stream")) setTimeout(() => response.end(), 50);
  });
  const client = new Client({ genesis, servers: [server.url] });
  const results = client.followProject(1, { from: 0 });
  for (const hash of [HASH, OTHER, OTHER]) expect((await results.next()).value).toMatchObject({ hash });
  server.handle = telling(rescued);
  await expect(results.next()).rejects.toMatchObject({ code: "replaced", epoch: 1 });
  expect(await client.result(1, 1)).toMatchObject({ hash: HASH });
});

test("a follower stops at two signed histories", async () => {
  const spliced = new History(genesis).agree(HASH, HASH);
  spliced.batches.push(replaced.batches[2]);
  const batches = new Client({ genesis, servers: urls(await serveAll(telling(spliced))) }).follow({ from: 1 });
  await batches.next();
  await expect(batches.next()).rejects.toMatchObject({ code: "rival" });
});

test("a follower learns of a handover from its open stream", async () => {
  const history = new History(genesis).agree(HASH);
  const server = await serve(telling(history));
  const epochs = [];
  for await (const { epoch } of new Client({ genesis, servers: [server.url] }).follow({ from: 0, to: 5 })) {
    if (epoch === 0) history.handOver(Array(4).fill(server.url)).agree(HASH, HASH, HASH, HASH);
    epochs.push(epoch);
  }
  expect(epochs).toEqual([0, 1, 2, 3, 4, 5]);
  expect(server.asked.filter((it) => it.path.startsWith("stream"))).toHaveLength(1);
});

/** A history in which all the founders have retired, and the servers of their successors. */
async function handedOver(): Promise<History> {
  const history = new History(genesis);
  const successors = await serveAll(...Array(4).fill(telling(history)));
  return history.handOver(urls(successors)).agree(HASH, HASH, HASH, HASH, HASH);
}

test("a new client does not believe a fresh batch that retired keys signed", async () => {
  const forged = new History(genesis).agree(...Array(6).fill(OTHER));
  const [liar, log] = await serveAll(telling(forged), telling(await handedOver()));
  expect(await new Client({ genesis, servers: [liar.url], anchor: log.url }).result(1)).toMatchObject({ hash: HASH });
});

test.each([
  ["are down", down],
  ["say that they have handed over", refusing("handed_over")],
  ["are in a liar's hands", refusing("revoked")],
])("a submitter finds the new committee when the founders' URLs %s", async (_, founder) => {
  const [log, ...founders] = await serveAll(telling(await handedOver()), ...Array(4).fill(founder));
  const client = new Client({ genesis, validators: urls(founders), anchor: log.url });
  expect(await client.submitter(SEED).submit(vote)).toMatchObject({ deadline: 6 });
});

test("a refusal is not final while nothing shows that those who refuse are in office", async () => {
  const client = new Client({ genesis, validators: urls(await serveAll(...Array(4).fill(refusing("revoked")))) });
  await expect(client.submitter(SEED).submit(vote)).rejects.toMatchObject({ code: "unavailable" });
});

test.each([
  ["a read", (client: Client) => client.result("new")],
  [
    "a follower",
    async (client: Client) => {
      await expect(client.followProject("new", { from: 5 }).next()).rejects.toMatchObject({
        code: "replaced",
        epoch: 5,
      });
      return (await client.followProject("new", { from: 5, to: 5 }).next()).value;
    },
  ],
])("%s forgets a number from an amendment that a rescue has replaced", async (_, read) => {
  const start = () => new History(genesis).agree(HASH, HASH, HASH, HASH, HASH);
  const server = await serve(telling(start().amend(naming(3)).agree(HASH)));
  const client = new Client({ genesis, servers: [server.url] });
  expect(await client.project("new")).toBe(3);
  server.handle = telling(start().rescue().amend(naming(4)).agree(HASH));
  expect(await read(client)).toMatchObject({ project: 4 });
});

function skipAhead(ms: number): void {
  vi.useFakeTimers({ toFake: ["Date"], now: Date.now() + ms });
  onTestFinished(() => vi.useRealTimers());
}

test("a client that has run for a while asks the log again before it believes an old batch", async () => {
  const [liar, log] = await serveAll(telling(replaced), telling(replaced));
  const client = new Client({ genesis, servers: [liar.url], anchor: log.url });
  await client.result(1, 0);
  log.handle = telling(rescued);
  skipAhead(21_000);
  expect(await client.result(1, 1)).toMatchObject({ hash: HASH });
});

test("a submitter that has been idle does not sign with a number that may have become another's", async () => {
  const start = () => new History(genesis).agree(HASH, HASH, HASH, HASH, HASH);
  const servers = await serveAll(...Array(4).fill(telling(start().amend(naming(3)).agree(HASH))));
  const submitter = new Client({ genesis, validators: urls(servers) }).submitter(SEED);
  const numberSigned = async () =>
    (await submitter.submit({ ...vote, project: "new", time: new Date() })).claim.project;
  expect(await numberSigned()).toBe(3);
  const later = telling(start().rescue().amend(naming(4)).agree(HASH, HASH, HASH));
  for (const server of servers) server.handle = later;
  skipAhead(2 * genesis.epoch_ms);
  expect(await numberSigned()).toBe(4);
});

test("a client that is given only the present validators, by name, submits and reads", async () => {
  const { contacts } = (await handedOver()).network.eras.newest.council;
  const options = { genesis, validators: Object.fromEntries(contacts.map((it) => [it.name, it.api])) };
  expect(await new Client(options).submitter(SEED).submit(vote)).toMatchObject({ claim: { hash: HASH } });
  expect(await new Client(options).result(1)).toMatchObject({ epoch: 5, hash: HASH });
});

test.each([
  [1, "late"],
  [4, "redeemable"],
])("if %i validators hide that a redeemable vote was listed, its fate is %s", async (hiding, fate) => {
  const claim = { project: 1, epoch: 1, submitter: 0, hash: OTHER };
  const history = new History(genesis).agree(HASH).rescue({ redeemable: true }).agree(HASH, HASH, HASH);
  history.add([{ project: 1, hash: HASH, backers: 1, submitters: 1 }], null, undefined, [claim]).agree(HASH);
  const proof = (it) => ({ batch: it.batch, entries: onePage(it.entries), results: onePage(it.results) });
  const proofs = [1, 2, 4].map((epoch) => proof(history.batches[epoch]));
  const showing: Handler = (request, response) =>
    request.path.startsWith("submissions")
      ? response.setHeader("tidemark-era", history.network.eras.newest.number).end(JSON.stringify({ proofs }))
      : telling(history)(request, response);
  const validators = urls(await serveAll(...[0, 1, 2, 3].map((at) => (at < hiding ? telling(history) : showing))));
  const client = new Client({ genesis, servers: validators.slice(0, 1), validators });
  expect((await client.fate(claim)).fate).toBe(fate);
});

test.each([
  [[3, 0, 0, 0], "redeemable"],
  [[2, 0, 0, 0], "absent"],
])("long after a rescue's first epoch, a vote whose header states %j is %s", async (trouble, fate) => {
  const history = new History(charter({ now: 9 })).agree(HASH).rescue({ redeemable: true }).agree(HASH, HASH, HASH);
  Object.assign(history, { trouble }).agree(HASH);
  Object.assign(history, { trouble: [] }).agree(HASH, HASH);
  const client = new Client({ genesis: history.network.genesis, servers: urls(await serveAll(telling(history))) });
  expect((await client.fate({ project: 1, epoch: 4, submitter: 0, hash: OTHER })).fate).toBe(fate);
});

test("retired keys give no receipt for a vote of a later epoch", async () => {
  const history = await handedOver();
  const claim = { project: 1, epoch: 6, submitter: 0, hash: HASH };
  const { batch, entries } = new History(genesis).add([], null, undefined, [claim]).batches[0];
  for (const receipt of [
    history.receipt({ claim, signature: "00".repeat(64) }, 1),
    { kind: "listed", claim, proof: onePage(entries), batch },
  ])
    expect(() => history.network.verifyReceipt(receipt)).toThrow("an epoch before");
});

test("a receipt that rests on a retired committee's batch needs the real batch", async () => {
  const genesis = charter({ now: 6 });
  genesis.limits.late_window = 6;
  const [real, forged] = [new History(genesis), new History(genesis).agree(OTHER, HASH)];
  const [{ batch, entries }, log] = [forged.batches[1], await serve(telling(real))];
  const listed = { kind: "listed", claim: entries[0].claim, proof: onePage(entries), batch };
  const lying: Handler = (request, response) =>
    request.body ? response.end(JSON.stringify(listed)) : telling(real)(request, response);
  const validators = urls(await serveAll(lying, lying, lying, lying));
  real.handOver(validators).agree(OTHER, OTHER, OTHER, OTHER, OTHER);
  const submitter = new Client({ genesis, validators, anchor: log.url, patienceMs: 1000 }).submitter(SEED);
  const time = new Date(genesis.start_ms + genesis.epoch_ms);
  await expect(submitter.submit({ ...vote, time })).rejects.toMatchObject({ code: "unavailable" });
  expect(log.asked.map((it) => it.path)).toContain("batches/1?results=false");
});

test("retired keys cannot give a name to another project, even for an epoch of their own", async () => {
  const real = new History(genesis).amend(naming(3));
  const successors = await serveAll(...Array(4).fill(telling(real)));
  real.handOver(urls(successors)).agree(HASH, HASH, HASH, HASH, HASH);
  const [liar, log] = await serveAll(telling(new History(genesis).amend(naming(2)).agree(HASH)), telling(real));
  const client = new Client({ genesis, servers: [liar.url], anchor: log.url });
  expect(await client.project("new", { epoch: 1 })).toBe(3);
});

test("a server that was too busy to tell of a handover is asked again", async () => {
  const [history, busy] = [await handedOver(), refusing("busy")];
  const server = await serve((request, response) =>
    (request.path.startsWith("handovers") ? busy : telling(history))(request, response),
  );
  const client = new Client({ genesis, servers: [server.url] });
  await expect(client.batch(5, { wait: false })).rejects.toMatchObject({ code: "unavailable" });
  server.handle = telling(history);
  expect(await client.batch(5, { wait: false })).toMatchObject({ epoch: 5 });
});
