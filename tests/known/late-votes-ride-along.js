// Shows two ways in which late votes are taken although timely ones are queueing.
//
// A short lead lets 2,000 timely votes, which state no wait, make a queue at one validator. Then three requests of 100
// late votes come. The first is plain, the second also has an unsigned item for a far epoch, and the third states a
// wait. With --control all three are plain.
"use strict";
const { control, finish, need, range, sleep, start, tally, until } = require("./rigs/voting");

(async () => {
  const limits = { parcel_submissions: 32, lead_submissions: 32 };
  const { mesh, net, claim, submit, epoch, insist } = await start({
    epochMs: 12000,
    keys: 2300,
    projects: 1,
    limits,
    leadMs: -8000,
  });
  const e = epoch() + 1;
  const votes = (from, count, of) => range(count).map((i) => mesh.sign(claim(from + i, 0, of)));
  const [timely, late] = [
    range(8).map((i) => votes(250 * i, 250, e)),
    range(3).map((i) => votes(2000 + 100 * i, 100, e - 1)),
  ];
  const junk = control ? [] : [{ claim: claim(0, 0, e + 1000), signature: "00".repeat(64) }];
  const headers = control ? {} : { "tidemark-wait": "10000" };

  await until(net.time(e + 0.1));
  const wave = Promise.all(timely.map((request) => submit(0, request)));
  await sleep(500);
  const queue = Number(`${(await insist(0, "/metrics")).bytes}`.match(/^tidemark_queue_seconds\S* (\S+)/m)?.[1]);
  need(queue > 0.5, "there is no queue");
  const answers = await Promise.all([
    submit(0, late[0]),
    submit(0, [...late[1], ...junk]),
    submit(0, late[2], { headers }),
  ]);
  await wave;
  answers.forEach((each, i) => console.log(`request ${i + 1}: ${JSON.stringify(tally(each.map(({ code }) => code)))}`));
  const taken = answers.flat().filter(({ receipt }) => receipt).length;
  await finish(taken ? 1 : 0, `${taken} of 300 late votes were taken while the queue was ${queue.toFixed(1)} s long`);
})();
