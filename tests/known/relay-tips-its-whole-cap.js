// Shows that a relay pays all of --max-fee for gas that costs a fifth of that, after its endpoint has taken
// transactions for some blocks without passing them on. With --control it passes them all on.
"use strict";
const {
  CONTROL,
  Mesh,
  PORT,
  PROJECT,
  deploy,
  hex,
  main,
  range,
  rpcProxy,
  sleep,
  startChain,
  startRelay,
} = require("./rigs/connectors");

main(async () => {
  const mesh = await Mesh.create({ epochMs: 1000 });
  const chain = await startChain(PORT + 30);
  await mesh.startAll();
  const contract = await deploy(mesh, chain.url);
  await chain.rpc("evm_setAutomine", false);
  const mine = async (blocks) => {
    for (const _ of range(0, blocks)) {
      await chain.rpc("anvil_setNextBlockBaseFeePerGas", hex(10e9));
      await chain.rpc("evm_mine");
      await sleep(450);
    }
  };
  await mine(1);
  const { keccak256 } = require(require("node:path").join(PROJECT, "contracts/node_modules/viem"));
  let drops = false;
  const url = await rpcProxy(PORT + 31, ({ method, params }) => {
    if (method === "eth_maxPriorityFeePerGas") return { result: hex(1e7) };
    return drops && method === "eth_sendRawTransaction" ? { result: keccak256(params[0]) } : chain.url;
  });
  startRelay(mesh, url, contract);
  await mine(10);
  drops = !CONTROL;
  await mine(70);
  drops = false;
  const first = Number(await chain.rpc("eth_blockNumber")) + 1;
  await mine(16);
  const blocks = await Promise.all(range(first, first + 16).map((it) => chain.rpc("eth_getBlockReceipts", hex(it))));
  const prices = blocks.flat().map((it) => Number(it.effectiveGasPrice) / 1e9);
  if (prices.length === 0) throw new Error("nothing was posted");
  const dear = prices.filter((it) => it > 40).length;
  return [
    dear > 0,
    `${dear} of ${prices.length} postings paid over 40 gwei where 10.01 would do; the dearest paid ${Math.max(...prices)}`,
  ];
});
