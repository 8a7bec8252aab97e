// Full and slow disks. They need root, and are not among `all`: DISKS=path/to/slowsync.so node disasters.js --scene disk
'use strict';
const { execFileSync: sh } = require('node:child_process');
const fs = require('node:fs');
const os = require('node:os');
const path = require('node:path');
const { range } = require('./mesh');

const slowDir = fs.mkdtempSync(path.join(os.tmpdir(), 'slow-'));
Object.assign(process.env, { LD_PRELOAD: process.env.DISKS, SLOW_DIR: slowDir });
const mounts = [];
process.on('exit', () => [mounts.forEach((dir) => sh('umount', ['-l', dir])), fs.rmSync(slowDir, { recursive: true })]);

/** Moves a stopped server's whole folder, keys and data, to a small file system of its own. */
async function smallDisk(s, server, kind) {
  const dir = path.join(slowDir, `mount-${server}`);
  fs.mkdirSync(dir);
  if (kind === 'ext4') sh('mkfs.ext4', ['-q', '-m', '0', '-b', '4096', `${dir}.img`, '96M']);
  sh('mount', kind === 'ext4' ? ['-o', 'loop', `${dir}.img`, dir] : ['-t', 'tmpfs', '-o', 'size=96m', 'tmpfs', dir]);
  mounts.push(dir);
  const folder = s.mesh.folder(server);
  sh('cp', ['-a', folder, s.mesh.genesisFile, dir]);
  if (server !== 'anchor') {
    const move = async (at, ...flags) => JSON.parse((await s.mesh.tidemark(['move', '--json', '--config', path.join(at, 'validator.toml'), ...flags])).stdout);
    const copy = path.join(dir, path.basename(folder));
    await move(copy, '--take-over', (await move(folder, '--seal', (await move(copy)).ticket)).grant);
  }
  fs.rmSync(folder, { recursive: true });
  fs.symlinkSync(path.join(dir, path.basename(folder)), folder);
  return path.join(dir, 'ballast');
}
function fill(file) {
  for (const size of [1 << 20, 4096]) try { for (const _ of range(size > 4096 ? 96 : 512)) fs.appendFileSync(file, Buffer.alloc(size, 1)); } catch (error) { if (error.code !== 'ENOSPC') throw error; }
}

module.exports = (scene) => {
  for (const kind of ['ext4', 'tmpfs']) {
    for (const [name, victims] of [['one', [1]], ['all', [0, 1, 2, 3, 'anchor']], ['log', ['anchor']]]) {
      scene(`disk-full-${name}-${kind}`, `the disks of ${victims} fill up, twice; they are restarted while full, and again with room`, {}, async (s) => {
        const { mesh } = s;
        await s.wait(1.5);
        await s.act('kill', victims);
        const ballast = await Promise.all(victims.map((server) => smallDisk(s, server, kind)));
        await s.start(victims);
        await s.resumed();
        /** D39: a failed write ends the process with status 1. Any other end stays `died_unasked`. */
        const excuse = (begun) => mesh.events.filter((e) => e.type === 'died' && e.status === 1 && victims.includes(e.server)).forEach((e) => {
          Object.assign(e, { type: 'fault', action: 'kill', servers: [e.server], begun });
          mesh.say(`${e.server} stopped ${e.at - begun} ms later: ${fs.readFileSync(path.join(mesh.dir, `${mesh.name(e.server)}.log`), 'utf8').trim().split('\n').at(-1)}`);
        });
        for (const _ of range(2)) {
          await s.wait(1);
          await s.moment(s.draw());
          let begun = Date.now();
          ballast.forEach(fill);
          mesh.say('the disks are full');
          const timer = setInterval(() => s.client.ask(s.draw.one(s.founders), range(40).map(() => s.traffic.fresh(s.epoch())), { sole: true }), 50);
          await s.within(8, () => !victims.some(mesh.isRunning));
          clearInterval(timer);
          excuse(begun);
          begun = Date.now();
          await s.start(victims.filter((server) => !mesh.isRunning(server)));
          await s.wait(2);
          mesh.say(`still running on a full disk: ${victims.filter(mesh.isRunning)}`);
          ballast.forEach((file) => fs.rmSync(file));
          await s.wait(0.1);
          excuse(begun);
          await s.start(victims.filter((server) => !mesh.isRunning(server)));
          await s.resumed();
          await s.expect('their readiness', 2, async () => (await Promise.all(victims.map(s.reader.isReady))).every(Boolean));
        }
        await s.wait(2);
      });
    }
  }
  for (const [name, victims, ms] of [['slow-one', [1], 2000], ['slow-all-200', range(4), 200], ['slow-all-1000', range(4), 1000], ['slow-all-2000', range(4), 2000],
    ['slow-log', ['anchor'], 5000], ['hung-one', [1], 1e6], ['hung-two', [1, 2], 1e6], ['hung-log', ['anchor'], 1e6]]) {
    scene(`disk-${name}`, `every sync of ${victims} ${ms < 1e6 ? `takes ${ms} ms` : 'hangs'} for five epochs of 12 s`, { epochMs: 12000 }, async (s) => {
      const { mesh } = s;
      await s.wait(1.2);
      await s.moment();
      const begun = Date.now();
      for (const server of victims) fs.writeFileSync(path.join(slowDir, mesh.name(server)), `${ms}`);
      // To the audit, a server whose disk hangs is paused: nothing may be confirmed without a quorum of the others.
      if (ms === 1e6) mesh.note('fault', { action: 'pause', servers: victims, begun, at: begun + 200 });
      await s.probing(victims, async () => {
        for (const _ of range(10)) {
          await s.wait(0.5);
          s.reader.get(victims[0], '/v1/status').then(async ({ json }) => mesh.say(`${victims[0]} is ${json?.state}, ready: ${await s.reader.isReady(victims[0])}`));
        }
        if (ms === 1e6) mesh.note('fault', { action: 'resume', servers: victims, begun: Date.now() });
        for (const server of victims) fs.rmSync(path.join(slowDir, mesh.name(server)));
        const ended = Date.now();
        await s.resumed();
        await s.wait(0.5);
        for (const i of s.founders) {
          const asks = mesh.events.filter((e) => e.type === 'ask' && e.validator === i && e.sent > begun && e.sent < ended - 5000 && e.items[0].key);
          const [waits, codes] = [asks.filter((e) => e.items[0].receipt).map((e) => e.at - e.sent).sort((a, b) => a - b), {}];
          for (const { items: [{ code = 'receipt' }] } of asks) codes[code] = (codes[code] ?? 0) + 1;
          mesh.say(`meanwhile ${i} answered ${JSON.stringify(codes)}; median receipt ${waits[waits.length >> 1]} ms, worst ${waits.at(-1)}`);
        }
      }, { everyMs: 500 });
    });
  }
};
