// Shows that a relay which starts soon after a long outage posts nothing until it has read every gap, one request at a
// time. Its link to the mesh has round trips of 20 ms.
// With --control there are no gaps.
"use strict";
const fs = require("node:fs");
const net = require("node:net");
const { CONTROL, Mesh, PORT, deploy, main, sleep, startChain, startRelay, until } = require("./rigs/connectors");

main(async () => {
  // As many gaps as a day's outage leaves at 12 s an epoch.
  const [GAPS, EPOCH_MS] = [CONTROL ? 0 : 7200, 300];
  const mesh = await Mesh.create({ epochMs: EPOCH_MS, edit: (genesis) => (genesis.start_ms -= GAPS * EPOCH_MS) });
  const chain = await startChain(PORT + 30);
  await mesh.startAll();
  await mesh.anchored(mesh.now() + 3);
  const contract = await deploy(mesh, chain.url);

  const far = (server) => {
    const pipe = (from, to) =>
      from
        .on("data", (bytes) => setTimeout(() => to.write(bytes), 10))
        .on("error", () => {})
        .on("close", () => to.destroy());
    net
      .createServer({ noDelay: true }, (near) => {
        const other = net.connect({ host: "127.0.0.1", port: mesh.port(server), noDelay: true });
        pipe(near, other);
        pipe(other, near);
      })
      .listen(mesh.port(server) + 16, "127.0.0.1");
    return `http://127.0.0.1:${mesh.port(server) + 16}`;
  };
  fs.writeFileSync(
    mesh.file("far.json"),
    JSON.stringify({ genesis: "genesis.json", validators: mesh.all.map(far), anchor: far("anchor") }),
  );
  const [first, start] = [mesh.now() + 3, Date.now()];
  const relay = startRelay(mesh, chain.url, contract, "far.json");
  const isAbreast = () => chain.isPosted(contract, mesh.now() - 15);
  const caughtUp = await until("", async () => (await isAbreast()) || void (await sleep(500)), 60_000).catch(
    () => false,
  );
  const seconds = Math.round((Date.now() - start) / 1000);
  await mesh.anchored(first + 100);
  await sleep(8000);

  const agreed = await mesh.agreed(first, first + 100);
  if (relay.exitCode !== null || agreed.length === 0) throw new Error(`the relay or the mesh stopped: ${relay.log()}`);
  const count = await chain.countPosted(contract, agreed);
  console.log(relay.log().split("\n").slice(0, 2).join("\n"));
  console.log(
    caughtUp
      ? `the relay was posting new batches after ${seconds} s`
      : `the relay had posted no new batch after ${seconds} s`,
  );
  return [count < agreed.length, `${count} of the first ${agreed.length} batches made while the relay ran are posted`];
});
