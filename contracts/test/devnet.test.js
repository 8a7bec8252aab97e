// `tidemark devnet --chain` under load, with the commands of the operator's guide.

import assert from "node:assert/strict";
import { readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { test } from "node:test";
import { packProof } from "../calls.js";
import { chainAt, expected } from "./chain.js";
import { eventually, startDevnet, untilPosted } from "./devnet.js";

const devnet = await startDevnet(200);
const chain = await chainAt(devnet.rpc);
const contract = chain.contractAt("Tidemark", devnet.contract);
const { anchor, validators } = devnet.json("mesh.json");
const OPERATORS = [0, 1, 2, 3].map((index) => `validator-${index}`);

async function everyOperator(command) {
  for (const name of OPERATORS) await devnet.run(command.replace("NAME", name), { cwd: name });
}

async function changeTheKey() {
  for (const step of ["card --name NAME", "deal", "accept", "close"]) {
    await everyOperator(`ceremony ${step} --dir ../next`);
  }
  await everyOperator("amend share --ceremony ../next");
  await devnet.run("amend draft change.json --ceremony next");
  await everyOperator("amend sign ../change.json --ceremony ../next");
  await devnet.run("amend submit change.json");
}

/** Kills the devnet's processes that run this command, and waits until their URLs are dead. */
async function kill(command, urls) {
  const doomed = devnet.children(command);
  assert.equal(doomed.length, urls.length);
  for (const pid of doomed) process.kill(pid, "SIGKILL");
  for (const url of urls) {
    await eventually(`the end of ${url}`, async () => (await fetch(url).catch(() => "gone")) === "gone");
  }
}

/** Loses every copy of the batches that are made while the anchor log is down, and returns one, and the restarted log. */
async function loseFinalBatches() {
  await kill("anchor", [anchor]);
  const final = (epoch) => eventually("a batch", () => devnet.get(`batches/${epoch}`, validators[0]));
  const lost = await final(devnet.now());
  await final(lost.epoch + 3);
  await kill("validator", validators);
  for (const name of OPERATORS) {
    const copies = readdirSync(devnet.inFolder(name)).filter((file) => file.endsWith(".batches"));
    for (const file of ["data", ...copies]) rmSync(devnet.inFolder(name, file), { recursive: true });
  }
  const log = devnet.start("anchor --config anchor.toml", { cwd: "anchor" });
  const { roll_call } = await eventually("the anchor log", () => devnet.get("status"));
  await devnet.run(`vouch ${roll_call}`, { cwd: "anchor" });
  return { lost, log };
}

/** The validators come back without `directory`, so they get each other's shares only over their own links. */
async function rescue() {
  await everyOperator(`rescue sign ../NAME.json --accept-the-risk --give-up-before ${devnet.now()}`);
  await devnet.run(`rescue submit ${OPERATORS.map((name) => `${name}.json`).join(" ")}`);
  return OPERATORS.map((name) => {
    const settings = devnet.inFolder(name, "validator.toml");
    writeFileSync(settings, readFileSync(settings, "utf8").replace(/^directory = .*$/m, ""));
    return devnet.start("validator", { cwd: name });
  });
}

/** Has a batch anchored only once the validators' links are gone, so that the relay alone can combine its shares. */
async function anchorWithoutLinks(log, running) {
  log.signal("SIGSTOP");
  const epoch = devnet.now() + 1;
  // A reader believes a batch that has no attestation only once it has a successor.
  for (const url of validators) await eventually("a batch", () => devnet.get(`batches/${epoch + 1}`, url));
  await Promise.all(running.map((it) => it.stop("SIGKILL")));
  log.signal("SIGCONT");
  for (const name of OPERATORS) devnet.start("validator --peer-listen 127.0.0.1:0", { cwd: name });
  return epoch;
}

test("every agreed batch reaches the contract and reads as in the mesh, through a handover and a rescue", async (t) => {
  const allPosted = async () => {
    const epochs = await devnet.agreedThrough(devnet.now() + 5);
    await untilPosted(contract, epochs).catch((error) => {
      assert.fail(`${error.message}: ${readFileSync(devnet.inFolder("logs/relay.log"))}`);
    });
    return epochs;
  };
  const hasAgreed = async () => (await devnet.get("batches/latest/results/0"))?.result.hash;
  await eventually("an agreed result", hasAgreed);
  await changeTheKey();
  await allPosted();
  const { lost, log } = await loseFinalBatches();
  const running = await rescue();
  const epochs = await allPosted();
  assert.notEqual((await devnet.get(`batches/${lost.epoch}`)).hash, lost.hash);
  // The contract might have held the lost batch, so the one that stands in for it is never attested.
  assert.ok(!epochs.includes(lost.epoch) && !(await contract.read("isPosted", lost.epoch)));
  assert.equal((await eventually("the handovers", () => devnet.get("handovers"))).length, 2);

  const [posted, handovers] = await Promise.all(["Posted", "HandedOver"].map(contract.events));
  assert.equal(handovers.length, 1);
  assert.equal(posted.filter(({ args }) => args.epoch <= epochs.at(-1)).length, epochs.length);
  const most = { batch: 0, handover: 0, result: 0 };
  for (const epoch of epochs) {
    const { hash, batch } = await eventually("a batch", () => devnet.get(`batches/${epoch}?results=false`));
    const read = await eventually("a result", () => devnet.get(`batches/${epoch}/results/0`));
    const proof = packProof(hash, batch.header.results, read.proof);
    assert.deepEqual(await contract.read("result", epoch, 0, 1, proof), expected(read.result));

    const { transactionHash } = posted.find(({ args }) => args.epoch === BigInt(epoch));
    const { gasUsed } = await chain.client.getTransactionReceipt({ hash: transactionHash });
    const kind = batch.header.handover ? "handover" : "batch";
    most[kind] = Math.max(most[kind], Number(gasUsed));
    most.result = Math.max(most.result, (await contract.send("result", epoch, 0, 1, proof)).gas);
  }
  t.diagnostic(`the most gas in ${epochs.length} batches: ${JSON.stringify(most)}`);
  assert.ok(most.batch < most.handover && most.handover <= 220_000 && most.result <= 100_000);

  const unattested = await anchorWithoutLinks(log, running);
  await untilPosted(contract, [unattested]);
  for (const url of validators) {
    const reply = await eventually("a reply", () =>
      fetch(`${url}/v1/batches/${unattested}/attestation`).catch(() => {}),
    );
    assert.equal((await reply.json()).code, "not_attested");
  }
});
