import { expect, test } from "vitest";
import * as F from "../src/formats.js";
import { Client, Network } from "../src/index.js";
import type { Summary } from "../src/types.js";
import { charter, HASH, History, keyOf, SEED } from "./forge.js";
import { type Handler, refusing, type Server, serveAll, telling, urls } from "./servers.js";

const genesis = charter({ now: 30, size: 7 });
const history = new History(genesis).agree(...Array(30).fill(HASH));
const { submitters, described: _, assignments: __, ...rest } = genesis;
const withHash = (fields: Omit<Summary, "summary_hash">): Summary => ({
  ...fields,
  summary_hash: F.summaryHash(F.summary.encode(fields)),
});
const summary = withHash({ ...rest, genesis: history.network.hash, submitters: submitters.length });
const summaryHash = summary.summary_hash;
const vote = { project: "eth-usdc", hash: HASH, time: new Date() };

/** A validator that gives every name and key that the genesis has a number that is `off` by so much. */
const numbering =
  (off: number, told: object = summary): Handler =>
  (request, response) => {
    const answers = {
      summary: told,
      "projects/eth-usdc": { project: 1 + off },
      [`submitters/${keyOf(SEED)}`]: { submitter: off },
    };
    const kind = request.path.match(/^(project|submitter)s\//)?.[1];
    if (request.path in answers) return response.end(JSON.stringify(answers[request.path]));
    return (kind ? refusing(`unknown_${kind}`) : telling(history))(request, response);
  };
const asked = (servers: Server[], route: RegExp) =>
  servers.flatMap((it) => it.asked).filter((it) => route.test(it.path));

test("a client votes without the genesis, and remembers the numbers that f + 1 gave it", async () => {
  const servers = await serveAll(...Array(7).fill(numbering(0)));
  const submitter = (await Client.connect({ summaryHash, validators: urls(servers) })).submitter(SEED);
  const claim = { project: 1, epoch: 30, submitter: 0, hash: HASH };
  expect((await submitter.submit(vote)).claim).toEqual(claim);
  const lookUps = asked(servers, /^(projects|submitters)/).length;
  expect((await submitter.submit(vote)).claim).toEqual(claim);
  expect(asked(servers, /^(projects|submitters)/)).toHaveLength(lookUps);
  expect(asked(servers, /^(genesis|amendments)/)).toEqual([]);
});

test("f validators can neither give it another number nor deny it one", async () => {
  for (const liar of [numbering(1), refusing("unknown_project"), () => {}]) {
    const servers = await serveAll(liar, liar, ...Array(5).fill(numbering(0)));
    for (let turn = 0; turn < 3; turn++) {
      expect(await new Client({ genesis: summary, validators: urls(servers) }).project("eth-usdc")).toBe(1);
    }
    expect(asked(servers, /^genesis/)).toEqual([]);
  }
});

test("a name that a quorum do not know is unknown, without the genesis", async () => {
  const servers = await serveAll(...Array(7).fill(numbering(0)));
  const client = new Client({ genesis: summary, validators: urls(servers) });
  await expect(client.project("other")).rejects.toMatchObject({ code: "unknown_project" });
  expect(asked(servers, /^genesis/)).toEqual([]);
});

test("a reader with no validators believes no server's number, and fetches the genesis once", async () => {
  const servers = await serveAll(numbering(1));
  const client = new Client({ genesis: summary, servers: urls(servers), maxLagMs: 1e9 });
  expect(await client.project("eth-usdc")).toBe(1);
  expect((await client.projects()).map((it) => it.voters)).toEqual([1, 1, 1]);
  expect(asked(servers, /^genesis/)).toHaveLength(1);
});

test("a genesis may be as long as the summary's counts need, and no longer", async () => {
  const keys = Array.from({ length: 2000 }, (_, at) => at.toString(16).padStart(64, "0"));
  const large = new History({ ...genesis, submitters: keys, assignments: keys.map(() => [0, 1, 2]) }).agree(HASH);
  const counted = withHash({ ...rest, genesis: large.network.hash, submitters: keys.length });
  const padded = (json: string) => (json.includes('"assignments"') ? json + " ".repeat(1 << 20) : json);
  const list = async (handler: Handler) => {
    const servers = urls(await serveAll(handler));
    return new Client({ genesis: counted, servers, maxLagMs: 1e9, maxReplyBytes: 1 << 16 }).projects();
  };
  expect((await list(telling(large))).map((it) => it.voters)).toEqual([2000, 2000, 2000]);
  await expect(list(telling(large, padded))).rejects.toMatchObject({ reasons: [{ code: "too_long" }] });
});

test("a summary is proved only by its own hash, although it names the genesis's", async () => {
  const forged = withHash({ ...summary, validators: summary.validators.slice(0, 4) });
  const [liar] = await serveAll((_, response) => response.end(JSON.stringify(forged)));
  for (const hash of [{ summaryHash }, { genesisHash: history.network.hash }]) {
    await expect(Client.connect({ ...hash, servers: [liar.url] })).rejects.toMatchObject({ code: "unavailable" });
  }
});

test("a summary with any field edited is refused, but not one that was only saved again", () => {
  const edits: { [Name in keyof Summary]: Summary[Name] | undefined } = {
    summary_hash: undefined,
    genesis: HASH,
    start_ms: summary.start_ms + 1,
    epoch_ms: summary.epoch_ms + 1,
    limits: { ...summary.limits, compute_ms: 12_000 },
    validators: summary.validators.slice(1),
    coin: `${summary.coin}00`,
    projects: summary.projects + 1,
    submitters: summary.submitters + 1,
    registrar: HASH,
  };
  for (const [name, value] of Object.entries(edits)) {
    expect(() => new Network({ ...summary, [name]: value }), name).toThrow("changed after it was written");
  }
  const saved = `\ufeff${JSON.stringify(summary, null, "\t").replaceAll("\n", "\r\n")}`;
  for (const form of [saved, Buffer.from(saved)]) {
    expect(new Network(form).provedBy).toBe(summaryHash);
  }
});
