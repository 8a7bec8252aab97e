// The scenes of disasters.js. Each is a few lines of what happens to a mesh; none of them judges. check.js does that.
'use strict';
const fs = require('node:fs');
const { request, sleep, until } = require('./client');
const { claimId, need, offerOf, publicHex, sha256 } = require('./formats');
const { impersonate, serve } = require('./impostor');
const { keyOf, range, without } = require('./mesh');
const mix = require('./mix');

const SCENES = {};
/** `setting` is for `Stage.open`, or gives that for a seed. With `doctor`, the run's record is also falsified, to show that the checks can fail. */
const scene = (name, about, setting, play) => (SCENES[name] = { about, setting, play });

// Plain faults, as controls: seven validators, of which f = 2, and then f + 1.

scene('calm', 'nothing goes wrong', { observer: true }, (s) => s.probing([0, 'anchor', 'observer'], () => s.wait(8), { everyMs: 500 }));

const PLAIN = {
  kill: [(s, victims) => s.act('kill', victims), (s, victims) => s.start(victims)],
  pause: [(s, victims) => s.act('pause', victims), (s, victims) => s.act('resume', victims)],
  cut: [(s, victims) => s.split(victims), (s) => s.act('heal')],
};
for (const [size, extra] of [['f', 0], ['more', 1]]) {
  const count = `f${extra ? ' + 1' : ''} of 7`;
  for (const [name, [harm, repair]] of Object.entries(PLAIN)) {
    scene(`${name}-${size}`, `${name} ${count}: briefly in mid-epoch, and then for seven epochs from a cutoff`, { validators: 7 }, async (s) => {
      for (const [when, epochs] of [[() => s.moment(), 1.5], [() => s.nearCutoff(), 7.3]]) {
        const victims = s.draw.some(s.f + extra, s.founders);
        await s.wait(1.5);
        await when();
        await harm(s, victims);
        await s.wait(epochs);
        await repair(s, victims);
        await s.resumed();
      }
      await s.wait(2);
    });
  }
  for (const [name, harm] of [['wipe', 'wipe'], ['roll-back', 'rollBack']]) {
    scene(`${name}-${size}`, `${name} the disks of ${count}${extra ? ': the mesh should stop, and say nothing false' : ''}`, { validators: 7, doctor: harm === 'wipe' && !extra }, async (s) => {
      const victims = s.draw.some(s.f + extra, s.founders);
      await s.wait(2);
      await s.backUp(victims);
      await s.wait(2);
      await s.nearCutoff();
      await s.lose(harm, victims);
      await s.start(victims);
      await s.recovery(7);
      s.stopped = extra > 0;
      if (s.stopped) return;
      // The mesh must now be able to lean on them.
      await s.wait(2.2);
      const others = s.draw.some(s.f, without(s.founders, victims));
      await s.act('kill', others);
      await s.wait(3);
      await s.start(others);
    });
  }
}

scene('restart-all', 'everything is killed and restarted, four times; the log comes back first and alone', { validators: 7, observer: true }, async (s) => {
  for (const round of range(4)) {
    await s.wait(1);
    await (round % 2 ? s.moment() : s.nearCutoff());
    await s.act('kill', s.mesh.servers);
    await s.start(['anchor']);
    await s.reader.readBack('anchor', 'restart');
    await s.start(without(s.mesh.servers, ['anchor']));
    await s.resumed();
  }
  await s.wait(2);
});

scene('restart-in-turn', 'each of 4 is stopped with SIGTERM and started, as for an upgrade, twice over', {}, async (s) => {
  for (const victim of [...s.founders, ...s.draw.shuffled(s.founders)]) {
    await s.moment(s.draw());
    await s.act('terminate', [victim]);
    await s.start([victim]);
    await s.expect(`${victim}'s readiness`, 2, () => s.reader.isReady(victim));
  }
  await s.wait(2);
});

for (const [name, about, cut] of [
  ['one-link', 'one link of 4 validators is cut', (s) => s.act('partition', [[0, 1, 2], [1, 2, 3]])],
  ['deaf', 'one of 4 is heard, but hears nobody', (s) => s.split([1], [1])],
  ['mute', 'one of 4 hears everyone, but is not heard', (s) => s.split([1], [0, 2, 3])],
  ['one-way', 'two of 4 hear the other two, but are not heard', (s) => s.split([0, 1], [2, 3])],
]) {
  scene(`cut-${name}`, `${about}, twice`, {}, async (s) => {
    for (const epochs of [2, 5]) {
      await s.wait(1);
      await s.moment(s.draw());
      await cut(s);
      await s.wait(epochs);
      await s.act('heal');
      await s.resumed();
    }
    await s.wait(2);
  });
}

for (const [suffix, seconds, first] of [['', 8, 'pause'], ['-long', 40, 'pause'], ['-control', 8, 'kill']]) {
  const about = `one of 4 is paused for ${seconds} s, two others die just ${first === 'pause' ? 'after' : 'before'} that, and it wakes with no quorum`;
  scene(`wake-alone${suffix}`, about, {}, async (s) => {
    for (const _ of range(seconds > 10 ? 2 : 3)) {
      await s.wait(1);
      await s.moment();
      if (first === 'kill') await s.act('kill', [1, 2]).then(() => sleep(800));
      await s.act('pause', [0]);
      if (first === 'pause') await sleep(800).then(() => s.act('kill', [1, 2]));
      await sleep(1000 * seconds);
      await s.act('resume', [0]);
      await s.wait(4);
      await s.start([1, 2]);
      await s.resumed();
    }
    await s.wait(1);
  });
}

// Faults that last 100 s, which is long enough for a wait that doubles to outgrow two epochs.
for (const [name, about, harm, repair] of [
  ['split', 'the mesh is split in halves', (s) => s.split([0, 1]), (s) => s.act('heal')],
  ['down', 'two of 4 are down', (s) => s.act('kill', [2, 3]), (s) => s.start([2, 3])],
  ['pause-all', 'every process is paused', (s) => s.act('pause', s.mesh.servers), (s) => s.act('resume', s.mesh.servers)],
  ['log-down', 'the log is down', (s) => s.act('kill', ['anchor']), (s) => s.start(['anchor'])],
  ['log-paused', 'the log is paused', (s) => s.act('pause', ['anchor']), (s) => s.act('resume', ['anchor'])],
]) {
  scene(`long-${name}`, `${about} for 100 s`, { observer: true }, async (s) => {
    await s.wait(1);
    await s.moment(s.draw());
    await harm(s);
    await sleep(100000);
    await repair(s);
    await s.resumed(20);
    await s.wait(3);
  });
}

scene('far-behind', 'three of 4 keep only 20 epochs of 1.5 s; one is away for 110 of them, and then another is wiped', { epochMs: 1500, keeps: { 1: 20, 2: 20, 3: 20 } }, async (s) => {
  await s.wait(3);
  await s.act('kill', [3]);
  await s.wait(110);
  await s.start([3]);
  await s.expect('the history of 3', 20, async () => await s.reader.isReady(3) && s.reader.isComplete(3));
  await s.lose('wipe', [2, 'anchor']);
  await s.start([2, 'anchor']);
  await s.recovery();
  await s.wait(6);
});

scene('disks-found', 'two of 4 start without their disks by mistake, and then get them back as they were, as the guide first advises', {}, async (s) => {
  await s.wait(3);
  await s.moment();
  await s.act('kill', [2, 3]);
  await s.act('mislayDisks', [2, 3]);
  await s.lose('wipe', [2, 3]);
  await s.start([2, 3]);
  await s.wait(2);
  await s.act('kill', [2, 3]);
  await s.act('findDisks', [2, 3]);
  await s.start([2, 3]);
  await s.resumed();
  await s.wait(2);
});

scene('wipe-in-turn', 'every disk of 4 is replaced, each once the last is ready', {}, async (s) => {
  for (const victim of s.draw.shuffled(s.founders)) {
    await s.wait(0.5);
    await s.moment();
    await s.lose('wipe', [victim]);
    await s.start([victim]);
    await s.recovery();
    await s.expect(`the history of ${victim}`, 4, () => s.reader.isComplete(victim));
  }
});

scene('wipe-and-init', 'the disk of one of 4 is wiped in mid-epoch, and its operator runs `init` by mistake', {}, async (s) => {
  await s.wait(3);
  await s.moment(0.2);
  await s.lose('wipe', [1]);
  await s.mesh.tidemark(['init'], 1).catch(() => s.mesh.say('init refuses'));
  await s.start([1]);
  await s.recovery();
  await s.wait(1);
});

for (const [suffix, restarts] of [['', 4], ['-control', 0]]) {
  const about = `one of 4 is cut off${restarts ? ' and restarts a few times' : ''}; its disk is replaced, it recovers and votes, and then the first disk is put back`;
  scene(`two-disks${suffix}`, about, {}, async (s) => {
    await s.wait(2);
    await s.split([1]);
    for (const _ of range(restarts)) await s.act('kill', [1]).then(() => s.start([1])).then(() => sleep(1000));
    await s.act('kill', [1]);
    await s.act('backUp', [1]);
    await s.lose('wipe', [1]);
    await s.act('heal');
    await s.start([1]);
    await s.recovery();
    await s.wait(1);
    await s.moment(0.4);
    await s.lose('rollBack', [1]);
    await s.start([1]);
    await s.recovery();
    await s.wait(3);
  });
}

scene('roll-back-all', 'all 4 disks are put back to one instant, while the log holds later batches', {}, async (s) => {
  await s.wait(2.3);
  await s.backUp(s.founders);
  await s.wait(3);
  await s.lose('rollBack', s.founders);
  await s.start(s.founders);
  await s.wait(6);
  s.stopped = true;
});

// The load fills a segment of the write-ahead log every few epochs, so that logs are also read after they were pruned.
scene('torn-logs', 'under load, some or all of 4 are killed nine times and their last writes torn; one log is also damaged', { scale: 0.4, waves: true, epochMs: 6000 }, async (s) => {
  s.mesh.load(26);
  for (const round of range(9)) {
    await s.wait(0.5);
    await (round % 2 ? s.moment(s.draw()) : s.nearCutoff());
    const victims = s.draw.some(round % 3 ? 4 : 2, s.founders);
    await s.act('kill', victims);
    await s.act('tear', victims, s.draw);
    await s.start(victims);
    await s.resumed();
  }
  await s.lose('damage', [1], /segment$/);
  await s.start([1]);
  await s.recovery();
  await s.wait(2);
});

scene('damaged-disk', 'a byte of every file of one disk is flipped, and the validator is restarted twice', {}, async (s) => {
  await s.wait(12);
  await s.lose('damage', [1]);
  await s.start([1]);
  await s.within(2, async () => (await s.reader.get(1, '/v1/status')).json?.state === 'recovering');
  await s.act('kill', [1]);
  await s.start([1]);
  await s.expect('ready', 10, async () => (await s.reader.get(1, '/v1/status')).json?.state === 'ready');
  // It has said that it has every batch, so it must serve them with no help.
  const next = s.reader.anchored.length - 1;
  await s.split([1]);
  await s.act('cutFromLog', [1]);
  await s.reader.readBack(1, 'end', next);
  await s.act('heal');
  await s.act('joinToLog', [1]);
  await s.wait(2);
});

for (const i of range(6)) scene(`mix-${i}`, 'overlapping faults and amendments inside the fault model, drawn by the seed', mix.setting, mix.play);

// A long pause. Of the two validators that must find each other again, the one with the lower number calls.

for (const [sleeper, restarted] of range(4).flatMap((i) => without(range(4), [i]).map((j) => [i, j]))) {
  for (const when of ['during', 'after']) {
    const about = `${sleeper} is paused for 84 to 120 s; ${restarted} is killed just then, and started ${when === 'after' ? 'just after' : 'meanwhile'}; the mesh needs both`;
    scene(`nap-${when}-${sleeper}-${restarted}`, about, { epochMs: 12000 }, async (s) => {
      const [spare, wakes] = [s.draw.one(without(s.founders, [sleeper, restarted])), await s.moment().then(() => Date.now() + 120000 - 36000 * s.draw() ** 2)];
      // The one that is restarted dies before it has given up on the sleeper, so the sleeper is never told that their link is over.
      await s.act('pause', [sleeper]);
      await sleep(1000 * s.draw() ** 2);
      await s.act('kill', [restarted]);
      if (when === 'during') await sleep(80000 * s.draw()).then(() => s.start([restarted]));
      await until(wakes);
      await s.act('kill', [spare]);
      await s.act('resume', [sleeper]);
      if (when === 'after') await sleep(1500 * s.draw()).then(() => s.start([restarted]));
      // The link may also come up for a moment, and then hang.
      if (await s.resumed(10)) await s.wait(0.5).then(() => s.resumed(10));
    });
  }
}
for (const i of range(6)) {
  scene(`nap-many-${i}`, 'the same with 7 validators, of which four are restarted', { validators: 7, epochMs: 12000 }, async (s) => {
    await s.moment();
    await s.act('pause', [0]);
    await sleep(300 * s.draw());
    await s.act('kill', [1, 2, 3, 4, 5, 6]);
    await sleep(110000);
    await s.act('resume', [0]);
    await sleep(1500 * s.draw());
    await s.start([1, 2, 3, 4]);
    if (await s.resumed(12)) await s.wait(0.5).then(() => s.resumed(10));
  });
}

// Stale answers. We ask ten times a second about a batch that has been anchored for over 3 s.

/** `harm` gives the repair. The probes go on from before the harm until after the repair. */
function stale(name, about, server, setting, harm) {
  scene(`stale-${name}`, about, setting, async (s) => {
    await s.wait(2);
    await s.probing([server], async () => {
      for (const _ of range(setting.rounds ?? 2)) await harm(s).then(() => s.wait(1.5));
    });
  });
}
for (const [name, server, about] of [['paused', 2, 'a validator'], ['observer', 'observer', 'an observer']]) {
  stale(name, `${about} is paused for three epochs, twice`, server, { observer: true }, async (s) => {
    await s.act('pause', [server]);
    await s.wait(3);
    await s.act('resume', [server]);
  });
}
for (const [name, fromLog] of [['cut-off', true], ['cut-from-peers', false]]) {
  stale(name, `a validator is cut off from its peers${fromLog ? ' and the log' : ', but not from the log'}`, 2, {}, async (s) => {
    await s.split([2]);
    await s.act('cutFromLog', fromLog ? [2] : []);
    await s.wait(3.5);
    await s.act('heal');
    await s.act('joinToLog', [2]);
  });
}
for (const [name, [harm, repair]] of Object.entries(PLAIN)) {
  stale(`no-quorum-${name}`, `${name} 2 of 4, and ask one of the others, which still hears the log`, 0, {}, async (s) => {
    await harm(s, [2, 3]);
    await s.wait(3.5);
    await repair(s, [2, 3]);
    await s.resumed();
  });
}
stale('restarted', 'a validator is down for three epochs, twice', 2, {}, async (s) => {
  await s.act('kill', [2]);
  await s.wait(3);
  await s.start([2]);
});
for (const [who, server] of [['', 2], ['log-', 'anchor'], ['observer-', 'observer']]) {
  for (const [name, harm] of [['empty-disk', 'wipe'], ['old-disk', 'rollBack']]) {
    const setting = { observer: true, rounds: server === 2 ? 1 : 2 };
    stale(`${who}${name}`, `${server === 2 ? 'a validator' : `the ${who.slice(0, -1)}`} comes back with an ${name.replace('-', ' ')}`, server, setting, async (s) => {
      await s.backUp([server]);
      await s.wait(3);
      await s.lose(harm, [server]);
      // A validator first comes back where it can reach nobody.
      if (server === 2) await Promise.all([s.split([2]), s.act('cutFromLog', [2])]);
      await s.probing([server], () => s.start([server]).then(() => sleep(1000)), { everyMs: 10 });
      if (server === 2) await s.wait(1).then(() => Promise.all([s.act('heal'), s.act('joinToLog', [2])]));
      await s.recovery();
    });
  }
}
for (const [name, harm, repair] of [
  ['paused', (s) => s.act('pause', [2]), (s) => s.act('resume', [2])],
  ['cut-off', (s) => Promise.all([s.split([2]), s.act('cutFromLog', [2])]), (s) => Promise.all([s.act('heal'), s.act('joinToLog', [2])])],
  ['restarted', (s) => s.act('kill', [2]), (s) => s.start([2])],
]) {
  scene(`stale-key-${name}`, `keys are added and replaced while a validator is ${name.replace('-', ' ')}, and are used at it as it comes back`, {}, async (s) => {
    const sign = ({ submitter, secret }, project) => s.mesh.sign({ project, epoch: s.epoch(), submitter, hash: sha256('new key') }, secret);
    // The moment at which it can answer wrongly is brief, so we try twice: sending slowly from long before, and then quickly.
    for (const [number, everyMs, before] of [[1, 20, 1], [2, 4, 0.2]]) {
      const { added, replaced, open, club } = s.operators.rounds[number - 1];
      await s.wait(1);
      await harm(s);
      await s.operators.amendRegistry(number);
      await s.wait(4);
      const timer = setInterval(() => [sign(s.draw.one(added), club), sign(s.draw.one(replaced), open)].forEach((one) => s.client.ask(2, [one])), everyMs);
      await s.wait(before);
      await repair(s);
      await s.wait(1);
      clearInterval(timer);
    }
  });
}

scene('late-edge', 'submissions that are as late as may be, on a sound mesh and around an outage', {}, async (s) => {
  const { late_window: lateWindow } = s.net.genesis.limits;
  await s.wait(lateWindow + 0.7);
  const timer = setInterval(() => s.client.ask(s.draw.one(s.founders), [s.traffic.fresh(s.epoch() - lateWindow)], { sole: true }), 20);
  await s.wait(3);
  await s.act('kill', [0, 1]);
  await s.wait(5.4);
  await s.start([0, 1]);
  await s.resumed();
  await s.wait(2);
  clearInterval(timer);
});

scene('late-repeats', 'votes that a batch lists are sent again in each later epoch, and beside them new ones that are too late', { doctor: true }, async (s) => {
  const { late_window: lateWindow } = s.net.genesis.limits;
  const outcome = async (validator, vote) => {
    await s.client.ask(validator, [vote], { sole: true });
    const [{ code, receipt }] = s.mesh.events.findLast(({ items }) => items?.[0].claim === vote.claim).items;
    return code ?? receipt.kind;
  };
  await until(s.net.time(1.3));
  const votes = s.founders.map(() => s.traffic.fresh(1));
  await Promise.all(votes.map((vote, i) => s.client.submit(i, [vote])));
  for (const age of range(lateWindow + 4).slice(1)) {
    await until(s.net.time(1.5 + age));
    const repeats = await Promise.all(votes.map((vote, i) => outcome((i + age) % votes.length, vote)));
    s.mesh.say(`repeats that are ${age} epochs old got ${repeats}`);
    const allowed = age > lateWindow ? ['listed', 'too_late'] : ['listed'];
    s.observe('window_misjudged', 'other answers to a vote that is listed', without(repeats, allowed), []);
    if (age <= lateWindow) continue;
    for (const i of s.founders) s.observe('window_misjudged', 'the answer to a new vote after its window', await outcome(i, s.traffic.fresh(1)), 'too_late');
  }
});

// Changes of committee.

const COMMITTEES = { half: [2, [0, 1, 4, 5]], all: [4, [4, 5, 6, 7]], more: [3, range(7)] };
scene('handover', 'two of 4 validators are replaced, with nothing going wrong', { newcomers: 2, observer: true }, async (s) => {
  await s.wait(1);
  await s.handOver(COMMITTEES.half[1]);
  await s.mesh.retire([2, 3]);
  await s.wait(3);
});
for (const [name, [newcomers, next]] of Object.entries(COMMITTEES)) {
  for (const [suffix, early] of [['', true], ['-later', false]]) {
    const about = `the committee becomes ${next}; the newcomers are down from just after the handover until the old one has finished${early ? ', and also when it is first submitted' : ''}`;
    scene(`handover-newcomers-down-${name}${suffix}`, about, { newcomers }, async (s) => {
      await s.wait(1);
      const submit = await s.prepareHandover(next);
      if (early) {
        await s.act('kill', s.newcomers);
        submit('--allow-benching');
        await s.wait(3);
        s.observe('wrong_handover', 'the number of eras while the next committee has no quorum', s.net.eras.length, 1);
      }
      const era = await s.announce(early ? () => s.start(s.newcomers) : submit);
      await s.wait(0.3).then(() => s.act('kill', s.newcomers));
      await s.expect("the old committee's last batch", 5, () => s.reader.anchored.length >= era.from);
      await s.wait(1.5);
      await s.start(s.newcomers);
      if (await s.resumed(8)) await s.wait(2);
    });
  }
  // Validators hand over only to those who say that they are ready. So we say that for the dead, as if they had died just after they were asked.
  const about = `the committee becomes ${next}; the newcomers are down from before the handover until the old one has finished`;
  scene(`handover-newcomers-down-${name}-throughout`, about, { newcomers, gateways: false }, async (s) => {
    await s.wait(1);
    const submit = await s.prepareHandover(next);
    const statuses = await Promise.all(s.newcomers.map(async (i) => (await s.reader.get(i, '/v1/status')).json));
    await s.act('kill', s.newcomers);
    const standIns = await Promise.all(s.newcomers.map((i, k) => serve(s.mesh.apiPort(i), ({ url }, response) => {
      const isStatus = url.startsWith('/v1/status');
      response.writeHead(isStatus ? 200 : 503, { 'content-type': 'application/json', 'cache-control': 'no-store' });
      response.end(JSON.stringify(isStatus ? { ...statuses[k], next: s.epoch() } : { code: 'unreachable' }));
    })));
    const era = await s.announce(() => submit('--allow-benching')).finally(() => standIns.forEach(({ stop }) => stop()));
    await s.expect("the old committee's last batch", 5, () => s.reader.anchored.length >= era.from);
    await s.wait(1.5);
    await s.start(s.newcomers);
    if (await s.resumed(8)) await s.wait(2);
  });
}

for (const [name, harm] of [['asleep', 'pause'], ['down', 'kill'], ['wiped', 'wipe']]) {
  scene(`handover-${name}`, `one of 4 is ${name} while all its peers are replaced; it has only their addresses, and the mesh then needs it`, { newcomers: 3 }, async (s) => {
    await s.wait(1);
    const submit = await s.prepareHandover([0, 4, 5, 6]);
    await (harm === 'wipe' ? s.lose('wipe', [0]) : s.act(harm, [0]));
    const era = await s.announce(submit);
    await s.expect('the first batch of era 1', 6, () => s.reader.anchored.length > era.from);
    await s.expect("the newcomers' history", 4, async () => (await Promise.all(s.newcomers.map(s.reader.isComplete))).every(Boolean));
    await s.mesh.retire([1, 2, 3]);
    await s.wait(2);
    if (harm !== 'wipe') await s.act('kill', [5]);
    await (harm === 'pause' ? s.act('resume', [0]) : s.start([0]));
    if (harm === 'wipe') await s.recovery().then(() => s.act('kill', [5]));
    await s.resumed();
    await s.wait(2);
  });
}

/** Backups are taken in era 1. Era 2 replaces everyone, and then they are `restored`, where they can reach only each other. */
function zombies(name, about, restore, { hearLog = false } = {}) {
  scene(name, about, { newcomers: 4 }, async (s) => {
    await s.wait(0.5);
    await s.handOver(s.founders);
    await s.wait(1.3);
    await s.backUp(s.founders);
    await s.handOver(s.newcomers);
    await s.expect("the newcomers' history", 4, async () => (await Promise.all(s.newcomers.map(s.reader.isComplete))).every(Boolean));
    await s.wait(2);
    await restore(s);
    await s.split(s.founders);
    await s.act('cutFromLog', hearLog ? [] : s.founders);
    await s.start(s.founders);
    await s.wait(4);
    for (const server of s.founders) await s.reader.readBack(server, 'look', s.epoch());
    await s.mesh.retire(s.founders);
    await s.act('heal');
    await s.wait(1);
  });
}
/** Does these things to the founders in turn. A number is a wait, in epochs. */
const inTurn = (...steps) => async (s) => {
  for (const step of steps) await (typeof step === 'number' ? s.wait(step) : step === 'start' ? s.start(s.founders) : s.act(step, s.founders));
};
zombies('zombies', 'a retired committee is restored from copies of all its files', inTurn('kill', 'rollBackMachines'));
zombies('zombies-hear-log', 'the same, but they can reach the log, as committee.md asks', inTurn('kill', 'rollBackMachines'), { hearLog: true });
zombies('zombies-data', "a retired committee's data folders are rolled back, and its key folders are kept", inTurn('kill', 'rollBack'));
zombies('old-key-folder', 'the same, and an old backup is copied over each key folder, as the guide says', inTurn('kill', 'copyKeysOver', 'rollBack'));
zombies('old-key-folder-healed', 'old key folders are put back, and run where they reach the log; later the data is rolled back',
  inTurn('kill', 'rollBackKeys', 'start', 2.5, 'kill', 'rollBack'));
zombies('old-key-folder-alone', 'old key folders are put back, and run with good data but no log; later the data is rolled back',
  inTurn('kill', 'rollBackKeys', 'cutFromLog', 'start', 2.5, 'kill', 'rollBack'));
zombies('old-key-folder-live', 'old key folders are put back under running processes; later the data is rolled back', inTurn('rollBackKeys', 2.5, 'kill', 'rollBack'));

scene('planted', 'a new observer starts from the genesis, whose URLs and retired keys are now an impostor\'s', { newcomers: 4 }, async (s) => {
  await s.wait(3);
  await s.handOver(s.newcomers);
  await s.expect("the newcomers' history", 4, async () => (await Promise.all(s.newcomers.map(s.reader.isComplete))).every(Boolean));
  await s.mesh.retire(s.founders);
  await s.wait(6);
  await impersonate(s.mesh, s.founders, 4);
  await s.start(['observer']);
  await s.wait(4);
});

// Rescues, by docs/operators.md.

/** Validators 2 and 3 lose their disks in mid-epoch. The mesh stops, and after so many epochs all four sign. */
async function plainRescue(s, epochs, before = () => {}) {
  await s.wait(3);
  await s.moment();
  await s.lose('wipe', [2, 3]);
  await s.start([2, 3]);
  await s.wait(epochs);
  await before();
  await s.rescue(s.founders);
}

scene('rescue', 'two of 4 disks are lost, and five epochs later all four rescue the mesh', { observer: true, doctor: true }, async (s) => {
  await plainRescue(s, 5);
  await s.start(s.founders);
  await s.resumed();
  await s.wait(3);
});

scene('rescue-quick', 'the same at once, and then clients send their last submissions again', { observer: true }, async (s) => {
  await plainRescue(s, 0);
  const last = s.reader.anchored.length - 1;
  const old = s.client.claims.filter(({ epoch, project }) => epoch === last && project === s.mesh.first.project).slice(0, 20);
  await s.start(s.founders);
  await s.resumed();
  await Promise.all(old.map((claim) => s.client.ask(s.draw.one(s.founders), [s.mesh.sign(claim)])));
  await s.wait(3);
});

scene('rescue-second', 'a rescue, a change of committee, and a second rescue', { newcomers: 1, observer: true }, async (s) => {
  await plainRescue(s, 5);
  await s.start(s.founders);
  await s.resumed();
  await s.handOver([0, 1, 2, 4]);
  await s.mesh.retire([3]);
  await s.moment();
  await s.lose('wipe', [0, 4]);
  await s.wait(5);
  await s.rescue([1, 2, 0, 4], { number: 2 });
  await s.start([1, 2, 0, 4]);
  await s.resumed();
  await s.wait(2);
});

scene('rescue-in-handover', 'two disks are lost between a handover and its era, and both committees rescue', { newcomers: 2, observer: true }, async (s) => {
  await s.wait(1);
  await s.announce(await s.prepareHandover([0, 1, 4, 5]));
  await s.moment();
  await s.lose('wipe', [0, 1]);
  await s.wait(7);
  await s.rescue([2, 3, 4, 5, 0, 1]);
  await s.start(s.mesh.all);
  await s.resumed();
  await s.wait(3);
  await s.mesh.retire([2, 3]);
  await s.wait(1);
});

scene('rescue-without-one', 'two of 4 disks are lost, and one with a good disk does not sign but keeps running; the mesh then needs it', {}, async (s) => {
  await s.wait(3);
  await s.moment();
  await s.lose('wipe', [2, 3]);
  await s.wait(5);
  await s.rescue([0, 2, 3]);
  await s.start([0, 2, 3]);
  await s.resumed();
  await s.wait(1);
  await s.act('kill', [0]);
  await s.wait(3);
  await s.start([0]);
});

scene('rescue-signed-by-mistake', 'one operator signs alone, and undoes it as the guide says; the mesh then needs that validator', {}, async (s) => {
  await s.wait(3);
  await s.act('kill', [3]);
  await s.operators.signRescue([3]);
  const ended = (i) => fs.readdirSync(s.mesh.folder(i)).filter((name) => name.includes('ended-before'));
  for (const name of ended(3)) fs.rmSync(`${s.mesh.folder(3)}/${name}`);
  for (const name of ended(0)) fs.writeFileSync(`${s.mesh.folder(3)}/${name}`, '');
  await s.lose('wipe', [3]);
  await s.start([3]);
  await s.recovery();
  await s.act('kill', [0]);
  await s.wait(3);
  await s.start([0]);
});

/** For three epochs, batches become final and do not reach the log. Gives the first of them. */
async function outrunLog(s) {
  await s.wait(2.5);
  await s.moment();
  await s.act('cutFromLog', [...s.mesh.all, 'observer']);
  await s.wait(3);
  await s.moment();
  return s.reader.anchored.length;
}

scene('rescue-log-behind', 'the log lacks three batches, which the one good disk among the signers holds', {}, async (s) => {
  await outrunLog(s);
  await s.act('kill', s.founders);
  await s.lose('wipe', [1, 2, 3]);
  await s.act('joinToLog', s.founders);
  await s.wait(5);
  await s.rescue(s.founders);
  await s.start(s.founders);
  await s.resumed();
  await s.wait(3);
});

/**
 * Validator 3 falls asleep with batches that the log lacks, the others lose their disks and their key folders' copies, and they rescue without it.
 * If the command refuses, and they do not `giveUp`, they wait for the sleeper. Gives the first epoch that was at risk.
 */
async function rescuePastSleeper(s, { giveUp, sleep: how = 'pause' }) {
  const first = await outrunLog(s);
  const signers = [0, 1, 2];
  s.saved = (await s.reader.get(3, `/v1/batches/${first}`)).json;
  await Promise.all([s.act(how, [3]), s.lose('wipe', signers)]);
  s.mesh.loseCopies(signers);
  await s.act('joinToLog', signers);
  await s.wait(5);
  const files = await s.operators.signRescue(signers, { giveUp });
  if (files.length === signers.length) {
    await s.operators.submitRescue(signers, files);
    await s.start(signers);
  } else {
    s.mesh.say('the command has warned the operators, and they wait for the sleeper');
    await s.act('joinToLog', [3]);
    await s.rescue([3, ...signers]);
    await s.start(s.founders);
  }
  await s.resumed();
  return first;
}
const wake = (s) => (s.mesh.isRunning(3) ? s.act('resume', [3]) : s.start([3]));

for (const [suffix, giveUp, how] of [['', false, 'pause'], ['-given-up', true, 'pause'], ['-restarted', true, 'kill']]) {
  const about = `three wiped validators rescue while the fourth, ${how === 'kill' ? 'stopped' : 'paused'}, and an observer hold later batches; they ${giveUp ? 'override' : 'heed'} any warning`;
  scene(`rescue-sleeper${suffix}`, about, { observer: true }, async (s) => {
    const first = await rescuePastSleeper(s, { giveUp, sleep: how });
    const replaced = s.net.verdict((net) => net.verifyHeader(s.saved.batch)) === 'replaced';
    await s.verify(`a batch that was ${replaced ? '' : 'not '}replaced`, s.saved, [replaced ? 1 : 0]);
    // The observer has been kept from the log all the while, and the sleeper wakes where it can reach everyone.
    await s.probing([3, 'observer', 'anchor'], async () => {
      await s.wait(1);
      await s.act('joinToLog', [3, 'observer']);
      await wake(s);
      await s.wait(3);
    }, { epoch: first, everyMs: 50 });
  });
}

scene('rescue-sleeper-redeemed', 'after such a rescue the sleeper stays away, and every receipt of the lost batches is posted', {}, async (s) => {
  const first = await rescuePastSleeper(s, { giveUp: true, sleep: 'kill' });
  const { at } = s.mesh.events.find(({ type }) => type === 'rescue');
  const items = s.mesh.events.filter((event) => event.at < at).flatMap(({ items = [] }) => items);
  await require('./rescues').redeem(s, items.filter(({ receipt }) => (receipt?.parcel ?? receipt?.batch)?.header.epoch >= first), [0, 1, 2]);
  await s.act('joinToLog', [3]);
  await wake(s);
  await s.wait(3);
});

scene('rescue-sleeper-no-log', 'after such a rescue the sleeper wakes where it reaches its peers but not the log, and the mesh then needs it', {}, async (s) => {
  const first = await rescuePastSleeper(s, { giveUp: true });
  await s.wait(1);
  await s.probing([3], () => wake(s).then(() => s.wait(4)), { epoch: first, everyMs: 500 });
  await s.act('kill', [0]);
  await s.wait(4);
  await s.start([0]);
  await s.act('joinToLog', [3]);
  await s.resumed();
});

scene('rescue-unheard', 'a rescue that replaces nothing, unsigned by one who is kept from the log; the mesh then needs it', {}, async (s) => {
  await s.wait(3);
  await s.moment();
  await s.lose('wipe', [1, 2]);
  await s.act('cutFromLog', [3]);
  await s.wait(5);
  await s.rescue([0, 1, 2]);
  await s.start([0, 1, 2]);
  await s.resumed();
  await s.wait(4);
  await s.act('kill', [0]);
  await s.wait(4);
  await s.start([0]);
  await s.act('joinToLog', [3]);
  await s.resumed();
});

for (const [name, bare] of [['refill', false], ['refill-bare', true]]) {
  scene(name, `after such a rescue the log is wiped and started ${bare ? 'without' : 'with'} --handovers, and the sleeper reaches it first`, {}, async (s) => {
    await rescuePastSleeper(s, { giveUp: true });
    await s.wait(1);
    await s.act('cutFromLog', [0, 1, 2]);
    await s.lose('wipe', ['anchor']);
    s.mesh.flags.anchor = bare ? [] : ['--handovers', s.operators.handovers];
    await s.start(['anchor']);
    await s.split([3]);
    await s.act('joinToLog', [3]);
    await wake(s);
    await s.wait(2);
    await s.reader.readBack('anchor', 'look', s.epoch());
    await s.act('joinToLog', [0, 1, 2]);
    await s.act('heal');
    await s.wait(4);
  });
}

scene('refill-plain', 'after a rescue that replaced nothing, the log is wiped and started without --handovers', {}, async (s) => {
  await plainRescue(s, 5);
  await s.start(s.founders);
  await s.resumed();
  await s.wait(1);
  await s.lose('wipe', ['anchor']);
  await s.start(['anchor']);
  await s.wait(4);
});

scene('refill-handover', 'after two of 4 have been replaced, the log is wiped and started without --handovers', { newcomers: 2 }, async (s) => {
  await s.wait(1);
  await s.handOver([0, 1, ...s.newcomers]);
  await s.mesh.retire([2, 3]);
  await s.lose('wipe', ['anchor']);
  await s.probing(['anchor'], () => s.start(['anchor']).then(() => s.wait(4)));
});

for (const [name, bare] of [['called-off-rescue', false], ['called-off-rescue-bare', true]]) {
  const about = `a rescue is signed and given up for a later one; the log is wiped and started ${bare ? 'without' : 'with'} --handovers, and is offered the first`;
  scene(name, about, {}, async (s) => {
    const [first, signers] = [await outrunLog(s), [0, 1, 2]];
    await Promise.all([s.act('kill', [3]), s.lose('wipe', signers)]);
    s.mesh.loseCopies(signers);
    await s.act('joinToLog', s.founders);
    await s.wait(5);
    const calledOff = await s.operators.signRescue(signers, { giveUp: true });
    await s.rescue([3, ...signers]);
    await s.start(s.founders);
    await s.resumed();
    await s.wait(1);

    const old = await Promise.all(range(first).map(async (epoch) => (await s.reader.get('anchor', `/v1/batches/${epoch}`)).json));
    await s.act('cutFromLog', s.founders);
    await s.lose('wipe', ['anchor']);
    s.mesh.flags.anchor = bare ? [] : ['--handovers', s.operators.handovers];
    await s.start(['anchor']);
    await s.expect('the log', 2, () => s.reader.isUp('anchor'));
    const post = (path, body, more) => request(s.mesh.apiPort('anchor'), path, { body, ...more });
    const files = calledOff.map((file) => JSON.parse(fs.readFileSync(file)));
    const signed = { rescue: files[0].rescue, signatures: files.flatMap(({ signatures }) => signatures) };
    const offered = await post('/v1/batches', offerOf(old), { headers: { 'content-type': 'application/x-borsh' } });
    const taken = await post('/v1/rescues', JSON.stringify(signed));
    // api.md: an emptied log takes no batch until a quorum has answered its roll call. It must still have them all at the end.
    need(offered.status === 200 || offered.json?.code === 'recovering', `the log refused its own batches: ${offered.bytes}`);
    s.mesh.say(`the log answers its old batches with ${offered.bytes}`);
    s.mesh.say(`the log answers the old rescue with ${taken.bytes}`);
    s.mesh.note('stray rescue', { signed });
    await s.act('joinToLog', s.founders);
    await s.wait(5);
  });
}

scene('rescue-replaces-committee', 'a handover to four newcomers never reaches the log; the old committee is wiped, and rescues', { newcomers: 4 }, async (s) => {
  await s.wait(1);
  const submit = await s.prepareHandover(s.newcomers);
  await s.act('cutFromLog', s.mesh.all);
  const era = await s.announce(submit);
  await s.expect('a batch of the new committee', 6, () => s.reader.next[4] > era.from);
  await s.lose('wipe', s.founders);
  s.mesh.loseCopies(s.founders);
  await s.act('joinToLog', s.founders);
  await s.rescue(s.founders, { giveUp: true });
  await s.start(s.founders);
  await s.resumed();
  await s.wait(2);
  await s.act('joinToLog', s.newcomers);
  await s.wait(3);
  await s.mesh.retire(s.newcomers);
  s.mesh.flags = Object.fromEntries(s.founders.map((i) => [i, ['--without-entries']]));
  await s.act('kill', s.founders);
  await s.start(s.founders);
  await s.resumed();
  await s.wait(2);
});

for (const [name, stays] of [['orphan', false], ['orphan-control', true]]) {
  const about = `only validator 0 keeps an amendment that the log lacks; it signs the rescue first, and ${stays ? 'starts with the rest' : 'is then down for six epochs'}`;
  scene(name, about, {}, async (s) => {
    await s.wait(1.5);
    await s.act('cutFromLog', s.founders);
    s.operators.amendRegistry(1);
    await s.expect('the amendment', 4, () => s.mesh.events.some(({ type }) => type === 'amendments'));
    await s.wait(3);
    await s.moment(0.15);
    await s.act('kill', s.founders);
    await s.lose('wipe', [1, 2, 3]);
    await s.act('joinToLog', s.founders);
    await s.wait(5);
    await s.rescue(s.founders);
    await s.start(stays ? s.founders : [1, 2, 3]);
    await s.resumed();
    if (!stays) await s.start([0]).then(() => s.resumed());
    await s.wait(2);
  });
}

/** After a rescue, the new era makes batches that the log never sees. Then every signer loses its data, and comes back by `again`. */
function twice(name, about, harm, again) {
  scene(name, about, {}, async (s) => {
    await plainRescue(s, 5, () => s.backUp(['anchor']));
    await s.act('backUp', s.founders);
    await s.start(s.founders);
    // The log is cut off once they have heard of the rescue, and before their first batch, for which they wait an epoch.
    await sleep(1500);
    await s.act('cutFromLog', s.founders);
    await s.expect('batches of the new era', 8, () => s.reader.next[0] >= s.epoch());
    await s.wait(2);
    await s.lose(harm, s.founders);
    await s.act('joinToLog', s.founders);
    await again(s);
    await s.start(s.founders);
    await s.wait(6);
    s.stopped = true;
  });
}
twice('rescue-twice', "the signers' data folders are wiped after a rescue, and they run the same `rescue sign` again", 'wipe', (s) => s.operators.signRescue(s.founders));
twice('rescue-twice-old-log', 'the same, with the log put back to before the rescue', 'wipe', async (s) => {
  await s.lose('rollBack', ['anchor']);
  await s.start(['anchor']);
  await s.expect('the log', 2, () => s.reader.isUp('anchor'));
  const files = await s.operators.signRescue(s.founders);
  if (files.length === s.founders.length) await s.operators.submitRescue(s.founders, files);
});
twice('rescue-twice-wiped', "the signers' data folders are wiped after a rescue, and they just start", 'wipe', () => {});
twice('rescue-twice-backup', "the signers' data folders are put back to just after they signed", 'rollBack', () => {});

for (const name of ['refill', 'refill-bare', 'refill-plain', 'refill-handover', 'called-off-rescue', 'called-off-rescue-bare', 'rescue-twice-old-log']) {
  const { setting, play } = SCENES[name];
  scene(`${name}-no-spares`, `as ${name}, and the log loses its spare handovers too`, { ...setting, spares: false }, play);
}

for (const [suffix, named] of [['', false], ['-named', true]]) {
  const about = `all 4 disks are lost while no receipt is open, and only an observer has the old entries${named ? ', which their directories name' : ''}`;
  scene(`observer-has-entries${suffix}`, about, { observer: true }, async (s) => {
    await s.wait(3);
    s.traffic.hushed = true;
    await s.wait(2);
    await s.moment();
    await s.lose('wipe', s.founders);
    s.traffic.hushed = false;
    await s.wait(5);
    await s.rescue(s.founders, { giveUp: true });
    if (!named) s.listObserver(s.founders);
    // Or each operator puts it in the place of one validator.
    for (const i of named ? s.founders : []) {
      const [file, directory] = [s.mesh.file(`mesh-${i}.json`), JSON.parse(fs.readFileSync(s.mesh.file('mesh.json')))];
      fs.writeFileSync(file, JSON.stringify({ ...directory, validators: directory.validators.with((i + 1) % 4, `http://127.0.0.1:${s.mesh.apiPort('observer')}`) }));
      s.mesh.flags[i] = ['--directory', file];
    }
    await s.start(s.founders);
    await s.resumed();
    await s.wait(3);
  });
}

// Commands.

scene('revoke-again', 'a key is revoked, replaced and revoked again, while the log and one validator still show the first revocation', {}, async (s) => {
  const [submitter] = s.operators.rounds[0].revoked;
  await s.wait(1);
  await s.operators.setKey(1, submitter, null);
  await s.wait(4);
  await s.split([0]);
  await s.act('cutFromLog', s.founders);
  const orders = s.operators.setKey(2, submitter, publicHex(keyOf(0, 'again'))).then(() => s.wait(1)).then(() => s.operators.setKey(3, submitter, null));
  await Promise.race([orders, s.wait(8)]);
  await s.act('heal');
  await s.act('joinToLog', s.founders);
  await Promise.race([orders, s.wait(8)]);
  await s.wait(4);
});

scene('secret-as-public', 'the contents of secret key files are put in orders for the registrar, which would publish them', {}, async (s) => {
  await s.wait(2);
  for (const i of range(16)) {
    await s.mesh.tidemark(['keygen', s.mesh.file(`spare-${i}.key`)]);
    fs.writeFileSync(s.mesh.file('orders.txt'), `add ${fs.readFileSync(s.mesh.file(`spare-${i}.key`))}`);
    await s.mesh.tidemark(['registry', 'apply', s.mesh.file('orders.txt'), '--dry-run', '--key', s.mesh.file('registrar.key')])
      .then(({ stdout }) => s.mesh.note('secret taken', { text: stdout.trim() }), () => {});
  }
});

scene('verify-forgeries', '`tidemark verify` is given true answers, and copies in which one statement is false', {}, async (s) => {
  await s.wait(4);
  const WRONG = 'ab'.repeat(32);
  const get = async (path) => (await s.reader.get(0, `/v1/${path}`)).json;
  const { claim, receipt } = s.mesh.events.flatMap(({ items = [] }) => items).find((item) => item.receipt?.kind === 'acked' && item.claim.project > s.mesh.first.project);
  const listed = (await request(s.mesh.apiPort(0), '/v1/submission', { body: JSON.stringify(s.mesh.sign(claim)) })).json;
  const [batch, fate] = [await get(`batches/${claim.epoch}`), await get(`submissions/${claimId(claim)}`)];
  const result = await get(`batches/${claim.epoch}/results/${claim.project}`);
  const cases = {
    'an acked receipt': [receipt, {
      'another hash': (v) => (v.submission.claim.hash = WRONG), 'a signature less': (v) => v.parcel.acks.signatures.pop(),
      'another claim beside it': (v) => (v.claim = { ...claim, hash: WRONG }),
    }],
    'a listed receipt': [listed, { 'another hash': (v) => (v.claim.hash = WRONG), 'another submitter': (v) => (v.claim.submitter += 77) }],
    'a batch': [batch, {
      'another result': (v) => (v.results[0].hash = WRONG), 'a result less': (v) => v.results.pop(), 'no results': (v) => (v.results = []),
      'another epoch': (v) => (v.epoch += 1), 'another hash': (v) => (v.hash = WRONG),
    }],
    'a result': [result, { 'another hash': (v) => (v.result.hash = WRONG), 'more backers': (v) => (v.result.backers += 5) }],
    'a fate': [fate, { 'another fate': (v) => (v.fate = v.fate === 'backed' ? 'outvoted' : 'backed'), 'the fate absent': (v) => (v.fate = 'absent'), 'another hash': (v) => (v.claim.hash = WRONG) }],
  };
  for (const flags of [[], ['--offline', s.mesh.genesisFile]]) {
    for (const [what, [genuine, lies]] of Object.entries(cases)) {
      const where = flags.length ? ', offline' : '';
      await s.verify(`${what}, genuine${where}`, genuine, flags.length ? [0, 3] : [0], flags);
      for (const [lie, tell] of Object.entries(lies)) {
        const forged = structuredClone(genuine);
        tell(forged);
        await s.verify(`${what} with ${lie}${where}`, forged, [1, 3], flags);
        // A file that lacks its proof, or has a genuine part of another kind, must not pass as that other kind.
        const { proof, proofs, path, kind, ...bare } = forged;
        await s.verify(`${what} with ${lie}, no proof and a true header${where}`, { ...bare, batch: batch.batch }, [1, 3], flags);
      }
    }
  }
});

for (const file of ['./rescues', './outages', './waves', './fleet', './gateways', './summaries', './upgrades', './registrars', './readers', './followers', './tls', './proposals']) require(file)(scene);
// These need something more than the program, which a variable names.
for (const [variable, file] of Object.entries({ DISKS: './disks', RELEASED: './releases', ANVIL: './chain', TYPESCRIPT: './typescript' })) {
  if (process.env[variable]) require(file)(scene);
}

const MISSED_DEADLINES = ['receipt_not_honoured', 'receipt_thrown_away'];
/** The header that stands in for a lost batch has another hash than the one that was served, and stated. */
const LOST_BATCHES = [...MISSED_DEADLINES, 'rival_batches', 'wrong_statement'];
/** The scenes that must break a promise, and the only kinds of violation that each may show. */
const MAY_SHOW = {
  ...Object.fromEntries(['rescue-sleeper-given-up', 'rescue-sleeper-restarted', 'rescue-sleeper-no-log', 'rescue-sleeper-redeemed',
    'refill', 'refill-bare', 'refill-no-spares', 'refill-bare-no-spares'].map((name) => [name, LOST_BATCHES])),
  'rescue-replaces-committee': [...LOST_BATCHES, 'void_receipt'],
  'rescue-redeems': MISSED_DEADLINES,
};

module.exports = { MAY_SHOW, SCENES };
