// Shows that a relay posts nothing through an endpoint that allows 500 credits in any second (300 for eth_estimateGas,
// 80 for any other call), although it needs under 150 a second. Each 429 ends its round, and the next round repeats
// the same burst. With --control the same average may be spent in bursts.
"use strict";
const {
  CONTROL,
  Mesh,
  PORT,
  deploy,
  main,
  range,
  rpcProxy,
  sleep,
  startChain,
  startRelay,
  until,
} = require("./rigs/connectors");

main(async () => {
  const mesh = await Mesh.create({ epochMs: 12_000 });
  const chain = await startChain(PORT + 30);
  mesh.start(["anchor", ...mesh.all]);
  await mesh.ready(mesh.all);
  const contract = await deploy(mesh, chain.url);
  await chain.rpc("evm_setIntervalMining", 12);

  const seconds = CONTROL ? 10 : 1;
  let [spent, refused] = [[], 0];
  const url = await rpcProxy(PORT + 31, async ({ method }) => {
    await sleep(20);
    const [now, cost] = [Date.now(), method === "eth_estimateGas" ? 300 : 80];
    const since = process.env.FIXED_WINDOW ? now - (now % 1000) - 1 : now - 1000 * seconds;
    const used = spent.filter((it) => it.now > since).reduce((sum, it) => sum + it.cost, 0);
    if (used + cost > 500 * seconds && ++refused) return { error: { code: -32005, message: "Too Many Requests" } };
    spent.push({ now, cost });
    return chain.url;
  });
  const [relay, start] = [startRelay(mesh, url, contract), Date.now()];
  await mesh.anchored(7);
  const epochs = range(0, 8);
  const posted = async () =>
    (await Promise.all(epochs.map((it) => chain.isPosted(contract, it)))).filter(Boolean).length;
  await until("", async () => (await posted()) === epochs.length || void (await sleep(1000)), 60_000).catch(() => {});
  if (relay.exitCode !== null) throw new Error(`the relay stopped: ${relay.log()}`);
  if (!(await mesh.get(0, "batches/0/attestation")).ok) throw new Error("the mesh attested nothing");
  console.log(`the relay's last words: ${relay.log().trim().split("\n").at(-1)}`);
  const [count, rate] = [await posted(), (1000 * spent.reduce((sum, it) => sum + it.cost, 0)) / (Date.now() - start)];
  return [
    count < epochs.length,
    `${count} of ${epochs.length} batches posted, with ${Math.round(rate)} of 500 credits a second used and ${refused} calls refused`,
  ];
});
