// Scenes in which the registrar is k of m keys. It changes the registry under load and faults, while too few of its keys keep trying to.
'use strict';
const fs = require('node:fs');
const { request, until } = require('./client');
const { need, publicHex, secretKey, sha256 } = require('./formats');
const { range, without } = require('./mesh');

/** The refusals that may come before a validator looks at an amendment's signatures. */
const OTHER_CODES = ['unreachable', 'silent', 'busy', 'recovering', 'no_quorum', 'stale', 'out_of_order', 'conflicting'];

function board(name, threshold, size) {
  const holders = range(size).map((i) => sha256(`registrar ${name} ${i}`)).map((seed) => ({ seed, secret: secretKey(seed) }));
  return { holders, threshold, registrar: { threshold, keys: holders.map(({ secret }) => publicHex(secret)).sort() } };
}
const [FIRST, SECOND, STRANGERS] = [board('first', 2, 3), board('second', 3, 5), board('strangers', 3, 3)];

/** Amendments that follow the registry's present edition and that nobody may take, each with the codes that api.md gives it. */
function forgeries({ mesh, net, draw }, { holders, threshold }, others) {
  const header = mesh.events.findLast(({ source, via }) => source === 'anchor' && via === 'stream')?.batch.header;
  const { number, hash } = header?.schedule.open.at(-1).editions.registry ?? net.eras[0];
  const change = { registry: { projects: [], submitters: [{ submitter: 0, key: null, projects: [] }] } };
  const amendment = { number: number + 1, previous: hash, expires: net.epochAt(Date.now()) + 20, change };
  const sign = ({ secret }) => net.approve(amendment, secret);
  const [[last, ...few], foreign] = [draw.some(threshold, holders).map(sign), others.holders.map(sign)];
  return [
    ['one key too few', few, 'too_few_signatures'],
    ['one key twice', [...few, few[0]], 'unauthorized'],
    ['too few and a stranger', [...few, foreign[0]], 'unauthorized'],
    ['enough and a stranger', [...few, last, foreign[0]], 'unauthorized'],
    ["a stranger in a key's name", [...few, { ...foreign[0], key: last.key }], 'bad_signature'],
    ['another registrar', foreign, 'unauthorized'],
  ].map(([what, signatures, code]) => ({ what, signed: { amendment, signatures }, codes: [code, ...OTHER_CODES] }));
}

/** Offers the forgeries to one validator after another, until `work` is done. */
async function forging(s, present, others, work) {
  const timer = setInterval(() => {
    const source = s.draw.one(s.founders);
    forgeries(s, present, others).forEach(async ({ what, signed, codes }) => {
      const { status, json } = await request(s.mesh.apiPort(source), '/v1/amendments', { body: JSON.stringify(signed) });
      s.mesh.note('minority', { source, what, signed, taken: status === 200, code: json?.code, codes });
    });
  }, 300);
  try { await work(); } finally { clearInterval(timer); }
}

/** Drafts and signs as registry.md says. Before the last holder signs, the commands are tried on the copies so far. */
async function collect({ mesh, operators, draw }, { holders, threshold }, orders) {
  const [draft, copies] = [`${orders}.json`, []];
  await operators.insist(['registry', 'draft', orders, draft]);
  for (const [i, { seed }] of draw.some(threshold, holders).entries()) {
    for (const command of i === threshold - 1 ? ['review', 'submit'] : []) {
      const { code = 0 } = await mesh.tidemark(['registry', command, ...copies, copies[0]]).catch((error) => error);
      mesh.note('minority', { source: `registry ${command}`, what: 'too few holders', taken: code === 0, code, codes: [1] });
    }
    const [key, copy] = [`${orders}-${i}.key`, `${orders}-${i}.json`];
    fs.writeFileSync(key, fs.readFileSync(mesh.file('registrar.key'), 'utf8').replace(/[0-9a-f]{64}/, seed), { mode: 0o600 });
    fs.copyFileSync(draft, copy);
    await operators.insist(['registry', 'sign', copy, '--key', key]);
    copies.push(copy);
  }
  await operators.insist(['registry', 'review', ...copies]);
  return ['registry', 'submit', ...copies];
}

/** Changes the registry, with `harm` done as soon as the change is handed in. */
async function amend(s, number, present, harm) {
  let [command, done] = [];
  s.operators.amendRegistry(number, async (orders) => (command = await collect(s, present, orders))).then(() => (done = true));
  await s.expect('the signatures', 6, () => command);
  await harm();
  await s.expect(`amendment ${number}`, 10, () => done);
  await s.resumed();
}

/** It comes just before the cutoff, while the amendment is waiting to be applied. */
async function restartAll(s) {
  await s.moment(0.97);
  await s.act('kill', s.mesh.servers);
  await s.start(s.mesh.servers);
}

async function wipeAndPause(s) {
  const [wiped, paused] = s.draw.some(2, without(s.founders, s.mesh.liars));
  await s.nearCutoff();
  await s.lose('wipe', [wiped, 'anchor', 'observer']);
  await s.act('pause', [paused]);
  await s.start([wiped, 'anchor', 'observer']);
  await s.wait(2);
  await s.act('resume', [paused]);
  await s.recovery();
}

module.exports = (scene) => {
  const setting = { validators: 7, liars: [6], plans: ['mix'], observer: true, waves: true, scale: 0.03, registrar: FIRST.registrar };
  for (const [name, about, harms] of [
    ['registrar', 'everything is killed during the first change, and disks are lost during the second', [restartAll, wipeAndPause]],
    ['registrar-disks-first', 'the faults come in the other order', [wipeAndPause, restartAll]],
  ]) {
    scene(name, `2 keys of 3 change the registry, and then their successors, 3 of 5; ${about}`, { ...setting, doctor: name === 'registrar' }, async (s) => {
      s.mesh.load(30);
      await until(s.net.time(1.3));
      await forging(s, FIRST, STRANGERS, () => amend(s, 1, FIRST, () => harms[0](s)));
      const flags = [...SECOND.registrar.keys.flatMap((key) => ['--registrar', `tidemark-public-${key}`]), '--registrar-threshold', SECOND.threshold];
      const era = await s.announce(await s.operators.prepare(1, s.founders, s.founders, flags));
      need(`${era.council.registrar.keys}` === `${SECOND.registrar.keys}` && era.council.registrar.threshold === SECOND.threshold, 'the handover names another registrar');
      await s.expect('the first batch of era 1', 6, () => s.reader.anchored.length > era.from);
      await forging(s, SECOND, FIRST, () => amend(s, 2, SECOND, () => harms[1](s)).then(() => s.wait(1)));
      for (const epoch of range(3)) for (const round of s.operators.rounds) s.traffic.probe(s.epoch() + 1 + epoch, round);
      await s.wait(4);
    });
  }
};
