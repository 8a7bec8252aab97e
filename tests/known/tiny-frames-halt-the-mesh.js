// Shows that one liar of four halts the mesh with 8 Mbit/s on each of its own links.
// --stranger: all four are honest, and the caller has no validator's key. --control: the same packets and frames, which leave one gap and not 1,000.
"use strict";
const fs = require("node:fs");
const { Cluster, F, range, sleep } = require("./rigs/cluster");
const { call, cat, stream } = require("./rigs/quic");
const [CONTROL, STRANGER] = ["--control", "--stranger"].map((it) => process.argv.includes(it));
const [BYTES_A_MS, FRAMES] = [Number(process.env.RATE ?? 1000), Number(process.env.FRAMES ?? 1280)];

async function main() {
  const c = new Cluster({ epochMs: 3000 });
  const honest = STRANGER ? c.all : [1, 2, 3];
  c.start(...honest, "anchor");
  await c.at(1.2);
  const [format] = JSON.stringify((await c.get(1, "/v1/status")).json).match(/tidemark\/\d+/);
  const key = F.secretKey(
    STRANGER ? F.sha256("nobody") : fs.readFileSync(`${c.folder(0)}/validator.key`, "utf8").match(/[0-9a-f]{64}/)[0],
  );
  const protocol = STRANGER ? `${format}/news/${c.net.hash}` : `${format}/${c.net.eras[0].hash}`;
  const vote = async (i) =>
    Boolean(
      (await c.submit(honest[i % honest.length], c.sign(i, Math.floor(c.now()), [0]), undefined, { timeoutMs: 3000 }))
        .json?.outcomes?.[0].acked,
    );
  F.need(await vote(99), "the mesh gives no receipt to begin with");

  const crumbs = cat(...range(FRAMES).map(() => stream(0, 50, [0])));
  let sent = 0;
  const began = Date.now();
  range(STRANGER ? 8 : 1)
    .flatMap(() => honest)
    .forEach(async (victim) => {
      for (;;) {
        const send = await call(c.port(victim) - 1, key, protocol).catch(() => sleep(250));
        if (!send) continue;
        if (!STRANGER) send(cat(stream(0, 0, [0]), stream(4, 0, [0])));
        for (const k of range(5))
          send(cat(...range(200).map((i) => stream(0, 100 + (CONTROL ? 1 : 2) * (200 * k + i), [0]))));
        // A stranger's call is closed after 100 ms, so it sends its packets at once, and then calls again.
        for (
          const start = Date.now();
          send.bytes < (STRANGER ? 1e5 : 1e9);
          await sleep(Math.max(1, start + send.bytes / BYTES_A_MS - Date.now()))
        )
          for (const _ of range(STRANGER ? 24 : 4)) [send(crumbs), (sent += crumbs.length)];
        send.socket.close();
      }
    });
  await c.at(4);
  const anchored = async () => (await c.get("anchor", "/v1/status")).json.next;
  const first = await anchored();
  const receipts = (await Promise.all(range(30).map((i) => sleep(500 * i).then(() => vote(i))))).filter(Boolean).length;
  const batches = (await anchored()) - first,
    rate = sent / honest.length / (Date.now() - began) / 125;
  console.log(
    `with ${rate.toFixed(1)} Mbit/s to each validator, ${receipts} of 30 votes had a receipt within 3 s, and ${batches} batches were anchored in over five epochs`,
  );
  process.exit(receipts < 25 || batches < 4 ? 1 : 0);
}
main();
