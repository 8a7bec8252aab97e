// Shows why the outside scene `room` fails. When a lane is short of lead, a submitter that already has one vote
// in it is put behind every later arrival until the whole waiting room has drained, although it asked for a wait of 0.
// The size of its bundle does not matter. With --control the same submitters send the same bundles, but have not voted
// earlier in the epoch.
"use strict";
const { Cluster, range, until } = require("./rigs/cluster");
const control = process.argv.includes("--control");
const [SIZE, CROWD, WATCHED] = [3, 1000, [30, 40, 50, 60]];
(async () => {
  const c = new Cluster({
    n: 4,
    epochMs: 12000,
    keys: CROWD,
    links: true,
    limits: { parcel_submissions: 32, lead_submissions: 32 },
  });
  c.start(...c.all, "anchor");
  const slowest = [];
  for (const epoch of [0, 1, 2]) {
    const bundles = range(CROWD).map((voter) => c.sign(voter, epoch, range(SIZE)));
    await c.at(epoch + 0.1);
    const earlier = await Promise.all((control ? [] : WATCHED).map((voter) => c.submit(0, c.sign(voter, epoch, [15]))));
    if (earlier.some(({ json }) => !json.outcomes?.[0].acked)) throw new Error("the mesh gives no receipts");
    const answers = await Promise.all(
      bundles.map(async (bundle, voter) => {
        await until(c.net.time(epoch + 0.2) + voter);
        const [sent, { json }] = [Date.now(), await c.submit(0, bundle, voter < 70 ? 0 : 12000)];
        return { voter, took: Date.now() - sent, code: json.code ?? json.outcomes[0].refused?.code ?? "receipt" };
      }),
    );
    if (answers.filter(({ code }) => code === "receipt").length < 100)
      throw new Error("the mesh gives too few receipts");
    const watched = WATCHED.map((voter) => answers[voter]),
      beside = answers.slice(0, 70).filter((it) => !watched.includes(it));
    c.say(
      `with a wait of 0, the four got ${watched.map(({ code, took }) => `${code} after ${took} ms`).join(", ")}; those sent beside them took at most ${Math.max(...beside.map(({ took }) => took))} ms`,
    );
    slowest.push(Math.max(...watched.map(({ took }) => took)));
  }
  const over = slowest.filter((ms) => ms > 3000).length;
  console.log(`in ${over} of 3 epochs a request that asked for no wait took over 3 s: ${slowest.join(", ")} ms`);
  process.exit(over >= 2 ? 1 : 0);
})();
