#!/usr/bin/env bash
# Installs the Python package outside the checkout, and tests it there. Arguments go to pytest.
# TIDEMARK names the program that runs the tests' mesh, which has the extension beside it. By default
# both are built with cargo.
set -euo pipefail
cd "$(dirname "$0")"
package=$PWD

if [ -z "${TIDEMARK:-}" ]; then
    cargo build --quiet --workspace
    export TIDEMARK="${CARGO_TARGET_DIR:-$PWD/../../target}/debug/tidemark"
fi

tools=$(../../tests/tools)
outside=$(mktemp -d)
trap 'rm -rf "$outside"' EXIT

# This is the wheel that `pip install` makes, but with the extension that the workspace has built.
# By itself maturin would compile every dependency again.
mkdir -p "$outside/wheel/tidemark_mesh"
"$tools/maturin" pep517 write-dist-info --metadata-directory "$outside/wheel" >/dev/null
cp src/tidemark_mesh/{*.py,*.pyi,py.typed} "$outside/wheel/tidemark_mesh"
strip --strip-debug -o "$outside/wheel/tidemark_mesh/_native.abi3.so" "${TIDEMARK%/*}/libtidemark_python.so"
cd "$outside"
"$tools/wheel" pack wheel >/dev/null
"$tools/pip" install --quiet --disable-pip-version-check --no-index --target installed ./*.whl
export PYTHONPATH=$outside/installed XDG_DATA_HOME=$outside/data

"$tools/python" -m mypy.stubtest tidemark_mesh._native
cc -shared -fPIC -o clock.so "$package/tests/clock.c"
LD_PRELOAD=$outside/clock.so "$tools/pytest" --quiet -p no:cacheprovider \
    --numprocesses auto --maxprocesses 4 --dist loadfile "$package/tests" "$@"
