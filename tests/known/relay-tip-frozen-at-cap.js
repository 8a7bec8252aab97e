// Shows that a relay stops raising its tip once its bid's ceiling has reached --max-fee, and can then never replace
// that bid. It posts nothing, although gas costs 33 gwei with the going tip, and its limit is 50. With --control the
// endpoint suggests the going tip from the start.
"use strict";
const {
  CONTROL,
  PORT,
  hex,
  main,
  rpcProxy,
  sleep,
  startRelay,
  startWithContract,
  until,
} = require("./rigs/connectors");

main(async () => {
  const { mesh, chain, contract, nonce } = await startWithContract({ epochMs: 1500 }, ["--order", "fees"]);
  await chain.rpc("evm_setAutomine", false);
  const mine = async () => [await chain.rpc("anvil_setNextBlockBaseFeePerGas", hex(30e9)), await chain.rpc("evm_mine")];
  await mine();

  // anvil orders by the ceiling and not by the tip, so this pool stands before it. It has geth's rule for replacements,
  // and blocks take only tips of 3 gwei. Its suggestion follows that after 8 blocks.
  const { keccak256, parseTransaction } = require(
    require("node:path").join(process.env.PROJECT, "contracts/node_modules/viem"),
  );
  const pool = new Map();
  let blocks = 0;
  const url = await rpcProxy(PORT + 31, ({ method, params }) => {
    if (method === "eth_maxPriorityFeePerGas") return { result: hex(CONTROL || blocks >= 8 ? 3e9 : 1e9) };
    if (method !== "eth_sendRawTransaction") return chain.url;
    const bid = { ...parseTransaction(params[0]), raw: params[0] };
    const old = pool.get(bid.nonce);
    if (old && ["maxFeePerGas", "maxPriorityFeePerGas"].some((it) => 10n * bid[it] < 11n * old[it])) {
      return {
        error: { code: -32000, message: old.raw === bid.raw ? "already known" : "replacement transaction underpriced" },
      };
    }
    pool.set(bid.nonce, bid);
    return { result: keccak256(bid.raw) };
  });
  let relay = startRelay(mesh, url, contract);
  await until("the first bid", () => pool.size > 0);
  for (; blocks < 90; blocks++) {
    await sleep(700);
    if (blocks === 45) relay = (await relay.stop()) && startRelay(mesh, url, contract);
    for (let next = await nonce(); pool.get(next)?.maxPriorityFeePerGas >= 3e9; next++)
      await chain.rpc("eth_sendRawTransaction", pool.get(next).raw);
    await mine();
  }
  if (relay.exitCode !== null || pool.size === 0) throw new Error(`the relay stopped: ${relay.log()}`);
  const [mined, { maxFeePerGas, maxPriorityFeePerGas }] = [await nonce(), pool.get(0)];
  return [
    mined === 0,
    `${mined} transactions in 90 blocks; the first bids a tip of ${Number(maxPriorityFeePerGas) / 1e9} gwei, and at most ${Number(maxFeePerGas) / 1e9}`,
  ];
});
