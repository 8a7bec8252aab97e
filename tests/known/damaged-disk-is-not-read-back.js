// Shows that a validator which has found its disk damaged says `ready` again without reading the rest of it back.
//
// Validator 0 is stopped, and a bit is flipped in each of several old batches. It starts, one of those is read, and it
// logs the damage, mends that batch and says `ready`. Then its peers are stopped, and every batch is read from it.
// With --control nothing is flipped.
"use strict";
const fs = require("node:fs"),
  path = require("node:path");
const { Cluster, F, range, sleep } = require("./rigs/cluster");
const control = process.argv.includes("--control");
const DAMAGED = [2, 5, 8, 11, 14, 17, 60],
  EPOCHS = 72;

(async () => {
  const c = new Cluster({ epochMs: 250 });
  async function insist(server, route, isGood = () => true) {
    for (const end = Date.now() + 40_000; Date.now() < end; await sleep(100)) {
      const reply = await c.get(server, route);
      if (reply.status === 200 && isGood(reply.json)) return reply;
    }
    throw new Error(`no answer to ${route} at ${server}`);
  }
  c.start(...c.all, "anchor");
  await c.at(EPOCHS);
  await insist(0, `/v1/batches/${EPOCHS}`);
  const batches = [];
  for (const epoch of DAMAGED) batches.push((await insist(0, `/v1/batches/${epoch}/binary`)).bytes);
  await c.stop("SIGTERM", 0);

  const file = path.join(c.folder(0), "data/batches.records"),
    bytes = fs.readFileSync(file);
  for (const batch of control ? [] : batches) {
    F.need(bytes.includes(batch), "a batch is not in the first volume");
    bytes[bytes.indexOf(batch) + 20] ^= 1;
  }
  fs.writeFileSync(file, bytes);
  c.start(0);
  await insist(0, `/v1/batches/${DAMAGED.at(-1)}`);
  await insist(0, "/v1/status", (it) => it.state === "ready");
  await sleep(5000);
  const { json } = await insist(0, "/v1/status", (it) => it.state === "ready");
  const noticed = fs
    .readFileSync(path.join(c.dir, "validator-0.log"), "utf8")
    .split("\n")
    .filter((it) => /damaged|history/.test(it));
  console.log([...noticed, `state ${json.state}, history ${JSON.stringify(json.history)}`].join("\n"));

  await c.kill(1, 2, 3);
  const unreadable = [];
  for (const epoch of range(EPOCHS)) {
    const reply = await c.get(0, `/v1/batches/${epoch}/binary?unconfirmed=true`);
    F.need(reply.status, "the validator did not answer");
    if (reply.status !== 200) unreadable.push(epoch);
  }
  console.log(`it said \`ready\`, and could not give ${unreadable.length} of its batches [${unreadable}]`);
  process.exit(unreadable.length ? 1 : 0);
})();
