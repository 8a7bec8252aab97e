// A real `anvil` on a free port of the loopback, and what the Rust tests have written for it.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { readFileSync } from "node:fs";
import { resolve } from "node:path";
import { createInterface } from "node:readline";
import { after } from "node:test";
import { createWalletClient, decodeErrorResult, encodeDeployData, http, parseEventLogs, publicActions } from "viem";
import { foundry } from "viem/chains";
import { constructorArguments, postArguments } from "../calls.js";

const path = (...parts) => resolve(import.meta.dirname, "../..", ...parts);
const json = (...parts) => JSON.parse(readFileSync(path(...parts), "utf8"));

export const Outcome = { Absent: 0, NoConsensus: 1, TooFewBackers: 2, Agreed: 3 };
export const NO_HASH = `0x${"00".repeat(32)}`;

export const writtenByRust = (name) => json(process.env.CARGO_TARGET_DIR ?? "target", "tmp", name);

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
  const transport = http(`http://${address}`, { retryCount: 0, timeout: 60_000 });
  const [account] = await createWalletClient({ transport }).getAddresses();
  const client = createWalletClient({ account, chain: foundry, transport, pollingInterval: 10 }).extend(publicActions);

  async function mined(sending) {
    const receipt = await client.waitForTransactionReceipt({ hash: await sending });
    assert.equal(receipt.status, "success");
    return receipt;
  }

  async function deploy(name, args) {
    const { abi, bytecode } = json("contracts/out", `${name}.json`);
    const { contractAddress: address } = await mined(client.deployContract({ abi, bytecode, args }));
    const read = (functionName, ...args) => client.readContract({ address, abi, functionName, args });
    const send = async (functionName, ...args) => {
      const { request } = await client.simulateContract({ address, abi, functionName, args, gas: 1_000_000n });
      const { gasUsed, logs } = await mined(client.writeContract(request));
      const events = parseEventLogs({ abi, logs }).map(({ eventName, args }) => ({ [eventName]: args }));
      return { gas: Number(gasUsed), events };
    };
    return { address, read, send, post: (attestation) => send("post", ...postArguments(attestation)) };
  }

  /** The name of the error with which the constructor refuses these arguments. */
  async function refusal(args) {
    const { abi, bytecode } = json("contracts/out/Tidemark.json");
    const error = await client.call({ data: encodeDeployData({ abi, bytecode, args }) }).catch((error) => error);
    return decodeErrorResult({ abi, data: error.walk().data }).errorName;
  }

  return { deploy, refusal, found: ({ hash, charter }) => deploy("Tidemark", constructorArguments(hash, charter)) };
}
