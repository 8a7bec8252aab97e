// `tidemark relay` against chains that misbehave. Each test has its own chain, and they share one mesh.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import net from "node:net";
import { text } from "node:stream/consumers";
import { test } from "node:test";
import { concat, getCreate2Address, keccak256, parseEther, parseGwei, parseTransaction, size, toHex } from "viem";
import { privateKeyToAddress } from "viem/accounts";
import { constructorArguments } from "../calls.js";
import { compiled, path, startChain, writtenByRust } from "./chain.js";
import { eventually, startDevnet, untilPosted } from "./devnet.js";

const devnet = await startDevnet(0);
const [ash, birch] = ["ash", "birch"].map((name) => {
  const secret = keccak256(toHex(name));
  writeFileSync(devnet.inFolder(`${name}.key`), `${secret}\r\n`);
  return { secret, file: `${name}.key`, address: privateKeyToAddress(secret) };
});
const soFar = () => devnet.agreedThrough(devnet.now());

/** A chain with funded accounts, and a contract that the relay has deployed. */
async function setUp(context) {
  const chain = await startChain();
  for (const { address } of [ash, birch]) await chain.client.setBalance({ address, value: parseEther("100") });
  const address = await devnet.run(`relay --deploy --log error --rpc ${chain.url} --key ${birch.file}`);
  function relay(flags = "", account = ash, url = chain.url) {
    // The tests wait for the mesh's first batches, however old it is by then.
    const reach = flags.includes("--catch-up") ? "" : "--catch-up 100000 ";
    const command = `relay --contract ${address} --key ${account.file} ${reach}${flags}`.trim();
    const running = devnet.start(command, { env: { TIDEMARK_RPC: url } });
    context.after(() => running.stop("SIGKILL"));
    return Object.assign(running, { says: (words) => eventually(words, () => running.output.includes(words)) });
  }
  async function receipts() {
    const numbers = [...Array(1 + Number(await chain.client.getBlockNumber())).keys()];
    const ofBlock = (number) => chain.client.request({ method: "eth_getBlockReceipts", params: [toHex(number)] });
    return (await Promise.all(numbers.map(ofBlock))).flat();
  }
  async function mineAt(gwei) {
    await chain.client.setNextBlockBaseFeePerGas({ baseFeePerGas: parseGwei(gwei) });
    await chain.client.mine({ blocks: 1 });
  }
  return {
    ...chain,
    contract: chain.contractAt("Tidemark", address),
    reverted: async () => (await receipts()).filter(({ status }) => status !== "0x1"),
    waiting: (count) => eventually("the pool", async () => (await chain.client.getTxpoolStatus()).pending >= count),
    relay,
    mineAt,
  };
}

/** Returns the URL of an endpoint that passes each call on to `url`, unless `intercept` has answered it. */
async function startProxy(url, intercept) {
  const proxy = createServer(async (request, response) => {
    const [headers, body] = [{ "content-type": "application/json" }, await text(request)];
    if (intercept(JSON.parse(body), response)) return;
    const reply = fetch(url, { method: "POST", headers, body }).then((it) => it.text());
    response.end(await reply.catch(String));
  });
  await once(proxy.listen(0, "127.0.0.1").unref(), "listening");
  return `http://127.0.0.1:${proxy.address().port}`;
}

/** Returns another URL for a server, whose replies take 300 ms. */
async function slowLinkTo(url) {
  const { hostname, port } = new URL(url);
  const link = net.createServer((near) => {
    const far = net.connect(port, hostname).on("data", (bytes) => setTimeout(() => near.write(bytes), 300));
    near.on("close", () => far.destroy()).pipe(far);
    for (const end of [near, far]) end.on("error", () => near.destroy()).on("close", () => near.destroy());
  });
  await once(link.listen(0, "127.0.0.1").unref(), "listening");
  return `http://127.0.0.1:${link.address().port}`;
}

test("the relay's copy of the bytecode is what the source compiles to", () => {
  const copy = readFileSync(path("crates/relay/src/Tidemark.hex"), "utf8").trim();
  assert.ok(copy === compiled("Tidemark").bytecode, "run: node build.js --relay");
});

test("so is its copy of the survey's", () => {
  const copy = readFileSync(path("crates/relay/src/Survey.hex"), "utf8").trim();
  assert.ok(copy === compiled("Survey").bytecode, "run: node build.js --relay");
});

test("after a crash it posts what it missed, and nothing twice", async (context) => {
  const { contract, relay, reverted } = await setUp(context);
  const first = relay();
  await untilPosted(contract, await soFar());
  await first.stop("SIGKILL");
  await devnet.agreedThrough(devnet.now() + 2);
  const second = relay();
  await untilPosted(contract, await soFar());
  assert.equal(await second.stop("SIGTERM"), 0);
  assert.deepEqual(await reverted(), []);
});

test("it posts again what a reorganisation took away, whether the new chain is shorter or longer", async (context) => {
  const { client, contract, relay } = await setUp(context);
  const [id, running] = [await client.snapshot(), relay()];
  let snapshot = id;
  for (const blocks of [1, 100]) {
    const epochs = await soFar();
    await untilPosted(contract, epochs);
    running.signal("SIGSTOP");
    await client.revert({ id: snapshot });
    snapshot = await client.snapshot();
    await client.mine({ blocks });
    assert.equal(await contract.read("isPosted", epochs[0]), false);
    running.signal("SIGCONT");
    await untilPosted(contract, epochs);
  }
});

test("it follows the base fee up to its limit, and waits above it", async (context) => {
  const { client, contract, relay, mineAt, waiting } = await setUp(context);
  await client.setAutomine(false);
  const running = relay();
  await waiting(2);
  await untilPosted(contract, await soFar(), () => mineAt("40"));
  await mineAt("51");
  await running.says("more than --max-fee");
  await untilPosted(contract, await soFar(), () => mineAt("1"));
});

test("it outbids the stuck transactions of an earlier run, but never passes its limit", async (context) => {
  const { client, contract, relay, mineAt, waiting } = await setUp(context);
  const bids = async () =>
    Object.values((await client.getTxpoolContent()).pending)
      .flatMap(Object.values)
      .map(({ maxFeePerGas }) => Number(maxFeePerGas) / 1e9);
  await client.setAutomine(false);
  await mineAt("8");
  const first = relay();
  await waiting(2);
  await first.stop("SIGKILL");
  assert.equal((await bids())[0], 17);

  // With a lower limit, its first bids are lower than those in the pool. A higher bidder fills each block.
  await relay("--max-fee 23").says("failed eth_sendRawTransaction");
  await client.setBlockGasLimit({ gasLimit: 1_000_000n });
  await eventually("a bid at the limit", async () => {
    await client.sendTransaction({ data: "0xfe", gas: 1_000_000n, gasPrice: parseGwei("100") });
    await mineAt("8");
    return (await bids())[0] === 23;
  });
  await client.setBlockGasLimit({ gasLimit: 30_000_000n });
  await untilPosted(contract, await soFar(), async () => {
    assert.ok((await bids()).every((bid) => bid <= 23));
    await mineAt("8");
  });
});

test("it sends again what a node has dropped, although no block comes", async (context) => {
  const { client, contract, relay, waiting } = await setUp(context);
  await client.setAutomine(false);
  relay();
  await waiting(1);
  await client.request({ method: "anvil_dropAllTransactions" });
  await client.setAutomine(true);
  await untilPosted(contract, await soFar());
});

test("three relays, of which two share a key, post each batch once, and a lost race is cheap", async (context) => {
  const { client, contract, relay, reverted, mineAt, waiting } = await setUp(context);
  await client.setAutomine(false);
  for (const account of [ash, ash, birch]) relay("", account);
  // No account has more than 16 waiting, so both have bid for the first batch.
  await waiting(17);
  await untilPosted(contract, await devnet.agreedThrough(devnet.now() + 3), () => mineAt("1"));
  const epochs = (await contract.events("Posted")).map(({ args }) => args.epoch);
  assert.equal(new Set(epochs).size, epochs.length);
  const lost = (await reverted()).map(({ gasUsed }) => Number(gasUsed));
  context.diagnostic(`${lost.length} lost races for ${epochs.length} batches, at up to ${Math.max(...lost)} gas`);
  assert.ok(lost.length > 0 && lost.every((gas) => gas < 50_000));
});

test("it posts only the batches that it is told to", async (context) => {
  const { contract, relay } = await setUp(context);
  const before = await devnet.agreedThrough(Math.max(devnet.now(), 20));
  relay("--catch-up 12 --every 3 --delay 6");
  const posted = await eventually("three batches", async () => {
    const epochs = (await contract.events("Posted")).map(({ args }) => Number(args.epoch));
    return epochs.length >= 3 && epochs;
  });
  const isChosen = (epoch) => epoch % 3 === 0 && epoch >= (before.at(-14) ?? 0) && epoch + 6 <= devnet.now();
  assert.ok(posted.every(isChosen), String(posted));
});

test("an empty account is named, and works once it is funded", async (context) => {
  const { client, contract, relay } = await setUp(context);
  await client.setBalance({ address: ash.address, value: 1n });
  const address = "127.0.0.1:7406";
  const shows = (line) =>
    eventually(`${line}`, async () => line.test(await (await fetch(`http://${address}/metrics`)).text()));
  await relay(`--metrics-listen ${address}`).says(`${ash.address} needs more ether`);
  await shows(/^tidemark_relay_failing{side="chain"} 1$/m);
  await client.setBalance({ address: ash.address, value: parseEther("1") });
  await untilPosted(contract, await soFar());
  await shows(/^tidemark_relay_failing{side="chain"} 0$/m);
  await shows(/^tidemark_relay_postings_total [1-9]/m);
});

test("it gets past an endpoint that loses replies and quotes its URL, and shows no secret", async (context) => {
  const { url, contract, relay } = await setUp(context);
  const [route, login] = ["/v3/hidden1?token=hidden2", Buffer.from("hidden3:hidden/4x").toString("base64")];
  const quoted = `${route} ${login} hidden3:hidden/4x \u001b[2J`;
  const lies = [{ error: { code: 1, message: quoted, data: quoted } }, { result: quoted }, { result: null }];
  let count = 0;
  const proxy = createServer(async (request, response) => {
    if (request.url !== route || request.headers.authorization !== `Basic ${login}`) return request.destroy();
    const forward = async () => {
      const [headers, body] = [{ "content-type": "application/json" }, await text(request)];
      return (await fetch(url, { method: "POST", headers, body })).text();
    };
    const reply = await forward().catch(String);
    if (++count % 29 !== 0) return response.end(reply);
    const lie = lies[(count / 29) % 4];
    return lie ? response.end(JSON.stringify({ jsonrpc: "2.0", id: 1, ...lie })) : response.destroy();
  });
  await once(proxy.listen(0, "127.0.0.1").unref(), "listening");
  const secretUrl = `http://hidden3:hidden%2F4x@127.0.0.1:${proxy.address().port}${route}`;
  const running = relay("--log trace", ash, secretUrl);
  await untilPosted(contract, await soFar());
  await running.says("/***/***?***=***");
  await running.says("malformed");
  proxy.close().closeAllConnections();
  await running.says("refused");

  const outputs = [running.output, await devnet.run("relay --help", { env: { TIDEMARK_RPC: secretUrl } })];
  for (const bad of [secretUrl, secretUrl.replace("http", "ws"), secretUrl.replace("%2F", "/"), secretUrl.slice(7)]) {
    outputs.push(await devnet.run(`relay --deploy --key ash.key --rpc ${bad}`, { code: 1 }));
  }
  outputs.push(await devnet.run(`relay --deploy --key ${ash.secret} --rpc ${url}`, { code: 1 }));
  for (const secret of ["hidden", login, ash.secret.slice(2), "\u001b"]) {
    assert.deepEqual(
      outputs.flatMap((it) => it.split("\n")).filter((line) => line.includes(secret)),
      [],
    );
  }
});

test("it waits out a rate limit that never lets a whole round through", async (context) => {
  const { url, contract, relay } = await setUp(context);
  let count = 0;
  const proxy = await startProxy(
    url,
    (_, response) => ++count % 5 === 0 && response.writeHead(429).end("Too Many Requests"),
  );
  relay("", ash, proxy);
  await untilPosted(contract, (await soFar()).slice(0, 3));
});

test("it offers its whole limit only if a lower bid is the reason why a transaction waits", (context) =>
  getsPastLosses(context));

test("that holds with an endpoint that has no history of fees", (context) => getsPastLosses(context, "eth_feeHistory"));

async function getsPastLosses(context, unknownMethod) {
  const { url, client, contract, relay, mineAt } = await setUp(context);
  await client.setAutomine(false);
  await mineAt("10");
  let swallowed = 0;
  const proxy = await startProxy(url, ({ id, method, params }, response) => {
    if (method === unknownMethod) return response.writeHead(404).end();
    // The third raise would be the last.
    const swallows = method === "eth_sendRawTransaction" && parseTransaction(params[0]).nonce === 0 && ++swallowed < 6;
    return swallows && response.end(JSON.stringify({ jsonrpc: "2.0", id, result: keccak256(params[0]) }));
  });
  relay("--max-fee 30", ash, proxy);
  await untilPosted(contract, (await soFar()).slice(0, 1), () => mineAt("10"));
  for (const { transactionHash: hash } of await contract.events("Posted")) {
    const { effectiveGasPrice } = await client.getTransactionReceipt({ hash });
    assert.ok(effectiveGasPrice < parseGwei("13"), `it paid ${effectiveGasPrice}`);
  }
}

/** The factory that anvil has from the start. It takes a salt and then the code to run. */
const FACTORY = "0x4e59b44847b379578588920cA78FbF26c0B4956C";
const ourBytecode = new URL("../../crates/relay/src/Tidemark.hex", import.meta.url).pathname;

/** The input with which `setUp` has just deployed its contract. */
const deploymentOf = async (client) => (await client.getBlock({ includeTransactions: true })).transactions[0].input;

async function create(client, data) {
  const hash = await client.sendTransaction({ data });
  return (await client.waitForTransactionReceipt({ hash })).contractAddress;
}

/** What a relay prints until it has taken or refused a contract. */
async function verdict(url, address, flags) {
  const running = devnet.start(`relay --rpc ${url} --contract ${address} --key ${ash.file} ${flags}`.trim());
  await eventually("a verdict", () => /relaying|error/.test(running.output));
  await running.stop("SIGKILL");
  return running.output;
}

test("it refuses other code that gives the right answers, unless it is given that bytecode", async (context) => {
  const { url, client, contract, relay } = await setUp(context);
  const { address } = contract;
  const code = await client.getCode({ address });
  const altered = (hex) => hex.replace(keccak256(toHex("BadSignature()")).slice(2, 10), "00000000");
  await client.setCode({ address, bytecode: altered(code) });
  const refusing = relay();
  await eventually("a verdict", () => /relaying|error/.test(refusing.output));
  assert.match(refusing.output, /is not the code that this program deploys/);
  assert.match(await verdict(url, address, `--bytecode ${ourBytecode}`), /is not the code/);
  const file = devnet.inFolder("altered.hex");
  writeFileSync(file, altered(readFileSync(ourBytecode, "utf8")));
  const other = await create(client, altered(await deploymentOf(client)));
  assert.match(await verdict(url, other, `--bytecode ${file}`), /relaying/);

  // A checkout with other line ends compiles to the same code, with another hash of the source at its end.
  await client.setCode({ address, bytecode: code.slice(0, -86) + "11".repeat(32) + code.slice(-22) });
  await relay("", birch).says("relaying");
});

test("it refuses the right code from a constructor that has stored a second key", async (context) => {
  const { client, contract, contractAt, url } = await setUp(context);
  const [code, thief] = [await client.getCode(contract), keccak256("0x01")];
  const [slot, term] = [
    keccak256(concat([thief, toHex(0, { size: 32 })])),
    toHex((2n ** 64n - 1n) << 64n, { size: 32 }),
  ];
  // It stores the term, and returns the code that follows these 77 bytes.
  const data = concat(["0x7f", term, "0x7f", slot, "0x5561", toHex(size(code), { size: 2 }), "0x80604d5f395ff3", code]);
  const address = await create(client, data);
  assert.deepEqual(await contractAt("Tidemark", address).read("terms", thief), [0n, 2n ** 64n - 1n]);
  for (const [flags, refusal] of [
    ["", /created by another constructor/],
    [`--bytecode ${ourBytecode}`, /created by another constructor/],
    [`--factory ${FACTORY} --salt ${thief}`, /do not give/],
    [`--code-hash ${keccak256(code)}`, /unexpected argument/],
  ]) {
    const output = await verdict(url, address, flags);
    assert.doesNotMatch(output, /relaying/, "it took the contract");
    assert.match(output, refusal);
  }
});

test("it checks a contract that a factory has created by its address", async (context) => {
  const { client, url } = await setUp(context);
  const [bytecode, salt] = [await deploymentOf(client), keccak256("0x02")];
  const hash = await client.sendTransaction({ to: FACTORY, data: concat([salt, bytecode]) });
  await client.waitForTransactionReceipt({ hash });
  const address = getCreate2Address({ from: FACTORY, salt, bytecode });
  assert.match(await verdict(url, address, ""), /give --factory and --salt/);
  assert.match(await verdict(url, address, `--factory ${FACTORY} --salt ${salt}`), /relaying/);
});

test("it checks an old contract on an endpoint with no old state, once it is told the block", async (context) => {
  const { url, client, relay } = await setUp(context);
  const block = await client.getBlockNumber({ cacheTime: 0 });
  await client.mine({ blocks: 20 });
  const pruned = await startProxy(url, ({ id, method, params }, response) => {
    const isOld = method === "eth_getCode" && typeof params[1] === "string" && BigInt(params[1]) < block + 10n;
    return (
      isOld &&
      response.end(JSON.stringify({ jsonrpc: "2.0", id, error: { code: -32000, message: "missing trie node" } }))
    );
  });
  for (const flags of ["", `--created-in ${block + 1n}`]) {
    const refusing = relay(flags, ash, pruned);
    await eventually("a verdict", () => /relaying|error/.test(refusing.output));
    assert.match(refusing.output, /give the number of its block with --created-in/);
  }
  await relay(`--created-in ${block}`, ash, pruned).says("relaying");
});

test("it refuses a delay after which no batch would be recent enough", async (context) => {
  const { url, contract } = await setUp(context);
  const command = `relay --rpc ${url} --contract ${contract.address} --key ${ash.file} --catch-up 5 --delay 5`;
  assert.match(await devnet.run(command, { code: 1 }), /--catch-up must be more than --delay/);
});

test("it refuses a validator's key, and a contract that is not this network's", async (context) => {
  const { url, contract, deploy } = await setUp(context);
  const [hash, key] = constructorArguments((await contract.read("GENESIS")).slice(2), devnet.json("genesis.json"));
  const other = writtenByRust("contract-cases.json").history.genesis;
  const [otherHash, otherKey] = constructorArguments(other.hash, other.charter);
  writeFileSync(devnet.inFolder("zero.key"), "00".repeat(32));
  for (const [{ address }, file, why] of [
    [contract, "validator-0/validator.key", /is a validator's key/],
    [contract, "zero.key", /is not an Ethereum key/],
    [birch, ash.file, /no Tidemark contract/],
    [await deploy("Tidemark", [otherHash, key]), ash.file, /another network's/],
    [await deploy("Tidemark", [hash, otherKey]), ash.file, /trusts a key/],
  ]) {
    assert.match(await devnet.run(`relay --rpc ${url} --contract ${address} --key ${file}`, { code: 1 }), why);
  }
  const old = await startChain("cancun");
  assert.match(await devnet.run(`relay --deploy --rpc ${old.url}`, { code: 1 }), /EIP-2537/);
});

test("after a pause it posts nothing older than it is told to, however slowly it reads", async (context) => {
  const { contract, relay } = await setUp(context);
  const mesh = devnet.json("mesh.json");
  const [anchor, ...validators] = await Promise.all([mesh.anchor, ...mesh.validators].map(slowLinkTo));
  writeFileSync(devnet.inFolder("slow.json"), JSON.stringify({ ...mesh, anchor, validators }));
  const posted = async () => (await contract.events("Posted")).map(({ args }) => Number(args.epoch));
  const running = relay("--catch-up 2 --mesh slow.json");
  await eventually("a posting", async () => (await posted()).length > 0);
  running.signal("SIGSTOP");
  const pausedIn = devnet.now();
  const missed = (await devnet.agreedThrough(pausedIn + 30)).filter((epoch) => epoch > pausedIn);
  running.signal("SIGCONT");
  await eventually("a new posting", async () => (await posted()).some((epoch) => epoch >= missed.at(-1)));
  const tooOld = (await posted()).filter((epoch) => missed.slice(0, -5).includes(epoch));
  assert.deepEqual(tooOld, []);
});

test("it notices a reorganisation although a node still gives the old blocks by their numbers", async (context) => {
  const { client, url, contract, relay } = await setUp(context);
  const orphans = new Map();
  let steps = 0;
  const proxy = await startProxy(url, ({ id, method, params }, response) => {
    // The way back to the fork is too long for one round.
    if (method === "eth_getBlockByHash" && orphans.size > 0 && ++steps % 8 === 0) return response.end("lost");
    const result = method === "eth_getBlockByNumber" && orphans.get(params[0]);
    return result && response.end(JSON.stringify({ jsonrpc: "2.0", id, result }));
  });
  const chosen = async (least) => (await devnet.agreedThrough(least)).filter((it) => it % 5 === 0);
  const [id, running, epochs] = [
    await client.snapshot(),
    relay("--every 5", ash, proxy),
    await chosen(devnet.now() + 5),
  ];
  await untilPosted(contract, epochs);
  // By its next posting it has seen those in a block.
  await untilPosted(contract, await chosen(devnet.now() + 5));
  running.signal("SIGSTOP");
  const height = Number(await client.getBlockNumber({ cacheTime: 0 }));
  for (const number of [...Array(height + 1).keys()].map((it) => toHex(it)))
    orphans.set(number, await client.request({ method: "eth_getBlockByNumber", params: [number, false] }));
  await client.revert({ id });
  await client.mine({ blocks: height + 30 });
  running.signal("SIGCONT");
  await untilPosted(contract, epochs);
});

test("it keeps up with a chain that makes eight blocks for each call, and keeps the state of 128", async (context) => {
  const { client, url, contract, relay } = await setUp(context);
  let isQuick = false;
  const proxy = await startProxy(url, ({ id, method, params }, response) => {
    const answer = async () => {
      await client.mine({ blocks: 8 });
      const blockHash = params?.[1]?.blockHash;
      const [then, now] = [await client.getBlock({ blockHash }), await client.getBlock()];
      if (now.number - then.number > 128n) throw new Error("historical state is not available");
      return { result: await client.request({ method, params }) };
    };
    const refusal = ({ message }) => ({ error: { code: -32000, message } });
    const send = (reply) => response.end(JSON.stringify({ jsonrpc: "2.0", id, ...reply }));
    return isQuick && answer().catch(refusal).then(send);
  });
  relay("", ash, proxy);
  await untilPosted(contract, await devnet.agreedThrough(Math.max(devnet.now(), 30)));
  isQuick = true;
  await untilPosted(contract, await devnet.agreedThrough(devnet.now() + 10));
});

test("it fails for as long as no block takes its transactions", async (context) => {
  const { client, relay } = await setUp(context);
  await client.setAutomine(false);
  const running = relay();
  await running.says("no block has taken the transaction");
  assert.ok(!running.output.split("no block has taken").at(-1).includes("working again"));
  await client.setAutomine(true);
  await client.mine({ blocks: 1 });
  await eventually("its recovery", () => running.output.split("no block has taken").at(-1).includes("working again"));
});
