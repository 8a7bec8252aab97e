// Shows that an anchor log which no validator can reach goes on giving readers old answers as the present ones.
//
// The validators reach the log through a proxy, which is then cut. The registrar revokes a key and adds a project, and
// a project gets a new agreed hash. 30 s after the cut, the log and a validator are asked the same questions. With
// --control the proxy is not cut.
"use strict";
const { execFile } = require("node:child_process");
const fs = require("node:fs"),
  net = require("node:net"),
  { promisify } = require("node:util");
const { BIN, Cluster, F, sleep } = require("./rigs/cluster");
const control = process.argv.includes("--control");

(async () => {
  const c = new Cluster({ epochMs: 1000 }),
    sockets = new Set(),
    port = c.port("twin");
  let isCut = false;
  net
    .createServer((near) => {
      near.on("error", () => {});
      if (isCut) return near.destroy();
      sockets.add(near);
      return near.pipe(net.connect(c.port("anchor"), "127.0.0.1").on("error", () => near.destroy())).pipe(near);
    })
    .listen(port, "127.0.0.1");
  async function insist(server, route) {
    for (const end = Date.now() + 20_000; Date.now() < end; await sleep(100)) {
      const reply = await c.get(server, route);
      if (reply.status === 200) return reply.json;
    }
    throw new Error(`no answer to ${route} at ${server}`);
  }
  for (const i of c.all) c.flags[i] = ["--anchor", `http://127.0.0.1:${port}`];
  c.start(...c.all, "anchor");
  await insist("anchor", "/v1/batches/1");
  await insist("anchor", "/readyz");

  const cutAt = c.now(),
    { project, submitter } = c.first;
  isCut = !control;
  if (isCut) sockets.forEach((it) => it.destroy());
  fs.writeFileSync(c.file("orders.txt"), `revoke ${submitter}\nproject fresh open\n`);
  await promisify(execFile)(BIN, ["registry", "apply", "orders.txt", "--key", "registrar.key"], {
    cwd: c.file(),
    timeout: 60_000,
  });
  const epoch = Math.ceil(c.now());
  await c.at(epoch);
  await c.submit(0, c.sign(1, epoch, [0]));
  await c.at(Math.max(cutAt + 30, epoch + 20));

  const routes = {
    latest: "/v1/batches/latest?results=false",
    agreed: `/v1/projects/${project}/agreed`,
    key: `/v1/submitters/${submitter}`,
    name: "/v1/projects/fresh",
  };
  const truth = {},
    log = {};
  for (const [what, route] of Object.entries(routes))
    [truth[what], log[what]] = [await insist(0, route), await c.get("anchor", route)];
  F.need(
    truth.key.key === null && Object.values(log).every((it) => it.status),
    "the key is not revoked, or the log is silent",
  );
  const wrong = [
    log.latest.json.epoch < truth.latest.epoch - 15 &&
      `the latest batch is ${log.latest.json.epoch} (it is ${truth.latest.epoch})`,
    log.agreed.json.code === "not_agreed" && "a project with a hash is `not_agreed`",
    log.key.json.key && "a revoked key is live",
    log.name.json.code === "unknown_project" && "a project is `unknown_project`",
  ].filter(Boolean);
  console.log(
    `the log's /readyz is ${(await c.get("anchor", "/readyz")).status}, and it gave ${wrong.length} stale answers: ${wrong.join("; ")}`,
  );
  process.exit(wrong.length ? 1 : 0);
})();
