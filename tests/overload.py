#!/usr/bin/env python3
"""Measures what a small mesh on one core does with several times the load that it can carry.

It first raises the load epoch by epoch. The most that any of those epochs counts is the mesh's
*capacity*. Each overload then gets a fresh mesh: one epoch at half the capacity, three at the
multiple, and three at half again. This is a benchmark, so give it a release build and an idle
machine. It takes five minutes, and fails only if the audit finds a broken promise, such as
a result that the votes which were sent do not give.
"""

import argparse
import json
import os
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

# What `quarry` sends in an epoch, at scale 1.
QUARRY = 120_000
RAMP = [1.25**step for step in range(-8, 1)]
CALM = 0.5


def play(options: argparse.Namespace, loads: list[float]) -> dict[str, Any]:
    """Sends a fresh mesh these numbers of submissions in its epochs, and returns the report."""
    *others, core = sorted(os.sched_getaffinity(0))

    def command(cores: list[int], *words: object) -> list[str]:
        return ["taskset", "-c", ",".join(map(str, cores)), options.program, *map(str, words)]

    def run(*words: object) -> None:
        subprocess.run(command(others, *words), check=True, stdout=log, stderr=log)

    def start(cores: list[int], *words: object) -> None:
        process = subprocess.Popen(command(cores, *words), stdout=log, stderr=log)
        stack.callback(stack.enter_context(process).kill)

    with ExitStack() as stack:
        folder = Path(stack.enter_context(TemporaryDirectory(dir="/var/tmp"))) / "mesh"
        log = stack.enter_context(options.log.open("a"))
        workload = ["--workload", "quarry", "--scale", max(loads) / QUARRY]
        hosts = ["--hosts", ",".join(["127.0.0.1"] * options.validators)]
        hosts += ["--anchor", "127.0.0.1", "--listen", "127.0.0.1", "--port", options.port]
        hosts += ["--gateways", options.gateways]
        run("layout", folder, *hosts, *workload, "--epoch-ms", options.epoch_ms)
        start(others, "anchor", "--config", folder / "anchor/anchor.toml")
        for config in sorted(folder.glob("validator-*/validator.toml")):
            run("init", "--config", config)
            start([core], "validator", "--config", config)
        for config in sorted(folder.glob("validator-*/gateways/*.toml")):
            start([core], "gateway", "--config", config)
        mesh, record = ["--mesh", folder / "mesh.json"], folder / "record"
        workload += ["--shares", ",".join(str(load / max(loads)) for load in loads)]
        workload += ["--epochs", len(loads), "--fleets", options.fleets, "--spread"]
        run("load", *mesh, *workload, "--out", record)
        audit = command(others, "audit", record, *mesh, "--json")
        said = subprocess.run(audit, check=False, stdout=subprocess.PIPE, stderr=log)
        return dict(json.loads(said.stdout))


def show(title: str, report: dict[str, Any], capacity: int) -> None:
    print(f"\n{title}: {report['asks_per_request']:.2f} asks a request")
    print("     sent  counted  of sent  of capacity  receipt p99     lag  wrong  withheld")
    for epoch, lag in zip(report["clients_by_epoch"], report["lag_by_epoch"], strict=False):
        sent, counted = epoch["sent"], epoch["on_time"]
        print(
            f"{sent:9}{counted:9}{counted / sent:9.1%}{counted / capacity:13.0%}"
            f"{epoch['receipt_p99_ms'] or 0:13.0f}{lag['lag_ms']!s:>8}"
            f"{epoch['results_wrong']:7}{epoch['results_withheld']:10}",
            "  THE LOAD RAN LATE" if epoch["load_too_late"] else "",
            flush=True,
        )
    if report["violations"]:
        sys.exit(json.dumps(report["violations"], indent=2))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", help="the path of `tidemark`")
    parser.add_argument("--times", type=float, nargs="*", default=[2, 5], help="the overloads")
    parser.add_argument("--capacity", type=int, help="submissions an epoch, if known already")
    parser.add_argument("--most", type=int, default=240_000, help="where the rising load ends")
    parser.add_argument("--validators", type=int, default=7)
    parser.add_argument("--gateways", type=int, default=0, help="for each validator, on its core")
    parser.add_argument("--epoch-ms", type=int, default=6000)
    parser.add_argument("--fleets", type=float, default=0.75, help="as for `tidemark load`")
    parser.add_argument("--port", default="7400", help="the first of the ports that it uses")
    parser.add_argument("--log", type=Path, default=os.devnull, help="keeps the programs' output")
    options = parser.parse_args()

    capacity = options.capacity
    if capacity is None:
        report = play(options, [options.most * share for share in RAMP])
        capacity = max(epoch["on_time"] for epoch in report["clients_by_epoch"])
        show(f"A rising load shows a capacity of {capacity}", report, capacity)
        if capacity > 0.9 * options.most:
            sys.exit("The mesh carried nearly all of that. Raise --most.")
    for times in options.times:
        shares = [CALM] + 3 * [times] + 3 * [CALM]
        show(f"{times:g} times", play(options, [capacity * share for share in shares]), capacity)


if __name__ == "__main__":
    main()
