// Runs a mesh under load through a schedule of faults and amendments, and checks what our clients saw. See README.md.
'use strict';
const { check, report, save, verdict } = require('./check');
const { Reader, Submitter, poll, sleep, until } = require('./client');
const { doctor } = require('./doctor');
const { claimId, decodeBatch, need } = require('./formats');
const { Mesh, OBSERVERS, options, random, range, without } = require('./mesh');
const { Operators } = require('./operators');
const { BUNDLE, Traffic, VOTERS } = require('./traffic');

const EPOCHS = 32;
/** The liars change their plan each time that everything is killed. The last has only attacks that do not get them muted. */
const PLANS = ['mix', 'worst', 'turns',
  'ShowFew,LastMoment,ForkLane,ForkDigest,SplitVotes,Lure,Phantom,Frame,Replay,FalseClock,FalsePositions,CloseEarly,Trespass'];

/** Who does what. In each committee, the liars and those who have lost their disks together come to exactly f. */
function cast({ opts, founders, newcomers, net }) {
  const draw = random(`${opts.seed} cast`);
  const [{ f }] = net.eras;
  const [half, order] = [Math.ceil(f / 2), draw.shuffled(founders)];
  const [liars, honest] = [order.slice(0, f), order.slice(f)];
  const leavers = [[...liars.slice(0, half), honest.pop()], [liars.at(-1), honest.pop(), honest.pop()]];
  const second = [...without(founders, leavers[0]), ...newcomers];
  const rolledBack = honest.slice(0, Math.floor(half / 2));
  return {
    liars: liars.slice(0, opts.liars),
    plans: opts.plans?.split('/') ?? draw.shuffled(PLANS),
    committees: [founders, second, without(second, leavers[1])],
    leavers,
    crashed: [...rolledBack, ...draw.some(f - rolledBack.length, without(founders, [...liars, ...rolledBack]))],
    rolledBack,
    wiped: honest.slice(rolledBack.length, half),
    wipedLater: [newcomers[0], ...draw.some(half - 1, honest)],
  };
}

/** The faults and the amendments. Times are in epochs; the seed picks the victims and the exact moments. */
async function harm(mesh, roles, { reader, client, traffic, operators, start }) {
  const { net, all } = mesh;
  const { committees, leavers, crashed, rolledBack, wiped, wipedLater } = roles;
  const draw = random(`${mesh.opts.seed} faults`);
  const members = () => mesh.committee(net.epochAt(Date.now()));
  const f = () => net.eraOf(net.epochAt(Date.now())).f;
  const registry = () => mesh.events.findLast(({ source, via }) => source === 'anchor' && via === 'stream').batch.header.schedule.open.at(-1).editions.registry;
  const waitFor = async (what, condition) => need(await poll(condition, net.time(EPOCHS - 1)), `${what} never came`);

  function strike(time) {
    need(time < net.time(EPOCHS - 1), 'the schedule fell too far behind');
    traffic.volley(time);
    return until(time);
  }
  const at = (epoch) => until(net.time(epoch + 0.08 * draw()));
  const during = (epoch) => strike(net.time(epoch + 0.08 * draw()));
  const nearCutoff = (epoch) => strike(net.time(epoch) + 20 + 380 * draw());
  const split = (side) => mesh.act('partition', [side, without(all, side)]);

  /** Ends a fault. The next one waits until the mesh has resumed or is overdue, or it could hide a slow resumption. */
  async function repair(...actions) {
    for (const [action, servers = []] of actions) await mesh.act(action, servers);
    const now = Date.now();
    await poll(() => reader.next.anchor >= net.epochAt(now) && client.lastServed > now, now + 2.05 * net.genesis.epoch_ms);
  }

  /** Gives a function that says whether they have all recovered. */
  async function takeDisks(empty, old = []) {
    const [servers, ready] = [[...empty, ...old], new Set()];
    await mesh.act('kill', servers);
    await mesh.act('wipe', empty);
    if (old.length) await mesh.act('rollBack', old);
    await mesh.act('start', servers);
    servers.forEach(async (server) => {
      if (await poll(() => reader.isReady(server), net.time(EPOCHS + 1))) mesh.note('ready', { servers: [server] });
      ready.add(server);
    });
    return () => ready.size === servers.length;
  }

  // The anchor log comes back first and alone, so that validators cannot hide a loss by refilling it.
  async function killEverything(epoch) {
    await nearCutoff(epoch);
    await mesh.act('kill', mesh.servers);
    await mesh.act('start', ['anchor']);
    await reader.readBack('anchor', 'restart');
    await at(epoch + 0.1);
    mesh.plans.push(mesh.plans.shift());
    await repair(['start', without(mesh.servers, ['anchor'])]);
  }

  async function handover(number) {
    await waitFor(`handover ${number}`, () => net.eras[number]);
    return net.eras[number];
  }

  async function retire({ number, from }) {
    await waitFor(`the first batch of era ${number}`, () => reader.next.anchor > from);
    await mesh.retire(leavers[number - 1]);
  }

  // Era 0, with f liars.
  await at(0.3);
  operators.amendRegistry(1);
  await nearCutoff(1);
  await mesh.act('kill', crashed);
  await mesh.backUp(rolledBack);
  await at(1.5);
  await repair(['start', crashed]);
  await Promise.all(mesh.newcomers.map((i) => mesh.configure(i, without(mesh.founders, leavers[0]))));
  await start(mesh.newcomers);
  const ceremonies = operators.holdCeremony(1, committees[1]).then(() => operators.holdCeremony(2, committees[2]));

  const paused = draw.some(f(), members());
  await during(2.6);
  await mesh.act('pause', paused);
  await nearCutoff(3);
  await mesh.act('kill', ['anchor']);
  await at(3.4);
  await repair(['resume', paused], ['start', ['anchor']]);
  await killEverything(4);

  await at(5.1);
  await mesh.act('roughen', []);
  await Promise.all([ceremonies, operators.forge(registry())]);
  const submitFirst = await operators.prepare(1, committees[0], committees[1]);
  await at(6.4);
  submitFirst();
  await nearCutoff(Math.max(7, net.epochAt(Date.now()) + 1));
  await split(draw.some(Math.floor(members().length / 2), members()));
  await sleep(0.6 * net.genesis.epoch_ms);
  await repair(['smooth'], ['heal']);
  const first = await handover(1);
  operators.amendRegistry(2);
  await killEverything(first.from);
  await retire(first);

  // Era 1, which ends while disks are recovering, in the middle of a long outage.
  await operators.forge(registry());
  const submitSecond = await operators.prepare(2, committees[1], committees[2]);
  await during(first.from + 2.2);
  const recovered = await takeDisks(wiped, rolledBack);
  await at(first.from + 2.4);
  await takeDisks(['anchor', 'observer']);
  await at(first.from + 2.6);
  // `amend submit` refuses while a validator is recovering. Waiting for it would spare the mesh the handover that we are after.
  submitSecond('--allow-benching');
  const second = await handover(2);

  const lost = draw.some(f() + 1 + draw.below(f() / 2), committees[2]);
  const [dead, frozen] = [lost.filter((_, i) => i % 2 === 0), lost.filter((_, i) => i % 2)];
  await during(second.announced + 1.4);
  await mesh.act('pause', frozen);
  await mesh.act('kill', dead);
  mesh.note('long outage');
  await at(second.announced + 8.5);
  await repair(['resume', frozen], ['start', dead]);
  await retire(second);

  // Era 2, which is smaller.
  await killEverything(second.announced + 10);
  await waitFor('the recovery of the first disks', recovered);
  const base = Math.max(second.announced + 11, net.epochAt(Date.now()));
  await during(base + 0.4);
  await takeDisks(wipedLater);
  await nearCutoff(base + 2);
  await split(draw.some(Math.floor(members().length / 2), members()));
  await at(base + 3.3);
  await repair(['heal']);
  await during(base + 4.5);
  await split(draw.some(f(), members()));
  await at(base + 5.4);
  await repair(['heal']);
  await start(['latecomer']);
}

/** While the faults go on, asks any server what became of our submissions, and about a batch that is anchored. */
async function enquire(mesh, reader, client) {
  const { net, opts } = mesh;
  const draw = random(`${opts.seed} enquiries`);
  const anyone = () => draw.one([...without(mesh.servers, ['anchor']), 'observer']);
  for (let tick = 1; tick < 40 * EPOCHS; tick++) {
    await until(net.time(tick / 40));
    if (client.claims.length) reader.askFate(anyone(), draw.one(client.claims));
    reader.probe(draw.one(mesh.servers), client);
    const fresh = client.claims.slice(-16).filter(({ epoch }) => epoch === Math.floor(tick / 40));
    if (tick % 8 === 7 && fresh.length) reader.awaitOutcomes(anyone(), fresh);
    if (tick % 4 === 3 && fresh.length) reader.awaitStatement(mesh.all[(tick >> 2) % mesh.all.length], fresh[0].epoch, fresh);
  }
}

/** Reads everything back from the running mesh, and again from servers restarted where they can reach nobody. */
async function readEverything(mesh, reader, client, operators) {
  const { net, opts } = mesh;
  const draw = random(`${opts.seed} reads`);
  const servers = without(mesh.servers, mesh.liars);
  const keepers = without(servers, ['anchor']);
  const last = Math.max(EPOCHS - 1, client.lastDeadline);
  await poll(async () => servers.every((server) => reader.next[server] > last)
    && (await Promise.all(servers.map(reader.isComplete))).every(Boolean), net.time(last + 3));

  const next = reader.next.anchor;
  await Promise.all(mesh.servers.map((server) => reader.readBack(server, 'end', next)));
  await reader.readEntries(keepers, next);
  const { editions } = decodeBatch(reader.binaries.at(-1)).batch.header.schedule.open.at(-1);
  const orders = operators.rounds.flatMap(({ added, replaced, revoked }) => [added[0].submitter, replaced[0].submitter, revoked[0]]);
  const projects = operators.rounds.flatMap(({ club, retired }) => [club, retired]);
  await Promise.all(servers.map(async (server) => {
    for (const epoch of range(next)) await reader.askResult(server, epoch, draw.below(net.genesis.projects));
    for (const _ of range(server === 'anchor' ? 0 : 40)) await reader.askFate(server, draw.one(client.claims));
    await reader.askAbout(server, 'handovers');
    if (editions.registry.number) await reader.askAbout(server, 'amendments', `${editions.registry.hash}?after=0`);
    for (const submitter of orders) await reader.askAbout(server, 'submitters', submitter);
    for (const project of projects) await reader.askAbout(server, 'projects', project);
  }));

  // The observers must answer as validators do. We ask about settled claims, whose answers can no longer change.
  const settled = client.claims.filter(({ epoch }) => epoch + net.genesis.limits.late_window < next);
  const compare = (path, body) => reader.compare([...draw.some(2, without(keepers, OBSERVERS)), ...without(keepers, mesh.all)], `/v1/${path}`, body);
  await Promise.all(range(next).map(async (epoch) => {
    const claims = settled.filter((claim) => claim.epoch === epoch);
    await compare(`batches/${epoch}`);
    await compare(`batches/${epoch}/results/${draw.below(net.genesis.projects)}`);
    await compare(`batches/${epoch}/entries?offset=${draw.below(100000 * opts.scale)}&limit=500`);
    for (const _ of range(claims.length && 10)) await compare(`submissions/${claimId(draw.one(claims))}`);
    if (claims.length) await compare('outcomes', JSON.stringify({ claims: range(16).map(() => draw.one(claims)), wait_for: epoch }));
  }));
  for (const path of ['genesis', 'registry', 'handovers', 'handovers?after=1', 'projects/club-1', 'projects/nobody', 'batches/999999',
    `amendments/${editions.registry.hash}`, ...orders.map((submitter) => `submitters/${submitter}`)]) await compare(path);

  await mesh.act('kill', mesh.servers);
  await mesh.act('partition', []);
  mesh.hide();
  await mesh.act('start', servers);
  await Promise.all(servers.map((server) => reader.readBack(server, 'restart', next)));
}

async function main() {
  const opts = options({ groups: 100, liars: 100 }, { validators: 7, scale: 0.003, groups: 10, 'epoch-ms': 5000 });
  need(opts.validators >= 7, 'the schedule needs 7 validators or more');
  const mesh = await Mesh.create(opts, {
    keys: VOTERS + Operators.KEYS,
    projects: Traffic.projects(opts) + Operators.PROJECTS + (opts.waves ? BUNDLE : 0),
    newcomers: Math.ceil(Math.floor((opts.validators - 1) / 3) / 2) + 1,
    relays: true,
    leadMs: 7000,
  });
  const { net } = mesh;
  const roles = cast(mesh);
  const [reader, client] = [new Reader(mesh), new Submitter(mesh, 'voter')];
  const traffic = new Traffic(mesh, client, net.time(EPOCHS - 0.1));
  const operators = new Operators(mesh, { firstKey: VOTERS, firstProject: Traffic.projects(opts) });
  Object.assign(mesh, { liars: roles.liars, plans: roles.plans });
  console.log(`seed ${opts.seed}; liars ${mesh.liars} play ${roles.plans.join(', then ')}; logs and the record go to ${mesh.dir}`);
  const overrun = setTimeout(() => need(false, 'the run overran'), net.time(EPOCHS + 6) + 30000 - Date.now());

  async function start(servers) {
    await mesh.act('start', servers);
    for (const server of servers) [reader.follow(server), reader.pollLatest(server)];
  }
  await start([...mesh.founders, 'anchor', 'observer']);
  const load = mesh.load(EPOCHS);
  range(EPOCHS).forEach(async (epoch) => {
    await until(net.time(epoch - 0.1));
    traffic.vote(epoch);
    if (opts.waves) traffic.wave(epoch);
    for (const round of operators.rounds) traffic.probe(epoch, round);
  });
  enquire(mesh, reader, client);
  const harassed = mesh.harassGateways(() => Date.now() > traffic.end);
  const stuck = until(net.time(EPOCHS)).then(() => need(false, 'the schedule was not finished'));
  await Promise.race([harm(mesh, roles, { reader, client, traffic, operators, start }), stuck]).catch((error) => {
    mesh.note('stuck', { why: error.message });
    console.log(error);
  });
  await until(traffic.end);
  mesh.note('traffic ends');
  await Promise.all([traffic.settled(), harassed]);
  await readEverything(mesh, reader, client, operators);
  await mesh.stop();
  clearTimeout(overrun);
  console.log(`the mesh has stopped, and tidemark load ended with status ${await Promise.race([load, sleep(1000, 'none yet')])}`);

  const record = mesh.record();
  save(mesh.dir, record, reader.binaries);
  record.batches = reader.binaries.map(decodeBatch);
  const findings = check(record);
  report(findings);
  console.log('now the doctor falsifies the record, which takes some minutes at full size');
  verdict(`faults, seed ${opts.seed}`, findings, doctor(record, findings));
  process.exit();
}

main();
