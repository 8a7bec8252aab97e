// Shows that an idle validator refuses votes as `busy` if their connection was opened some time before its first
// request, and that request has 4 KiB or more. It takes the client's own silence for time spent in its queue. Each
// client connects, waits 1.5 s, and sends 20 votes: once across a cutoff, and once with `Tidemark-Wait: 1000`. With
// --control each client waits first, and then connects.
"use strict";
const tcp = require("node:net");
const { Rig, control, end, main, range, sleep } = require("./rigs/stress");

main(async () => {
  const rig = new Rig({ epochMs: 4000, keys: 20, projects: 2 });
  await rig.startAll();
  const at = (time) => sleep(time - Date.now());

  async function send(validator, project, epoch, time, header) {
    const body = JSON.stringify({
      submissions: range(20).map((key) => rig.vote(key, project, "ab".repeat(32), epoch)),
      sole: true,
    });
    await at(control ? time : time - 1500);
    const socket = tcp.connect(rig.api(validator), "127.0.0.1");
    await at(time);
    socket.write(
      `POST /v1/submissions HTTP/1.1\r\nHost: validator\r\nConnection: close\r\n${header}Content-Length: ${body.length}\r\n\r\n${body}`,
    );
    const reply = JSON.parse(
      Buffer.concat(await socket.toArray())
        .toString()
        .split("\r\n\r\n")[1],
    );
    return reply.code ?? reply.outcomes.find((it) => it.refused)?.refused.code ?? "receipts";
  }

  const first = rig.epoch() + 2;
  const [across, stated] = await Promise.all([
    Promise.all(range(4).map((i) => send(i, 0, first + i, rig.net.time(first + i) + 500, ""))),
    Promise.all(range(4).map((i) => send(i, 1, first + i, rig.net.time(first + i) + 2000, "Tidemark-Wait: 1000\r\n"))),
  ]);
  console.log(`sent 0.5 s into an epoch: ${across}\nsent in mid-epoch, with a wait of 1 s: ${stated}`);
  const count = (answer) => [...across, ...stated].filter((it) => it === answer).length;
  end(
    count("busy") >= 3 ? 1 : count("receipts") === 8 ? 0 : 2,
    `idle validators refused ${count("busy")} of 8 requests as busy`,
  );
});
