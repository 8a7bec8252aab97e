// Shows that a mesh whose validators have a small `keep_epochs` takes over two epochs to resume after an outage of
// five days. The temporary folder must be on a real disk. The mesh first runs on clocks that are all five days back,
// and then on the true clock. With --control the validators keep everything.
"use strict";
const { execFileSync } = require("node:child_process");
const fs = require("node:fs");
const path = require("node:path");
const { Cluster, sleep } = require("./rigs/cluster");
const control = process.argv.includes("--control");
const [EPOCH_MS, OUTAGE_S, KEEP] = [12000, 86400 * Number(process.env.DAYS ?? 5), Number(process.env.KEEP ?? 20)];
(async () => {
  const library = execFileSync("faketime", ["-m", "-f", "+0", "printenv", "LD_PRELOAD"]).toString().trim();
  const c = new Cluster({ n: 4, epochMs: EPOCH_MS, keys: 1000, leadMs: -9000 - 1000 * OUTAGE_S });
  const servers = [...c.all, "anchor"];
  for (const i of control ? [] : [2, 3]) c.flags[i] = ["--keep-epochs", KEEP];
  for (const s of servers)
    c.env[s] = {
      LD_PRELOAD: library,
      FAKETIME: `-${OUTAGE_S}`,
      FAKETIME_DONT_FAKE_MONOTONIC: "1",
      FAKETIME_DISABLE_SHM: "1",
      NO_FAKE_STAT: "1",
    };
  const anchored = async () => (await c.get("anchor", "/v1/status")).json.next ?? 0;
  c.start(...servers);
  for (const end = Date.now() + 40000; !(await anchored()); await sleep(200))
    if (Date.now() > end) throw new Error("the mesh made no batch before the outage");
  await sleep(1000);
  await c.kill(...servers);
  c.env = {};
  c.start(...servers);
  const [repair, owed] = [Date.now(), Math.floor(c.now())];
  c.say(`everything is started again, after an outage of ${owed - 1} epochs`);
  let [receipts, batches, files] = [Infinity, Infinity, 0];
  for (let voter = 0; Math.max(receipts, batches) === Infinity && Date.now() < repair + 200000; await sleep(250)) {
    c.submit(voter % 4, c.sign(voter++, Math.floor(c.now()), [0])).then(
      ({ json }) => json.outcomes?.[0].acked && (receipts = Math.min(receipts, Date.now() - repair)),
    );
    if ((await anchored()) >= owed) batches = Math.min(batches, Date.now() - repair);
    if (voter % 4 === 0) files = Math.max(files, fs.readdirSync(path.join(c.folder(3), "data")).length);
  }
  const seconds = (ms) => (ms === Infinity ? "over 200" : (ms / 1000).toFixed(1));
  console.log(
    `receipts resumed after ${seconds(receipts)} s and batches after ${seconds(batches)} s, where two epochs are 24 s; one data folder had ${files} files`,
  );
  process.exit(Math.max(receipts, batches) > 2 * EPOCH_MS ? 1 : 0);
})();
