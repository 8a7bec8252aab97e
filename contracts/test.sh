#!/usr/bin/env bash
# Lints and compiles the contracts, and tests them on anvil with signatures that the Rust code has made.
# It needs Node.js 20.11 or later with npm, and installs the rest.
set -euo pipefail
cd "$(dirname "$0")"

# These tests write the cases under target/tmp. They run while the tools are installed.
(cd .. && cargo test --quiet --locked --workspace --test vectors for_the_contract) &
cases=$!
npm ci --silent --no-audit --no-fund
npx biome ci --error-on-warnings
npx solhint --disc --noPoster --max-warnings 0 '{src,examples}/*.sol'
node build.js
wait "$cases"
node --test --test-reporter spec test/*.test.js
