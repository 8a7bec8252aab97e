// Shows that a relay stops posting for good after its endpoint has refused eth_sendRawTransaction for some blocks,
// although the endpoint works again and the account could pay for hundreds of batches. With --control nothing is
// refused.
"use strict";
const {
  ACCOUNTS,
  CONTROL,
  PORT,
  hex,
  main,
  rpcProxy,
  startRelay,
  startWithContract,
  until,
} = require("./rigs/connectors");

main(async () => {
  const { mesh, chain, contract, nonce } = await startWithContract({ epochMs: 500 }, [
    "--block-time",
    0.5,
    "--base-fee",
    100_000_000,
  ]);
  const { address } = ACCOUNTS.relay;
  await chain.rpc("anvil_setBalance", address, hex(Math.round(1e18 * Number(process.env.ETHER ?? 0.1))));
  const balance = async () => Number(await chain.rpc("eth_getBalance", address, "latest")) / 1e18;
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
  const agreed = await mesh.agreed(first, first + 20);
  await chain.awaitPosting(contract, agreed, 45_000);
  if (relay.exitCode !== null || agreed.length === 0) throw new Error(`the relay or the mesh stopped: ${relay.log()}`);
  console.log(`the relay's last words: ${relay.log().trim().split("\n").at(-1)}`);
  const [count, left] = [await chain.countPosted(contract, agreed), await balance()];
  console.log(
    `a batch costs ${each.toFixed(6)} ether; since the endpoint came back the relay has spent ${(before - left).toFixed(6)}`,
  );
  return [
    count < agreed.length,
    `${count} of ${agreed.length} batches posted in the minute after the endpoint came back, with ether left for ${Math.floor(left / each)}`,
  ];
});
