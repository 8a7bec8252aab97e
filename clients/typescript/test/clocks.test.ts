// A clock that is a little slow, or was far ahead for a while.

import { expect, onTestFinished, test, vi } from "vitest";
import { Client, Network } from "../src/index.js";
import { Signed } from "../src/submitter.js";
import { charter, HASH, History, OTHER } from "./forge.js";
import { serveAll, telling, urls } from "./servers.js";

const genesis = charter();
const network = new Network(genesis);

function stopClock(epoch: number, msBeforeCutoff: number): void {
  vi.useFakeTimers({ toFake: ["Date"] }).setSystemTime(network.cutoffMs(epoch) - msBeforeCutoff);
  onTestFinished(() => void vi.useRealTimers());
}

test("a clock that was ahead bars only the epochs whose votes are forgotten", () => {
  const signed = new Signed();
  const sign = (epoch: number, project: number, hash = HASH) => {
    stopClock(epoch, 1);
    signed.record({ epoch, project, submitter: 0, hash }, false, network);
  };
  for (let epoch = 1000; epoch < 1030; epoch++) sign(epoch, 0);
  for (const project of [0, 1]) sign(12, project);
  expect(() => sign(12, 0, OTHER)).toThrow("a second hash");
  expect(() => sign(1000, 0, OTHER)).toThrow("forgotten");
});

const [behind, level] = [telling(new History(genesis).agree(OTHER)), telling(new History(genesis).agree(OTHER, HASH))];

test("by a clock that is under 2 s slow, the log and f validators cannot pass an old batch off as the latest", async () => {
  stopClock(1, 1900);
  const [anchor, ...validators] = urls(await serveAll(behind, behind, level, level, level));
  const open = (maxLagMs = 0) => new Client({ genesis, anchor, validators, maxLagMs });
  expect(await open().batch()).toMatchObject({ epoch: 1 });
  expect(await open().result(1, "latest", { wait: false })).toMatchObject({ hash: HASH });
  for (const maxLagMs of [0, Infinity])
    expect(await open(maxLagMs).lastAgreed(1)).toMatchObject({ agreed: { hash: HASH }, confirmed: true });
});

test("just before a cutoff, f + 1 validators confirm the last batch, and other servers cannot", async () => {
  stopClock(1, 1900);
  const servers = urls(await serveAll(behind, behind, behind, behind));
  expect(await new Client({ genesis, validators: servers }).lastAgreed(1)).toMatchObject({ confirmed: true });
  const reader = new Client({ genesis, servers });
  expect(await reader.batch("latest", { wait: false })).toMatchObject({ epoch: 0 });
  await expect(reader.batch("latest", { signal: AbortSignal.timeout(700) })).rejects.toMatchObject({
    name: "TimeoutError",
  });
});
