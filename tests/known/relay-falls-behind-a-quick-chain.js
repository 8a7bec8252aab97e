// Shows that a relay posts nothing more if a call to its endpoint takes longer than a block does, and the endpoint keeps
// the state of 128 blocks. That stands for blocks of 250 ms and calls of 300 ms, five times as fast.
// With --control the calls take as long, but blocks come less often.
"use strict";
const { CONTROL, PORT, main, rpcProxy, sleep, startRelay, startWithContract } = require("./rigs/connectors");

const [BLOCK_S, CALL_MS, HISTORY, BATCHES] = [CONTROL ? 0.2 : 0.05, 60, 150, 20];

main(async () => {
  const { mesh, chain, contract } = await startWithContract({ epochMs: 700 }, ["--block-time", BLOCK_S]);
  const isTooOld = async (hash) =>
    (await chain.rpc("eth_blockNumber")) - (await chain.rpc("eth_getBlockByHash", hash, false)).number > 128;
  let [delayMs, calls] = [0, {}];
  const url = await rpcProxy(PORT + 31, async ({ method, params }) => {
    calls[method] = (calls[method] ?? 0) + 1;
    const hash = params?.[1]?.blockHash;
    const [isGone] = await Promise.all([hash && isTooOld(hash), sleep(delayMs)]);
    return isGone ? { error: { code: -32000, message: "historical state is not available" } } : chain.url;
  });
  const relay = startRelay(mesh, url, contract);
  await mesh.anchored(HISTORY / 2);
  await mesh.anchored(HISTORY);
  if (!(await chain.isPosted(contract, HISTORY - 20))) throw new Error(`the relay did not keep up: ${relay.log()}`);

  [delayMs, calls] = [CALL_MS, {}];
  const first = mesh.now() + 70;
  await mesh.anchored(first + BATCHES);
  const epochs = await mesh.agreed(first, first + BATCHES);
  await chain.awaitPosting(contract, epochs, 60_000);
  console.log(JSON.stringify(calls), `\nthe relay's last words: ${relay.log().trim().split("\n").at(-1)}`);
  const count = await chain.countPosted(contract, epochs);
  return [count < epochs.length, `${count} of ${epochs.length} batches were posted, with a minute to spare`];
});
