// Which validator a vote goes to, when an amendment has moved it or a handover is near, and whether it goes in a slow spell.

import { expect, onTestFinished, test, vi } from "vitest";
import { Client } from "../src/index.js";
import { charter, HASH, History, SEED } from "./forge.js";
import { down, type Handler, type Server, serve, serveAll, telling, urls } from "./servers.js";

const votesAt = (servers: Server[]) => servers.flatMap((it) => it.asked).filter((it) => it.body).length;

test.each<[string, Handler | undefined]>([
  ["answers", undefined],
  ["is down", down],
  ["hangs", () => {}],
])("a founder whose amended URL %s is called at its given one only if need be", async (_, trouble) => {
  const history = new History(charter({ now: 9 }));
  const [amended, given] = [await serve(trouble ?? telling(history)), await serve(telling(history))];
  const [others, log] = [await serveAll(down, down, down), await serve(telling(history))];
  const { council } = history.network.eras.newest;
  history.add([], { ...council, contacts: [{ name: council.validators[0].name, peer: "", api: amended.url }] });
  const client = new Client({
    genesis: history.network.genesis,
    validators: urls([given, ...others]),
    anchor: log.url,
  });
  await client.batch(0);
  await client.submitter(SEED).submit({ project: 0, hash: HASH, time: new Date() });
  expect([votesAt([amended]) > 0, votesAt([given]) > 0]).toEqual([!trouble, Boolean(trouble)]);
});

test("a vote goes to its own epoch's committee, although a clock that is 1.5 s fast says that it has left", async () => {
  const history = new History(charter({ now: 9 }));
  const tellers = Array<Handler>(4).fill(telling(history));
  const [old, next, log] = [await serveAll(...tellers), await serveAll(...tellers), await serve(telling(history))];
  const { network } = history.handOver(urls(next));
  const last = [...Array(9).keys()].findLast((it) => network.eras.at(it).number === 0);
  vi.useFakeTimers({ toFake: ["Date"], now: network.cutoffMs(last) + 1500 });
  onTestFinished(() => void vi.useRealTimers());
  const client = new Client({ genesis: network.genesis, validators: urls(old), anchor: log.url });
  await client.batch(0);
  await client.submitter(SEED).submit({ project: 0, hash: HASH, time: new Date(network.cutoffMs(last) - 1) });
  expect([votesAt(old) > 0, votesAt(next)]).toEqual([true, 0]);
});

test("while agreements are slow, a vote for a later project waits for no batch", async () => {
  const history = new History(charter({ now: 7 }));
  history.width = 12;
  const [log, ...validators] = await serveAll(...Array<Handler>(5).fill(telling(history)));
  const options = { validators: urls(validators), anchor: log.url, patienceMs: 5000 };
  const submitter = new Client({ genesis: history.network.genesis, ...options }).submitter(SEED);
  for (const project of [3, 4]) {
    history.amend({ projects: [{ project, name: `new-${project}`, access: "open" }] }).agree(HASH);
    const { claim } = await submitter.submit({ project: `new-${project}`, hash: HASH, time: new Date() });
    expect([claim.project, claim.epoch]).toEqual([project, 7]);
  }
});
