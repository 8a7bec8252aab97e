// Shows that a committee can go back to a retired coin, and that the contract then refuses the attested batches of
// that coin's first term. The operators name an earlier ceremony's folder, with shares from a backup. One relay posts
// every fifth batch, and another then tries to post the rest. With --control they hold a new ceremony.
"use strict";
const fs = require("node:fs");
const { CONTROL, Mesh, PORT, deploy, main, range, sleep, startChain, startRelay, until } = require("./rigs/connectors");

main(async () => {
  const [mesh, chain] = [await Mesh.create({ epochMs: 1000 }), await startChain(PORT + 30)];
  await mesh.startAll();
  const first = await mesh.handOver(mesh.all, mesh.all);
  const backup = mesh.all
    .flatMap((i) =>
      fs
        .readdirSync(mesh.file(mesh.name(i)))
        .filter((it) => /^coin-.*share$/.test(it))
        .map((it) => mesh.file(mesh.name(i), it)),
    )
    .map((file) => [file, fs.readFileSync(file)]);
  await mesh.anchored(first + 3);
  const second = await mesh.handOver(mesh.all, mesh.all);
  await mesh.anchored(second + 10);
  console.log(`${backup.filter(([file]) => !fs.existsSync(file)).length} of 4 retired shares have been erased`);
  let third;
  if (CONTROL) third = await mesh.handOver(mesh.all, mesh.all);
  else {
    const [draft, old] = [mesh.file("back.json"), ["--ceremony", mesh.file("ceremony-1")]];
    const restore = () =>
      backup.forEach(([file, bytes]) => fs.existsSync(file) || fs.writeFileSync(file, bytes, { mode: 0o600 }));
    try {
      console.log(await mesh.run(["amend", "draft", draft, ...old], 0));
      for (const i of mesh.all)
        await until(
          `validator ${i} to sign`,
          () => restore() || mesh.run(["amend", "sign", draft, ...old], i).then(() => true),
          15_000,
        );
      third = JSON.parse(
        await until("the amendment", () => restore() || mesh.run(["amend", "submit", draft, "--json"], 0), 20_000),
      ).in_force;
    } catch (error) {
      return [false, `going back was refused: ${error.message.replaceAll("\n", " ")}`];
    }
    await until("a batch of the third era", async () => restore() || (await mesh.status("anchor")).next > third);
  }
  await mesh.anchored(third + 8);
  const attested = [];
  for (const epoch of range(first, second))
    if ((await mesh.get(0, `batches/${epoch}/attestation`)).ok) attested.push(epoch);
  const contract = await deploy(mesh, chain.url);
  const thrifty = startRelay(mesh, chain.url, contract, ["--every", 5]);
  await until("a batch of the last era to be posted", () => chain.isPosted(contract, Math.ceil(third / 5) * 5));
  await thrifty.stop();
  const relay = startRelay(mesh, chain.url, contract);
  const missing = async () =>
    (await Promise.all(attested.map((it) => chain.isPosted(contract, it)))).filter((it) => !it).length;
  await until("", async () => (await missing()) === 0 || void (await sleep(1000)), 45_000).catch(() => {});
  console.log(`the relay's last words: ${relay.log().trim().split("\n").slice(-2).join("\n")}`);
  const count = await missing();
  return [count > 0, `${count} of ${attested.length} attested batches of the coin's first term are not posted`];
});
