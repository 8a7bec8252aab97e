// Scenes in which a fleet votes through gateways that are killed, or that lie.
'use strict';
const fs = require('node:fs');
const { request, sleep, until } = require('./client');
const { Fleet, KEYS } = require('./fleet');
const { serve } = require('./impostor');
const { random } = require('./mesh');

const EPOCHS = 10;

/** A fleet votes in each epoch's first third, a key at a time, and `meanwhile` is called as it begins. With `owed`, every vote must count. */
async function vote(s, { flags = [], owed = true, meanwhile }) {
  const fleet = new Fleet(s.mesh, flags);
  await until(s.net.time(0.3));
  fleet.start();
  for (let epoch = 1; epoch <= EPOCHS; epoch++) {
    await until(s.net.time(epoch + 0.05));
    const [claims, harmed] = [fleet.claims(epoch, 'first'), meanwhile(epoch, fleet)];
    for (; claims.length; await sleep(40)) for (const one of fleet.vote(claims.splice(0, 3))) one.owed = owed;
    await harmed;
  }
  await s.expect('the last late votes', 8, () => s.reader.anchored.length > EPOCHS + s.net.genesis.limits.late_window);
  await fleet.kill();
  if (!s.mesh.events.some(({ type, fate }) => type === 'fleet said' && fate)) throw new RangeError('the fleet reported no fate');
}

/** Stands before a validator, and tells a lie in the `share()` of its exchanges. It knows no format, so it lies in JSON and in binary alike. */
function lyingGateway(mesh, validator, share) {
  const [draw, earlier] = [random(`${mesh.opts.seed} lies ${validator}`), new Map()];
  function spoil(bytes) {
    const copy = Buffer.from(bytes);
    copy[draw.below(copy.length)] ^= 1;
    return copy;
  }
  const LIES = {
    'a changed request': (pass, body) => pass(body && spoil(body)),
    'a changed reply': (pass, body) => pass(body).then((reply) => ({ ...reply, bytes: spoil(reply.bytes ?? '') })),
    'an old reply': (pass, body, old) => pass(body).then((reply) => old ?? reply),
    'an old reply, to a request that it dropped': (pass, body, old) => old ?? pass(body),
    'a refusal for good': () => ({ status: 403, bytes: JSON.stringify({ code: 'revoked', message: 'No.', status: 403 }), headers: { 'content-type': 'application/json' } }),
    silence: () => sleep(20000, {}),
  };
  const only = (headers, names) => Object.fromEntries(Object.entries(headers ?? {}).filter(([name]) => names.test(name)));
  return serve(0, async (asked, response) => {
    const body = asked.method === 'POST' ? Buffer.concat(await asked.toArray().catch(() => [])) : undefined;
    async function pass(bytes) {
      const reply = await request(mesh.apiPort(validator), asked.url, { body: bytes, headers: only(asked.headers, /^(tidemark|content-type|accept$|prefer)/), timeoutMs: 35000 });
      if (reply.status === 200) earlier.set(asked.url, reply);
      return reply;
    }
    const lie = draw() < share() && draw.one(Object.keys(LIES));
    if (lie) mesh.note('gateway lied', { lie });
    const { status, headers, bytes } = await (lie ? LIES[lie](pass, body, earlier.get(asked.url)) : pass(body));
    if (!response.stream?.destroyed) response.writeHead(status || 503, only(headers, /^(tidemark|content-type)/)).end(bytes);
  });
}

module.exports = (scene) => {
  const setting = { waves: true, gateways: true, harass: false, moreKeys: KEYS, epochMs: 6000 };
  for (const [name, twins, what] of [['gateway-killed', (s) => [s.draw.below(2)], 'one gateway of each pair'], ['gateway-killed-all', () => [0, 1], 'every gateway']]) {
    scene(name, `${what} is killed in each epoch, while a fleet's votes are on their way`, setting, (s) => vote(s, {
      meanwhile: () => sleep(1000 * s.draw()).then(() => s.mesh.crashGateways(s.founders, twins(s), 500 * s.draw())),
    }));
  }

  // A fleet may never ask a given validator, so the one liar is another in each epoch. If all four lie they may deny service, and no vote is owed.
  for (const [name, isOne] of [['gateway-lying', true], ['gateway-lying-all', false]]) {
    scene(name, `a fleet votes through 4 gateways, of which ${isOne ? 'one at a time' : 'each'} changes, drops, replays and refuses`, setting, async (s) => {
      const directory = JSON.parse(fs.readFileSync(s.mesh.file('mesh.json')));
      for (const i of s.founders) {
        const { port } = await lyingGateway(s.mesh, i, () => (isOne ? 0.7 * (s.epoch() % 4 === i) : 0.3));
        directory.validators[i] = `http://127.0.0.1:${port}`;
      }
      fs.writeFileSync(s.mesh.file('lying.json'), JSON.stringify(directory));
      await vote(s, {
        flags: ['--mesh', 'lying.json'],
        owed: isOne,
        meanwhile: (epoch, fleet) => epoch % 2 || until(s.net.time(epoch + 0.9)).then(() => fleet.kill()).then(() => fleet.start()),
      });
      if (!s.mesh.events.some(({ type }) => type === 'gateway lied')) throw new RangeError('no gateway was given a chance to lie');
    });
  }
};
