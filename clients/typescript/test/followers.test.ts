// Many followers at once, and those that are given their first epoch wrongly.

import { expect, onTestFinished, test, vi } from "vitest";
import { Client } from "../src/index.js";
import { charter, HASH, History } from "./forge.js";
import { refusing, serve, telling } from "./servers.js";

async function served() {
  const history = new History(charter({ now: 2 })).agree(HASH).agree(HASH);
  const log = await serve(telling(history));
  return { log, client: new Client({ genesis: history.network.genesis, anchor: log.url, patienceMs: 100_000 }) };
}

test.each([1, "1", { epoch: 1 }, { since: 1 }])("a first epoch that is given as %j is refused", async (given) => {
  const [{ client }, options, refusal] = [await served(), given as object, { code: "bad_input" }];
  expect(() => client.follow(options)).toThrow(expect.objectContaining(refusal));
  await expect(client.followProject(0, options).next()).rejects.toMatchObject(refusal);
  await expect(client.lastAgreed(0, options)).rejects.toMatchObject(refusal);
});

test.each([
  ["a page", 0],
  ["Node.js", 12],
])("twelve followers in %s get every result, and hold %i streams until they end", async (place, most) => {
  if (place === "a page") vi.stubGlobal("location", {});
  onTestFinished(() => void vi.unstubAllGlobals());
  const { log, client } = await served();
  for (const round of [1, 2]) {
    const followers = Array.from({ length: 12 }, () => client.followProject(0, { from: 0, to: 1 }));
    for (const epoch of [0, 1, undefined]) {
      const next = await Promise.all(followers.map((it) => it.next()));
      expect(next.map((it) => it.value?.epoch)).toEqual(Array(12).fill(epoch));
    }
    expect(log.asked.filter((it) => it.path.startsWith("stream"))).toHaveLength(round * most);
  }
});

test("a follower by name outwaits an outage that begins at a handover", async () => {
  const history = new History(charter({ now: 5 }))
    .amend({ projects: [{ project: 3, name: "new", access: "open" }] })
    .agree(HASH, HASH, HASH, HASH)
    .handOver(["", "", "", ""]);
  vi.useFakeTimers({ toFake: ["Date"] });
  onTestFinished(() => void vi.useRealTimers());
  let outage = "to come";
  const server = await serve((request, response) => {
    response.setHeader("tidemark-era", 0);
    if (request.path.startsWith("handovers")) return response.end("[]");
    if (request.path.startsWith("batches/4") && outage === "to come") {
      // The client's timer, which comes before ours, finds that its patience is over.
      outage = "on";
      vi.setSystemTime(Date.now() + 60_000);
      setTimeout(() => (outage = "over"), 1500);
    }
    const refuses = outage === "on" || request.path.startsWith("batches/latest");
    return (refuses ? refusing("recovering") : telling(history))(request, response);
  });
  const [client, epochs] = [new Client({ genesis: history.network.genesis, anchor: server.url, patienceMs: 1000 }), []];
  for await (const { epoch } of client.followProject("new", { from: 0, to: 4 })) epochs.push(epoch);
  expect([epochs, outage]).toEqual([[0, 1, 2, 3, 4], "over"]);
});

test("two tabs leave one of a server's six connections free", async () => {
  vi.stubGlobal("location", {});
  onTestFinished(() => void vi.unstubAllGlobals());
  const [{ log, client }, followers] = [await served(), []];
  for (let tab = 0; tab < 2; tab++) {
    vi.resetModules();
    const library = await import("../src/index.js");
    const own = new library.Client({ genesis: client.network.genesis, anchor: log.url, patienceMs: 100_000 });
    for (const project of [0, 1, 2]) followers.push(own.followProject(project, { from: 0 }));
  }
  await Promise.all(followers.map((it) => it.next()));
  const streams = log.asked.filter((it) => it.path.startsWith("stream")).length;
  await Promise.all(followers.map((it) => it.return()));
  expect(streams, "none is free").toBeLessThan(6);
});
