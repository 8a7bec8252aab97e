// A mesh of real processes on loopback, and small HTTP clients. A server is a validator's number, 'anchor' or an observer's name.
"use strict";
const { execFileSync, spawn } = require("node:child_process");
const { once } = require("node:events");
const fs = require("node:fs"),
  os = require("node:os"),
  path = require("node:path"),
  http = require("node:http"),
  http2 = require("node:http2");
const { setTimeout: sleep } = require("node:timers/promises");
const F = require(path.resolve(process.env.PROJECT, "tests/outside/formats.js"));
const BIN = path.resolve(process.env.TIDEMARK),
  PORT = Number(process.env.PORT);
const range = (n) => [...Array(n).keys()];
const until = (time) => sleep(Math.max(0, time - Date.now()));
const children = new Set(),
  folders = [];
process.on("exit", () => {
  children.forEach((c) => c.kill("SIGKILL"));
  for (const dir of folders) fs.rmSync(dir, { recursive: true, force: true, maxRetries: 10 });
});
for (const signal of ["SIGINT", "SIGTERM", "SIGHUP"]) process.on(signal, () => process.exit(2));
process.on("uncaughtException", (error) => {
  console.log(error);
  console.log(`could not judge: ${error.message}`);
  process.exit(2);
});
const adopt = (child) => {
  children.add(child);
  return child.once("exit", () => children.delete(child));
};
const reply = (status, headers, bytes) => ({ status, headers, bytes, json: F.attempt(() => JSON.parse(bytes)) });
const failure = (code) => ({ status: 0, headers: {}, json: { code } });

function request(port, route, { body, timeoutMs = 5000, headers = { connection: "close" } } = {}) {
  return new Promise((resolve) => {
    const post =
      body === undefined
        ? { headers }
        : { method: "POST", headers: { "content-type": "application/json", ...headers } };
    const done = (answer) => {
      clearTimeout(timer);
      resolve(answer);
    };
    const call = http
      .request({ host: "127.0.0.1", port, path: route, ...post }, (response) => {
        response.toArray().then(
          (chunks) => done(reply(response.statusCode, response.headers, Buffer.concat(chunks))),
          () => done(failure("unreachable")),
        );
      })
      .on("error", () => done(failure("unreachable")));
    const timer = setTimeout(() => {
      done(failure("silent"));
      call.destroy();
    }, timeoutMs);
    call.end(body);
  });
}

class Cluster {
  running = new Map();
  flags = {};
  env = {};
  liars = {};
  lines = new Map();
  gids = false;
  onDeath = () => {};
  constructor({
    n = 4,
    epochMs = 2000,
    keys = 100,
    projects = 16,
    seed = 1,
    scale = 0.001,
    limits = {},
    leadMs = 3000,
    dir,
  }) {
    Object.assign(this, { n, epochMs, seed, all: range(n) });
    this.dir = dir ?? fs.mkdtempSync(path.join(os.tmpdir(), "mesh-"));
    folders.push(dir ? path.join(dir, "mesh") : this.dir);
    this.run(
      [
        "layout",
        "mesh",
        "--hosts",
        this.all.map(() => "127.0.0.1").join(),
        "--anchor",
        "127.0.0.1",
        "--listen",
        "127.0.0.1",
        "--scale",
        scale,
        "--seed",
        seed,
        "--epoch-ms",
        epochMs,
        "--port",
        PORT,
      ],
      this.dir,
    );
    const genesis = JSON.parse(fs.readFileSync(this.file("genesis.json")));
    this.first = { submitter: genesis.submitters.length, project: genesis.projects };
    this.secrets = range(keys).map((i) => F.secretKey(F.sha256(`key ${seed} ${i}`)));
    genesis.submitters.push(...this.secrets.map(F.publicHex));
    genesis.projects += projects;
    Object.assign(genesis.limits, limits);
    genesis.start_ms = Date.now() + leadMs;
    fs.writeFileSync(this.file("genesis.json"), JSON.stringify(genesis));
    this.net = new F.Network(genesis);
    for (const i of this.all) {
      fs.writeFileSync(
        path.join(this.folder(i), "validator.toml"),
        [
          'genesis = "../genesis.json"',
          'directory = "../mesh.json"',
          `peer_listen = "127.0.0.1:${this.port(i) - 1}"`,
          `api_listen = "127.0.0.1:${this.port(i)}"`,
          `anchor = "http://127.0.0.1:${PORT}"`,
          "threads = 2",
          "[peers]",
          ...this.all.filter((j) => j !== i).map((j) => `validator-${j} = "127.0.0.1:${this.port(j) - 1}"`),
        ].join("\n"),
      );
      this.run(["init"], this.folder(i));
    }
  }
  run = (args, cwd) => execFileSync(BIN, args.map(String), { cwd, stdio: "pipe" }).toString();
  file = (...names) => path.join(this.dir, "mesh", ...names);
  name = (s) => (Number.isInteger(s) ? `validator-${s}` : s);
  folder = (s) => this.file(this.name(s));
  slot = (s) =>
    Number.isInteger(s) ? s + 1 : { anchor: 0, observer: this.n + 1, observer2: this.n + 2, twin: this.n + 3 }[s];
  port = (s) => PORT + 2 * this.slot(s);
  now = (time = Date.now()) => (time - this.net.time(0)) / this.epochMs;
  say = (text) => console.log(`epoch ${this.now().toFixed(2)}: ${text}`);
  at = (epoch) => until(this.net.time(epoch));
  get = (s, route, more) => request(this.port(s), route, more);
  spawn(name, bin, args, options) {
    const log = fs.openSync(path.join(this.dir, `${name}.log`), "a");
    const child = adopt(spawn(bin, args.map(String), { stdio: ["ignore", log, log], ...options }));
    fs.closeSync(log);
    return child;
  }
  start(...servers) {
    for (const s of servers) {
      const api = `127.0.0.1:${this.port(s)}`,
        flags = this.flags[s] ?? [];
      fs.mkdirSync(this.folder(s), { recursive: true });
      const [bin, args] =
        s === "anchor"
          ? [BIN, ["anchor", "--listen", api, ...flags]]
          : `${s}`.startsWith("observer")
            ? [BIN, ["observer", "--mesh", "../mesh.json", "--data-dir", "data", "--api-listen", api, ...flags]]
            : this.liars[s]
              ? [
                  `${BIN}-liar`,
                  [
                    "--config",
                    "validator.toml",
                    "--seed",
                    this.seed,
                    "--accomplices",
                    Object.keys(this.liars)
                      .map((i) => this.net.genesis.validators[i].key)
                      .join(),
                    "--plan",
                    this.liars[s],
                  ],
                ]
              : [BIN, ["validator", "--api-listen", api, "--peer-listen", `127.0.0.1:${this.port(s) - 1}`, ...flags]];
      const child = this.spawn(this.name(s), bin, args, {
        cwd: this.folder(s),
        env: { ...process.env, ...this.env[s] },
        ...(this.gids ? { gid: 20000 + this.slot(s) } : {}),
      });
      this.running.set(
        s,
        child.once("exit", (status, signal) => {
          if (this.running.get(s) === child) {
            this.running.delete(s);
            this.onDeath(s, signal ?? status);
          }
        }),
      );
    }
  }
  stop = (signal, ...servers) =>
    Promise.all(
      servers.map((s) => {
        const child = this.running.get(s);
        return this.running.delete(s) && child.kill(signal) && once(child, "exit");
      }),
    );
  kill = (...servers) => this.stop("SIGKILL", ...servers);
  signal = (signal, ...servers) => servers.forEach((s) => this.running.get(s)?.kill(signal));
  /** The votes of our key `voter` for our projects, under one signature. */
  sign(voter, epoch, projects, text = "A") {
    const claims = projects.map((p) => ({
      project: this.first.project + p,
      epoch,
      submitter: this.first.submitter + voter,
      hash: F.sha256(`${p} ${epoch} ${text}`),
    }));
    return claims.length > 1
      ? this.net.signBundle(claims, this.secrets[voter])
      : [this.net.sign(claims[0], this.secrets[voter])];
  }
  /** Posts on a lasting HTTP/2 connection. */
  post(s, route, body, { headers = {}, timeoutMs = 20000, connection = 0 } = {}) {
    const key = `${s} ${connection}`;
    let line = this.lines.get(key);
    if (!line || line.closed || line.destroyed)
      this.lines.set(key, (line = http2.connect(`http://127.0.0.1:${this.port(s)}`).on("error", () => {})));
    return new Promise((resolve) => {
      const stream = line.request({
          ":method": "POST",
          ":path": route,
          "content-type": "application/json",
          ...headers,
        }),
        chunks = [];
      const timer = setTimeout(() => {
        resolve(failure("silent"));
        stream.close(8);
      }, timeoutMs);
      let head;
      stream
        .on("response", (got) => (head = got))
        .on("data", (chunk) => chunks.push(chunk))
        .on("error", () => resolve(failure("unreachable")))
        .on("close", () => {
          clearTimeout(timer);
          const bytes = Buffer.concat(chunks);
          resolve(
            head && bytes.length >= (head["content-length"] ?? 0)
              ? reply(head[":status"], head, bytes)
              : failure("unreachable"),
          );
        })
        .end(body);
    });
  }
  submit = (s, submissions, waitMs, more) =>
    this.post(s, "/v1/submissions", JSON.stringify({ submissions, sole: true }), {
      headers: waitMs === undefined ? {} : { "tidemark-wait": `${waitMs}` },
      ...more,
    });
}
module.exports = { BIN, Cluster, F, range, request, sleep, until };
