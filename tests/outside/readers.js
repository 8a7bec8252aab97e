// Scenes in which readers ask for last agreed hashes and for the list of projects, under load and faults.
'use strict';
const { until } = require('./client');
const { attempt } = require('./formats');
const { without } = require('./mesh');

/** Our own elections have up to five backers and often no majority, so the last hash lies at any depth, or nowhere. Project 0 is the load's. */
function question({ mesh, draw, epoch }) {
  return { project: draw() < 0.2 ? 0 : mesh.first.project + draw.below(19), backers: draw.one([1, 1, 3, 4, 5]), from: draw.one([0, 0, draw.below(epoch() + 1)]) };
}

async function askServer(s, source) {
  const { project, ...query } = question(s);
  const latest = Math.max(...without(s.mesh.servers, s.mesh.liars).map((server) => s.reader.next[server])) - 1;
  const seen = s.draw.one([-1, -1, latest, latest, latest + 2]);
  if (seen >= 0) query.seen = seen;
  const [sent, { status, json }] = [Date.now(), await s.reader.get(source, `/v1/projects/${project}/agreed?${new URLSearchParams(query)}`)];
  s.mesh.note('agreed', { source, sent, project, ...query, ...(status === 200 ? { answer: json } : { code: json?.code ?? 'unreadable' }) });
}

async function askCommand(s) {
  const [asked, sent] = [question(s), Date.now()];
  const { code: status = 0, stdout, stderr } = await s.mesh.tidemark(['agreed', asked.project, '--backers', asked.backers, '--from', asked.from, '--json']).catch((error) => error);
  const answer = attempt(() => JSON.parse(stdout));
  // Status 1 stands both for "there is none" and for an error, so only the words tell them apart.
  const none = status === 1 && /has no hash with/.test(stderr);
  const outcome = answer?.batch ? { answer } : { code: none ? 'not_agreed' : `status ${status}` };
  s.mesh.note('agreed', { source: 'command', sent, ...asked, confirmed: status === 0 || none, text: stderr, ...outcome });
}

async function askProjects(s, source) {
  const [sent, { status, json }] = [Date.now(), await s.reader.get(source, '/v1/projects')];
  if (status === 200) s.mesh.note('project list', { source, sent, ...json });
}

/** Asks every server ten times a second, and the command twice a second, while the registry changes and `harm` is done. */
async function reading(s, harm) {
  s.mesh.load(30);
  await until(s.net.time(0.5));
  const everyone = (ask) => () => s.mesh.servers.forEach((server) => ask(s, server));
  const timers = [setInterval(everyone(askServer), 100), setInterval(everyone(askProjects), 300), setInterval(() => askCommand(s), 500)];
  try {
    await s.wait(3);
    await harm(s, s.draw.shuffled(without(s.founders, s.mesh.liars)));
    await s.resumed();
    await s.wait(2);
  } finally { timers.forEach(clearInterval); }
  if (!s.mesh.events.some(({ confirmed, code }) => confirmed && code)) throw new RangeError('the command never said that there is no hash, so its words may have changed');
}

async function outages(s, [paused, cut, ...others]) {
  await s.act('pause', [paused, 'observer']);
  s.operators.amendRegistry(1);
  await s.wait(4);
  await s.act('resume', [paused, 'observer']);
  await Promise.all([s.split([cut]), s.act('cutFromLog', [cut])]);
  s.operators.amendRegistry(2);
  await s.wait(4);
  await Promise.all([s.act('heal'), s.act('joinToLog', [cut])]);
  await s.nearCutoff();
  await s.act('kill', others);
  await s.wait(5);
  await s.start(others);
  await s.resumed();
  await s.act('cutFromLog', s.founders);
  await s.wait(3);
  await s.act('joinToLog', s.founders);
}

async function lostDisks(s, [old, empty]) {
  await s.backUp([old, 'anchor', 'observer']);
  s.operators.amendRegistry(1);
  for (const [harm, victim] of [['rollBack', old], ['wipe', empty]]) {
    await s.wait(3);
    await s.nearCutoff();
    await s.lose(harm, [victim, 'anchor', 'observer']);
    await s.start([victim, 'anchor', 'observer']);
    await s.recovery();
  }
}

module.exports = (scene) => {
  const setting = { validators: 7, liars: [6], plans: ['mix'], observer: true, waves: true, scale: 0.03 };
  scene('agreed', 'readers ask while servers are paused and cut off, the quorum is lost, and the log falls behind', { ...setting, doctor: true }, (s) => reading(s, outages));
  scene('agreed-disks', 'readers ask while a validator, the log and the observer come back with old disks, and then empty ones', setting, (s) => reading(s, lostDisks));
};
