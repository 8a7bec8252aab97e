// A mesh of real processes on loopback. A server is 'anchor', an observer's name, or a validator's number.
// Those numbers are ours and never change: first the genesis's validators in order, and then the newcomers.
'use strict';
const { execFile, fork, spawn } = require('node:child_process');
const { once } = require('node:events');
const fs = require('node:fs');
const tcp = require('node:net');
const os = require('node:os');
const path = require('node:path');
const { setTimeout: sleep } = require('node:timers/promises');
const { parseArgs, promisify } = require('node:util');
const { Network, need, publicHex, secretKey, sha256 } = require('./formats');

const OBSERVERS = ['observer', 'latecomer'];
/** Where a validator serves its API when a gateway has its usual address. */
const BEHIND_GATEWAY = '127.0.0.2';

const run = promisify(execFile);
const range = (n) => [...Array(n).keys()];
const without = (items, others) => items.filter((item) => !others.includes(item));
const keyOf = (seed, i) => secretKey(sha256(`outsider key ${seed} ${i}`));

/** Numbers in [0, 1) that depend only on `name`. */
function random(name) {
  let drawn = 0;
  const next = () => parseInt(sha256(`${name} ${drawn++}`).slice(0, 12), 16) / 2 ** 48;
  next.below = (n) => Math.floor(next() * n);
  next.one = (items) => items[next.below(items.length)];
  next.shuffled = (items) => items.map((item) => [next(), item]).sort((a, b) => a[0] - b[0]).map(([, item]) => item);
  next.some = (count, items) => next.shuffled(items).slice(0, count);
  return next;
}

/** The command line: the given numbers, which may each be overridden, and a few words. `--small` swaps in other defaults. */
function options(numbers, small = {}) {
  const defaults = { seed: 1, validators: 25, scale: 1, 'epoch-ms': 12000, port: 21000, ...numbers };
  const typed = (type, names) => names.map((name) => [name, { type }]);
  const { values } = parseArgs({ options: Object.fromEntries([
    ...typed('string', ['bin', 'liar-bin', 'plans', 'only', 'scene', 'logs', ...Object.keys(defaults)]), ...typed('boolean', ['small', 'keep', 'waves', 'gateways']),
  ]) });
  need(values.bin ?? process.env.TIDEMARK, 'name the tidemark binary with --bin or TIDEMARK');
  const bin = path.resolve(values.bin ?? process.env.TIDEMARK);
  for (const name in defaults) values[name] = Number(values[name] ?? (values.small ? small[name] : undefined) ?? defaults[name]);
  return { ...values, bin, 'liar-bin': path.resolve(values['liar-bin'] ?? `${bin}-liar`) };
}

// Nothing that we start outlives us.
const children = new Set();
function adopt(child) {
  children.add(child.once('exit', () => children.delete(child)));
  return child;
}
process.on('exit', () => children.forEach((child) => child.kill(child.hasChildren ? 'SIGTERM' : 'SIGKILL')));
for (const signal of ['SIGINT', 'SIGTERM', 'SIGHUP']) process.on(signal, () => process.exit(2));

/** Refuses to begin on a port that something else is listening on. */
async function needFree(port) {
  const server = tcp.createServer().listen(port, '127.0.0.1');
  await once(server, 'listening');
  await once(server.close(), 'close');
}

/** The relays tell callers apart by their addresses, since a validator calls from new ports when a path seems dead. */
const relayedHost = (i) => `127.0.1.${i + 1}`;

class Mesh {
  #running = new Map();
  #relays = [];
  /** For each validator, the pair of gateways that share its address. */
  #gateways = new Map();
  #hidden = false;
  #watch;
  /** For each server that reaches the anchor log through a gate of ours: whether it is shut, and the connections in it. */
  #gates = new Map();
  events = [];
  /** The validators that run as `tidemark-liar`, and their plans, of which they follow the first. */
  liars = [];
  plans = [];
  /** The servers that ought to be running, faults aside. */
  servers = [];
  /** More flags for each server's next start. */
  flags = {};

  /** Lays out a network whose genesis has `keys` submitters and `projects` open projects after the load's own. */
  static async create(opts, { keys, projects, newcomers = 0, relays, gates, leadMs, limits, registrar }) {
    const mesh = Object.assign(new Mesh(), { opts, founders: range(opts.validators), all: range(opts.validators + newcomers) });
    mesh.newcomers = without(mesh.all, mesh.founders);
    await Promise.all(range(4 * mesh.all.length + 8).map((i) => needFree(opts.port + i)));
    mesh.dir = fs.mkdtempSync(path.join(os.tmpdir(), `outsider-${opts.scene ?? 'run'}-`));
    await mesh.tidemark(['layout', 'mesh', '--hosts', mesh.founders.map(() => '127.0.0.1').join(), '--anchor', '127.0.0.1',
      '--listen', '127.0.0.1', ...['scale', 'seed', 'epoch-ms', 'port'].flatMap((name) => [`--${name}`, opts[name]])]);

    mesh.genesisFile = mesh.file('genesis.json');
    const genesis = JSON.parse(fs.readFileSync(mesh.genesisFile));
    mesh.first = { submitter: genesis.submitters.length, project: genesis.projects };
    mesh.secrets = range(keys).map((i) => keyOf(opts.seed, i));
    genesis.submitters.push(...mesh.secrets.map(publicHex));
    genesis.projects += projects;
    Object.assign(genesis.limits, limits);
    genesis.registrar = registrar ?? genesis.registrar;
    genesis.start_ms = Date.now() + leadMs;
    fs.writeFileSync(mesh.genesisFile, JSON.stringify(genesis));
    mesh.net = new Network(genesis);

    for (const server of [...mesh.newcomers, ...OBSERVERS]) fs.mkdirSync(mesh.folder(server));
    await Promise.all(mesh.newcomers.map((i) => mesh.tidemark(['keygen', 'validator.key'], i)));
    mesh.keys = mesh.all.map((i) => publicHex(mesh.secret(i)));
    mesh.#watchMachine();
    mesh.seeds = mesh.all.map((i) => mesh.#seed(i));
    if (relays) mesh.#startRelays();
    if (gates) await Promise.all([...mesh.all, 'observer'].map((server) => mesh.#openGate(server)));
    await Promise.all(mesh.founders.map((i) => mesh.configure(i, mesh.founders)));
    return mesh;
  }

  /** Notes each second how busy the machine is, and how late we ourselves are. That excuses nothing, but it may explain. */
  #watchMachine() {
    let last = Date.now();
    this.#watch = setInterval(() => {
      this.note('machine', { load: os.loadavg()[0] / os.cpus().length, late: Date.now() - last - 1000 });
      last = Date.now();
    }, 1000);
  }

  note(type, fields) {
    this.events.push({ type, at: Date.now(), ...fields });
  }

  say(text, time = Date.now()) {
    console.log(`epoch ${((time - this.net.time(0)) / this.net.genesis.epoch_ms).toFixed(3)}: ${text}`);
  }

  /** Runs a command in a server's folder, as its operator would. */
  tidemark(args, server, program = this.opts.bin) {
    const env = { ...process.env, TIDEMARK_MESH: this.file('mesh.json') };
    const running = run(program, args.map(String), { cwd: server === undefined ? this.dir : this.folder(server), env });
    adopt(running.child);
    return running;
  }

  /** Signs with one of our keys, by default the submitter's first. The record needs to know which `key` it was. */
  sign(claim, secret = this.secrets[claim.submitter - this.first.submitter]) {
    return Object.defineProperty(this.net.sign(claim, secret), 'key', { value: publicHex(secret) });
  }

  signBundle(claims) {
    const secret = this.secrets[claims[0].submitter - this.first.submitter];
    const key = { value: publicHex(secret) };
    return this.net.signBundle(claims, secret).map((submission) => Object.defineProperty(submission, 'key', key));
  }

  /** The committee of an epoch, as far as we have followed the handovers. */
  committee = (epoch) => this.net.eraOf(epoch).keys.map((key) => this.keys.indexOf(key));
  file = (...names) => path.join(this.dir, 'mesh', ...names);
  name = (server) => (typeof server === 'number' ? `validator-${server}` : server);
  folder = (server) => this.file(this.name(server));
  #seed = (i) => fs.readFileSync(path.join(this.folder(i), 'validator.key'), 'utf8').match(/[0-9a-f]{64}/)[0];
  secret = (i) => secretKey(this.#seed(i));
  isRunning = (server) => this.#running.has(server);
  /** The size of the program that a server is running. */
  programSize = (server) => fs.statSync(`/proc/${this.#running.get(server)?.pid}/exe`, { throwIfNoEntry: false })?.size;
  disk = (server, name = 'data') => path.join(this.folder(server), name);

  // A mesh takes `4 * validators + 8` ports. A relay's front is the UDP twin of an API's port, and a gate the TCP twin of a peer port.
  #slot = (server) => (typeof server === 'number' ? server + 1 : { anchor: 0, observer: this.all.length + 1, latecomer: this.all.length + 1.5 }[server]);
  apiPort = (server) => this.opts.port + (this.#hidden ? 2 * this.all.length + 4 : 0) + 2 * this.#slot(server);
  peerAddress = (i) => `127.0.0.1:${this.#relays.length ? this.#frontPort(i) : this.#peerPort(i)}`;
  #peerPort = (server) => this.opts.port + 2 * this.#slot(server) - 1;
  #peerHost = (i) => (this.#relays.length ? relayedHost(i) : '127.0.0.1');
  #frontPort = (i) => this.#peerPort(i) + 1;
  #logUrl = (server) => `http://127.0.0.1:${this.#gates.has(server) ? this.#peerPort(server) : this.opts.port}`;
  #directory = (server) => (this.#gates.has(server) ? 'mesh.json' : '../mesh.json');

  /** Writes a validator's settings as docs/operators.md says, and runs `init`. Behind gates, only newcomers have a directory. */
  configure(i, peers) {
    fs.writeFileSync(path.join(this.folder(i), 'validator.toml'), [
      'genesis = "../genesis.json"',
      ...(this.#gates.size && !this.newcomers.includes(i) ? [] : [`directory = "${this.#directory(i)}"`]),
      `newcomer = ${this.newcomers.includes(i)}`,
      `peer_listen = "${this.#peerHost(i)}:${this.#peerPort(i)}"`,
      `api_listen = "127.0.0.1:${this.apiPort(i)}"`,
      `anchor = "${this.#logUrl(i)}"`,
      '[peers]',
      ...without(peers, [i]).map((peer) => `${this.name(peer)} = "${this.peerAddress(peer)}"`),
    ].join('\n'));
    return this.tidemark(['init'], i);
  }

  /** Carries one server's connections to the anchor log, so that we can cut it off from the log alone. */
  #openGate(server) {
    const gate = { shut: false, sockets: new Set() };
    this.#gates.set(server, gate);
    const directory = { ...JSON.parse(fs.readFileSync(this.file('mesh.json'))), genesis: '../genesis.json', anchor: this.#logUrl(server) };
    fs.writeFileSync(path.join(this.folder(server), 'mesh.json'), JSON.stringify(directory));
    return once(tcp.createServer({ noDelay: true }, (near) => {
      if (gate.shut) return near.destroy();
      const far = tcp.connect({ host: '127.0.0.1', port: this.opts.port, noDelay: true });
      gate.sockets.add(near);
      for (const socket of [near, far]) socket.on('error', () => {}).on('close', () => [near.destroy(), far.destroy(), gate.sockets.delete(near)]);
      return near.pipe(far).pipe(near);
    }).listen(this.#peerPort(server), '127.0.0.1'), 'listening');
  }

  #startRelays() {
    const count = Math.ceil(this.all.length / 4);
    const homes = this.all.map((i) => ({ host: relayedHost(i), port: this.#peerPort(i) }));
    const fronts = this.all.map((callee) => ({ callee, port: this.#frontPort(callee) }));
    this.#relays = range(count).map((k) => adopt(fork(path.join(__dirname, 'relay.js'),
      [JSON.stringify({ homes, fronts: fronts.filter((_, i) => i % count === k) })])).once('exit', () => need(false, 'a relay died')));
  }

  #tellRelays = (rules) => Promise.all(this.#relays.map((relay) => relay.send(rules) && once(relay, 'message')));

  #spawn(name, bin, args, cwd) {
    const log = fs.openSync(path.join(this.dir, `${name}.log`), 'a');
    const child = adopt(spawn(bin, args.map(String), { cwd, stdio: ['ignore', log, log] }));
    fs.closeSync(log);
    return child;
  }

  /** Plays the project's own workload for epochs 0 up to `epochs`, and gives its exit status. */
  async load(epochs) {
    const workload = this.opts.waves ? ['wave'] : ['quarry', '--singles'];
    const [status] = await once(this.#spawn('load', this.opts.bin, ['load', '--mesh', 'mesh/mesh.json', '--workload', ...workload,
      '--scale', this.opts.scale, '--seed', this.opts.seed, '--first-epoch', 0, '--epochs', epochs, '--out', 'load'], this.dir), 'exit');
    return status;
  }

  /** The largest resident size among these servers, in MB. */
  async largestRss(servers) {
    const status = (server) => fs.promises.readFile(`/proc/${this.#running.get(server)?.pid}/status`, 'utf8').catch(() => '');
    const sizes = (await Promise.all(servers.map(status))).map((text) => text.match(/VmRSS:\s*(\d+)/)?.[1] ?? 0);
    return Math.round(Math.max(...sizes) / 1024);
  }

  /** Does one of the actions below, and notes when it was begun and when done. */
  async act(action, servers = [], ...more) {
    const begun = Date.now();
    const everything = servers.length > 1 && !without(this.servers, servers).length;
    await this[action](servers, ...more);
    this.note('fault', { action, servers: [...servers], begun });
    this.say(`${action} ${everything ? 'everything' : JSON.stringify(servers)}`, begun);
  }

  #command(server) {
    const { bin, 'liar-bin': liar, seed } = this.opts;
    const api = `${this.#hasGateway(server) ? BEHIND_GATEWAY : '127.0.0.1'}:${this.apiPort(server)}`;
    const flags = this.flags[server] ?? [];
    if (server === 'anchor') return [bin, ['anchor', '--listen', api, ...flags]];
    if (OBSERVERS.includes(server)) return [bin, ['observer', '--mesh', this.#directory(server), '--data-dir', 'data', '--api-listen', api, ...flags]];
    if (!this.liars.includes(server)) return [bin, ['validator', '--api-listen', api, ...flags]];
    const accomplices = this.liars.map((i) => this.keys[i]);
    return [liar, ['--config', 'validator.toml', '--seed', seed, '--accomplices', accomplices.join(), '--plan', this.plans[0]]];
  }

  #hasGateway = (server) => this.opts.gateways && !this.#hidden && Number.isInteger(server) && !this.liars.includes(server);

  /** A gateway outlives all that befalls its validator, so it has every chance to say something stale. */
  #startGateway(server, twin) {
    const [name, port] = [`gateway-${server}-${twin}`, this.apiPort(server)];
    const config = path.join(this.dir, `${name}.toml`);
    fs.writeFileSync(config, `validator = "http://${BEHIND_GATEWAY}:${port}"\nlisten = "127.0.0.1:${port}"\n`);
    const child = this.#spawn(name, this.opts.latest ?? this.opts.bin, ['gateway', '--config', config], this.dir);
    return child.once('exit', (status, signal) => this.note('died', { server: name, status, signal }));
  }

  /** Kills these twins of each validator's gateways, and starts them again after `downMs`. */
  async crashGateways(servers, twins, downMs) {
    const victims = servers.filter((server) => this.#gateways.has(server)).flatMap((server) => twins.map((twin) => [server, twin]));
    await Promise.all(victims.map(([server, twin]) => {
      const child = this.#gateways.get(server)[twin];
      return child.removeAllListeners('exit').kill('SIGKILL') && once(child, 'exit');
    }));
    this.note('gateways killed', { count: victims.length });
    await sleep(downMs);
    for (const [server, twin] of victims) this.#gateways.get(server)[twin] = this.#startGateway(server, twin);
  }

  /**
   * Until `isOver`, kills one gateway of a third of the validators, once in each epoch. Every other time it is at the cutoff.
   * The audit makes no allowance for that, since each has a twin.
   */
  async harassGateways(isOver) {
    const [draw, { epoch_ms: epochMs }] = [random(`${this.opts.seed} gateways`), this.net.genesis];
    for (let epoch = 1; this.opts.gateways; epoch++) {
      const time = this.net.time(epoch) + (epoch % 2 ? 300 * draw() - 200 : 0.6 * epochMs * draw());
      while (Date.now() < time && !isOver()) await sleep(10);
      if (isOver()) return;
      const guarded = [...this.#gateways.keys()];
      await this.crashGateways(draw.some(Math.ceil(guarded.length / 3), guarded), [draw.below(2)], 0.2 * epochMs * draw());
    }
  }

  start(servers) {
    this.servers = [...new Set([...this.servers, ...servers])];
    for (const server of servers) if (this.#hasGateway(server) && !this.#gateways.has(server)) this.#gateways.set(server, range(2).map((twin) => this.#startGateway(server, twin)));
    for (const server of servers) {
      const child = this.#spawn(this.name(server), ...this.#command(server), this.folder(server));
      this.#running.set(server, child.once('exit', (status, signal) => {
        if (this.#running.delete(server)) this.note('died', { server, status, signal });
      }));
    }
  }

  kill(servers) {
    return Promise.all(servers.map((server) => {
      const child = this.#running.get(server);
      return this.#running.delete(server) && child.kill('SIGKILL') && once(child, 'exit');
    }));
  }

  terminate(servers) {
    return Promise.all(servers.map((server) => {
      const child = this.#running.get(server);
      return this.#running.delete(server) && child.kill('SIGTERM') && once(child, 'exit');
    }));
  }

  /** Ends validators that have left the committee, for good. */
  async retire(servers) {
    await this.act('kill', servers);
    this.servers = without(this.servers, servers);
  }

  pause(servers) {
    for (const server of servers) this.#running.get(server)?.kill('SIGSTOP');
  }

  resume(servers) {
    for (const server of servers) this.#running.get(server)?.kill('SIGCONT');
  }

  reload(servers) {
    for (const server of servers) this.#running.get(server)?.kill('SIGHUP');
  }

  /** Copies the data folders, and apart from them the validators' key folders. The servers must be killed or paused. */
  backUp(servers) {
    for (const server of servers) {
      fs.rmSync(this.#backup(server), { recursive: true, force: true });
      fs.cpSync(this.folder(server), this.#backup(server), { recursive: true });
    }
  }

  #backup = (server) => path.join(this.dir, 'backups', this.name(server));
  #keyFiles = (folder) => fs.readdirSync(folder).filter((name) => name !== 'data');

  wipe(servers) {
    return Promise.all(servers.map((server) => fs.promises.rm(this.disk(server), { recursive: true, force: true })));
  }

  /** Takes from stopped validators' key folders their copies of the batches that are not anchored. */
  loseCopies(servers) {
    const copies = (folder) => fs.readdirSync(folder).filter((name) => name.endsWith('.batches')).map((name) => path.join(folder, name));
    for (const file of servers.flatMap((server) => copies(this.folder(server)))) fs.rmSync(file);
  }

  async rollBack(servers) {
    await this.wipe(servers);
    for (const server of servers) fs.cpSync(path.join(this.#backup(server), 'data'), this.disk(server), { recursive: true });
  }

  /** Deletes the spare handovers that the stopped anchor log keeps beside its genesis. */
  wipeSpares() {
    const spares = [this.file(), this.folder('anchor')]
      .flatMap((folder) => fs.readdirSync(folder).filter((name) => name.endsWith('.handovers')).map((name) => path.join(folder, name)));
    need(spares.length, 'the log has kept no spare handovers');
    for (const folder of spares) fs.rmSync(folder, { recursive: true });
  }

  /** Gives the anchor log its operator's word, for this roll call. */
  vouch = (rollCall) => run(this.opts.bin, ['vouch', rollCall, '--data-dir', this.disk('anchor')]);

  /** Takes stopped servers' very data folders away, as if their volumes were not mounted. */
  mislayDisks(servers) {
    for (const server of servers) fs.renameSync(this.disk(server), `${this.folder(server)}.mislaid`);
  }

  /** Puts those back. */
  async findDisks(servers) {
    await this.wipe(servers);
    for (const server of servers) fs.renameSync(`${this.folder(server)}.mislaid`, this.disk(server));
  }

  /** Restores key folders as the guide says, by copying the backup over what is there. */
  copyKeysOver(servers) {
    for (const server of servers) {
      for (const name of this.#keyFiles(this.#backup(server))) fs.cpSync(path.join(this.#backup(server), name), path.join(this.folder(server), name));
    }
  }

  /** Restores key folders that were lost. */
  rollBackKeys(servers) {
    for (const server of servers) for (const name of this.#keyFiles(this.folder(server))) fs.rmSync(path.join(this.folder(server), name));
    this.copyKeysOver(servers);
  }

  /** Restores snapshots of whole machines. */
  async rollBackMachines(servers) {
    this.rollBackKeys(servers);
    await this.rollBack(servers);
  }

  /** Flips a byte a third of the way into each file of the data folder whose name matches. */
  damage(servers, pattern = /./) {
    for (const server of servers) {
      for (const name of fs.readdirSync(this.disk(server), { recursive: true }).filter((file) => pattern.test(file))) {
        const file = path.join(this.disk(server), name);
        const bytes = fs.statSync(file).isFile() ? fs.readFileSync(file) : [];
        if (bytes.length < 1000) continue;
        bytes[Math.floor(bytes.findLastIndex(Boolean) / 3)] ^= 255;
        fs.writeFileSync(file, bytes);
      }
    }
  }

  /**
   * Leaves part of a write after the synced end of each stopped validator's write-ahead log, as a power cut may.
   * The bytes are a piece of the log itself, so that they look as much like a record as they can.
   */
  tear(servers, draw) {
    for (const server of servers) {
      const end = Number(fs.readFileSync(this.disk(server, 'data/journal.end')).readBigUInt64LE(12));
      const name = fs.readdirSync(this.disk(server, 'data/journal')).filter((file) => parseInt(file, 10) <= end).sort().at(-1);
      const file = fs.openSync(this.disk(server, `data/journal/${name}`), 'r+');
      const piece = Buffer.alloc(1 + draw.below(4096));
      fs.writeSync(file, piece, 0, fs.readSync(file, piece, 0, piece.length, 0), end - parseInt(name, 10));
      fs.closeSync(file);
    }
  }

  cutFromLog(servers) {
    for (const gate of servers.map((server) => this.#gates.get(server))) {
      gate.shut = true;
      for (const socket of gate.sockets) socket.destroy();
    }
  }

  joinToLog(servers) {
    for (const server of servers) this.#gates.get(server).shut = false;
  }

  /** Only validators that share a side reach each other, except that the packets of those who are `heard` still arrive. */
  partition = (sides, heard = []) => this.#tellRelays({ sides, heard });
  heal = () => this.#tellRelays({ sides: null });
  /** Of all packets, 3% are lost, 3% repeated and 3% overtaken. */
  roughen = () => this.#tellRelays({ roughness: 0.03 });
  /** Each link carries 20 kB a second. */
  narrow = () => this.#tellRelays({ bytesPerMs: 20 });
  smooth = () => this.#tellRelays({ roughness: 0 });

  /** From their next start, servers listen where only we know, so that none can fetch from another over HTTP. */
  hide() {
    this.#hidden = true;
  }

  /** The record of the run, less its batches. */
  record(more) {
    const { keys, seeds, liars, events } = this;
    return { genesis: this.net.genesis, keys, seeds, liars, firstOwn: this.first.submitter, events, ...more };
  }

  /** Stops every server and frees its disk. The logs and the record stay. */
  async stop() {
    clearInterval(this.#watch);
    await this.kill([...this.#running.keys()]);
    await this.wipe([...this.all, 'anchor', ...OBSERVERS]);
    fs.rmSync(path.join(this.dir, 'backups'), { recursive: true, force: true });
    for (const child of [...this.#relays, ...this.#gateways.values()].flat()) child.removeAllListeners('exit').kill('SIGKILL');
  }
}

module.exports = { Mesh, OBSERVERS, adopt, keyOf, options, random, range, without };
