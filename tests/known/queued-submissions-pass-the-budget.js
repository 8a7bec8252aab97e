// Shows that requests which queue for the fund of wasted work hold far more memory than they are charged for, so a
// validator passes the promised 300 MB. For 20 s, 16 HTTP/2 connections post lists of 256 items of one byte each. With
// --control each list has one item, and spaces make up the length.
"use strict";
const tcp = require("node:net");
const { Rig, control, end, main, range, sleep } = require("./rigs/stress");

const [CONNECTIONS, SECONDS, PROMISED_MB] = [16, 20, 300];

function frame(type, flags, text) {
  return Buffer.concat([
    Buffer.of(0, text.length >> 8, text.length & 255, type, flags, 0, 0, 0, 0),
    Buffer.from(text, "latin1"),
  ]);
}
const HEAD = frame(1, 4, "\x83\x86\x04\x0f/v1/submissions\x01\x01v");
const REQUEST = Buffer.concat([HEAD, frame(0, 1, `{"submissions":[${Array(control ? 1 : 256).fill(0)}]}`.padEnd(529))]);

main(async () => {
  const rig = new Rig();
  await rig.startAll();
  const [before, stop] = [rig.memory(0), Date.now() + SECONDS * 1000];
  let sent = 0;
  await Promise.all(
    range(CONNECTIONS).map(async (i) => {
      while (Date.now() < stop) {
        const socket = tcp
          .connect({ host: "127.0.0.1", port: rig.api(0), localAddress: `127.1.0.${i + 1}` })
          .on("error", () => {})
          .resume();
        socket.write(Buffer.concat([Buffer.from("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"), frame(4, 0, "")]));
        await sleep(100);
        socket.write(frame(4, 1, ""));
        for (let stream = 1; Date.now() < stop && !socket.destroyed; await sleep(10)) {
          if (socket.writableNeedDrain) continue;
          const bytes = Buffer.alloc(50 * REQUEST.length, REQUEST);
          for (let at = 0; at < bytes.length; at += REQUEST.length, stream += 2, sent++) {
            for (const start of [at, at + HEAD.length]) bytes.writeUInt32BE(stream, start + 5);
          }
          socket.write(bytes);
        }
      }
    }),
  );
  const growth = rig.memory(0, "VmHWM") - before;
  end(
    Number(growth > PROMISED_MB || rig.deaths.length > 0),
    `after ${sent} requests the validator had grown by ${growth} MB, where under ${PROMISED_MB} is promised`,
  );
});
