// A scene in which operators change the committee through a mailbox, as docs/ceremony.md says.
'use strict';
const path = require('node:path');
const { poll, request, sleep } = require('./client');
const { need } = require('./formats');
const { without } = require('./mesh');

/** Starts a command that we may kill. Its `status` comes when it ends. */
function begin(mesh, args, server) {
  const running = mesh.tidemark(args, server);
  const status = running.then(() => 0, (error) => error.signal ?? `${error.code}: ${error.stderr}`);
  return { status, kill: () => running.child.kill('SIGKILL') && status };
}

async function play(s) {
  const { mesh, net, founders, newcomers: [newcomer] } = s;
  const [leaver, away, proposer] = s.draw.shuffled(founders);
  const next = [...without(founders, [leaver]), newcomer];
  const [present, port, dir] = [without(next, [away]), mesh.opts.port + 50, mesh.file('change')];
  await s.wait(1);
  await mesh.tidemark(['ceremony', 'enrol', '--name', mesh.name(newcomer), '--peer', mesh.peerAddress(newcomer), '--api', `http://127.0.0.1:${mesh.apiPort(newcomer)}`], newcomer);
  await mesh.configure(newcomer, without(founders, [leaver]));
  await s.start([newcomer]);
  const enrolment = path.join(mesh.folder(newcomer), `${mesh.name(newcomer)}.enrolment`);
  const { stdout } = await mesh.tidemark(['amend', 'propose', '--add', enrolment, '--remove', mesh.name(leaver), '--dir', dir,
    '--peers', `${mesh.name(proposer)}=${mesh.peerAddress(proposer)}`, '--wait', '6s', '--json'], proposer);
  const hash = JSON.parse(stdout).proposal;
  const copyOf = (operator) => path.join(mesh.folder(operator), `ceremony-${hash.slice(0, 8)}`);
  const join = (operator, from = `http://127.0.0.1:${port}`) => begin(mesh, ['ceremony', 'join', from, '--proposal', hash], operator);
  async function open(folder) {
    const mailbox = begin(mesh, ['ceremony', 'mailbox', folder, '--listen', `127.0.0.1:${port}`]);
    need(await poll(async () => (await request(port, '/')).status, Date.now() + 10000), 'the mailbox did not start');
    return mailbox;
  }

  // The mailbox and every `join` are killed at about the time when a quorum may go on. The next mailbox starts from an operator's copy.
  mesh.note('ordered', { kind: 'committee', number: 1, meant: next.map((i) => mesh.keys[i]).sort() });
  const order = mesh.events.at(-1);
  const doomed = [await open(dir), ...present.map((i) => join(i))];
  await sleep(4000 + 3000 * s.draw());
  await Promise.all(doomed.map(({ kill }) => kill()));
  mesh.say('the mailbox and every join are killed');
  const mailbox = await open(copyOf(proposer));
  const joins = present.map((i) => join(i).status);
  await s.expect('the handover', 10, () => net.eras[1]);
  for (const i of founders) order.signed ??= (await s.reader.get(i, `/v1/amendments/${net.eras[1].hash}`)).json?.[0];
  const outcome = (statuses) => Promise.race([Promise.all(statuses), s.wait(6).then(() => 'still running')]);
  s.observe('ceremony_failed', 'the exit statuses of those who joined', await outcome(joins), present.map(() => 0));
  await mailbox.kill();
  await s.expect('the first batch of era 1', 6, () => s.reader.anchored.length > net.eras[1].from);

  const state = async () => (await s.reader.get(away, '/v1/status')).json?.state;
  s.observe('ceremony_failed', 'the state of the one who was away', await state(), 'benched');
  s.observe('ceremony_failed', 'the exit status of its late join', await outcome([join(away, copyOf(newcomer)).status]), [0]);
  await s.within(4, async () => await state() === 'ready');
  s.observe('ceremony_failed', 'its state after that', await state(), 'ready');

  // The mesh must now be able to lean on it, and on the newcomer.
  await mesh.retire([leaver]);
  const others = s.draw.some(s.f, without(next, [away, newcomer]));
  await s.nearCutoff();
  await s.act('kill', others);
  await s.wait(3);
  await s.start(others);
}

module.exports = (scene) => {
  const about = 'one of 7 is replaced by a proposal while 2 are away, and the mailbox and every join are killed; one who was away joins later';
  scene('proposal', about, { validators: 7, newcomers: 1, waves: true, doctor: true }, play);
};
