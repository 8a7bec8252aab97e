// Shows that the TypeScript client's `follow` hangs for good, with no error, at a batch that is over `maxReplyBytes`.
// With --control no batch is that large.
"use strict";
const crypto = require("node:crypto");
const fs = require("node:fs");
const { CONTROL, Mesh, main, range, typescript, until } = require("./rigs/connectors");

main(async () => {
  const { Client } = await typescript();
  const { privateKey } = crypto.generateKeyPairSync("ed25519");
  const [seed, key] = ["d", "x"].map((it) => Buffer.from(privateKey.export({ format: "jwk" })[it], "base64url"));
  const mesh = await Mesh.create({
    epochMs: 6000,
    edit: (genesis) => [genesis.submitters.push(key.toString("hex")), (genesis.projects += 50)],
  });
  await mesh.startAll();
  const options = {
    genesis: fs.readFileSync(mesh.file("genesis.json")),
    validators: mesh.all.map(mesh.url),
    anchor: mesh.url("anchor"),
  };

  let [last, failure] = [];
  (async () => {
    for await (const batch of new Client({ ...options, maxReplyBytes: 5000 }).follow()) last = batch.epoch;
  })().catch((error) => (failure = error.code));
  await until("the first batch", () => last);

  const [submitter, time, { projects }] = [new Client(options).submitter(seed), new Date(), mesh.genesis];
  await Promise.all(
    range(projects - (CONTROL ? 1 : 50), projects).map((project) =>
      submitter.submit({ project, hash: "aa".repeat(32), time }),
    ),
  );
  const past = mesh.now() + 2;
  const wentOn = await until("", () => failure || last >= past, 75_000).catch(() => false);
  await mesh.anchored(past);
  return [
    !wentOn,
    `follow is at epoch ${last} with ${failure ? `the error ${failure}` : "no error"}, and the mesh is in epoch ${mesh.now()}`,
  ];
});
