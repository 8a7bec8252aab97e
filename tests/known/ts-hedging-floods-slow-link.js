// Shows that a TypeScript submitter on a link of 1 Mbit/s can never vote, if its key came in a large amendment. One
// copy of that takes about 7 s, but the client asks every server for it within 2 s, so that none arrives in 30 s. Each
// try starts again. With --control each connection has that speed to itself.
"use strict";
const crypto = require("node:crypto");
const fs = require("node:fs");
const net = require("node:net");
const { CONTROL, Mesh, main, range, typescript } = require("./rigs/connectors");

main(async () => {
  const { Client } = await typescript();
  const der = {
    publicKeyEncoding: { type: "spki", format: "der" },
    privateKeyEncoding: { type: "pkcs8", format: "der" },
  };
  const keys = range(0, 20_000).map(() => crypto.generateKeyPairSync("ed25519", der));
  const mesh = await Mesh.create({ size: 7, epochMs: 4000, edit: (genesis) => genesis.projects++ });
  await mesh.startAll();
  fs.writeFileSync(
    mesh.file("orders.txt"),
    keys.map((it) => `add tidemark-public-${it.publicKey.subarray(-32).toString("hex")}`).join("\n"),
  );
  const said = await mesh.run(["registry", "apply", mesh.file("orders.txt"), "--key", mesh.file("registrar.key")]);
  await mesh.anchored(Number([...said.matchAll(/epoch (\d+)/g)].at(-1)[1]));

  // The client's downlink, which its connections share equally.
  const [BYTES_A_MS, queues] = [125, new Map()];
  let [last, carried] = [Date.now(), 0];
  setInterval(() => {
    const busy = [...queues].filter(([, bytes]) => bytes.length > 0);
    const share = Math.ceil(((Date.now() - last) * BYTES_A_MS) / (CONTROL ? 1 : busy.length));
    last = Date.now();
    for (const [socket, bytes] of busy) {
      socket.write(bytes.subarray(0, share));
      queues.set(socket, bytes.subarray(share));
      carried += Math.min(share, bytes.length);
    }
  }, 10);
  const slow = (server) => {
    net
      .createServer({ noDelay: true }, (near) => {
        const far = net.connect({ host: "127.0.0.1", port: mesh.port(server), noDelay: true });
        queues.set(near, Buffer.alloc(0));
        far
          .on("error", () => {})
          .on("data", (bytes) => queues.has(near) && queues.set(near, Buffer.concat([queues.get(near), bytes])));
        near
          .on("error", () => {})
          .on("close", () => [queues.delete(near), far.destroy()])
          .pipe(far);
      })
      .listen(mesh.port(server) + 20, "127.0.0.1");
    return `http://127.0.0.1:${mesh.port(server) + 20}`;
  };
  const urls = { validators: mesh.all.map(slow), anchor: slow("anchor") };
  const seed = keys.at(-1).privateKey.subarray(-32);
  const submitter = new Client({ genesis: fs.readFileSync(mesh.file("genesis.json")), ...urls }).submitter(seed);
  const project = mesh.genesis.projects - 1;

  let receipts = 0;
  for (const _ of range(0, 3)) {
    const [start, before] = [Date.now(), carried];
    const outcome = await submitter.submit({ project, hash: "aa".repeat(32), time: new Date() }).then(
      () => ++receipts && "a receipt",
      (error) => error.refusal ?? error.code,
    );
    if (!["a receipt", "unavailable", "too_late"].includes(outcome)) throw new Error(outcome);
    console.log(
      `${outcome} after ${((Date.now() - start) / 1000).toFixed(1)} s and ${((carried - before) / 1e6).toFixed(2)} MB`,
    );
  }
  return [receipts === 0, `${receipts} of 3 votes got a receipt`];
});
