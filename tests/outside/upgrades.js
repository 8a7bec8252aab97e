// Scenes in which the operators switch to a new program at an agreed epoch. It is the old one under another version number, so no format changes.
'use strict';
const fs = require('node:fs');
const { until } = require('./client');
const { need } = require('./formats');

const AT = 6;

async function upgrade(s, harm) {
  const { mesh, net, founders } = s;
  const program = mesh.file('new-tidemark');
  const [[version], bytes] = [(await mesh.tidemark(['--version'])).stdout.match(/\d+\.\d+\.\d+\S*/), await fs.promises.readFile(mesh.opts.bin)];
  // The compiler may have cut the text into words of eight bytes.
  const word = version.slice(0, 8);
  for (let at = bytes.indexOf(word); at >= 0; at = bytes.indexOf(word, at)) bytes[at] ^= 1;
  // One byte more lets us see which of the two is running.
  await fs.promises.writeFile(program, [bytes, '\0'], { mode: 0o755 });
  const switched = () => founders.filter((i) => mesh.programSize(i) === fs.statSync(program).size);
  await until(net.time(1));
  await Promise.all(founders.map((i) => mesh.tidemark(['upgrade', '--at', AT], i, program)));
  await s.act('kill', [0]);
  await s.start([0]);
  await until(net.time(AT - 0.2));
  need(!switched().length, `${switched()} switched before the agreed epoch`);
  s.traffic.volley(net.time(AT + 0.1));
  await harm();
  await until(net.time(AT + 1));
  need(switched().length === founders.length, `only [${switched()}] switched in the agreed epoch`);
  await s.wait(3);
  need(switched().length === founders.length, `only [${switched()}] stayed with the new program`);
}

module.exports = (scene) => {
  scene('upgrade', 'all 4 switch programs at an agreed epoch, and one is restarted before it', {}, (s) => upgrade(s, () => {}));
  scene('upgrade-killed', 'the same, and all are killed and restarted as they switch', {}, (s) => upgrade(s, async () => {
    await until(s.net.time(AT + 0.2 * s.draw()));
    await s.act('kill', s.founders);
    await s.start(s.founders);
  }));
};
