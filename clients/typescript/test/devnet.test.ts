// The installed package against real processes, from Node.js and from a page of another origin.
// The tests share one network, and run in order. test.sh sets the variables that they need.

import { createHash } from "node:crypto";
import { readFileSync, writeFileSync } from "node:fs";
import { createRequire } from "node:module";
import { chromium, type Page } from "playwright-core";
import { afterAll, beforeAll, expect, onTestFinished, test } from "vitest";
import { Devnet, execute } from "./devnet.js";
import { HASH, OTHER } from "./forge.js";
import { serve } from "./servers.js";

const devnet = new Devnet();
const outside = createRequire(devnet.path("../index.js"));
const { Client, Network } = outside("tidemark-client");
const example = (language: string, page = "README.md"): string =>
  readFileSync(page, "utf8").split(`\`\`\`${language}\n`)[1].split("```")[0];
const options = () => ({
  ...JSON.parse(devnet.read("mesh.json")),
  genesis: devnet.read("genesis.json"),
  patienceMs: 100_000,
});
const key = (index: number): string => devnet.read(`submitter-${index}.key`);
/** A vote that is sent as its epoch begins. On a starved machine it may be late all the same. */
const vote = (project: number | string, hash = HASH) => ({ project, hash, time: new Date(Date.now() + 1000) });
const LISTED = /^(backed|late)$/;

beforeAll(() => devnet.start());
afterAll(() => devnet.stop());

async function openPage(html: string): Promise<Page> {
  const script = readFileSync(outside.resolve("tidemark-client/tidemark.js"));
  const site = await serve(({ path }, response) => {
    const isScript = path === "/tidemark.js";
    response.setHeader("content-type", isScript ? "text/javascript" : "text/html").end(isScript ? script : html);
  });
  const browser = await chromium.launch({ executablePath: process.env.CHROMIUM });
  onTestFinished(() => browser.close());
  const page = await browser.newPage();
  await page.goto(site.url, { timeout: 0 });
  return page;
}

/** A page in which `client` is a client. */
async function openClient(change = {}): Promise<Page> {
  const page = await openPage(
    '<script type="module">import { Client } from "./tidemark.js"; window.Client = Client</script>',
  );
  await page.evaluate((it) => void Object.assign(window, { client: new window.Client(it) }), {
    ...options(),
    ...change,
  });
  return page;
}

const submitFrom = (page: Page, sent: object): Promise<string> =>
  page.evaluate(
    ([key, sent]) =>
      window.client
        .submitter(key)
        .submit(sent)
        .then(
          async ({ claim }) => (await window.client.fate(claim)).fate,
          (error) => error.refusal ?? error.message,
        ),
    [key(0), sent],
  );

test("the README's program runs, and the command line accepts its receipt", async () => {
  writeFileSync(devnet.path("../example.mjs"), example("js"));
  const { stdout, stderr } = await execute(process.execPath, ["example.mjs"], { cwd: devnet.path("..") });
  const hash = createHash("sha256").update("my snapshot").digest("hex");
  expect(stdout).toMatch(new RegExp(`^my vote: (backed\n\\d+ ${hash} 1 of 1|late\n.*)\n\\d+ no consensus 0 of 0\n$`));
  expect(stderr).toBe("");
  await devnet.run("verify ../receipt.json --mesh mesh.json --wait");
});

test("a client that has only the hash of the summary votes on a project by its name", async () => {
  const summaryHash = JSON.parse(await devnet.run("genesis --json")).summary_hash;
  const client = await Client.connect({ ...options(), summaryHash });
  const submitter = client.submitter(key(2));
  const number = JSON.parse(options().genesis).submitters.indexOf(submitter.publicKey);
  const { claim } = await submitter.submit(vote("project-2"));
  expect([claim.submitter, claim.project, client.network.isWhole]).toEqual([number, 2, false]);
  expect((await client.fate(claim)).fate).toMatch(LISTED);
});

test("the package's types serve a strict program", async () => {
  const program = `import { Client } from "tidemark-client";
    export { verifyAttestation } from "tidemark-client/attestation";
    export const hash: string = (await new Client({ genesis: "" }).result(0)).hash;`;
  writeFileSync(devnet.path("../typed.mts"), program);
  const flags = "--strict --noEmit --module nodenext --target es2022 typed.mts".split(" ");
  const { stdout } = await execute("tsc", flags, { cwd: devnet.path("..") }).catch((it) => it);
  expect(stdout.match(/error .*/g)).toEqual(["error TS2322: Type 'string | null' is not assignable to type 'string'."]);
});

test("the README's page shows a result", async () => {
  const { genesis, anchor, validators } = options();
  const { hash } = new Network(genesis);
  expect(await devnet.run("genesis genesis.json")).toContain(hash);
  const page = await openPage(
    example("html").replace("GENESIS_HASH", hash).replace("ANCHOR_URL", anchor).replace("SERVER_URL", validators[0]),
  );
  await expect.poll(() => page.textContent("output")).toMatch(/^Epoch \d+: no consensus$/);
});

test("a page submits, reads refusals, and sees through a server that changes a result", async () => {
  const liar = await serve(async ({ path }, response) => {
    const real = await fetch(`${options().anchor}/v1/${path}`).then((it) => it.text());
    response
      .setHeader("access-control-allow-origin", "*")
      .end(real.replace('"hash":null', `"hash":"${OTHER}"`).replace('"count":0', '"count":1'));
  });
  const page = await openClient({ servers: [liar.url] });
  expect(await page.evaluate(() => window.client.result(0))).toMatchObject({
    hash: null,
    batch: { header: { results: { count: 0 } } },
  });
  expect(liar.asked).not.toEqual([]);
  expect(await submitFrom(page, vote(0))).toMatch(LISTED);
  const postJson = async (url: string) =>
    (await fetch(url, { method: "POST", headers: { "content-type": "application/json" }, body: "{}" })).json();
  expect(await page.evaluate(postJson, `${options().validators[0]}/v1/submission`)).toMatchObject({
    code: "malformed",
  });
  const client = new Client(options());
  for await (const _ of client.follow({ from: 6, to: 6 }));
  expect(await submitFrom(page, { ...vote(0), time: new Date(client.network.genesis.start_ms) })).toBe("too_late");
});

test("a page starts, votes, reads and follows through gateways alone", async () => {
  const validators = await devnet.addGateways();
  const reply = await fetch(`${validators[0]}/v1/genesis`);
  expect(reply.headers.get("content-encoding")).toBe("gzip");
  const genesisHash = new Network(await reply.text()).hash;
  const page = await openClient();
  await page.evaluate(async (it) => void Object.assign(window, { client: await window.Client.connect(it) }), {
    genesisHash,
    validators,
    patienceMs: 100_000,
  });
  expect(await submitFrom(page, vote(1))).toMatch(LISTED);
  const followed = await page.evaluate(async () => {
    const epochs = [];
    for await (const batch of window.client.follow({ from: 0, to: 2 })) epochs.push(batch.epoch);
    return epochs;
  });
  expect(followed).toEqual([0, 1, 2]);
});

test("a project and a key from an amendment can be used", async () => {
  const publicKey = (await devnet.run("keygen new.key")).match(/tidemark-public-\w+/);
  writeFileSync(devnet.path("orders.txt"), `project fresh open\nadd ${publicKey} fresh\n`);
  const applied = await devnet.run("registry apply orders.txt --key registrar.key --mesh mesh.json");
  const [client, from] = [new Client(options()), Number(applied.match(/from epoch (\d+)/)[1])];
  for await (const _ of client.follow({ from: from - 1, to: from - 1 }));
  const { claim } = await client.submitter(devnet.read("new.key")).submit(vote("fresh"));
  expect(claim).toMatchObject({
    project: client.network.genesis.projects,
    submitter: client.network.genesis.submitters.length,
  });
  expect((await client.fate(claim)).fate).toMatch(LISTED);
  expect((await client.fate({ project: 0, epoch: 0, submitter: 0, hash: OTHER })).fate).toBe("absent");
  await expect(client.result("stale")).rejects.toMatchObject({ code: "unknown_project" });
});

test("the readers' guide finds a hash behind a quiet epoch, and so does a page", async () => {
  const client = new Client(options());
  const agree = async (): Promise<number> => {
    const sent = vote(0);
    const [{ claim }] = await Promise.all([0, 1, 2].map((it) => client.submitter(key(it)).submit(sent)));
    return (await client.result(0, claim.epoch)).backers === 3 ? claim.epoch : agree();
  };
  const epoch = await agree();
  await client.batch(epoch + 1);
  writeFileSync(devnet.path("reader.mjs"), example("js", "../../docs/readers.md"));
  const { stdout } = await execute(process.execPath, ["reader.mjs"], { cwd: devnet.path() });
  const listed = (await devnet.run("projects --json"))
    .trim()
    .split("\n")
    .map((line) => JSON.parse(line));
  expect(stdout).toBe(`${listed[0].voters} may vote\nepoch ${epoch} ${HASH}\n`);
  expect(await client.projects()).toEqual(listed);
  const found = await (await openClient()).evaluate(() => window.client.lastAgreed(0, { backers: 3 }));
  expect(found).toMatchObject({ agreed: { epoch }, confirmed: true });
});

test("readers and submitters carry on through a handover and a rescue", { timeout: 300_000 }, async () => {
  const [client, stop, read] = [new Client(options()), new AbortController(), []];
  // With no log to ask, a page learns of new eras from the validators alone.
  const page = await openClient({ anchor: undefined });
  const follow = async (reader) => {
    try {
      for await (const { hash } of reader.follow({ from: read.length, signal: stop.signal })) read.push(hash);
    } catch (error) {
      if (error.code !== "replaced") return error;
      read.length = error.epoch;
      return follow(reader);
    }
  };
  const [following, submitter] = [follow(new Client(options())), client.submitter(key(1))];
  onTestFinished(() => stop.abort());
  const receipts = [await submitter.submit(vote(0))];

  const first = await devnet.replaceAValidator();
  while (receipts.at(-1).deadline <= first) receipts.push(await submitter.submit(vote(0)));
  for (const { claim } of receipts) expect((await client.fate(claim)).fate).toMatch(LISTED);
  expect(await submitFrom(page, vote(0))).toMatch(LISTED);
  const eraAt = async (url: string) => (await fetch(`${url}/v1/status`)).headers.get("tidemark-era");
  expect(await page.evaluate(eraAt, options().validators[1])).toBe("1");
  const { committee } = await (await fetch(`${options().validators[1]}/v1/directory`)).json();
  const present = new Client({ ...options(), validators: committee });
  expect(await present.lastAgreed(0, { backers: 3 })).toMatchObject({ agreed: { hash: HASH }, confirmed: true });

  await devnet.loseTwoDisksAndRescue();
  const resumed = client.network.epochAt() + 1;
  await expect.poll(() => read.length).toBeGreaterThan(resumed);
  receipts.push(await submitter.submit(vote(0)));
  expect(await submitFrom(page, vote(0))).toMatch(LISTED);
  expect(await page.evaluate(() => window.client.network.eras.all.map((it) => it.number))).toEqual([0, 1, 1_000_000]);
  stop.abort();
  expect(await following).toMatchObject({ name: "AbortError" });

  const afresh = [];
  for await (const { hash } of new Client(options()).follow({ from: 0, to: read.length - 1 })) afresh.push(hash);
  expect(read).toEqual(afresh);
  const offline = new Network(options().genesis);
  expect(() => offline.verifyReceipt(receipts.at(-1).receipt)).toThrow("No quorum");
  offline.learn(client.network.handovers, "log");
  expect(receipts.map((it) => offline.verifyReceipt(it.receipt))).toEqual(receipts);
});
