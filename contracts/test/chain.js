// A real `anvil` on a free port of the loopback, and what the Rust tests have written for it.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { readFileSync } from "node:fs";
import { resolve } from "node:path";
import { createInterface } from "node:readline";
import { after } from "node:test";
import {
  createWalletClient,
  decodeErrorResult,
  encodeDeployData,
  http,
  parseEventLogs,
  publicActions,
  testActions,
} from "viem";
import { foundry } from "viem/chains";
import { constructorArguments, postArguments } from "../calls.js";

export const path = (...parts) => resolve(import.meta.dirname, "../..", ...parts);
const json = (...parts) => JSON.parse(readFileSync(path(...parts), "utf8"));

export const Outcome = { Absent: 0, NoConsensus: 1, TooFewBackers: 2, Agreed: 3 };
export const NO_HASH = `0x${"00".repeat(32)}`;

export const TARGET = path(process.env.CARGO_TARGET_DIR ?? "target");
export const writtenByRust = (name) => json(TARGET, "tmp", name);
export const compiled = (name) => json("contracts/out", `${name}.json`);

/** What the contract must say of a result that Rust has verified, to a reader who needs one backer. */
export function expected({ hash, backers, submitters }) {
  const unagreed = submitters > 0 ? Outcome.NoConsensus : Outcome.Absent;
  return { outcome: hash ? Outcome.Agreed : unagreed, hash: hash ? `0x${hash}` : NO_HASH, backers, submitters };
}

export function reverts(call, name) {
  return assert.rejects(call, (error) => {
    assert.equal(error.walk((cause) => cause.data?.errorName)?.data.errorName ?? error.message, name);
    return true;
  });
}

/** The body of a test of an open bug. It passes only while `check` fails with this message. */
export const expectedToFail = (message, check) => (context) => assert.rejects(check(context), message);

/** Starts a chain that lasts until the present test ends, or the file's tests do. */
export async function startChain(hardfork = "osaka") {
  const program = path("contracts/node_modules/.bin/anvil");
  const anvil = spawn(program, ["--port", "0", "--hardfork", hardfork], { stdio: ["ignore", "pipe", "inherit"] });
  after(() => anvil.kill());
  const address = await new Promise((listening, failed) => {
    anvil.once("error", failed).once("exit", () => failed(new Error("anvil did not start")));
    createInterface(anvil.stdout).on(
      "line",
      (line) => line.startsWith("Listening on") && listening(line.split(" ")[2]),
    );
  });
  return chainAt(`http://${address}`);
}

export async function chainAt(url) {
  const transport = http(url, { retryCount: 0, timeout: 60_000 });
  const [account] = await createWalletClient({ transport }).getAddresses();
  const client = createWalletClient({ account, chain: foundry, transport, pollingInterval: 10 })
    .extend(publicActions)
    .extend(testActions({ mode: "anvil" }));

  async function mined(sending) {
    const receipt = await client.waitForTransactionReceipt({ hash: await sending });
    assert.equal(receipt.status, "success");
    return receipt;
  }

  async function deploy(name, args) {
    const { abi, bytecode } = compiled(name);
    return contractAt(name, (await mined(client.deployContract({ abi, bytecode, args }))).contractAddress);
  }

  function contractAt(name, address) {
    const { abi } = compiled(name);
    const events = (eventName) => client.getContractEvents({ address, abi, eventName, fromBlock: 0n });
    const read = (functionName, ...args) => client.readContract({ address, abi, functionName, args });
    const send = async (functionName, ...args) => {
      const { request } = await client.simulateContract({ address, abi, functionName, args, gas: 1_000_000n });
      const { gasUsed, logs } = await mined(client.writeContract(request));
      const events = parseEventLogs({ abi, logs }).map(({ eventName, args }) => ({ [eventName]: args }));
      return { gas: Number(gasUsed), events };
    };
    return { address, events, read, send, post: (attestation) => send("post", ...postArguments(attestation)) };
  }

  /** The name of the error with which the constructor refuses these arguments. */
  async function refusal(args) {
    const { abi, bytecode } = compiled("Tidemark");
    const error = await client.call({ data: encodeDeployData({ abi, bytecode, args }) }).catch((error) => error);
    return decodeErrorResult({ abi, data: error.walk().data }).errorName;
  }

  return {
    url,
    client,
    contractAt,
    deploy,
    refusal,
    found: ({ hash, charter }) => deploy("Tidemark", constructorArguments(hash, charter)),
  };
}
