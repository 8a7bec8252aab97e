// Each call meets each liar first. It must get the truth if anyone tells it, and otherwise nothing.

import { Readable } from "node:stream";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";
import { describe, expect, test } from "vitest";
import * as F from "../src/formats.js";
import { Client } from "../src/index.js";
import { pagedRoot } from "../src/merkle.js";
import { charter, HASH, History, OTHER, SEED } from "./forge.js";
import { down, type Handler, refusing, serve, serveAll, telling, urls } from "./servers.js";

const genesis = charter();
const named = (...names: string[]) => ({
  projects: names.map((name, at) => ({ project: 3 + at, name, access: "open" })),
});
const truth = new History(genesis).agree(HASH, HASH).amend(named("new")).amend({}).agree(HASH);
const foreign = new History({ ...genesis, coin: "00" }).amend(named("other", "new")).agree(OTHER, OTHER, OTHER);
const honest = telling(truth);
const claim = { project: 1, epoch: 1, submitter: 0, hash: HASH };

function endless(piece: string): Handler {
  function* pieces() {
    for (;;) yield piece.repeat(1 << 16);
  }
  return (_, response) => Readable.from(pieces()).pipe(response);
}

const LIARS: Record<string, Handler> = {
  "hangs up": down,
  "never answers": () => {},
  "stalls in the body": (_, response) => response.write("{"),
  "sends a body without end": endless("["),
  "sends empty lines without end": endless("\n"),
  "sends a web page": (_, response) => response.end("<html>\n"),
  "sends null": (_, response) => response.end("null\n"),
  "redirects to itself": ({ path }, response) => response.writeHead(307, { location: `/v1/${path}` }).end(),
  "says not yet": refusing("not_final"),
  "denies the project": refusing("unknown_project"),
  "says to come back in a year": refusing("busy", { retry_after_ms: 3e10 }),
  "gives a fate without proof": (_, response) => response.end('{"fate":"absent","proofs":[]}\n'),
  "shows another network": telling(foreign),
  "changes the hash": telling(truth, (json) => json.replaceAll(HASH, OTHER).replace('"project":3', '"project":4')),
  "empties the pages": telling(truth, (json) =>
    json
      .replace(/"(items|results|projects)":\[[^[\]]*\]/g, '"$1":[]')
      .replace('"path":[],"parcel"', `"path":["${HASH}"],"parcel"`),
  ),
  "counts one signer thrice": telling(truth, (json) =>
    json.replace(/"signers":\[0,1,2\],"signatures":\[("\w+")[^\]]*/g, '"signers":[0,0,0],"signatures":[$1,$1,$1'),
  ),
  "adds 2^32 to a number": telling(truth, (json) =>
    json.replace(/"project":(\d)/g, (_, it) => `"project":${2 ** 32 + +it}`),
  ),
  "answers another question": ({ path, body }, response) =>
    honest(
      {
        path: path.replace(/(batches\/|submissions\/|from=)\w+/, (_, it) => `${it}0`),
        body: body && { ...body, claim },
      },
      response,
    ),
  "names an era, and never proves it": (request, response) =>
    request.path.startsWith("handovers") || telling(foreign)(request, response.setHeader("tidemark-era", 7)),
};

async function epochsOf(
  stream: AsyncIterable<{ epoch: number; hash: string | null; results?: unknown }>,
): Promise<unknown[]> {
  const all = [];
  for await (const it of stream) all.push([it.epoch, it.results ?? it.hash]);
  return all;
}

const { results } = truth.batches[1];
const READS: [string, (client: Client) => Promise<unknown>, object][] = [
  ["a result", (it) => it.result("eth-usdc", 1), { epoch: 1, hash: HASH, backers: 1 }],
  ["an absence", (it) => it.result(2, 1), { epoch: 1, project: 2, hash: null, submitters: 0 }],
  ["the latest result", (it) => it.result(1), { epoch: 2, hash: HASH }],
  ["a batch", (it) => it.batch(1), { hash: truth.batches[1].hash, results }],
  ["a listed fate", (it) => it.fate(claim), { fate: "backed" }],
  ["an absent fate", (it) => it.fate({ ...claim, hash: OTHER }), { fate: "absent" }],
  ["a new name", async (it) => [await it.project("new")], [3]],
  ["the stream", (it) => epochsOf(it.follow({ from: 1, to: 2 })), [1, 2].map((it) => [it, results])],
  ["a project's stream", (it) => epochsOf(it.followProject(1, { from: 1, to: 2 })), [1, 2].map((it) => [it, HASH])],
];

describe.each(Object.entries(LIARS))("a server that %s", (_, lie) => {
  const maxReplyBytes = 1 << 16;

  test("keeps no read from the truth", async () => {
    const read = async ([what, call, expected]: (typeof READS)[number]) => {
      const [liar, other, log] = await serveAll(lie, honest, honest);
      const client = new Client({ genesis, servers: urls([liar, other]), anchor: log.url, maxReplyBytes });
      expect(await call(client), what).toMatchObject(expected);
      expect(liar.asked, what).not.toEqual([]);
      await expect.poll(() => liar.open + other.open, { message: what }).toBe(0);
    };
    await Promise.all(READS.map(read));
  });

  test("is not believed when nobody else answers", async () => {
    const [liar, log] = await serveAll(lie, (request, response) =>
      (request.path.startsWith("handovers") ? honest : down)(request, response),
    );
    const read = async ([what, call]: (typeof READS)[number]) => {
      const client = new Client({ genesis, servers: [liar.url], anchor: log.url, patienceMs: 0, maxReplyBytes });
      await expect(call(client), what).rejects.toMatchObject({ code: "unavailable" });
    };
    await Promise.all(READS.map(read));
  });

  test("keeps no submitter from its receipt", async () => {
    let liar: number | undefined;
    const handlers = [0, 1, 2, 3].map(
      (at): Handler =>
        (request, response) => {
          liar ??= at;
          (liar === at ? lie : honest)(request, response);
        },
    );
    const client = new Client({ genesis, validators: urls(await serveAll(...handlers)) });
    const { receipt } = await client.submitter(SEED).submit({ project: 1, hash: HASH, time: new Date() });
    expect(receipt).toEqual(truth.receipt({ ...receipt.submission, claim: { ...claim, epoch: 3 } }));
  });
});

test("a field that no signature covers does not reach the caller", async () => {
  const pad = (json: string) => json.replaceAll("{", '{"extra":1,').replaceAll(HASH, HASH.toUpperCase());
  const liar = await serve(
    telling(truth, (json) => pad(json).replace(`"hash":"${truth.batches[1].hash}`, `"hash":"${OTHER}`)),
  );
  const { entries: _, ...batch } = truth.batches[1];
  expect(await new Client({ genesis, servers: [liar.url] }).batch(1)).toEqual(batch);
});

test("a server's words cannot move the cursor or flood an error", async () => {
  const liar = await serve(refusing("\x1b[2J", { message: `\n\x1b[2J\u202e${"x".repeat(9000)}` }));
  const { message } = await new Client({ genesis, servers: [liar.url] }).batch(1, { wait: false }).catch((it) => it);
  expect(message).toMatch(/^No server proved the batch of epoch 1\.\n[ -~]{300,400}$/);
});

test("only the genesis with the given hash is taken", async () => {
  const [servers, genesisHash] = [urls(await serveAll(telling(foreign), honest)), truth.network.hash];
  expect((await Client.connect({ genesisHash, servers })).network.genesis).toEqual(genesis);
  await expect(Client.connect({ genesisHash, servers: [servers[0]] })).rejects.toThrow(foreign.network.hash);
});

test("a stalled reply is dropped even after a garbage collection", async () => {
  setFlagsFromString("--expose-gc");
  const collecting = setInterval(runInNewContext("gc"), 200);
  const liar = await serve(LIARS["stalls in the body"]);
  const reading = new Client({ genesis, servers: [liar.url], patienceMs: 1000 }).batch(1);
  await expect(reading.finally(() => clearInterval(collecting))).rejects.toThrow("silent");
  await expect.poll(() => liar.open).toBe(0);
});

test("true pages on either side do not prove that a project is absent from the page between", () => {
  const all = Array.from({ length: 48 }, (_, project) => ({ ...results[0], project }));
  const { network, batches } = new History(genesis).add(all);
  const root = (from: number, to: number) => pagedRoot(F.result, all.slice(from, to));
  const proof = [
    { index: 0, items: all.slice(0, 16), path: [root(16, 32), root(32, 48)] },
    { index: 2, items: all.slice(32), path: [root(0, 32)] },
  ];
  expect(network.verifyResult(40, { ...batches[0], proof })).toMatchObject({ hash: HASH });
  expect(() => network.verifyResult(20, { ...batches[0], proof })).toThrow("leaves out a page");
});
