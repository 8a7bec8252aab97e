#!/usr/bin/env bash
# Installs the Python package and tests it. Arguments go to pytest.
# TIDEMARK names the program that runs the tests' mesh; by default it is built with cargo.
set -euo pipefail
cd "$(dirname "$0")"

if [ -z "${TIDEMARK:-}" ]; then
    cargo build --quiet --package tidemark
    export TIDEMARK="${CARGO_TARGET_DIR:-$PWD/../../target}/debug/tidemark"
fi

tools=$(../../tests/tools)
"$tools/pip" install --quiet --disable-pip-version-check --editable .
"$tools/pytest" --quiet "$@"
