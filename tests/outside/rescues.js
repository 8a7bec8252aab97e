// Rescues that must keep the batches which only key folders hold, and list the votes that they went on without.
'use strict';
const { request } = require('./client');
const { claimId } = require('./formats');
const { range, without } = require('./mesh');

/** The most receipts in one request to `/v1/redemptions`. */
const POSTED = 256;
const LISTED = ['backed', 'outvoted', 'no_consensus', 'conflict', 'late'];

/** Waits until no receipt is open, and takes every data folder. The signers give up all that the command lets them. */
async function loseEveryDisk(s, signers) {
  s.traffic.hushed = true;
  await s.wait(2);
  await s.moment();
  await s.lose('wipe', s.mesh.all);
  await s.act('joinToLog', s.mesh.all);
  await s.rescue(s.draw.shuffled(signers), { giveUp: true });
  await s.act('joinToLog', ['observer']);
  s.listObserver(signers);
  await s.start(signers);
  s.traffic.hushed = false;
  await s.resumed(8);
  await s.wait(3);
}

/** Gives those of these items whose claims `server` does not show to be listed, after so many epochs at most. */
async function unlisted(s, server, items, epochs, eachRound = () => {}) {
  let left = items;
  await s.within(epochs, async () => {
    await eachRound(left);
    const still = [];
    for (const item of left) if (!LISTED.includes((await s.reader.get(server, `/v1/submissions/${claimId(item.claim)}`)).json?.fate)) still.push(item);
    left = still;
    return !left.length || s.wait(0.5);
  });
  return left;
}

/** Posts these items' receipts, each request to some validator. */
const post = (s, items, servers = s.founders) => Promise.all(range(Math.ceil(items.length / POSTED)).map((i) => request(s.mesh.apiPort(s.draw.one(servers)), '/v1/redemptions',
  { body: JSON.stringify({ receipts: items.slice(POSTED * i, POSTED * (i + 1)).map(({ receipt }) => receipt) }) })));

/** Has every one of these items listed, by posting its receipt. */
async function redeem(s, items, servers) {
  s.observe('never_redeemed', 'posted receipts that no batch lists', (await unlisted(s, 0, items, 10, (left) => post(s, left, servers))).length, 0);
}

module.exports = (scene) => {
  scene('rescue-held', 'the log lacks an amendment and an outage, and every data folder is lost; only an observer has the entries', { observer: true }, async (s) => {
    await s.wait(1.5);
    await s.act('cutFromLog', [...s.founders, 'observer']);
    await s.operators.amendRegistry(1);
    await s.moment(0.1);
    await s.act('pause', [0, 1]);
    await s.wait(4.5);
    await s.act('resume', [0, 1]);
    await s.wait(2);
    await loseEveryDisk(s, s.founders);
  });

  scene('rescue-held-handover', 'the same, where the log lacks a handover and the first batches of the new committee', { observer: true, newcomers: 2 }, async (s) => {
    await s.wait(1);
    const submit = await s.prepareHandover([0, 1, 4, 5]);
    await s.act('cutFromLog', [...s.mesh.all, 'observer']);
    const era = await s.announce(submit);
    await s.expect('a batch of the new committee', 6, () => s.reader.next[4] > era.from);
    await s.mesh.retire([2, 3]);
    await loseEveryDisk(s, [0, 1, 4, 5]);
  });

  const setting = { validators: 7, liars: [5], plans: ['mix'], doctor: true };
  scene('rescue-redeems', '5 of 7 lose their disks and rescue; the other two return late, one as a liar, and receipts are posted again and again', setting, async (s) => {
    const [absent, { late_window: lateWindow, window }] = [[4, 5], s.net.genesis.limits];
    const signers = without(s.founders, absent);
    await s.wait(3);
    await s.moment();
    await s.act('kill', s.founders);
    await s.lose('wipe', signers);
    const items = s.mesh.events.flatMap(({ items = [] }) => items).filter(({ receipt }) => receipt?.parcel?.header.epoch >= s.reader.anchored.length);
    await s.rescue(signers);
    await s.start(signers);
    await s.wait(window + lateWindow + 1);
    await s.start(absent);
    const kept = items.filter(({ receipt }) => receipt.parcel.acks.signers.includes(4));
    s.mesh.say(`${items.length} receipts were open, and the honest disk that returns had acked ${kept.length}`);
    s.observe('never_redeemed', 'votes that a returning disk kept and no batch lists', (await unlisted(s, 0, kept, 10)).length, 0);

    await redeem(s, items);
    await s.wait(lateWindow + 1);
    await s.act('kill', s.founders);
    await s.start(s.founders);
    await s.resumed();
    for (const _ of range(4)) await Promise.all([post(s, items), s.wait(0.5)]);
  });
};
module.exports.redeem = redeem;
