// Shows that reads of old batches hold back the newest batch on a stream of one project, for seconds on end. The mesh
// makes six batches of the rated size, and then idles. 150 readers, each at its own loopback address, ask one
// validator for one old fate at a time. Two streams follow that validator: one of whole batches, and one with
// `project=0`. With --control there are no such readers.
"use strict";
const http = require("node:http");
const readline = require("node:readline");
const { Rig, control, end, main, range, sleep, until } = require("./rigs/stress");

const [READERS, EPOCHS, ALLOWED_MS] = [Number(process.env.READERS ?? 150), 7, 1000];

/** When each epoch's line came. */
function follow(port, query) {
  const times = new Map();
  http
    .get({ host: "127.0.0.1", port, path: `/v1/stream?${query}`, localAddress: "127.0.0.2" }, (reply) => {
      const lines = readline.createInterface({ input: reply }).on("error", () => {});
      lines.on("line", (line) => line && times.set(JSON.parse(line).batch.header.epoch, Date.now()));
    })
    .on("error", () => {});
  return times;
}

main(async () => {
  const rig = new Rig({ scale: 1, epochMs: 5000 });
  await rig.startAll();
  const old = rig.epoch() + 2;
  rig.spawn("load", [
    "load",
    "--mesh",
    "mesh/mesh.json",
    "--workload",
    "quarry",
    "--fleets",
    1,
    "--first-epoch",
    old,
    "--epochs",
    6,
  ]);
  await until(
    "the batches to grow old",
    async () => (await rig.ask(0, `/v1/batches/${old + 10}?results=false`)).status === 200,
    120,
  );
  const entries = (await rig.ask(0, `/v1/batches/${old + 2}?results=false`)).json.batch.header.entries.count;
  if (entries < 60000) end(2, `could not judge: a batch has only ${entries} entries`);

  const first = rig.epoch() + 2;
  const [whole, single] = [follow(rig.api(0), `from=${first}`), follow(rig.api(0), `from=${first}&project=0`)];
  let served = 0;
  for (const i of range(control ? 0 : READERS)) {
    const more = { agent: new http.Agent({ keepAlive: true }), from: `127.1.${Math.floor(i / 250)}.${1 + (i % 250)}` };
    (async () => {
      for (; ; await sleep(10))
        if ((await rig.ask(0, `/v1/submissions/${old}/0/${i}/${"00".repeat(32)}`, more)).status === 200) served++;
    })();
  }
  await until("the last batch", () => whole.has(first + EPOCHS - 1), 90);
  await sleep(6000);
  const delays = range(EPOCHS).map((i) => (single.get(first + i) ?? Date.now()) - whole.get(first + i));
  console.log(
    `${served} old fates were served. Each line of the project's stream came later than the whole batch by (ms): ${delays.join(", ")}`,
  );
  const median = delays.sort((a, b) => a - b)[EPOCHS >> 1];
  end(
    rig.deaths.length ? 2 : Number(median > ALLOWED_MS),
    `the newest batch reached the project's stream a median of ${median} ms late`,
  );
});
