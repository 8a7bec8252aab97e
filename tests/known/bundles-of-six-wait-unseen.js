// Shows that under the default limits, early in an epoch, bundles of six that ask for no wait are kept for seconds,
// and never told `busy`, while the validator reports no queue. The links have round trips of 200 ms. With --control as
// many votes come as fast, in bundles of five.
"use strict";
const { Cluster, range, until } = require("./rigs/cluster");
const SIZE = process.argv.includes("--control") ? 5 : 6;
const [VOTES, OVER_MS] = [Number(process.env.VOTES ?? 24000), Number(process.env.OVER ?? 2000)];
(async () => {
  const c = new Cluster({ n: 4, epochMs: 12000, keys: VOTES / SIZE, links: true, leadMs: 4000 });
  await c.setLinks({
    base: false,
    links: Object.fromEntries(c.all.flatMap((a) => c.all.map((b) => [`${a} ${b}`, { delay: 100 }]))),
  });
  c.start(...c.all, "anchor");
  const slowest = [];
  for (const epoch of [0, 1, 2]) {
    // Each wave goes to a validator that has had none before, as when clients fail over.
    const [validator, bundles] = [epoch, range(VOTES / SIZE).map((voter) => c.sign(voter, epoch, range(SIZE)))];
    let queue = 0;
    const watch = setInterval(
      async () =>
        (queue = Math.max(
          queue,
          Number(`${(await c.get(validator, "/metrics")).bytes}`.match(/\ntidemark_queue_seconds (\S+)/)?.[1] ?? 0),
        )),
      200,
    );
    const answers = await Promise.all(
      bundles.map(async (bundle, i) => {
        await until(c.net.time(epoch + 0.15) + (OVER_MS * i) / bundles.length);
        const [sent, { json }] = [Date.now(), await c.submit(validator, bundle, 0, { connection: i % 4 })];
        return { took: Date.now() - sent, code: json.code ?? json.outcomes[0].refused?.code ?? "receipt" };
      }),
    );
    clearInterval(watch);
    const times = answers
      .filter(({ code }) => code === "receipt")
      .map(({ took }) => took)
      .sort((a, b) => a - b);
    if (!times.length) throw new Error("the mesh gives no receipts");
    c.say(
      `${answers.length} bundles of ${SIZE}: ${answers.length - times.length} refused; receipts took ${times[times.length >> 1]} ms at the median and ${times.at(-1)} ms at most; the longest queue reported was ${queue} s`,
    );
    slowest.push(times.at(-1));
  }
  const over = slowest.filter((ms) => ms > 2500).length;
  console.log(`in ${over} of 3 waves a request that asked for no wait took over 2.5 s: ${slowest.join(", ")} ms`);
  process.exit(over >= 2 ? 1 : 0);
})();
