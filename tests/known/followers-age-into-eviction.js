// Shows that a server charges an HTTP/2 follower for every ping that it has ever sent. So followers that it has
// admitted come to "fill" its memory by merely staying, and it closes them by the hundred, with no other client there.
// 2,000 followers of the anchor log, each at its own loopback address, ping every 2 s. With --control they do not.
// With --own-rule the server is full, and they ping as Tidemark's own client does: after each 4 s in which nothing
// came.
"use strict";
const http2 = require("node:http2");
const tcp = require("node:net");
const { Rig, control, end, main, range, sleep } = require("./rigs/stress");

const ownRule = process.argv.includes("--own-rule");
const [FOLLOWERS, SECONDS] = ownRule ? [3400, 245] : [2000, 120];

main(async () => {
  const rig = new Rig({ epochMs: 12000 });
  await rig.startAll();
  const [port, began, cutAt] = [rig.api("anchor"), Date.now(), []];
  const seconds = () => Math.round((Date.now() - began) / 1000);
  let [admitted, pings] = [0, 0];
  for (const i of range(FOLLOWERS)) {
    const createConnection = () =>
      tcp.connect({ host: "127.0.0.1", port, localAddress: `127.1.${Math.floor(i / 250)}.${1 + (i % 250)}` });
    const link = http2
      .connect(`http://127.0.0.1:${port}`, { createConnection, settings: { initialWindowSize: 2 << 20 } })
      .on("error", () => {});
    link.once("connect", () => link.setLocalWindowSize(5 << 20));
    const stream = link.request({ ":path": "/v1/stream?from=0" }).on("error", () => {});
    let heard = true;
    stream
      .on("data", () => {
        heard = true;
      })
      .once("response", (head) => {
        if (head[":status"] !== 200) return link.destroy();
        admitted++;
        const pulse = setInterval(
          () => {
            if (!(ownRule && heard) && !control && !link.destroyed && link.ping(() => {})) pings++;
            heard = false;
          },
          ownRule ? 4000 : 2000,
        );
        return stream.once("close", () => [clearInterval(pulse), cutAt.push(seconds())]);
      });
    const early = began + (4000 * i) / FOLLOWERS - Date.now();
    if (early > 0) await sleep(early);
  }
  while (seconds() < SECONDS && !cutAt.length) await sleep(1000);
  await sleep(2000);
  const figure = `${cutAt.length} of ${admitted} admitted followers were cut off after ${cutAt[0] ?? seconds()} s and ${pings} pings; the log uses ${rig.memory("anchor")} MB`;
  end(rig.deaths.length || admitted < 0.9 * FOLLOWERS ? 2 : Number(cutAt.length > 0), figure);
}, SECONDS + 50);
