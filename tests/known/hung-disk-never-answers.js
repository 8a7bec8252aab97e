// Shows that a validator whose disk hangs neither serves nor refuses submissions, although its own status says
// `behind`. With --control the disk is sound. The disk is hung by the checkout's tests/outside/slowsync.c, which
// delays fsync.
"use strict";
const { execFileSync } = require("node:child_process");
const fs = require("node:fs");
const path = require("node:path");
const { Cluster, range, sleep } = require("./rigs/cluster");
const control = process.argv.includes("--control");
(async () => {
  const c = new Cluster({ n: 4, epochMs: 3000, leadMs: 12000 });
  const shim = path.join(c.dir, "slowsync.so");
  execFileSync("cc", [
    "-O2",
    "-shared",
    "-fPIC",
    path.join(process.env.PROJECT, "tests/outside/slowsync.c"),
    "-o",
    shim,
    "-ldl",
  ]);
  c.env[0] = { LD_PRELOAD: shim, SLOW_DIR: c.dir };
  c.start(...c.all, "anchor");
  await c.at(1.3);
  if (!(await c.submit(0, c.sign(0, 1, [0]))).json.outcomes?.[0].acked) throw new Error("the mesh gives no receipts");
  if (!control) fs.writeFileSync(path.join(c.dir, "validator-0"), "600000");
  await sleep(6000);
  c.say(
    `validator 0 is ${(await c.get(0, "/v1/status")).json.state}, and /readyz is ${(await c.get(0, "/readyz")).status}`,
  );
  const answers = await Promise.all(
    range(10).map(async (i) => {
      await sleep(200 * i);
      const [sent, { json }] = [
        Date.now(),
        await c.submit(0, c.sign(1 + i, Math.floor(c.now()), [0]), 0, { timeoutMs: 45000 }),
      ];
      return { took: Date.now() - sent, code: json.code ?? json.outcomes[0].refused?.code ?? "a receipt" };
    }),
  );
  c.say(
    `the answers: ${[...new Set(answers.map(({ code }) => code))]}, after ${Math.max(...answers.map(({ took }) => took))} ms at most`,
  );
  const kept = answers.filter(({ took }) => took > 18000).length;
  console.log(`${kept} of 10 submissions that asked for no wait had no answer within 18 s`);
  process.exit(kept ? 1 : 0);
})();
