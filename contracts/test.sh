#!/usr/bin/env bash
# Lints and compiles the contracts, and tests them on anvil with signatures from the Rust code.
# Then it tests the relay, between a real mesh and anvil.
# It needs Node.js 20.11 or later with npm, and installs the rest.
set -euo pipefail
cd "$(dirname "$0")"

# The runner sets TIDEMARK when it has built everything.
[[ -n ${TIDEMARK:-} ]] || ../tests/rust build

# This test writes the cases under target/tmp. It runs while the tools are installed.
../tests/rust logic -E 'binary(vectors) & test(for_the_contract)' &
cases=$!
npm ci --silent --no-audit --no-fund
npx biome ci --error-on-warnings
npx solhint --disc --noPoster --max-warnings 0 '{src,examples}/*.sol'
node build.js
wait "$cases"
../tests/alone node --test --test-reporter spec test/*.test.js
