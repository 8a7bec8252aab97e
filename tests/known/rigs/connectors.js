// A small mesh of real processes, a local anvil and proxies, all on the loopback from $PORT up (40 ports).
"use strict";
const { execFile, spawn } = require("node:child_process");
const { once } = require("node:events");
const fs = require("node:fs");
const http = require("node:http");
const os = require("node:os");
const path = require("node:path");
const { buffer } = require("node:stream/consumers");
const { promisify } = require("node:util");

const BIN = path.resolve(process.env.TIDEMARK ?? "tidemark");
const PROJECT = path.resolve(process.env.PROJECT ?? ".");
const PORT = Number(process.env.PORT ?? 23000);
const CONTROL = process.argv.includes("--control");
const dir = fs.mkdtempSync(path.join(os.tmpdir(), "tidemark-rig-"));
const sleep = (ms) => new Promise((go) => setTimeout(go, ms));
const range = (from, to) => Array.from({ length: to - from }, (_, i) => from + i);
const children = new Set();
process.on("exit", () => {
  for (const child of children) child.kill("SIGKILL");
  if (process.env.KEEP) console.error(dir);
  else fs.rmSync(dir, { recursive: true, force: true, maxRetries: 5 });
});
for (const signal of ["SIGINT", "SIGTERM", "SIGHUP"]) process.on(signal, () => process.exit(2));

function launch(name, program, args, cwd = dir, env = {}) {
  const file = path.join(dir, `${name}.log`);
  const log = fs.openSync(file, "a");
  const child = spawn(program, args.map(String), { cwd, stdio: ["ignore", log, log], env: { ...process.env, ...env } });
  fs.closeSync(log);
  children.add(child.once("exit", () => children.delete(child)));
  child.log = () => fs.readFileSync(file, "utf8");
  child.stop = async () => children.has(child) && child.kill("SIGKILL") && once(child, "exit");
  return child;
}

async function until(what, look, ms = 60_000) {
  for (const end = Date.now() + ms; Date.now() < end; await sleep(100)) {
    const found = await Promise.resolve()
      .then(look)
      .catch((error) => void (until.last = error));
    if (found) return found;
  }
  throw new Error(`gave up waiting for ${what}${until.last ? ` (${until.last.message})` : ""}`);
}

async function get(url) {
  const reply = await fetch(url, { signal: AbortSignal.timeout(8000) });
  return { ok: reply.ok, status: reply.status, json: await reply.json() };
}

class Mesh {
  running = new Map();
  /** `settings(i)` gives more lines for validator i's file. `edit` may change the genesis. */
  static async create({ size = 4, epochMs = 500, directory = true, settings = () => [], edit } = {}) {
    const mesh = Object.assign(new Mesh(), { all: range(0, size), epochMs, directory, settings });
    await mesh.run([
      "layout",
      "mesh",
      "--hosts",
      mesh.all.map(() => "127.0.0.1").join(),
      "--anchor",
      "127.0.0.1",
      "--listen",
      "127.0.0.1",
      "--scale",
      0.002,
      "--epoch-ms",
      epochMs,
      "--port",
      PORT,
    ]);
    mesh.genesis = JSON.parse(fs.readFileSync(mesh.file("genesis.json")));
    mesh.genesis.start_ms = Date.now() + 2500;
    await edit?.(mesh.genesis);
    fs.writeFileSync(mesh.file("genesis.json"), JSON.stringify(mesh.genesis));
    fs.writeFileSync(
      mesh.file("mesh.json"),
      JSON.stringify({ genesis: "genesis.json", validators: mesh.all.map(mesh.url), anchor: mesh.url("anchor") }),
    );
    await Promise.all(mesh.all.map((i) => mesh.configure(i, mesh.all)));
    return mesh;
  }
  file = (...names) => path.join(dir, "mesh", ...names);
  name = (server) => (server === "anchor" ? server : `validator-${server}`);
  port = (server) => PORT + (server === "anchor" ? 0 : 2 * server + 2);
  url = (server) => `http://127.0.0.1:${this.port(server)}`;
  peer = (i) => `127.0.0.1:${this.port(i) - 1}`;
  now = () => Math.floor((Date.now() - this.genesis.start_ms) / this.epochMs);
  get = (server, route) => get(`${this.url(server)}/v1/${route}`);
  status = async (server) => (await this.get(server, "status")).json;
  ready = (servers) =>
    Promise.all(
      servers.map((i) => until(`validator ${i} to be ready`, async () => (await this.status(i)).state === "ready")),
    );
  anchored = (epoch) =>
    until(`epoch ${epoch} to be anchored`, async () => (await this.status("anchor")).next > epoch, 120_000);

  /** The epochs of this range that are no gaps, and that no rescue gave up. They must be anchored. */
  async agreed(from, to) {
    const epochs = [];
    for (const epoch of range(from, to)) {
      const { header } = (await this.get("anchor", `batches/${epoch}?results=false`)).json.batch;
      if (header.digests.length > 0 && header.schedule.handicaps_ms[header.schedule.order.length] !== 3)
        epochs.push(epoch);
    }
    return epochs;
  }
  async run(args, server, env = {}) {
    const cwd = server === undefined ? dir : this.file(this.name(server));
    const running = promisify(execFile)(BIN, args.map(String), {
      cwd,
      env: { ...process.env, TIDEMARK_MESH: this.file("mesh.json"), ...env },
    });
    children.add(running.child);
    return (await running.finally(() => children.delete(running.child))).stdout.trim();
  }
  async configure(i, peers, newcomer = false) {
    if (newcomer) {
      fs.mkdirSync(this.file(this.name(i)));
      await this.run(["keygen", "validator.key"], i);
    }
    fs.writeFileSync(
      this.file(this.name(i), "validator.toml"),
      [
        'genesis = "../genesis.json"',
        ...(this.directory || newcomer ? ['directory = "../mesh.json"'] : []),
        `newcomer = ${newcomer}`,
        `peer_listen = "${this.peer(i)}"`,
        `api_listen = "127.0.0.1:${this.port(i)}"`,
        `anchor = "${this.url("anchor")}"`,
        "threads = 1",
        ...this.settings(i),
        "[peers]",
        ...peers.filter((it) => it !== i).map((it) => `${this.name(it)} = "${this.peer(it)}"`),
      ].join("\n"),
    );
    await this.run(["init"], i);
  }
  start(servers, flags = []) {
    for (const server of servers) {
      const args = server === "anchor" ? ["anchor", "--listen", `127.0.0.1:${PORT}`] : ["validator"];
      this.running.set(server, launch(this.name(server), BIN, [...args, ...flags], this.file(this.name(server))));
    }
  }
  async startAll() {
    this.start(["anchor", ...this.all]);
    await this.ready(this.all);
    await this.anchored(1);
  }
  kill = (servers) => Promise.all(servers.map((it) => this.running.get(it).stop()));
  wipe = (server) => fs.rmSync(this.file(this.name(server), "data"), { recursive: true });

  /** Holds a ceremony among `next`, and hands over to it. Gives the new era's first epoch. */
  async handOver(present, next) {
    this.changes = (this.changes ?? 0) + 1;
    const [ceremony, draft] = [this.file(`ceremony-${this.changes}`), this.file(`change-${this.changes}.json`)];
    for (const step of ["card", "deal", "accept", "close"]) {
      for (const i of next)
        await this.run(["ceremony", step, "--dir", ceremony, ...(step === "card" ? ["--name", this.name(i)] : [])], i);
    }
    const addresses = next
      .filter((i) => !present.includes(i))
      .flatMap((i) => ["--address", `${this.name(i)}=${this.peer(i)},${this.url(i)}`]);
    await this.run(["amend", "draft", draft, "--ceremony", ceremony, ...addresses], next[0]);
    for (const i of new Set([...present, ...next])) {
      await until(`validator ${i} to sign`, () =>
        this.run(["amend", "sign", draft, ...(next.includes(i) ? ["--ceremony", ceremony] : [])], i).then(() => true),
      );
    }
    return JSON.parse(await until("the amendment", () => this.run(["amend", "submit", draft, "--json"], next[0])))
      .in_force;
  }
}

/** A JSON-RPC caller. */
const rpcAt =
  (url) =>
  async (method, ...params) => {
    const reply = await (
      await fetch(url, {
        method: "POST",
        headers: { "content-type": "application/json" },
        body: JSON.stringify({ jsonrpc: "2.0", id: 1, method, params }),
      })
    ).json();
    if (reply.error) throw new Error(`${method}: ${reply.error.message}`);
    return reply.result;
  };
const hex = (number) => `0x${BigInt(number).toString(16)}`;
/** Two of anvil's published test accounts. */
const ACCOUNTS = {
  deployer: {
    key: "ac0974bec39a17e36ba4a6b4d238ff944bacb478cbed5efcae784d7bf4f2ff80",
    address: "0xf39Fd6e51aad88F6F4ce6aB8827279cffFb92266",
  },
  relay: {
    key: "59c6995e998f97a5a0044966f0945389dc9e86dae88c7a8412f4603b6b78690d",
    address: "0x70997970C51812dc3A010C7d01b50e0d17dc79C8",
  },
};
for (const [name, { key }] of Object.entries(ACCOUNTS))
  fs.writeFileSync(path.join(dir, `${name}.key`), key, { mode: 0o600 });

async function startChain(port, flags = []) {
  const own = path.join(
    PROJECT,
    "contracts/node_modules/@foundry-rs",
    `anvil-linux-${os.arch() === "x64" ? "amd64" : os.arch()}`,
    "bin/anvil",
  );
  const program = process.env.ANVIL ?? own;
  if (!fs.existsSync(program)) throw new Error("run `npm ci` in contracts/, or set $ANVIL");
  launch(`anvil-${port}`, program, ["--host", "127.0.0.1", "--port", port, "--hardfork", "osaka", "--quiet", ...flags]);
  const url = `http://127.0.0.1:${port}`;
  const rpc = rpcAt(url);
  await until("anvil", () => rpc("eth_chainId"));
  const isPosted = async (to, epoch) =>
    BigInt(await rpc("eth_call", { to, data: `${IS_POSTED}${epoch.toString(16).padStart(64, "0")}` }, "latest")) === 1n;
  const countPosted = async (to, epochs) =>
    (await Promise.all(epochs.map((it) => isPosted(to, it)))).filter(Boolean).length;
  const awaitPosting = (to, epochs, ms) =>
    until("", async () => (await countPosted(to, epochs)) === epochs.length || void (await sleep(1000)), ms).catch(
      () => {},
    );
  return { url, rpc, isPosted, countPosted, awaitPosting };
}
const IS_POSTED = "0x4270c1a2";
const deploy = (mesh, url) => mesh.run(["relay", "--deploy", "--log", "error", "--rpc", url, "--key", "deployer.key"]);
const startRelay = (mesh, url, contract, directory = "mesh.json") =>
  launch("relay", BIN, [
    "relay",
    "--mesh",
    mesh.file(directory),
    "--rpc",
    url,
    "--contract",
    contract,
    "--key",
    "relay.key",
  ]);

/** Starts a chain with these flags and a mesh with these options, and deploys the contract. */
async function startWithContract(options, flags) {
  const mesh = await Mesh.create(options);
  const chain = await startChain(PORT + 30, flags);
  await mesh.startAll();
  const contract = await deploy(mesh, chain.url);
  const nonce = async () => Number(await chain.rpc("eth_getTransactionCount", ACCOUNTS.relay.address, "latest"));
  return { mesh, chain, contract, nonce };
}

/** A JSON-RPC endpoint. `route(call)` gives the URL of the node to ask, or a reply of its own. */
async function rpcProxy(port, route) {
  const server = http.createServer(async (request, response) => {
    try {
      const body = await buffer(request);
      const call = JSON.parse(body);
      const to = await route(call);
      response.setHeader("content-type", "application/json");
      if (to.error?.code === -32005) response.writeHead(429, { "retry-after": "1" });
      if (typeof to !== "string") return response.end(JSON.stringify({ jsonrpc: "2.0", id: call.id, ...to }));
      response.end(
        await (await fetch(to, { method: "POST", headers: { "content-type": "application/json" }, body })).text(),
      );
    } catch {
      response.destroy();
    }
  });
  await once(server.listen(port, "127.0.0.1"), "listening");
  return `http://127.0.0.1:${port}`;
}

/** The TypeScript client, bundled from the checkout's source. */
async function typescript(entry = "index") {
  const folder = path.join(PROJECT, "clients/typescript");
  if (!fs.existsSync(path.join(folder, "node_modules/esbuild"))) throw new Error("run `npm ci` in clients/typescript");
  const outfile = path.join(dir, `${entry}.mjs`);
  require(path.join(folder, "node_modules/esbuild")).buildSync({
    entryPoints: [path.join(folder, `src/${entry}.ts`)],
    bundle: true,
    format: "esm",
    outfile,
  });
  return import(outfile);
}

/** Runs `scene`, which gives [whether the bug showed, the figure]. */
function main(scene, limitMs = 280_000) {
  const end = (code, line) => {
    console.log(line);
    process.exit(code);
  };
  setTimeout(() => end(2, "could not judge: out of time"), limitMs);
  process.on("uncaughtException", (error) => end(2, `could not judge: ${error.stack}`));
  scene().then(
    ([shown, figure]) => end(shown ? 1 : 0, figure),
    (error) => end(2, `could not judge: ${error.message}`),
  );
}

module.exports = {
  ACCOUNTS,
  BIN,
  CONTROL,
  Mesh,
  PORT,
  PROJECT,
  deploy,
  dir,
  get,
  hex,
  launch,
  main,
  range,
  rpcAt,
  rpcProxy,
  sleep,
  startChain,
  startRelay,
  startWithContract,
  typescript,
  until,
};
