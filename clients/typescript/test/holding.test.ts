// Votes that wait for their epoch, and the record of what was signed. tests/known/clients-vote-alike.py has more cases.

import { appendFileSync, mkdirSync, readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { expect, onTestFinished, test, vi } from "vitest";
import { Client, Network } from "../src/index.js";
import { shelfFor } from "../src/record.js";
import { Signed } from "../src/submitter.js";
import { charter, HASH, History, keyOf, OTHER, SEED } from "./forge.js";
import { type Handler, refusing, serveAll, telling, urls } from "./servers.js";

const network = new Network(charter({ now: 100 }));
const folder = () => `${process.env.XDG_DATA_HOME}/tidemark/signed/${network.hash}`;
/** Records a vote as a new process would. */
const record = (hash: string, epoch = 100, allowSecond = false) =>
  new Signed(shelfFor(network.hash)).record({ epoch, project: 2, submitter: 7, hash }, allowSecond, network);

async function holdingSubmitter() {
  const hasty = charter({ now: 0, epochMs: 1000 });
  const genesis = { ...hasty, projects: 40, limits: { ...hasty.limits, compute_ms: 2000 } };
  const servers = await serveAll(...Array(4).fill(telling(new History(genesis))));
  const submitter = new Client({ genesis, validators: urls(servers) }).submitter(SEED);
  const time = new Date();
  return (project: number, hash: string, more = {}) =>
    submitter.submit({ project, hash, time, ...more }).then(
      (it) => it.claim.hash,
      (error) => error.code ?? error,
    );
}

test("of two hashes that are held, the first stands, and both are sent if that is asked for", async () => {
  const submit = await holdingSubmitter();
  const both = (project: number) =>
    Promise.all([submit(project, HASH), submit(project, OTHER, { allowSecondHash: project % 2 === 1 })]);
  const projects = [...Array(40).keys()];
  expect(await Promise.all(projects.map(both))).toEqual(projects.map((it) => [HASH, it % 2 ? OTHER : "second_hash"]));
});

test("a vote that is aborted while it is held makes way for another hash", async () => {
  const [submit, reorg] = [await holdingSubmitter(), new AbortController()];
  const first = submit(0, HASH, { signal: reorg.signal });
  reorg.abort("reorg");
  expect(await Promise.all([first, submit(0, OTHER)])).toEqual(["reorg", OTHER]);
});

test("a hash that another process allows as a second cancels one that was being held, and none that is given later", () => {
  const givenMs = Date.now();
  record(OTHER, 100, true);
  const claim = { epoch: 100, project: 2, submitter: 7, hash: HASH };
  const [held, later] = [new Signed(shelfFor(network.hash)), new Signed(shelfFor(network.hash))];
  expect(() => later.record(claim, false, network, Date.now() + 1)).toThrow("would cancel both");
  held.record(claim, false, network, givenMs);
  expect(held.keepsFirst(claim)).toBe(false);
});

/** Validators in their epoch 0, which by our clock was a minute ago. They refuse early votes with what `refuse` gives. */
async function behindUs(refuse: (earlyMs: number) => Handler | undefined) {
  const [hasty, nowMs] = [charter({ now: 60, epochMs: 1000 }), () => Date.now() - 60_000];
  const genesis = { ...hasty, limits: { ...hasty.limits, compute_ms: 3000 } };
  const history = new History(genesis);
  const handle: Handler = (request, response) => {
    response.setHeader("date", new Date(nowMs()).toUTCString());
    const earlyMs = request.body ? history.network.cutoffMs(request.body.claim.epoch - 1) - nowMs() : 0;
    (refuse(earlyMs) ?? telling(history))(request, response);
  };
  const servers = await serveAll(handle, handle, handle, handle);
  const submitter = new Client({ genesis, validators: urls(servers) }).submitter(SEED);
  return () => submitter.submit({ project: 0, hash: HASH, time: new Date(nowMs()) });
}

test("a fast clock is set back by f + 1 refusals, and sends no more early votes", async () => {
  let refused = 0;
  const vote = await behindUs((earlyMs) =>
    earlyMs > 500 && ++refused ? refusing("too_early", { retry_after_ms: earlyMs }) : undefined,
  );
  await vote();
  await vote();
  expect(refused).toBeLessThanOrEqual(2);
});

test("a refusal is not final while the validators say that the epoch has not begun", async () => {
  const vote = await behindUs((earlyMs) => (earlyMs > 1500 ? refusing("unknown_submitter") : undefined));
  expect((await vote()).claim.hash).toBe(HASH);
});

test("an added key votes in the last epoch that the latest batch has opened", async () => {
  const [genesis, newcomer] = [charter({ now: 4 }), new Uint8Array(32).fill(201)];
  const history = new History(genesis).amend({ submitters: [{ submitter: 1, key: keyOf(newcomer), projects: [] }] });
  const servers = await serveAll(...Array(4).fill(telling(history.agree(HASH, HASH))));
  const submitter = new Client({ genesis, validators: urls(servers), patienceMs: 10_000 }).submitter(newcomer);
  expect((await submitter.submit({ project: 0, hash: HASH, time: new Date() })).claim.epoch).toBe(4);
});

test("the record has the command's lines, and outlasts one that was cut short", () => {
  mkdirSync(folder(), { recursive: true });
  appendFileSync(`${folder()}/100`, Buffer.from("\0\xff\n7 2 abc", "latin1"));
  record(HASH);
  expect(readFileSync(`${folder()}/100`, "latin1")).toMatch(new RegExp(`abc\n7 2 ${HASH}\n$`));
  record(HASH);
  record(OTHER, 100, true);
  expect(() => record(OTHER)).toThrow(`has signed ${HASH}`);
});

test("a record that is deleted and begun again is read from its start", () => {
  const running = new Signed(shelfFor(network.hash));
  const vote = (project: number) => running.record({ epoch: 100, project, submitter: 7, hash: OTHER }, false, network);
  for (const project of [0, 1]) vote(project);
  rmSync(folder(), { recursive: true });
  record(HASH);
  expect(() => vote(2)).toThrow("a second hash");
});

test("old epochs leave the record", () => {
  for (let epoch = 70; epoch <= 100; epoch++) record(HASH, epoch);
  expect(readdirSync(folder())).toHaveLength(17);
  expect(() => record(OTHER, 84)).toThrow("a second hash");
});

test("nothing is signed if the record cannot be written", () => {
  writeFileSync(`${process.env.XDG_DATA_HOME}/tidemark`, "");
  expect(() => record(HASH)).toThrow(expect.objectContaining({ code: "unrecorded" }));
});

test("a web page keeps the record in its local storage", () => {
  const kept: Record<string, string> = {};
  const methods = {
    getItem: (name: string) => kept[name],
    setItem: (name: string, text: string) => Object.assign(kept, { [name]: text }),
    removeItem: (name: string) => delete kept[name],
  };
  vi.stubGlobal("localStorage", Object.setPrototypeOf(kept, methods)).stubGlobal("process", undefined);
  onTestFinished(() => void vi.unstubAllGlobals());
  const shelf = shelfFor(network.hash);
  vi.unstubAllGlobals().stubGlobal("localStorage", kept);
  const record = (epoch: number, hash: string) =>
    new Signed(shelf).record({ epoch, project: 2, submitter: 7, hash }, false, network);
  for (let epoch = 70; epoch <= 100; epoch++) record(epoch, HASH);
  expect(Object.keys(kept)).toHaveLength(17);
  expect(() => record(100, OTHER)).toThrow("a second hash");
});
