#!/usr/bin/env bash
# Lints and builds the client, installs its package outside the checkout, and tests it: against the
# vectors, against lying servers, and against a devnet from Node.js and Chromium.
# It needs Node.js 20.19 or later with npm, and installs the rest. Arguments go to vitest.
set -euo pipefail
cd "$(dirname "$0")/../.."
if [[ -z ${TIDEMARK:-} ]]; then
    cargo build --quiet --package tidemark
    TIDEMARK=$(realpath "${CARGO_TARGET_DIR:-target}/debug/tidemark")
fi
CHROMIUM=$(tests/chromium)
INSTALLED=$(mktemp -d)
trap 'rm -rf "$INSTALLED"' EXIT
export TIDEMARK CHROMIUM INSTALLED NO_COLOR=1 npm_config_audit=false npm_config_fund=false

cd clients/typescript
npm ci --loglevel error
npx biome ci --error-on-warnings
npm run --silent build
page=crates/api/src/page/tidemark.js
if ! cmp --silent dist/tidemark.js "../../$page"; then
    echo "FAILED the status page has an old client: cp clients/typescript/dist/tidemark.js $page"
    exit 1
fi
package=$(npm pack --loglevel error --pack-destination "$INSTALLED")
npm install --loglevel error --prefix "$INSTALLED" "$INSTALLED/$package"
../../tests/alone npx vitest run "$@"
