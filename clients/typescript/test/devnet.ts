// A real network of four validators, and what its operators do to it.

import { type ChildProcess, execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:net";
import { join } from "node:path";
import { promisify } from "node:util";
import { onTestFinished, vi } from "vitest";

export const execute = promisify(execFile);
const eventually = <V>(look: () => V): Promise<V> => vi.waitUntil(look, { timeout: 100_000, interval: 200 });

async function freeAddress(): Promise<string> {
  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const { port } = server.address();
  server.close();
  return `127.0.0.1:${port}`;
}

export class Devnet {
  readonly #started: { child: ChildProcess; ended: Promise<unknown> }[] = [];
  readonly #committee = ["validator-1", "validator-2", "validator-3", "newcomer"];

  path = (...parts: string[]): string => join(process.env.INSTALLED, "devnet", ...parts);
  read = (name: string): string => readFileSync(this.path(name), "utf8");

  async run(command: string, folder = "."): Promise<string> {
    return (await execute(process.env.TIDEMARK, command.split(" "), { cwd: this.path(folder) })).stdout;
  }

  #spawn(command: string, folder: string): ChildProcess {
    const options = { cwd: this.path(folder), stdio: ["ignore", "pipe", "inherit"] };
    const child = spawn(process.env.TIDEMARK, command.split(" "), options);
    this.#started.push({ child, ended: once(child, "exit") });
    return child;
  }

  async start(): Promise<void> {
    let output = "";
    this.#spawn("devnet --validators 4 --epoch-ms 1000 --load 0 --epochs 900", "..").stdout.on("data", (text) => {
      output += text;
    });
    await eventually(() => output.includes("Ctrl-C"));
    await eventually(async () => (await fetch(`${JSON.parse(this.read("mesh.json")).anchor}/v1/batches/0`)).ok);
  }

  async stop(): Promise<void> {
    for (const { child } of this.#started) child.kill();
    await Promise.all(this.#started.map((it) => it.ended));
  }

  /** Starts a gateway for each validator, and gives their URLs. */
  async addGateways(): Promise<string[]> {
    const urls: string[] = [];
    for (const validator of JSON.parse(this.read("mesh.json")).validators) {
      const address = await freeAddress();
      const options = { cwd: this.path(), stdio: ["ignore", "ignore", "inherit"] };
      const flags = ["--validator", validator, "--listen", address, "--log", "error"];
      const child = spawn(process.env.TIDEMARK, ["gateway", ...flags], options);
      onTestFinished(() => void child.kill());
      await eventually(async () => (await fetch(`http://${address}/readyz`).catch(() => undefined))?.ok);
      urls.push(`http://${address}`);
    }
    return urls;
  }

  /** Gives the first epoch of the new committee. */
  async replaceAValidator(): Promise<number> {
    const [peer, api] = await Promise.all([freeAddress(), freeAddress()]);
    const theirs = this.read("validator-0/validator.toml");
    const shared = theirs.match(/^(genesis|anchor|directory) = .*$|^\[peers\][\s\S]*/gm);
    const ours = ["newcomer = true", `peer_listen = "${peer}"`, `api_listen = "${api}"`, ...shared];
    mkdirSync(this.path("newcomer"));
    writeFileSync(this.path("newcomer/validator.toml"), ours.join("\n"));
    for (const command of ["keygen validator.key", "init"]) await this.run(command, "newcomer");
    this.#spawn("validator --log error", "newcomer");
    for (const step of ["card --name NAME", "deal", "accept", "close"])
      await this.#everyOperator(`ceremony ${step} --dir ../next`);
    const amendment = "../change.json --mesh ../mesh.json";
    await this.run(`amend draft ${amendment} --ceremony ../next --address newcomer=${peer},http://${api}`, "newcomer");
    // An operator cannot sign until its validator has caught up.
    for (const name of this.#committee) {
      await vi.waitFor(() => this.run(`amend sign ${amendment} --ceremony ../next`, name), {
        timeout: 60_000,
        interval: 500,
      });
    }
    return JSON.parse(await this.run(`amend submit ${amendment} --json`, "newcomer")).in_force;
  }

  async loseTwoDisksAndRescue(): Promise<void> {
    const [devnet, newcomer] = this.#started.map((it) => it.child.pid);
    const proc = (file: string) => readFileSync(`/proc/${file}`, "utf8");
    const children = () => proc(`${devnet}/task/${devnet}/children`).trim().split(" ");
    const founders = children().filter((pid) => proc(`${pid}/cmdline`).split("\0")[1] === "validator");
    for (const pid of [...founders, newcomer]) process.kill(Number(pid), "SIGKILL");
    await this.#started[1].ended;
    for (const url of JSON.parse(this.read("mesh.json")).validators) {
      await eventually(async () => (await fetch(url).catch(() => "gone")) === "gone");
    }
    for (const name of this.#committee.slice(0, 2)) rmSync(this.path(name, "data"), { recursive: true });
    // In the second round, a quorum copies what each signer kept.
    for (const _ of [1, 2]) await this.#everyOperator("rescue sign ../NAME.json --accept-the-risk");
    await this.run(`rescue submit ${this.#committee.map((name) => `${name}.json`).join(" ")} --mesh mesh.json`);
    for (const name of this.#committee) this.#spawn("validator --log error", name);
  }

  async #everyOperator(command: string): Promise<void> {
    for (const name of this.#committee) await this.run(command.replace("NAME", name), name);
  }
}
