// The twin of user.py, for the TypeScript client of either release. Usage: node user.mjs BUNDLE MESH KEY
import { createHash } from "node:crypto";
import { readFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

const [bundle, mesh, key] = process.argv.slice(2);
const { Client } = await import(bundle);
const job = JSON.parse(readFileSync(0, "utf8"));
const { genesis, validators, anchor } = JSON.parse(readFileSync(mesh, "utf8"));
const client = new Client({ genesis: readFileSync(join(dirname(mesh), genesis), "utf8"), validators, anchor });
const submitter = client.submitter(readFileSync(key));

const tell = (line) => console.log(JSON.stringify(line));
const tellBatch = ({ epoch, results }) => tell({ batch: epoch, results });
const tellResult = ({ epoch, project, hash, backers, submitters }) =>
  tell({ epoch, result: { project, hash, backers, submitters } });

async function vote(project) {
  const time = new Date();
  const hash = createHash("sha256")
    .update(`${project} ${Math.floor((time - job.start_ms) / job.epoch_ms)}`)
    .digest();
  const { claim, receipt } = await submitter.submit({ project, hash, time });
  tell({ claim, receipt });
  tell({ claim, fate: (await client.fate(claim)).fate });
}

async function follow() {
  for await (const batch of client.follow({ from: 0, to: job.epochs?.at(-1) })) tellBatch(batch);
}

async function read() {
  for (const [i, fate] of ((await client.outcomes?.(job.claims)) ?? []).entries()) tell({ claim: job.claims[i], fate });
  for (const claim of job.claims) tell({ claim, fate: (await client.fate(claim)).fate });
  for (const epoch of job.epochs) {
    tellBatch(await client.batch(epoch));
    tellResult(await client.result(0, epoch));
  }
  tellResult((await client.lastAgreed(job.projects[0])).agreed);
}

const begin = (work, ...args) =>
  work(...args).catch((error) => tell({ error: `${work.name}: ${error.code} ${error.message}` }));

begin(follow);
if (job.epochs) {
  begin(read);
  begin(vote, job.projects[0]);
} else {
  for (let count = 0; ; count++) {
    begin(vote, job.projects[count % job.projects.length]);
    await sleep((1.05 * job.epoch_ms) / job.projects.length);
  }
}
