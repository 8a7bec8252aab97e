// Shows that one liar's link takes gigabytes of an honest validator's memory, for a few megabytes.
// It stops at about 600 MB. --control sends the same packets, but lengthens no piece.
"use strict";
const { range, sleep } = require("./rigs/cluster");
const { liarsLink } = require("./rigs/liars_link");
const { cat, stream } = require("./rigs/quic");
const CONTROL = process.argv.includes("--control");
const [PIECES, SHORT, STRIDE, ROUNDS, TOO_MUCH_MB] = [960, 3600, 4000, 100, 300];

async function main() {
  const { send, untilRead, measure, judge } = await liarsLink();
  async function deliver(...frames) {
    send(cat(...frames));
    await untilRead();
  }
  await sleep(300);
  await deliver(stream(0, 0, [0]), stream(4, 0, [0]));
  await sleep(1000);
  for (const id of [0, 4]) {
    const place = (piece) => 100 + piece * STRIDE;
    const crumbs = cat(...range(63).map(() => stream(id, 50, [0])), Buffer.alloc(5500));
    for (const i of range(42)) await deliver(stream(id, place(PIECES) + i * 6000, Buffer.alloc(6000)));
    for (const i of range(PIECES)) await deliver(stream(id, place(i), Buffer.alloc(SHORT)));
    for (let i = 0; i < ROUNDS; i++) {
      await deliver(stream(id, place(i) + (CONTROL ? 0 : SHORT), Buffer.alloc(STRIDE - SHORT - 1)), crumbs);
      for (const _ of range(17)) await deliver(crumbs);
      measure();
    }
  }
  judge(TOO_MUCH_MB);
}
main();
