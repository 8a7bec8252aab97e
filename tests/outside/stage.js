// What every scene of disasters.js shares: a small mesh with steady traffic, a few verbs, and the reading back at the end.
'use strict';
const fs = require('node:fs');
const { Reader, Submitter, poll, sleep, until } = require('./client');
const { need } = require('./formats');
const { Mesh, random, range, without } = require('./mesh');
const { Operators } = require('./operators');
const { BUNDLE, Traffic, VOTERS } = require('./traffic');

class Stage {
  #followed = new Set();
  #asked = new Set();
  #over = false;
  #harassed;
  /** A scene sets this if it leaves more than f disks lost and no rescue, so that the mesh should stay stopped. */
  stopped = false;

  /** Starts a mesh, and sends it traffic until `finish`. */
  static async open(opts, { validators = 4, newcomers = 0, epochMs = opts['epoch-ms'], observer = false, liars = [], plans = [], keeps = {}, flags: more, spares = true, waves = opts.waves, gateways = opts.gateways, harass = true, limits, moreKeys = 0, registrar, scale = 0.001, bin = opts.bin }) {
    const settings = { ...opts, validators, 'epoch-ms': epochMs, scale, groups: 6, waves, gateways, bin, latest: opts.bin };
    const mesh = await Mesh.create(settings, {
      keys: VOTERS + Operators.KEYS + moreKeys, projects: Traffic.projects(settings) + Operators.PROJECTS + (waves ? BUNDLE : 0),
      newcomers, relays: true, gates: true, leadMs: 2500, limits, registrar,
    });
    const flags = Object.fromEntries(Object.entries(keeps).map(([server, epochs]) => [server, ['--keep-epochs', epochs]]));
    Object.assign(mesh, { liars, plans, flags: { ...flags, ...more } });
    const [reader, client] = [new Reader(mesh, { collect: true }), new Submitter(mesh, 'voter', { patienceMs: epochMs })];
    const stage = Object.assign(new Stage(), {
      mesh, reader, client, spares, net: mesh.net, founders: mesh.founders, newcomers: mesh.newcomers, f: mesh.net.eras[0].f,
      traffic: new Traffic(mesh, client, Infinity),
      operators: new Operators(mesh, { firstKey: VOTERS, firstProject: Traffic.projects(settings) }),
      draw: random(`${opts.seed} ${opts.scene}`),
    });
    await stage.start([...mesh.founders, 'anchor', ...(observer ? ['observer'] : [])]);
    stage.#play();
    if (harass) stage.#harassed = mesh.harassGateways(() => stage.traffic.end < Infinity);
    return stage;
  }

  /** Has these validators list the observer, from their next starts on. */
  listObserver(servers) {
    for (const i of servers) this.mesh.flags[i] = [...this.mesh.flags[i] ?? [], '--observers', `http://127.0.0.1:${this.mesh.apiPort('observer')}`];
  }

  async #play() {
    const { mesh, net, traffic, reader, client } = this;
    const [draw, pick] = ['enquiries', 'statements'].map((name) => random(`${mesh.opts.seed} ${name}`));
    for (let epoch = 0; traffic.end === Infinity; epoch++) {
      await until(net.time(epoch - 0.1));
      traffic.vote(epoch);
      traffic.trickle(epoch);
      if (mesh.opts.waves) traffic.wave(epoch);
      const claims = client.claims.filter((claim) => claim.epoch === epoch - 1).slice(0, 8);
      if (claims.length) reader.awaitOutcomes(draw.one(without(mesh.servers, ['anchor'])), claims);
      // Each waits for the epoch that is ending, and is asked about one that has ended.
      for (const server of mesh.all.filter(mesh.isRunning)) {
        for (const asked of [epoch - 1, epoch - 2 - pick.below(2)].filter((one) => one >= 0)) reader.awaitStatement(server, asked, client.claims.slice(-1 - pick.below(60)));
      }
      this.#fetchAmendments();
    }
  }

  /** The audit needs every amendment of the registry, and a scene may lose them all later. */
  async #fetchAmendments() {
    const { source, batch } = this.mesh.events.findLast((event) => event.via === 'stream' && Number.isInteger(event.source) && !this.mesh.liars.includes(event.source)) ?? {};
    const { number, hash } = batch?.header.schedule.open.at(-1).editions.registry ?? {};
    if (!number || this.#asked.has(hash)) return;
    const { status, json } = await this.reader.get(source, `/v1/amendments/${hash}?after=0`);
    if (status === 200 && this.#asked.add(hash)) this.mesh.note('amendments', { source, subject: hash, answer: json });
  }

  act = (...args) => this.mesh.act(...args);
  epoch = () => this.net.epochAt(Date.now());
  wait = (epochs) => sleep(epochs * this.net.genesis.epoch_ms);
  /** Says whether `condition` came to hold within so many epochs. */
  within = (epochs, condition) => poll(condition, Date.now() + epochs * this.net.genesis.epoch_ms);
  expect = async (what, epochs, condition) => need(await this.within(epochs, condition), `${what} did not come within ${epochs} epochs`);
  /** Notes what we `got`, beside what the docs led us to expect. If they differ, that is a violation of this `kind`. */
  observe = (kind, what, got, expected) => this.mesh.note('observed', { kind, what, got, expected });
  /** Cuts the links between these validators and the others. */
  split = (side, heard) => this.act('partition', [side, without(this.mesh.all, side)], heard);

  async start(servers) {
    await this.act('start', servers);
    if (!this.spares && servers.includes('anchor')) await this.#vouchIfAsked();
    for (const server of servers.filter((one) => !this.#followed.has(one))) {
      this.#followed.add(server);
      Promise.all([this.reader.follow(server), this.reader.pollLatest(server)]).then(() => this.#followed.delete(server));
    }
  }

  /** A log that has lost its spare handovers too waits for its operator, who here gives the word at once, even if it is false. */
  async #vouchIfAsked() {
    await this.expect('the log', 2, () => this.reader.isUp('anchor'));
    const { json } = await this.reader.get('anchor', '/v1/status');
    if (json.awaits_operator) await this.mesh.vouch(json.roll_call);
  }

  /** Waits for the next time that an epoch is `fraction` over, and sends a volley then. By default it is well clear of a cutoff. */
  async moment(fraction = 0.5 + 0.2 * this.draw()) {
    const time = this.net.time(Math.floor((Math.max(Date.now(), this.net.time(0)) + 400 - this.net.time(fraction)) / this.net.genesis.epoch_ms) + 1 + fraction);
    this.traffic.volley(time);
    await until(time);
  }

  nearCutoff = () => this.moment((10 + 250 * this.draw()) / this.net.genesis.epoch_ms);

  /** Waits until receipts and batches flow again, or for so many epochs. The audit, not the scene, judges how long it took. */
  async resumed(epochs = 6) {
    const now = Date.now();
    const flows = await this.within(epochs, () => this.reader.anchored.length >= this.net.epochAt(now) && this.client.lastServed > now);
    this.mesh.say(flows ? `the mesh is going after ${Date.now() - now} ms` : `the mesh is NOT going after ${epochs} epochs`);
    return flows;
  }

  /** Takes a backup of running servers, all at one instant, as a snapshot of their disks would. */
  async backUp(servers) {
    await this.act('pause', servers);
    await sleep(50);
    await this.act('backUp', servers);
    await this.act('resume', servers);
  }

  /** Kills servers and does `harm` to their disks. Notes when each of them says that it is ready again. */
  async lose(harm, servers, ...more) {
    await this.act('kill', servers);
    await this.act(harm, servers, ...more);
    if (!this.spares && servers.includes('anchor')) await this.act('wipeSpares');
    this.recovered = Promise.all(servers.map(async (server) => {
      await poll(async () => this.#over || this.reader.isReady(server), Infinity);
      if (!this.#over) this.mesh.note('ready', { servers: [server] });
    }));
  }

  recovery = (epochs = 8) => Promise.race([this.recovered, this.wait(epochs)]);

  /** Probes servers for stale answers until `work` is done. */
  async probing(servers, work, { everyMs = 100, epoch } = {}) {
    const timer = setInterval(() => servers.forEach((server) => this.reader.probe(server, this.client, epoch)), everyMs);
    try { await work(); } finally { clearInterval(timer); }
  }

  /** Stops the signers, and holds a rescue. */
  async rescue(signers, options) {
    await this.act('kill', signers);
    await this.operators.submitRescue(signers, await this.operators.signRescue(signers, options));
  }

  /** Starts any newcomers, holds the ceremony and collects the signatures. Gives the function that submits the change. */
  async prepareHandover(next) {
    const { mesh, operators } = this;
    const [number, present] = [this.net.eras.at(-1).number + 1, mesh.committee(Infinity)];
    await Promise.all(without(next, present).map((i) => mesh.configure(i, mesh.founders.filter((founder) => next.includes(founder)))));
    if (without(next, present).length) await this.start(without(next, present));
    if (`${present}` !== `${next}`) await operators.holdCeremony(number, next);
    return operators.prepare(number, present, next);
  }

  /** Submits a change of committee, and gives its era once a batch has announced it. */
  async announce(submit) {
    const known = this.net.eras.length;
    submit();
    await this.expect('the handover', 6, () => this.net.eras[known]);
    return this.net.eras[known];
  }

  /** Changes the committee as the guide says, up to the moment when those who leave may stop. */
  async handOver(next) {
    const era = await this.announce(await this.prepareHandover(next));
    await this.expect(`the first batch of era ${era.number}`, 6, () => this.reader.anchored.length > era.from);
    return era;
  }

  /** Gives `tidemark verify` a file, and notes its exit status beside those that would be right. */
  async verify(what, value, allowed, flags = []) {
    const file = this.mesh.file('to-verify.json');
    fs.writeFileSync(file, JSON.stringify(value));
    const { code = 0, stdout, stderr } = await this.mesh.tidemark(['verify', file, ...flags]).catch((error) => error);
    this.mesh.note('verdict', { what, allowed, status: code, text: (stdout + stderr).trim().replace(/\s+/g, ' ').slice(0, 200) });
  }

  /** Ends the traffic, reads everything back, and reads it again from servers restarted where they can reach nobody. */
  async finish() {
    const { mesh, reader, client, traffic, net, draw } = this;
    await this.wait(1);
    traffic.end = Date.now();
    mesh.note('traffic ends');
    await Promise.all([traffic.settled(), this.#harassed]);
    const servers = without(mesh.servers, mesh.liars).filter(mesh.isRunning);
    const [keepers, last] = [without(servers, ['anchor']), Math.max(net.epochAt(traffic.end), client.lastDeadline)];
    const hasAll = async (server) => (await reader.get(server, `/v1/batches/${last}?results=false`)).status === 200 && reader.isComplete(server);
    await this.within(this.stopped ? 0 : 8, async () => (await Promise.all(servers.map(hasAll))).every(Boolean));
    await this.#fetchAmendments();

    // Every batch that was ever anchored is owed by every server, unless the mesh has stopped with their disks lost.
    const next = reader.anchored.length;
    await Promise.all(servers.map((server) => reader.readBack(server, this.stopped ? 'stop' : 'end', next)));
    await reader.askAbout('anchor', 'rivals');
    if (!this.stopped) {
      await reader.readEntries(keepers, next);
      await Promise.all(servers.map(async (server) => {
        await reader.askAbout(server, 'handovers');
        for (const epoch of range(next)) await reader.askResult(server, epoch, draw.below(net.genesis.projects));
        for (const _ of range(server === 'anchor' ? 0 : 40)) await reader.askFate(server, draw.one(client.claims));
      }));
    }
    for (const server of servers) mesh.say(`${server} ends as ${(await reader.get(server, '/v1/status')).json?.state ?? 'it is'}`);

    this.#over = true;
    await mesh.act('kill', mesh.servers);
    await mesh.act('partition', []);
    mesh.hide();
    await mesh.act('start', servers);
    await Promise.all(servers.map((server) => reader.readBack(server, 'restart', next)));
    await mesh.stop();
  }
}

module.exports = { Stage };
