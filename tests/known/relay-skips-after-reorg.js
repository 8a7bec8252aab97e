// Shows that a relay never posts again what a one-block reorganisation took away, if its endpoint is two nodes behind
// one URL and one of them is a few seconds slower to leave the orphaned block. Here that is a handover, so no later
// batch is posted either. With --control both nodes reorganise at the same moment.
"use strict";
const {
  CONTROL,
  Mesh,
  PORT,
  deploy,
  main,
  rpcProxy,
  sleep,
  startChain,
  startRelay,
  until,
} = require("./rigs/connectors");

main(async () => {
  const mesh = await Mesh.create({ epochMs: 500 });
  // Two nodes of one chain: they get the same transactions, and make the same blocks.
  let time = 1_800_000_000;
  const [quick, slow] = await Promise.all(
    [30, 31].map((it) => startChain(PORT + it, ["--no-mining", "--timestamp", time])),
  );
  const head = (node) => node.rpc("eth_getBlockByNumber", "latest", false);
  let turn = Promise.resolve();
  const alone = (work) => (turn = turn.catch(() => {}).then(work));

  // The provider sends reads of state to one node, and all else to the other.
  const STATE = ["eth_call", "eth_estimateGas", "eth_getBalance", "eth_getTransactionCount"];
  let [forCalls, forRest, nodes] = [slow, quick, [slow, quick]];
  const url = await rpcProxy(PORT + 32, ({ method, params = [] }) =>
    alone(async () => {
      const ask = (node) =>
        node.rpc(method, ...params).then(
          (result) => ({ result }),
          ({ message }) => ({ error: { code: -32000, message } }),
        );
      if (method === "eth_sendRawTransaction") return (await Promise.all(nodes.map(ask)))[0];
      return ask(STATE.includes(method) ? forCalls : forRest);
    }),
  );

  let [contract, handover, reorganisedAt] = [];
  const mine = async () => {
    const before = await quick.rpc("evm_snapshot");
    time++;
    for (const node of nodes) await node.rpc("evm_mine", time);
    if (reorganisedAt) return;
    if ((await head(quick)).hash !== (await head(slow)).hash) throw new Error("the two nodes made different blocks");
    handover ??= contract && (await mesh.get("anchor", "handovers?after=0")).json[0]?.header.epoch;
    if (!handover || !(await quick.isPosted(contract, handover))) return;
    // The block with the handover loses to an empty one at the same height.
    await quick.rpc("evm_revert", before);
    await quick.rpc("anvil_dropAllTransactions");
    await quick.rpc("evm_mine", time);
    if (await quick.isPosted(contract, handover)) throw new Error("the reorganisation did not happen");
    nodes = [quick];
    if (CONTROL) forCalls = quick;
    reorganisedAt = Date.now();
  };
  (async () => {
    for (; ; await sleep(reorganisedAt && forCalls === slow ? 5000 : 1000)) {
      // The slow node has followed before the next block comes.
      if (reorganisedAt) forCalls = quick;
      await alone(mine);
    }
  })();

  await mesh.startAll();
  contract = await deploy(mesh, url);
  const relay = startRelay(mesh, url, contract);
  const first = await mesh.handOver(mesh.all, mesh.all);
  await until("the reorganisation", () => reorganisedAt);
  await mesh.anchored(first + 20);
  const later = await mesh.agreed(first, first + 20);
  await quick.awaitPosting(contract, later, 45_000);
  if (relay.exitCode !== null || later.length === 0) throw new Error(`the relay or the mesh stopped: ${relay.log()}`);
  console.log(`the relay's last words: ${relay.log().trim().split("\n").at(-1)}`);
  const [isPosted, count] = [await quick.isPosted(contract, handover), await quick.countPosted(contract, later)];
  const seconds = Math.round((Date.now() - reorganisedAt) / 1000);
  return [
    count < later.length,
    `${seconds} s after the reorganisation the handover is ${isPosted ? "" : "not "}posted, and ${count} of ${later.length} later batches are`,
  ];
});
