// The list of projects, and a project's last agreed hash among servers that withhold it.

import { expect, test } from "vitest";
import { Client, isTroubled, isWithheld } from "../src/index.js";
import { charter, HASH, History, OTHER, onePage } from "./forge.js";
import { down, type Handler, refusing, serveAll, telling, urls } from "./servers.js";

const genesis = charter({ now: 6 });
const result = (hash: string, backers: number) => [{ project: 1, hash, backers, submitters: backers }];
const history = new History(genesis).add(result(OTHER, 3)).add(result(HASH, 2)).agree(OTHER).add([]).add([]).add([]);

/** A server that does this when it is asked for the last agreed hash, and is otherwise honest. */
const searching =
  (handler: Handler, told = history): Handler =>
  (request, response) =>
    (request.path.startsWith("projects") ? handler : telling(told))(request, response);
const naming = (epoch: number, { told = history, results = told.batches[epoch].results, ms = 0 } = {}) =>
  searching((_, response) => {
    const reply = JSON.stringify({ batch: told.batches[epoch].batch, proof: onePage(results) });
    setTimeout(() => response.end(reply), ms);
  }, told);
const [denying, pruned] = [searching(refusing("not_agreed")), searching(refusing("not_kept"))];

async function clientOf(log: Handler, ...validators: Handler[]): Promise<Client> {
  const [anchor, ...others] = urls(await serveAll(log, ...validators));
  return new Client({ genesis, anchor, validators: others });
}

test.each([
  ["shows an older one", naming(0)],
  ["says that there is none", denying],
  ["shows one with too few backers", naming(2)],
  ["adds backers", naming(2, { results: result(OTHER, 2) })],
])("the last agreed hash is found although the log and the quickest validator each %s", async (_, liar) => {
  const client = await clientOf(liar, liar, ...Array(3).fill(naming(1, { ms: 50 })));
  const found = await client.lastAgreed("eth-usdc", { backers: 2 });
  expect(found).toMatchObject({ agreed: { epoch: 1, hash: HASH, backers: 2 }, confirmed: true });
});

test("a later result that was withheld is shown too, although the log and the quickest validator hide it", async () => {
  const withheld = { project: 1, hash: null, backers: 2, submitters: 3 };
  const told = new History(genesis).add(result(HASH, 2)).add([withheld]).add([]).add([]).add([]).add([]);
  const honest: Handler = (request, response) =>
    naming(request.path.includes("withheld=true") ? 1 : 0, { told, ms: 50 })(request, response);
  const client = await clientOf(naming(0, { told }), naming(0, { told }), honest, honest, honest);
  expect(await client.lastAgreed(1)).toMatchObject({ agreed: { epoch: 0 }, confirmed: true, withheld: { epoch: 1 } });
});

test("a withheld result is told from a tie, and a troubled header from a calm one", () => {
  const results = [0, 3, 4].map((submitters) => ({ project: 1, hash: null, backers: submitters && 2, submitters }));
  expect([...results, ...result(HASH, 2)].map(isWithheld)).toEqual([false, true, false, false]);
  const { header } = history.batches[0].batch;
  const schedule = (handicaps_ms: number[]) => ({ ...header.schedule, order: [0, 1, 2, 3], handicaps_ms });
  expect(isTroubled({ ...header, schedule: schedule([9, 9, 9, 9]) })).toBe(false);
  expect(isTroubled({ ...header, schedule: schedule([9, 9, 9, 9, 2, 100, 10, 10]) })).toBe(true);
});

test("the word of the log and f validators is not enough while the others may come back", async () => {
  const client = await clientOf(denying, denying, down, down, down);
  await expect(client.lastAgreed(1, { wait: false })).rejects.toMatchObject({ code: "unavailable" });
});

test("a hash is unconfirmed if the validators have deleted its batch, or if none was given", async () => {
  const unconfirmed = { agreed: { epoch: 1 }, confirmed: false };
  const client = await clientOf(naming(1), denying, pruned, pruned, pruned);
  expect(await client.lastAgreed(1, { backers: 2, wait: false })).toMatchObject(unconfirmed);
  const servers = urls(await serveAll(naming(0), denying, down, naming(1)));
  expect(await new Client({ genesis, servers }).lastAgreed(1, { backers: 2, wait: false })).toMatchObject(unconfirmed);
});

test("validators that are still searching are asked again", async () => {
  let refusals = 8;
  const slow = searching((...call) => (refusals-- > 0 ? refusing("recovering") : denying)(...call));
  const client = await clientOf(denying, slow, slow, slow, slow);
  expect(await client.lastAgreed(1, { backers: 4 })).toEqual({ agreed: null, confirmed: true });
});

test("a hash in the latest batch needs nobody's word", async () => {
  const servers = urls(await serveAll(searching(down, new History(genesis).agree(...Array(6).fill(HASH)))));
  const client = new Client({ genesis, servers });
  expect(await client.lastAgreed(1)).toMatchObject({ agreed: { epoch: 5 }, confirmed: true });
  for (const options of [{ backers: 0 }, { backers: "2" }, { from: -1 }, 2])
    await expect(client.lastAgreed(1, options)).rejects.toMatchObject({ code: "bad_input" });
});

test("projects are listed with the voters that the last amendment left them", async () => {
  const project = (project: number, access: string) => ({ project, name: null, access });
  const voter = (submitter: number, key: string | null) => ({ submitter, key, projects: [2, 3] });
  const amended = new History({ ...genesis, assignments: [[2]] })
    .amend({ projects: [project(2, "restricted"), project(3, "open")], submitters: [voter(1, HASH), voter(2, OTHER)] })
    .amend({
      projects: [project(0, "retired"), project(3, "restricted")],
      submitters: [voter(1, null), { ...voter(3, "ef".repeat(32)), projects: [] }],
    })
    .agree(...Array(6).fill(HASH));
  const client = new Client({ genesis: amended.network.genesis, servers: urls(await serveAll(telling(amended))) });
  expect(await client.projects()).toEqual([
    { ...project(0, "retired"), voters: 0 },
    { ...project(1, "open"), name: "eth-usdc", voters: 3 },
    { ...project(2, "restricted"), voters: 2 },
    { ...project(3, "restricted"), voters: 1 },
  ]);
});

test.each([
  ["an older hash", {}],
  ["that there is none", { from: 1 }],
])("a log that is behind cannot confirm %s, however much lag is allowed", async (_, options) => {
  const behind = searching(refusing("recovering"), new History(genesis).add(result(OTHER, 3)));
  const [anchor, ...validators] = urls(await serveAll(behind, ...Array(4).fill(naming(1))));
  const client = new Client({ genesis, anchor, validators, maxLagMs: Infinity });
  const found = await client.lastAgreed(1, { backers: 2, ...options });
  expect(found).toMatchObject({ agreed: { epoch: 1, hash: HASH }, confirmed: true });
});

test("in an outage, the last hash that any server shows is given unconfirmed", async () => {
  const older = () => new History(genesis).add(result(OTHER, 3));
  const [log, validator] = [naming(0, { told: older() }), naming(1, { told: older().add(result(HASH, 2)) })];
  const [anchor, ...validators] = urls(await serveAll(log, ...Array(4).fill(validator)));
  const client = new Client({ genesis, anchor, validators, maxLagMs: Infinity });
  expect(await client.lastAgreed(1)).toMatchObject({ agreed: { epoch: 1 }, confirmed: false });
});

test.each([
  ["a log whose latest batch is old", (handler: Handler) => handler],
  [
    "a validator that calls no batch its latest",
    (handler: Handler): Handler =>
      (request, response) =>
        (request.path.startsWith("batches/latest") ? refusing("recovering") : handler)(request, response),
  ],
])("in an outage, a project that an amendment added is read from %s", async (_, serving) => {
  const stalled = new History(charter({ now: 100 }))
    .amend({ projects: [{ project: 3, name: "new", access: "open" }], submitters: [] })
    .add([{ project: 3, hash: HASH, backers: 1, submitters: 1 }]);
  const servers = urls(await serveAll(serving(telling(stalled))));
  const client = () => new Client({ genesis: stalled.network.genesis, servers, patienceMs: 2000 });
  const agreed = { project: 3, epoch: 0, hash: HASH };
  for (const project of ["new", 3]) expect(await client().result(project, 0, { wait: false })).toMatchObject(agreed);
  expect((await client().followProject("new", { from: 0, to: 0 }).next()).value).toMatchObject(agreed);
});
