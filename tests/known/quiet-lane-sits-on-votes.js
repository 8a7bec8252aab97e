// Shows that a sound, idle mesh leaves most of a burst unanswered until the cutoff, and then often lists part of it as
// late.
//
// Four validators have the default limits and epochs of 12 s. In each of six epochs, one of them is sent 12,000 lone
// votes 1.9 s before the cutoff. With --control it is also sent one more vote every 50 ms, so that its lane never
// falls quiet.
"use strict";
const { control, finish, need, range, sleep, start, until } = require("./rigs/voting");

const [KEYS, EPOCHS, BEFORE_MS, IDLE_MS] = [4000, 6, 1900, 1000];

(async () => {
  const { mesh, net, claim, post, submit, batch, epoch } = await start({
    epochMs: 12000,
    keys: KEYS + 50,
    projects: 4,
    relays: true,
    leadMs: 500,
  });
  const first = epoch() + (net.time(epoch() + 1) - Date.now() < 6000 ? 1 : 0);
  let [stalled, slow, late, worst] = [0, 0, 0, 0];
  for (const e of range(EPOCHS).map((i) => Math.max(0, first) + i)) {
    const votes = range(KEYS).flatMap((key) => range(3).map((project) => mesh.sign(claim(key, project, e))));
    const bodies = range(votes.length / 250).map((i) =>
      Buffer.from(JSON.stringify({ submissions: votes.slice(250 * i, 250 * (i + 1)), sole: true })),
    );
    const [server, cutoff] = [e % 4, net.time(e + 1)];
    await until(cutoff - BEFORE_MS);
    const sent = Date.now();
    need(cutoff - sent > BEFORE_MS - 200, "the machine is too busy to send on time");
    if (control)
      for (const i of range(34)) sleep(50 * i).then(() => submit(server, [mesh.sign(claim(KEYS + i, 3, e))]));
    const times = await Promise.all(bodies.map((body) => post(server, body).then(() => Date.now())));
    const counted = (await batch(0, e)).entries.filter(
      (it) => it.listing === "counted" && it.claim.project < mesh.first.project + 3,
    ).length;

    const prompt = times.filter((at) => at < cutoff);
    const idleMs = prompt.length < times.length ? cutoff - Math.max(sent, ...prompt) : 0;
    if (prompt.length && idleMs >= IDLE_MS) stalled++;
    else if (idleMs) slow++;
    late += votes.length - counted;
    worst = Math.max(worst, ...times.map((at) => at - sent));
    console.log(
      `epoch ${e}: ${prompt.length} of ${times.length} requests answered within ${Math.max(sent, ...prompt) - sent} ms, ` +
        `then none for ${idleMs} ms; ${counted} of ${votes.length} votes counted`,
    );
  }
  need(stalled >= 2 || slow < EPOCHS / 2, "the machine is too slow to serve the burst");
  await finish(
    stalled >= 2 ? 1 : 0,
    `${stalled} of ${EPOCHS} bursts sat idle until the cutoff; ${late} votes were late; the slowest receipt took ${worst} ms`,
  );
})();
