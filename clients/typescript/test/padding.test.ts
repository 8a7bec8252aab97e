// Replies that would cost far more than their length are refused before that work is done.

import { expect, onTestFinished, test, vi } from "vitest";
import * as F from "../src/formats.js";
import { getJson } from "../src/http.js";
import { charter, HASH, History } from "./forge.js";
import { serve } from "./servers.js";

async function fetched(text: string): Promise<unknown> {
  const { url } = await serve((_, response) => response.end(text));
  return getJson(url, "genesis", new AbortController().signal);
}

test.each([
  ["is nested deeply", `${"[".repeat(1000)}${"]".repeat(1000)}`],
  ["is all empty records", `[${"{},".repeat(100_000)}{}]`],
])("a reply that %s is not parsed, unless that is only text", async (_, text) => {
  await expect(fetched(text)).rejects.toThrow("too many lists and objects");
  expect(await fetched(JSON.stringify(["\\", `"${text}`]))).toEqual(["\\", `"${text}`]);
});

const words = Array.from({ length: 100_000 }, (_, at) => `w${at}`);

test.each([
  ["kinds of field", Object.fromEntries(words.map((it) => [it, 0]))],
  ["texts", words],
  ["kinds of field", words.map((_, at) => ({ [`a${at % 300}`]: 0, [`b${at % 301}`]: 0 }))],
  ["numbered fields", words.map(() => ({ 34: 0, padding: 0 }))],
  ["items", Array(1_000_000).fill(0)],
  ["items", words.map(() => 0.5)],
])("a flat reply with too many %s is not parsed", async (what, lie) => {
  await expect(fetched(JSON.stringify(lie))).rejects.toThrow(`too many ${what}`);
});

test("the densest replies that an honest server gives are parsed", async () => {
  const revoked = words.map((_, submitter) => ({ submitter, key: null, projects: [] }));
  const assigned = Array(2000).fill({ key: HASH, projects: [...Array(300).keys()] });
  for (const reply of [revoked.slice(0, 80_000), assigned])
    expect(await fetched(JSON.stringify(reply))).toHaveLength(reply.length);
});

test("one server's unfinished replies share a budget, which those that end give back", async () => {
  const padding = " ".repeat(4_000_000);
  const { url } = await serve(({ path }, response) =>
    path === "ends" ? response.end(`${padding}1`) : response.write(padding),
  );
  const [stop, errors] = [new AbortController(), []];
  const reads = [];
  // The test's own time limit ends a wait for failures that never come.
  await new Promise((enough) => {
    const note = (error) => errors.push(error.code) === 12 && enough();
    for (let count = 0; count < 20; count++) reads.push(getJson(url, "fate", stop.signal).catch(note));
  });
  expect(errors.slice(0, 12)).toEqual(Array(12).fill("busy"));
  stop.abort();
  await Promise.all(reads);
  expect(await getJson(url, "ends", new AbortController().signal)).toBe(1);
});

test("a reply that passes that budget is refused as it is read, with no wait", async () => {
  const padding = new Uint8Array(4_000_000).fill(32);
  const endless = () => new ReadableStream({ start: (it) => it.enqueue(padding) });
  vi.useFakeTimers({ toFake: ["setTimeout", "clearTimeout", "setInterval", "clearInterval"] });
  vi.stubGlobal("fetch", async () => ({ ok: true, status: 200, body: endless() }));
  onTestFinished(() => void vi.unstubAllGlobals().useRealTimers());
  const [{ signal }, errors] = [new AbortController(), []];
  for (let count = 0; count < 20; count++) getJson("stub", "fate", signal).catch((it) => errors.push(it.code));
  await new Promise(setImmediate);
  expect(errors.length).toBeGreaterThanOrEqual(12);
  expect(new Set(errors)).toEqual(new Set(["busy"]));
});

const { batch } = new History(charter({ now: 1 })).agree(HASH).batches[0];
const registry = { projects: [{ project: 0, name: "ours", access: "open" }], submitters: [] };
const amendment = { number: 1, previous: HASH, expires: 1, change: { registry } };

/** Each copy of a value that has one of its parts replaced. */
function* spoiled(value: unknown, part: unknown): Generator<unknown> {
  yield part;
  if (typeof value !== "object" || value === null) return;
  for (const [name, old] of Object.entries(value))
    for (const it of spoiled(old, part)) yield Object.assign(structuredClone(value), { [name]: it });
}

test.each([
  ["genesis", F.charter, charter({ now: 1 })],
  ["header", F.signedHeader, batch],
  ["amendment", F.amendment, amendment],
])("a list is never turned into text, wherever it stands in the %s", (what, format, value) => {
  let spelled = 0;
  const list = Object.assign([], { toString: () => String(++spelled) });
  F.parse(format, value, what);
  for (const lie of spoiled(value, [list, 0])) expect(() => F.parse(format, lie, what)).toThrow("malformed");
  expect(spelled).toBe(0);
});

test("a list or a number that is longer than any can be is refused unread", () => {
  const signatures = { signers: [], signatures: Array(1000).fill(HASH + HASH) };
  expect(() => F.parse(F.signedHeader, { ...batch, signatures }, "header")).toThrow("at most");
  expect(() => F.parse(F.amendment, { ...amendment, expires: "0".repeat(1000) }, "amendment")).toThrow("malformed");
});
