import { bls12_381 } from "@noble/curves/bls12-381.js";
import { expect, test } from "vitest";
import vectors from "../../../docs/vectors.json";
import { checkAttested } from "../src/attestation.js";
import { Client, Network } from "../src/index.js";
import { charter, HASH, History, OTHER } from "./forge.js";
import { down, serve, serveAll, telling, urls } from "./servers.js";

test("without an attestation, every read is one batch behind", async () => {
  const genesis = charter();
  const history = Object.assign(new History(genesis).agree(HASH, HASH, OTHER), { hasStopped: true });
  const client = new Client({ genesis, validators: urls(await serveAll(...Array(4).fill(telling(history)))) });
  const claim = { project: 1, epoch: 2, submitter: 0, hash: OTHER };
  const followed = client.follow({ from: 2, to: 2 }).next();
  expect((await client.batch()).epoch).toBe(1);
  expect(await client.lastAgreed(1)).toMatchObject({ agreed: { epoch: 1, hash: HASH }, confirmed: false });
  await expect(client.result(1, 2, { wait: false })).rejects.toThrow("pending");
  await expect(client.fate(claim, { wait: false })).rejects.toThrow("pending");
  expect(await Promise.race([followed, "waiting"])).toBe("waiting");

  history.agree(HASH);
  expect((await client.fate(claim)).fate).toBe("backed");
  expect((await followed).value).toMatchObject({ epoch: 2 });
});

test("retired keys cannot forge a batch of their own era", async () => {
  const [genesis, successors] = [charter({ now: 7 }), await serveAll(down, down, down, down)];
  const real = new History(genesis).agree(HASH).handOver(urls(successors)).agree(HASH, HASH, HASH, HASH, HASH);
  for (const server of successors) server.handle = telling(real);
  const thieves = urls(await serveAll(...Array(4).fill(telling(new History(genesis).agree(OTHER, OTHER)))));
  for (const log of [telling(real), down]) {
    const client = new Client({ genesis, servers: thieves, validators: thieves, anchor: (await serve(log)).url });
    client.network.learn([real.batches[1].batch]);
    expect((await client.batch(0)).results[0].hash).toBe(HASH);
  }
});

test("gaps that were signed together do not settle each other", async () => {
  const genesis = charter({ now: 12 });
  const history = Object.assign(new History(genesis).agree(HASH).skip(11), { hasStopped: true });
  const client = new Client({ genesis, validators: urls(await serveAll(...Array(4).fill(telling(history)))) });
  expect((await client.batch()).epoch).toBe(0);
  await expect(client.batch(5, { wait: false })).rejects.toThrow("pending");
  history.agree(HASH);
  expect((await client.batch(5)).epoch).toBe(5);
});

test("a client that waits for a successor holds one request, once f + 1 validators have no attestation", async () => {
  const genesis = charter({ now: 1, size: 7 });
  const history = Object.assign(new History(genesis).agree(HASH), { hasStopped: true });
  const servers = await serveAll(...Array(7).fill(telling(history)));
  const read = new Client({ genesis, validators: urls(servers) }).batch(0, { signal: AbortSignal.timeout(4000) });
  await expect(read).rejects.toMatchObject({ name: "TimeoutError" });
  const paths = servers.flatMap((it) => it.asked).map((it) => it.path);
  expect(paths.filter((it) => it.endsWith("/settlement?wait_ms=14000"))).toHaveLength(1);
});

test.each(vectors.attestations.filter((it) => it.valid))("an attestation settles only its header: $why", (given) => {
  const network = new Network(given.genesis);
  network.learn(given.handovers);
  const [x, y] = given.attestation.signature.match(/.{128}/g).map((it) => BigInt(`0x${it}`));
  const signature = bls12_381.G1.Point.fromAffine({ x, y }).toHex();
  checkAttested(network, given.header, signature);
  expect(() => checkAttested(network, { ...given.header, previous: OTHER }, signature)).toThrow("fails");
  for (const bad of [null, "", `c0${"0".repeat(94)}`])
    expect(() => checkAttested(network, given.header, bad)).toThrow();
});
