// Real `tidemark` processes, from the build that `tests/rust build` made.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { join } from "node:path";
import { after } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { path, TARGET } from "./chain.js";

const PROGRAM = process.env.TIDEMARK ?? join(TARGET, "debug/tidemark");
const PATH = `${path("contracts/node_modules/.bin")}:${process.env.PATH}`;
const PATIENCE_MS = 120_000;

export async function eventually(what, look) {
  for (const deadline = Date.now() + PATIENCE_MS; Date.now() < deadline; await sleep(250)) {
    const found = await look();
    if (found) return found;
  }
  assert.fail(`gave up waiting for ${what}`);
}

/** Starts the documented devnet with a chain, in a folder of its own, until the file's tests end. */
export async function startDevnet(load) {
  const folder = mkdtempSync(join(TARGET, "tmp/chain-"));
  const inFolder = (...parts) => join(folder, ...parts);
  const json = (name) => JSON.parse(readFileSync(inFolder(name), "utf8"));
  const started = [];
  after(async () => {
    await Promise.all(started.map((it) => it.stop("SIGTERM")));
    rmSync(folder, { recursive: true });
  });

  /** Starts a command, whose arguments are parted by spaces. */
  function start(command, { cwd = ".", env } = {}) {
    const options = { cwd: inFolder(cwd), env: { PATH, TIDEMARK_MESH: inFolder("mesh.json"), ...env } };
    const child = spawn(PROGRAM, command.split(" "), options);
    const ended = once(child, "close").then(([code]) => code);
    const signal = (name) => child.kill(name);
    const stop = (name) => {
      signal(name);
      signal("SIGCONT");
      return ended;
    };
    const running = { output: "", pid: child.pid, ended, signal, stop };
    for (const stream of [child.stdout, child.stderr]) stream.on("data", (text) => (running.output += text));
    started.push(running);
    return running;
  }

  async function run(command, { code = 0, ...options } = {}) {
    const running = start(command, options);
    assert.equal(await running.ended, code, `${command}: ${running.output}`);
    return running.output.trim();
  }

  const devnet = start(`devnet --chain --validators 4 --epoch-ms 1000 --load ${load} --dir .`);
  await eventually("the devnet", () => /Ctrl-C|error/.test(devnet.output));
  assert.ok(existsSync(inFolder("chain.json")), devnet.output);

  /** A server's reply, or nothing if it has none. */
  const get = (route, server = json("mesh.json").anchor) =>
    fetch(`${server}/v1/${route}`)
      .then((reply) => (reply.ok ? reply.json() : undefined))
      .catch(() => undefined);

  /** The epoch in progress. */
  function now() {
    const { start_ms, epoch_ms } = json("genesis.json");
    return Math.max(0, Math.floor((Date.now() - start_ms) / epoch_ms));
  }

  /** Waits for an agreed batch of `least` or a later epoch, and lists the epochs up to it that are not gaps, and that no rescue gave up. */
  async function agreedThrough(least) {
    const epochs = [];
    for (let epoch = 0; !(epochs.at(-1) >= least); epoch++) {
      const { batch } = await eventually(`epoch ${epoch}`, () => get(`batches/${epoch}?results=false`));
      const { digests, schedule } = batch.header;
      if (digests.length > 0 && schedule.handicaps_ms[schedule.order.length] !== 3) epochs.push(epoch);
    }
    return epochs;
  }

  /** The ids of the devnet's processes that run this command. */
  function children(command) {
    const read = (file) => readFileSync(`/proc/${file}`, "utf8");
    const all = read(`${devnet.pid}/task/${devnet.pid}/children`).trim().split(" ").map(Number);
    return all.filter((pid) => read(`${pid}/cmdline`).split("\0")[1] === command);
  }

  return { ...json("chain.json"), inFolder, json, start, run, get, now, agreedThrough, children };
}

/** Waits until the contract has each epoch, and does `meanwhile` between looks. */
export async function untilPosted(contract, epochs, meanwhile = async () => {}) {
  for (const epoch of epochs) {
    await eventually(`the posting of epoch ${epoch}`, async () => {
      const isPosted = await contract.read("isPosted", epoch);
      if (!isPosted) await meanwhile();
      return isPosted;
    });
  }
}
