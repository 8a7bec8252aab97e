// Shows that a relay stops posting for good after its endpoint has refused eth_sendRawTransaction for some blocks,
// although the endpoint works again and the account could pay for hundreds of batches. With --control nothing is
// refused.
"use strict";
const {
  ACCOUNTS,
  CONTROL,
  Mesh,
  PORT,
  deploy,
  hex,
  main,
  range,
  rpcProxy,
  sleep,
  startChain,
  startRelay,
  until,
} = require("./rigs/connectors");

main(async () => {
  const mesh = await Mesh.create({ epochMs: 500 });
  const chain = await startChain(PORT + 30, ["--block-time", 0.5, "--base-fee", 100_000_000]);
  await mesh.startAll();
  const contract = await deploy(mesh, chain.url);
  const { address } = ACCOUNTS.relay;
  await chain.rpc("anvil_setBalance", address, hex(Math.round(1e18 * Number(process.env.ETHER ?? 0.1))));
  const balance = async () => Number(await chain.rpc("eth_getBalance", address, "latest")) / 1e18;
  const nonce = async () => Number(await chain.rpc("eth_getTransactionCount", address, "latest"));
  const block = async () => Number(await chain.rpc("eth_blockNumber"));
  const funded = await balance();

  let refuses = false;
  const url = await rpcProxy(PORT + 31, ({ method }) =>
    refuses && method === "eth_sendRawTransaction"
      ? { error: { code: -32603, message: "service temporarily unavailable" } }
      : chain.url,
  );
  const relay = startRelay(mesh, url, contract);
  await until("ten postings", async () => (await nonce()) >= 10);
  const each = (funded - (await balance())) / (await nonce());

  refuses = !CONTROL;
  const end = (await block()) + 80;
  await until("80 blocks", async () => (await block()) >= end, 120_000);
  refuses = false;

  const [first, before] = [mesh.now(), await balance()];
  await mesh.anchored(first + 20);
  const agreed = [];
  for (const epoch of range(first, first + 20)) {
    if ((await mesh.get("anchor", `batches/${epoch}?results=false`)).json.batch.header.digests.length > 0)
      agreed.push(epoch);
  }
  const posted = async () =>
    (await Promise.all(agreed.map((it) => chain.isPosted(contract, it)))).filter(Boolean).length;
  await until("", async () => (await posted()) === agreed.length || void (await sleep(1000)), 45_000).catch(() => {});
  if (relay.exitCode !== null || agreed.length === 0) throw new Error(`the relay or the mesh stopped: ${relay.log()}`);
  console.log(`the relay's last words: ${relay.log().trim().split("\n").at(-1)}`);
  const [count, left] = [await posted(), await balance()];
  console.log(
    `a batch costs ${each.toFixed(6)} ether; since the endpoint came back the relay has spent ${(before - left).toFixed(6)}`,
  );
  return [
    count < agreed.length,
    `${count} of ${agreed.length} batches posted in the minute after the endpoint came back, with ether left for ${Math.floor(left / each)}`,
  ];
});
