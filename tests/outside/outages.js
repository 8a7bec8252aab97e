// Outages of many lengths, at whose end a client tries to get the first vote into each epoch that was missed.
'use strict';
const { range } = require('./mesh');

/** How far into an epoch each outage begins, and for how many epochs it lasts. */
const SPANS = [[0.05, 0.8], [0.1, 1.8], [0.35, 2.6], [0.9, 3.15], [0.5, 4.5], [0.02, 6.9]];

/** Signs a vote for each epoch that has ended and may still be listed, and sends it again and again until it has a receipt. */
function ambush(s) {
  const [now, end] = [s.epoch(), Date.now() + 2 * s.net.genesis.epoch_ms];
  const epochs = range(s.net.genesis.limits.late_window).map((ago) => now - 1 - ago).filter((epoch) => epoch >= 0);
  return Promise.all(epochs.flatMap((epoch) => s.mesh.committee(now).map(async (validator) => {
    const vote = [s.traffic.fresh(epoch)];
    while (Date.now() < end && !(await s.client.ask(validator, vote, { sole: true })).length) await s.wait(0.005);
  })));
}

async function outage(s, [fraction, epochs], harm, repair) {
  await s.moment(fraction);
  await harm();
  await s.wait(epochs);
  await Promise.all([ambush(s), repair()]);
  await s.resumed();
  await s.wait(1.5);
}

module.exports = (scene) => {
  const faults = {
    kill: (s, victims) => [() => s.act('kill', victims), () => s.start(victims)],
    pause: (s, victims) => [() => s.act('pause', victims), () => s.act('resume', victims)],
    cut: (s, victims) => [() => s.split(victims), () => s.act('heal')],
  };
  for (const [name, fault] of Object.entries(faults)) {
    for (const [suffix, victims, liars] of [['', [0, 1], []], ['-liar', [0, 1], [3]], ['-all', range(4), []]]) {
      if (name === 'cut' && suffix === '-all') continue;
      const about = `${name} ${victims.length} of 4 six times${liars.length ? ' while one backdates votes' : ''}, and send overdue votes as they return`;
      scene(`outage-${name}${suffix}`, about, { liars, plans: liars.map(() => 'Backdate') }, async (s) => {
        await s.wait(2);
        for (const span of SPANS) await outage(s, span, ...fault(s, victims));
      });
    }
  }

  for (const plan of ['NoAcks', 'NoAcks,Backdate', 'Backdate']) {
    const about = `one of 4 plays ${plan}, and another is paused six times, so that each quorum needs the liar`;
    scene(`outage-needs-${plan.replace(',', '-').toLowerCase()}`, about, { liars: [3], plans: [plan] }, async (s) => {
      await s.wait(2);
      for (const span of SPANS) await outage(s, span, ...faults.pause(s, [0]));
    });
  }

  scene('outage-handover', 'both committees lose their quorums where the eras meet, and overdue votes are sent as they return', { newcomers: 2 }, async (s) => {
    await s.wait(1);
    await s.announce(await s.prepareHandover([0, 1, 4, 5]));
    await outage(s, [0.1, 6.5], ...faults.kill(s, [0, 1]));
    await s.mesh.retire([2, 3]);
    await outage(s, [0.1, 3.5], ...faults.kill(s, [4, 5]));
  });
};
