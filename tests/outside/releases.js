// A scene in which an earlier release, named by RELEASED, runs a mesh for a while, and this one then takes over its disks.
'use strict';
const fs = require('node:fs');
const path = require('node:path');
const { sleep } = require('./client');
const { sha256 } = require('./formats');

const earlier = path.resolve(process.env.RELEASED);

function fingerprint(folder) {
  const files = fs.readdirSync(folder, { recursive: true }).sort().map((name) => path.join(folder, name)).filter((file) => fs.statSync(file).isFile());
  return sha256(files.map((file) => `${file} ${sha256(fs.readFileSync(file))}`).join());
}

async function takeOver(s) {
  const { mesh, reader } = s;
  // `81a23fb` takes a bundle for a forgery, and keys only as bare hex.
  const isFirst = !(await mesh.tidemark(['keygen', 'unused.key'])).stdout.includes('tidemark-public-');
  mesh.opts.waves = !isFirst;
  await s.wait(1);
  await s.operators.amendRegistry(1, (orders) => {
    if (isFirst) fs.writeFileSync(orders, fs.readFileSync(orders, 'utf8').replaceAll('tidemark-public-', ''));
    return ['registry', 'apply', orders, '--key', mesh.file('registrar.key')];
  });
  await s.handOver([0, 1, 4, 5]);
  await mesh.retire([2, 3]);
  await s.wait(2);
  await s.moment();
  await s.act('kill', mesh.servers);
  // Nor did it promise that no cache may keep a reply.
  if (isFirst) mesh.events = mesh.events.filter(({ type }) => type !== 'cacheable');

  Object.assign(mesh.opts, { bin: mesh.opts.latest, waves: true });
  mesh.note('new release');
  await s.start(['anchor']);
  await reader.readBack('anchor', 'restart');
  await s.start(mesh.servers.filter((server) => server !== 'anchor'));
  await s.resumed();
  await s.operators.amendRegistry(2);

  await s.act('terminate', [0]);
  const before = fingerprint(mesh.disk(0));
  const going = mesh.tidemark(['validator'], 0, earlier);
  const { code } = await Promise.race([going.catch((error) => error), sleep(10000, { code: 'none' })]);
  going.child.kill('SIGKILL');
  s.observe('format_misread', "the earlier release's exit status on an upgraded folder", code, 1);
  s.observe('format_misread', 'that folder afterwards', fingerprint(mesh.disk(0)), before);
  await s.start([0]);
  await s.wait(2);
}

module.exports = (scene) => {
  const about = 'an earlier release amends the registry and replaces two of 4; it is killed in mid-epoch, and this one goes on';
  scene('release', about, { bin: earlier, newcomers: 2, observer: true, waves: true, doctor: true }, takeOver);
};
