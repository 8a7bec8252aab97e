// A mesh of four in which the caller plays validator 0, on a link to validator 1, and watches that one's memory.
"use strict";
const fs = require("node:fs");
const { Cluster, F, sleep } = require("./cluster");
const { call } = require("./quic");

async function liarsLink() {
  const c = new Cluster({});
  c.onDeath = (server) => F.need(false, `${server} died`);
  c.start(1, 2, 3, "anchor");
  await c.at(1.5);
  const [format] = JSON.stringify((await c.get(1, "/v1/status")).json).match(/tidemark\/\d+/);
  const key = F.secretKey(fs.readFileSync(`${c.folder(0)}/validator.key`, "utf8").match(/[0-9a-f]{64}/)[0]);
  const memory = () => fs.readFileSync(`/proc/${c.running.get(1).pid}/status`, "utf8").match(/VmRSS:\s+(\d+)/)[1] >> 10;
  const [before, port] = [memory(), c.port(1) - 1];
  const isUnread = new RegExp(`: 0100007F:${port.toString(16)} \\S+ \\S+ \\w+:(?!00000000)`, "i");
  const send = await call(port, key, `${format}/${c.net.eras[0].hash}`);
  let most = before;
  return {
    send,
    async untilRead() {
      do await sleep(1);
      while (isUnread.test(fs.readFileSync("/proc/net/udp", "utf8")));
    },
    measure() {
      most = Math.max(most, memory());
    },
    judge(tooMuchMb) {
      console.log(
        `the liar sent ${(send.bytes / 1e6).toFixed(1)} MB, and validator 1 went from ${before} to ${most} MB`,
      );
      process.exit(most - before >= tooMuchMb ? 1 : 0);
    },
  };
}
module.exports = { liarsLink };
