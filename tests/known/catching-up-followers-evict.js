// Shows that a few hundred followers who are catching up evict each other, and those who came before, although the
// documents give room for 3,500. Each holds its own copy of two or more batches, which its place does not allow for.
// Batches have 2,048 results, as at the rated load. 20 followers of the anchor log keep up. Then 400 more, each at its
// own loopback address, follow from 30 epochs back at 64 kB a second, and resume 0.5 s after any end. With --control
// only 100 come.
"use strict";
const http = require("node:http");
const http2 = require("node:http2");
const tcp = require("node:net");
const { Rig, control, end, main, range, sleep, until } = require("./rigs/stress");

const LATECOMERS = control ? 100 : Number(process.env.LATECOMERS ?? 400);
const [EARLY, BYTES_A_MS, SECONDS] = [20, 64, 40];

main(async () => {
  const rig = new Rig({ epochMs: 2000, keys: 32, projects: 2048 });
  await rig.startAll();
  const [port, agent] = [rig.api("anchor"), new http.Agent({ keepAlive: true })];
  const tally = { early: { cut: 0, lines: 0, refused: 0 }, late: { cut: 0, lines: 0, refused: 0 } };

  async function follow(i, from, counts, bytesAMs) {
    for (; ; await sleep(500)) {
      const createConnection = () =>
        tcp.connect({ host: "127.0.0.1", port, localAddress: `127.1.${Math.floor(i / 250)}.${1 + (i % 250)}` });
      const link = http2.connect(`http://127.0.0.1:${port}`, { createConnection }).on("error", () => {});
      let [status, length] = [0, 0];
      try {
        const stream = link.request({ ":path": `/v1/stream?from=${from}` }).once("response", (head) => {
          status = head[":status"];
        });
        for await (const bytes of stream) {
          const ends = status === 200 && bytes.includes(10) && length + bytes.length > 9;
          [length, from, counts.lines] = ends
            ? [0, from + 1, counts.lines + 1]
            : [length + bytes.length - (bytes.length === 1), from, counts.lines];
          await sleep(bytes.length / bytesAMs);
        }
      } catch {}
      counts[status === 200 ? "cut" : "refused"]++;
      link.destroy();
    }
  }

  const first = rig.epoch() + 1;
  for (const i of range(EARLY)) follow(i, first, tally.early, Infinity);
  for (const epoch of range(30).map((i) => first + i)) {
    await until("the next epoch", () => rig.epoch() >= epoch);
    await Promise.all(
      range(32).map((key) => {
        const claims = (bundle) =>
          range(16).map((i) => ({
            project: rig.first.project + 64 * key + 16 * bundle + i,
            epoch,
            submitter: rig.first.submitter + key,
            hash: "ab".repeat(32),
          }));
        return rig.ask(key % 4, "/v1/submissions", {
          agent,
          body: { submissions: range(4).flatMap((it) => rig.net.signBundle(claims(it), rig.secrets[key])), sole: true },
        });
      }),
    );
  }
  if (tally.early.cut || (await rig.ask("anchor", `/v1/batches/${first + 2}`)).bytes.length < 200000)
    end(2, "could not judge: the history is not as planned");

  for (const i of range(LATECOMERS)) {
    follow(EARLY + i, first, tally.late, BYTES_A_MS);
    await sleep(10);
  }
  await sleep(SECONDS * 1000);
  const { early, late } = tally;
  end(
    rig.deaths.length ? 2 : Number(early.cut + late.cut > 0),
    `the log cut ${late.cut} streams of ${LATECOMERS} latecomers, and ${early.cut} of the ${EARLY} that kept up; ` +
      `${late.refused} were refused, and a latecomer got ${(late.lines / LATECOMERS).toFixed(1)} batches in ${SECONDS} s`,
  );
});
