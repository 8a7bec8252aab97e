// Compiles the contracts, and writes each one's ABI and bytecode to out/NAME.json. A warning is a failure.
// With --relay, it also renews the copies of the bytecode that `tidemark relay` uses.

import { mkdirSync, readdirSync, readFileSync, writeFileSync } from "node:fs";
import solc from "solc";

process.chdir(import.meta.dirname);
const files = ["src", "examples"].flatMap((folder) => readdirSync(folder).map((name) => `${folder}/${name}`));
const input = {
  language: "Solidity",
  sources: Object.fromEntries(files.map((file) => [file, { content: readFileSync(file, "utf8") }])),
  settings: {
    evmVersion: "prague",
    viaIR: true,
    optimizer: { enabled: true, runs: 10_000 },
    outputSelection: { "*": { "*": ["abi", "evm.bytecode.object"] } },
  },
};
const { errors = [], contracts } = JSON.parse(solc.compile(JSON.stringify(input)));
if (errors.length > 0) throw new Error(errors.map((error) => error.formattedMessage).join(""));

mkdirSync("out", { recursive: true });
for (const [name, { abi, evm }] of Object.values(contracts).flatMap(Object.entries)) {
  writeFileSync(`out/${name}.json`, JSON.stringify({ abi, bytecode: `0x${evm.bytecode.object}` }));
}

if (process.argv.includes("--relay")) {
  for (const name of ["Tidemark", "Survey"]) {
    const { bytecode } = JSON.parse(readFileSync(`out/${name}.json`, "utf8"));
    writeFileSync(`../crates/relay/src/${name}.hex`, `${bytecode}\n`);
  }
}
