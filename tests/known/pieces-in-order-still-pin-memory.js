// Shows that one liar's link takes over four times the 64 MiB to which it should be held.
// Each stream has one gap, at its start, and every piece comes in order. --control sends as much, but with no short pieces between the long ones.
"use strict";
const { range, sleep } = require("./rigs/cluster");
const { liarsLink } = require("./rigs/liars_link");
const { cat, stream } = require("./rigs/quic");
const CONTROL = process.argv.includes("--control");
const [PAIRS, SHORT, LONG, ROUNDS, PACKET, TOO_MUCH_MB] = [300, 2500, 4200, 400, 6400, 200];

async function main() {
  const { send, untilRead, measure, judge } = await liarsLink();
  let packets = 0;
  async function deliver(frames) {
    send(frames);
    if (++packets % 8) return;
    await untilRead();
  }
  await sleep(300);
  await deliver(cat(stream(0, 0, [0]), stream(4, 0, [0])));
  await sleep(1000);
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
      measure();
    }
  }
  judge(TOO_MUCH_MB);
}
main();
