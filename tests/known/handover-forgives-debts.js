// Shows that any change of the council wipes out every submitter's debt, although no validator restarts.
//
// A key sends a whole allowance to each of seven validators, for two epochs at once, and is told until when it is
// refused. A change of one limit takes force before then. With --control there is no such change.
"use strict";
const { control, finish, need, range, start, until } = require("./rigs/voting");

(async () => {
  const { mesh, net, claim, submit, epoch, changeCouncil, insist } = await start({
    validators: 7,
    epochMs: 2000,
    keys: 1,
    projects: 7 * 64,
  });
  const votes = (server, e) =>
    range(4).flatMap((i) => mesh.signBundle(range(16).map((j) => claim(0, 64 * server + 16 * i + j, e))));
  const flood = async (e) =>
    (await Promise.all(mesh.founders.map((server) => submit(server, votes(server, e))))).flat();
  const receipts = (answers) => answers.filter(({ receipt }) => receipt).length;

  const first = Math.max(0, epoch()) + 1;
  await until(net.time(first + 0.3));
  need(
    receipts([...(await flood(first)), ...(await flood(first + 1))]) === 2 * 7 * 64,
    "the key could not run up its debt",
  );
  await until(net.time(first + 2.3));
  const [refusal] = await flood(first + 2);
  need(refusal.code === "over_quota", "the key is not in debt");
  const served = net.epochAt(Date.now() + refusal.retry_after_ms + 100);
  console.log(`in epoch ${first + 2} the key is told that it is refused until epoch ${served}`);
  need(served > first + 7, "the debt is paid too soon");
  if (!control) await changeCouncil();

  await until(net.time(first + 7.3));
  need((await insist(0, "/v1/handovers")).json.length === (control ? 0 : 1), "the change was not applied");
  const got = receipts(await flood(first + 7));
  await finish(
    got ? 1 : 0,
    `in epoch ${first + 7}, ${served - first - 7} epochs before it may be served again, the key got ${got} receipts`,
  );
})();
