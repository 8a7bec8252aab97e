// Shows that a server takes a connection for idle while a request's body is still arriving at an allowed pace, and
// closes it after 61 s. So a batch whose upload takes over a minute is never anchored, and nor is any after it. One
// batch gets 200,000 results (9 MB), and each connection to the anchor log carries 125 kB a second. The documents ask
// for 100 kB a second, or 10 s for each MiB. With --control it carries 190 kB, and the upload takes 48 s.
"use strict";
const http = require("node:http");
const tcp = require("node:net");
const { Rig, control, end, main, range, sleep, until } = require("./rigs/stress");

const [PROJECTS, KEYS, EPOCH_MS] = [200000, 3125, 20000];
const BYTES_A_MS = control ? 190 : 125;

/** A link that is narrow towards the log. It notes each long upload that the log's end closes. */
function narrowLink(port, to, cuts) {
  tcp
    .createServer({ noDelay: true }, async (near) => {
      const far = tcp.connect({ host: "127.0.0.1", port: to, noDelay: true });
      let [due, run] = [0, { since: 0, bytes: 0 }];
      far.once(
        "close",
        () =>
          run.bytes > 1e6 &&
          !near.destroyed &&
          cuts.push(`${(run.bytes / 1e6).toFixed(1)} MB after ${((Date.now() - run.since) / 1000).toFixed(1)} s`),
      );
      for (const socket of [near, far]) socket.on("error", () => {}).on("close", () => [near.destroy(), far.destroy()]);
      far.on("data", (bytes) => near.write(bytes));
      try {
        for await (const bytes of near) {
          if (due < Date.now() - 1000) [due, run] = [Date.now(), { since: Date.now(), bytes: 0 }];
          for (let at = 0; at < bytes.length; at += 8192) {
            const piece = bytes.subarray(at, at + 8192);
            far.write(piece);
            run.bytes += piece.length;
            due += piece.length / BYTES_A_MS;
            if (due > Date.now() + 5) await sleep(due - Date.now());
          }
        }
      } catch {}
    })
    .listen(port, "127.0.0.1");
}

main(async () => {
  const rig = new Rig({ epochMs: EPOCH_MS, keys: KEYS, projects: PROJECTS });
  const [link, cuts] = [rig.port + 13, []];
  narrowLink(link, rig.api("anchor"), cuts);
  rig.start("anchor");
  for (const i of rig.validators) rig.start(i, ["--anchor", `http://127.0.0.1:${link}`]);
  for (const server of ["anchor", ...rig.validators]) await rig.ready(server);

  const [epoch, hash, requests] = [1, "ab".repeat(32), []];
  for (const key of range(KEYS)) {
    const claims = (bundle) =>
      range(16).map((i) => ({
        project: rig.first.project + 64 * key + 16 * bundle + i,
        epoch,
        submitter: rig.first.submitter + key,
        hash,
      }));
    requests.push(
      JSON.stringify({
        submissions: range(4).flatMap((bundle) => rig.net.signBundle(claims(bundle), rig.secrets[key])),
        sole: true,
      }),
    );
    if (key % 50 === 0) await sleep(0);
  }
  await until("epoch 1", () => rig.epoch() >= epoch);
  const agent = new http.Agent({ keepAlive: true });
  await Promise.all(
    range(64).map(async (worker) => {
      for (let body; rig.epoch() === epoch && (body = requests.pop());) {
        const { json } = await rig.ask(worker % 4, "/v1/submissions", { body, agent });
        if (!json?.outcomes?.every((it) => !it.refused)) requests.unshift(body);
      }
    }),
  );
  const batch = await until(
    "the large batch",
    async () => (await rig.ask(0, `/v1/batches/${epoch}?results=false`)).json?.batch,
  );
  const [finalAt, results] = [Date.now(), batch.header.results.count];
  if (results < 185000) end(2, `could not judge: the batch has only ${results} results`);

  const next = async (server) => (await rig.ask(server, "/v1/status")).json.next;
  const seconds = () => Math.round((Date.now() - finalAt) / 1000);
  while (seconds() < 160) {
    if ((await next("anchor")) > epoch)
      end(0, `the batch of ${results} results was anchored after ${seconds()} s, at ${BYTES_A_MS} kB a second`);
    await sleep(500);
  }
  console.log(`uploads that the log closed: ${cuts.join(", ")}`);
  end(
    rig.deaths.length ? 2 : 1,
    `after ${seconds()} s the log still needs epoch ${await next("anchor")}, and the validators epoch ${await next(0)}; ` +
      `it closed ${cuts.length} uploads of ${results} results at ${BYTES_A_MS} kB a second`,
  );
});
