// Scenes in which more readers follow one validator's stream than it has room for, and new clients then come to it.
'use strict';
const http = require('node:http');
const { request, sleep } = require('./client');
const { attempt } = require('./formats');
const { range } = require('./mesh');

/** reference.md: about 5,000 streams fit. They come in groups of `AT_ONCE`. */
const [FOLLOWERS, NEARLY_FULL, AT_ONCE] = [5600, 4800, 100];
const address = (block, i) => `127.${block}.${Math.floor(i / 250)}.${1 + (i % 250)}`;

/** Gives a refusal's `code`, or else a follower that goes on counting its `batches`, and knows whether it was `cut`. */
function follow(port, localAddress) {
  return new Promise((resolve) => {
    const call = http.get({ host: '127.0.0.1', port, localAddress, path: '/v1/stream?results=false', agent: false, timeout: 15000 });
    const follower = { batches: 0, cut: false, leave: () => call.destroy() };
    call.on('error', () => resolve({ code: 'unreachable' })).on('timeout', follower.leave).on('close', () => (follower.cut = true));
    call.on('response', async (response) => {
      if (response.statusCode === 200) {
        response.on('error', () => {}).on('data', (bytes) => (follower.batches += `${bytes}`.split('}\n').length - 1));
        return resolve(follower);
      }
      const bytes = Buffer.concat(await response.toArray().catch(() => []));
      const problem = attempt(() => JSON.parse(bytes));
      return resolve({ code: problem?.code ?? 'unreadable', retryMs: problem?.retry_after_ms });
    });
  });
}

/** A client from an address of its own reads, sends again a submission that has had a receipt, and follows. */
async function newClient(s, localAddress) {
  const port = s.mesh.apiPort(0);
  const body = JSON.stringify(s.mesh.sign(s.client.due.at(-1)));
  for (const [what, path, more] of [['read', '/v1/batches/latest'], ['submission', '/v1/submission', { body }]]) {
    const { status, json } = await request(port, path, { localAddress, ...more });
    s.mesh.note('new client', { source: 0, what, code: status === 200 ? undefined : json?.code ?? status });
  }
  const follower = await follow(port, localAddress);
  s.mesh.note('new client', { source: 0, what: 'stream', code: follower.code });
  return follower;
}

/**
 * Marks as `outrun` those who have been cut, from the last group in which nobody was refused on. Until then the addresses were level.
 * Gives how many streams each address has `held`, and how many it has `lost` in that way.
 */
function raceOf(all, addresses) {
  const firstFull = AT_ONCE * Math.floor(all.findIndex(({ code }) => code) / AT_ONCE);
  for (const one of all.slice(firstFull - AT_ONCE)) one.outrun = one.cut;
  return range(addresses).map((k) => all.filter(({ code }, i) => !code && i % addresses === k))
    .map((own) => ({ held: own.filter(({ cut }) => !cut).length, lost: own.filter(({ outrun }) => outrun).length }));
}

module.exports = (scene) => {
  for (const [name, addresses] of [['followers', 4], ['followers-racing', 4], ['followers-one-address', 1], ['followers-many-addresses', FOLLOWERS]]) {
    scene(name, `${FOLLOWERS} readers at ${addresses} addresses ${name === 'followers-racing' ? 'race to ' : ''}follow one of 4, another is killed, and new clients come`, { doctor: addresses === 4 }, async (s) => {
      await s.wait(2);
      const all = [];
      // One at a time, the addresses stay level, and none may lose a stream. If they race, D93 lets the winner lose its lead.
      const atOnce = () => (name === 'followers' && all.length >= NEARLY_FULL ? 1 : AT_ONCE);
      while (all.length < FOLLOWERS) all.push(...await Promise.all(range(atOnce()).map((i) => follow(s.mesh.apiPort(0), address(1, (all.length + i) % addresses)))));
      const race = name === 'followers-racing' ? await sleep(500).then(() => raceOf(all, addresses)) : undefined;
      const [admitted, refusals] = [all.filter(({ code, outrun }) => !code && !outrun), all.filter(({ code }) => code)];
      await s.act('kill', [3]);
      await s.wait(3);
      const [cut, behind] = [admitted.filter((one) => one.cut).length, admitted.filter((one) => !one.cut && !one.batches).length];
      if (!refusals.length && !cut) throw new RangeError('every follower fitted, so the server may not have been full');
      s.mesh.note('followers', { source: 0, admitted: admitted.length, cut, behind, refusals, race });
      for (const i of range(20)) all.push(await sleep(500).then(() => newClient(s, address(2, i))));
      for (const one of all) one.leave?.();
      await s.start([3]);
      await s.resumed();
    });
  }
};
