// Shows that one liar's link takes gigabytes of an honest validator's memory, for a few megabytes.
// It stops at about 600 MB. --control sends the same packets, but lengthens no piece.
"use strict";
const fs = require("node:fs");
const { Cluster, F, range, sleep } = require("./rigs/cluster");
const { call, cat, stream } = require("./rigs/quic");
const CONTROL = process.argv.includes("--control");
const [PIECES, SHORT, STRIDE, ROUNDS, TOO_MUCH_MB] = [960, 3600, 4000, 100, 300];

async function main() {
  const c = new Cluster({});
  c.onDeath = (server) => F.need(false, `${server} died`);
  c.start(1, 2, 3, "anchor");
  await c.at(1.5);
  const [format] = JSON.stringify((await c.get(1, "/v1/status")).json).match(/tidemark\/\d+/);
  const key = F.secretKey(fs.readFileSync(`${c.folder(0)}/validator.key`, "utf8").match(/[0-9a-f]{64}/)[0]);
  const memory = () => fs.readFileSync(`/proc/${c.running.get(1).pid}/status`, "utf8").match(/VmRSS:\s+(\d+)/)[1] >> 10;
  const [before, port] = [memory(), c.port(1) - 1];
  const isRead = new RegExp(`: 0100007F:${port.toString(16)} \\S+ \\S+ \\w+:00000000`, "i");
  const send = await call(port, key, `${format}/${c.net.eras[0].hash}`);
  async function deliver(...frames) {
    send(cat(...frames));
    do await sleep(1);
    while (!isRead.test(fs.readFileSync("/proc/net/udp", "utf8")));
  }
  await sleep(300);
  await deliver(stream(0, 0, [0]), stream(4, 0, [0]));
  await sleep(1000);
  let after = before;
  for (const id of [0, 4]) {
    const place = (piece) => 100 + piece * STRIDE;
    const crumbs = cat(...range(63).map(() => stream(id, 50, [0])), Buffer.alloc(5500));
    for (const i of range(42)) await deliver(stream(id, place(PIECES) + i * 6000, Buffer.alloc(6000)));
    for (const i of range(PIECES)) await deliver(stream(id, place(i), Buffer.alloc(SHORT)));
    for (let i = 0; i < ROUNDS; i++) {
      await deliver(stream(id, place(i) + (CONTROL ? 0 : SHORT), Buffer.alloc(STRIDE - SHORT - 1)), crumbs);
      for (const _ of range(17)) await deliver(crumbs);
      after = Math.max(after, memory());
    }
  }
  console.log(`the liar sent ${(send.bytes / 1e6).toFixed(1)} MB, and validator 1 went from ${before} to ${after} MB`);
  process.exit(after - before >= TOO_MUCH_MB ? 1 : 0);
}
main();
