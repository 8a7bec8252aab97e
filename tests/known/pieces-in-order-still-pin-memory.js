// Shows that one liar's link takes over four times the 64 MiB to which it should be held.
// Each stream has one gap, at its start, and every piece comes in order. --control sends as much, but with no short pieces between the long ones.
"use strict";
const fs = require("node:fs");
const { Cluster, F, range, sleep } = require("./rigs/cluster");
const { call, cat, stream } = require("./rigs/quic");
const CONTROL = process.argv.includes("--control");
const [PAIRS, SHORT, LONG, ROUNDS, PACKET, TOO_MUCH_MB] = [300, 2500, 4200, 400, 6400, 200];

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
  let packets = 0;
  async function deliver(frames) {
    send(frames);
    if (++packets % 8) return;
    do await sleep(1);
    while (!isRead.test(fs.readFileSync("/proc/net/udp", "utf8")));
  }
  await sleep(300);
  await deliver(cat(stream(0, 0, [0]), stream(4, 0, [0])));
  await sleep(1000);
  let after = before;
  for (const id of [0, 4]) {
    let end = 100;
    const next = (length) => stream(id, (end += length) - length, Buffer.alloc(length));
    const padded = (...frames) => Buffer.concat(frames, PACKET);
    for (const _ of range(200)) await deliver(padded(next(3000)));
    for (const i of range(2 * PAIRS)) await deliver(next((CONTROL ? i < PAIRS : i % 2 === 0) ? SHORT : LONG));
    for (const _ of range(ROUNDS)) {
      // Just enough packets for one compaction, and enough bytes that they merge into a long piece.
      const count = Math.ceil((1.5 * end) / PACKET / 63),
        length = Math.ceil(end / 1000 / (63 * (count - 1)));
      for (const _ of range(count)) if (end < 4.1e6) await deliver(padded(...range(63).map(() => next(length))));
      after = Math.max(after, memory());
    }
  }
  console.log(`the liar sent ${(send.bytes / 1e6).toFixed(1)} MB, and validator 1 went from ${before} to ${after} MB`);
  process.exit(after - before >= TOO_MUCH_MB ? 1 : 0);
}
main();
