// Scenes in which the votes come in waves, and in which a wave is more than a validator can take at once.
'use strict';
const { Submitter, until } = require('./client');
const { range, without } = require('./mesh');
const { Operators } = require('./operators');
const { BUNDLE, VOTERS } = require('./traffic');

/** With so short a lead, a lane carries some hundreds a second, so a crowd that costs us little makes a queue of seconds. */
const NARROW = { waves: true, epochMs: 8000, limits: { parcel_submissions: 32, lead_submissions: 32 } };
const WAITS = [0, 1000, 12000, 12000];
/** Two crowds with as many votes. Those of the second are all among their submitters' first five in the epoch. */
const HEAVY = { voters: range(240), size: BUNDLE };
const LIGHT = { voters: range(960).map((i) => VOTERS + Operators.KEYS + i), size: 4 };

/** A crowd's bundles reach one validator within an eighth of an epoch, from the epoch `start` on. Each is sent once. */
function crowd(s, validator, start, { voters, size } = HEAVY) {
  s.crowd ??= new Submitter(s.mesh, 'crowd');
  return Promise.all(voters.map(async (voter, i) => {
    const bundle = s.traffic.bundle(Math.floor(start), voter, size, 'A');
    await until(s.net.time(start + i / voters.length / 8));
    await s.crowd.ask(validator, bundle, { sole: true, waitMs: WAITS[i % WAITS.length] });
  }));
}

async function crush(s, who, starts = [1.1, 3.55, 5.85, 7.1]) {
  for (const start of starts) await crowd(s, 0, start, who);
  await s.wait(0.1);
  s.mesh.note('crush', { from: s.net.time(1) });
  if (!s.mesh.events.some(({ items }) => items?.[0].code === 'busy')) throw new RangeError('nobody was told `busy`, so there may have been no queue');
}

module.exports = (scene) => {
  for (const [name, down, who] of [['room', [], HEAVY], ['room-light', [], LIGHT], ['room-one-down', [3], LIGHT]]) {
    const about = `bundles of ${who.size} queue at one validator, early in an epoch, in its middle and near its cutoff, with ${down.length} of 4 down`;
    scene(name, about, { ...NARROW, doctor: !down.length, moreKeys: who === LIGHT ? LIGHT.voters.length : 0 }, async (s) => {
      await until(s.net.time(0.5));
      await s.act('kill', down);
      await crush(s, who);
      await s.start(down);
    });
  }

  // No crowd comes in an epoch's last third, where the window stays open and a flight may take any time.
  scene('room-thin-links', 'bundles of 4 queue under the default limits, for thin links', { waves: true, epochMs: 8000, moreKeys: LIGHT.voters.length }, async (s) => {
    await until(s.net.time(0.5));
    await s.act('narrow');
    await crush(s, LIGHT, [1.1, 3.4, 5.2, 7.1]);
  });

  scene('room-harmed', 'a validator with a full waiting room is killed, then paused over the cutoff, and then cut off', NARROW, async (s) => {
    const faults = [[() => s.act('kill', [0]), () => s.start([0])], [() => s.act('pause', [0]), () => s.act('resume', [0])], [() => s.split([0]), () => s.act('heal')]];
    for (const [round, [harm, repair]] of faults.entries()) {
      const start = 1.3 + 2 * round;
      await Promise.all([crowd(s, 0, start), until(s.net.time(start + 0.15)).then(harm), until(s.net.time(start + 0.8)).then(repair)]);
    }
    await s.resumed();
  });

  for (const plan of ['worst', 'mix', 'ShowFew,LastMoment,CloseEarly']) {
    const setting = { validators: 7, waves: true, liars: [5, 6], plans: [plan] };
    scene(`wave-liars-${plan.split(',')[0].toLowerCase()}`, `2 of 7 play ${plan}, and a validator that took a crowd just before a cutoff is killed at it`, setting, async (s) => {
      for (const epoch of [1, 4, 7]) {
        const victim = s.draw.one(without(s.founders, s.mesh.liars));
        await Promise.all([crowd(s, victim, epoch + 0.8), until(s.net.time(epoch + 1) + 100 * s.draw()).then(() => s.act('kill', [victim]))]);
        await until(s.net.time(epoch + 1.6));
        await s.start([victim]);
      }
      await s.resumed();
    });
  }
};
