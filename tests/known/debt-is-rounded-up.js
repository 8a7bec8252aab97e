// Shows that a key which owes a tenth of one allowance loses whole epochs, although a debt of five is to be tolerated.
//
// An unassigned key, whose allowance is 64, votes for 65 open projects in each of 20 epochs. What one validator
// refuses as `over_quota` goes to the next, as the refusal advises. With --control it votes for 64.
"use strict";
const { control, finish, need, range, start, until } = require("./rigs/voting");

const [VOTES, EPOCHS] = [control ? 64 : 65, 20];

(async () => {
  const { mesh, net, claim, submit, epoch } = await start({ epochMs: 1500, keys: 1, projects: 65 });
  const { submitter_quota: allowance, late_window: lateWindow } = net.genesis.limits;
  const first = Math.max(0, epoch()) + 1;
  let [debt, taken, wronged] = [0, 0, 0];
  for (const e of range(EPOCHS).map((i) => first + i)) {
    await until(net.time(e + 0.3));
    let [left, codes] = [range(VOTES).map((project) => mesh.sign(claim(0, project, e))), []];
    for (const server of mesh.founders) {
      if (!left.length) break;
      const answers = await submit(server, left);
      codes.push(...answers.map(({ code }) => code));
      left = left.filter((_, i) => !answers[i].receipt);
    }
    console.log(
      `epoch ${e}: it owes ${debt} submissions, and gets ${VOTES - left.length} receipts (${[...new Set(codes)]})`,
    );
    if (codes.every((code) => code === "over_quota") && debt <= (lateWindow + 1) * allowance) wronged++;
    taken += VOTES - left.length;
    debt = Math.max(0, debt + VOTES - left.length - allowance);
  }
  need(taken > 3 * allowance, "the mesh gave too few receipts");
  await finish(
    wronged ? 1 : 0,
    `every validator refused all of ${wronged} of ${EPOCHS} epochs as over_quota; the key got ${taken} of the ${EPOCHS * allowance} that it is allowed`,
  );
})();
