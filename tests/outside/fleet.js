// Scenes in which a snapshotter runs a fleet as docs/snapshotters.md says, kills it again and again, and asks for its score.
'use strict';
const { spawn } = require('node:child_process');
const { once } = require('node:events');
const fs = require('node:fs');
const readline = require('node:readline');
const { poll, sleep, until } = require('./client');
const { claimId, sha256 } = require('./formats');
const { adopt, range } = require('./mesh');

/** The fleet has the genesis's last keys, and votes on its last projects. */
const [KEYS, PROJECTS, EPOCHS] = [40, 3, 8];

class Fleet {
  #child;
  /** Our notes of the lines that the running process has been given. */
  #votes;

  constructor(mesh, flags) {
    Object.assign(this, { mesh, flags });
    this.submitters = range(mesh.net.genesis.submitters.length).slice(-KEYS);
    fs.mkdirSync(mesh.file('keys'));
    for (const submitter of this.submitters) {
      const seed = Buffer.from(mesh.secrets[submitter - mesh.first.submitter].export({ format: 'jwk' }).d, 'base64url');
      fs.writeFileSync(mesh.file('keys', `${submitter}.key`), `tidemark-secret-${seed.toString('hex')}\n`, { mode: 0o600 });
    }
  }

  start() {
    const { mesh } = this;
    const log = fs.openSync(mesh.file('../fleet.log'), 'a');
    this.#votes = [];
    this.#child = adopt(spawn(mesh.opts.bin, ['submit', '--keys', 'keys', '--wait', '--json', ...this.flags], { cwd: mesh.file(), stdio: ['pipe', 'pipe', log] }));
    this.#child.stdin.on('error', () => {});
    this.ended = once(this.#child, 'close').then(([status, signal]) => signal === 'SIGKILL' || mesh.note('died', { server: 'the fleet', status, signal }));
    readline.createInterface(this.#child.stdout).on('line', (line) => {
      fs.writeSync(log, `${line}\n`);
      if (line.endsWith('}')) this.#hear(JSON.parse(line));
    });
  }

  #hear({ saved, receipt, fate, error, line, epoch, key, project, hash }) {
    const claim = { project: Number(project), epoch, submitter: Number(key), hash };
    const failed = error ? this.#votes.filter((vote, i) => i + 1 === line || claimId(vote.claim) === claimId(claim)) : [];
    for (const vote of failed) Object.assign(vote, { failed: true, saved: false });
    for (const vote of this.#votes.slice(0, saved ?? 0)) vote.saved = !vote.failed;
    if (receipt || fate) this.mesh.note('fleet said', { claim, fate });
  }

  /** Every key's claims for an epoch. One key in five disagrees with the rest. */
  claims(epoch, text) {
    const projects = range(this.mesh.net.genesis.projects).slice(-PROJECTS);
    return this.submitters.flatMap((submitter) => projects.map((project) => ({ project, epoch, submitter, hash: sha256(`${epoch} ${text} ${submitter % 5 === 0}`) })));
  }

  /** Gives our notes of these votes. Their block is from the middle of their epoch, unless `blockTime` says when. */
  vote(claims, blockTime) {
    const { mesh } = this;
    return claims.map((claim) => {
      mesh.note('fleet vote', { claim });
      this.#votes.push(mesh.events.at(-1));
      this.#child.stdin.write(`${Math.round((blockTime ?? mesh.net.time(claim.epoch + 0.5)) / 1000)} ${claim.submitter} ${claim.project} ${claim.hash}\n`);
      return this.#votes.at(-1);
    });
  }

  kill() {
    this.#child.kill('SIGKILL');
    return this.ended;
  }
}

/** With `flags` that make the store forget, the second hashes are offered for earlier epochs too. */
async function play(s, flags = []) {
  const { mesh, net, draw } = s;
  const fleet = new Fleet(mesh, flags);
  await until(net.time(0.3));
  fleet.start();
  for (let epoch = 1; epoch <= EPOCHS; epoch++) {
    await until(net.time(epoch + 0.05));
    const votes = fleet.vote(fleet.claims(epoch, 'first'));
    // It dies as soon as it has saved the votes, or at any moment up to their receipts.
    await (epoch % 2 ? poll(() => votes.at(-1).saved, net.time(epoch + 0.3), 1) : sleep(300 * draw() ** 3));
    await fleet.kill();
    const saved = votes.filter((vote) => vote.saved);
    mesh.say(`the fleet is killed, with ${saved.length} of ${votes.length} votes saved`);
    fleet.start();
    const again = fleet.vote(votes.filter((vote) => !vote.saved).map(({ claim }) => claim));
    for (const vote of [...saved, ...again]) vote.owed = true;
    fleet.vote(draw.some(10, fleet.claims(epoch, 'second')));
    if (flags.length) for (const earlier of range(epoch).slice(1)) fleet.vote(draw.some(5, fleet.claims(earlier, 'second')));
  }
  await s.expect('the last late votes', 8, () => s.reader.anchored.length > EPOCHS + net.genesis.limits.late_window);
  await fleet.kill();

  // All our keys are scored, since the fleet's own are never late or in conflict.
  const submitters = range(net.genesis.submitters.length).slice(mesh.first.submitter);
  fs.writeFileSync(mesh.file('public.txt'), submitters.map((i) => `tidemark-public-${net.genesis.submitters[i]}\n`).join(''));
  for (const [keys, who, from, to] of [['keys', fleet.submitters, 0, EPOCHS], ['public.txt', submitters, 0, EPOCHS], ['public.txt', submitters, 3, 4]]) {
    const { stdout } = await mesh.tidemark(['score', mesh.file(keys), '--from', from, '--to', to, '--json']);
    mesh.note('score', { from, to, submitters: who, lines: stdout.trim().split('\n').map((line) => JSON.parse(line)) });
  }
}

function scenes(scene) {
  const setting = { waves: true, moreKeys: KEYS, epochMs: 6000 };
  scene('fleet', 'a fleet is killed in every epoch and then offered second hashes; every key is scored', { ...setting, doctor: true }, play);
  scene('fleet-liar', 'the same, while 1 of 4 lies', { ...setting, liars: [0], plans: ['mix'] }, play);
  scene('fleet-forgetful', 'the same, with a store that keeps fewer votes than one epoch has', setting, (s) => play(s, ['--keep-votes', '50']));
  scene('fleet-frozen', 'the same, while 1 of 4 is paused', setting, async (s) => {
    await until(s.net.time(0.2));
    await s.act('pause', [0]);
    await play(s);
    await s.act('resume', [0]);
  });
}

module.exports = Object.assign(scenes, { Fleet, KEYS });
