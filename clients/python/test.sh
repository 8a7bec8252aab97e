#!/usr/bin/env bash
# Lints, type-checks and tests the Python package, in a virtual environment that it makes itself.
# TIDEMARK names the program that runs the tests' mesh; by default it is built with cargo.
set -euo pipefail
cd "$(dirname "$0")"

if [ -z "${TIDEMARK:-}" ]; then
    cargo build --quiet --package tidemark
    export TIDEMARK="${CARGO_TARGET_DIR:-$PWD/../../target}/debug/tidemark"
fi

[ -x .venv/bin/pip ] || python3 -m venv .venv
.venv/bin/pip install --quiet --disable-pip-version-check --editable '.[test]'
.venv/bin/ruff format --check
.venv/bin/ruff check
.venv/bin/mypy
.venv/bin/pytest --quiet "$@"
