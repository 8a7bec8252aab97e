// Shows that after one validator has paused for a second, votes that name their crowd are passed on twice, with no
// end.
//
// Each vote goes to all four validators, with `Tidemark-Crowd: 0,1,2,3`. The one that is packing them is paused once,
// for 1 s. The receipts of the 24 epochs from the tenth after that show how many lanes carried each vote. With
// --control there is no pause.
"use strict";
const { control, finish, need, range, sleep, start, until } = require("./rigs/voting");

const [REST, EPOCHS] = [10, 24];

(async () => {
  const { mesh, net, claim, submit, epoch } = await start({ epochMs: 2000, keys: 1000, projects: 1, relays: true });
  let key = 0;
  /** The lanes that the four receipts name. */
  async function vote() {
    const submission = mesh.sign(claim(key++ % 1000, 0, epoch()));
    const answers = await Promise.all(
      mesh.founders.map((server) =>
        submit(server, [submission], { sole: false, headers: { "tidemark-crowd": "0,1,2,3" } }),
      ),
    );
    return [
      ...new Set(
        answers
          .flat()
          .filter(({ receipt }) => receipt?.parcel)
          .map(({ receipt }) => receipt.parcel.header.lane),
      ),
    ];
  }
  const votes = (count, everyMs) => Promise.all(range(count).map((i) => sleep(everyMs * i).then(vote)));

  const paused = Math.max(0, epoch()) + 2;
  await until(net.time(paused + 0.05));
  const [packer] = await vote();
  const traffic = votes(50, 10);
  await sleep(250);
  // Beats fall on multiples of 40 ms, so a parcel has then just left, and its acks are still on their way.
  await until(Math.ceil(Date.now() / 40) * 40 + 15);
  if (!control) mesh.pause([packer]);
  await sleep(1000);
  mesh.resume([packer]);
  await traffic;

  const doubled = [];
  for (const e of range(EPOCHS).map((i) => paused + REST + i)) {
    await until(net.time(e + 0.2));
    const lanes = await votes(10, 50);
    need(
      lanes.every((it) => it.length),
      "a vote got no receipt",
    );
    if (lanes.filter((it) => it.length > 1).length >= 8) doubled.push(e - paused);
  }
  await finish(
    doubled.length >= 2 ? 1 : 0,
    `two lanes carried the votes in ${doubled.length} of ${EPOCHS} epochs of a sound mesh${doubled.length ? `: ${doubled.join(", ")} epochs after the pause` : ""}`,
  );
})();
