#!/usr/bin/env python3
"""Runs a small mesh on links that really delay and lose packets, and holds it to its targets.

    tests/lossy.py PROGRAM

The benchmark's links lose nothing, so they hide how a transport treats loss. Here four validators
run in a network namespace of their own, and reach each other only through a virtual network card
whose other end is this script. Clients and the anchor log use the loopback, as if they were near.
It is skipped where a namespace or such a card cannot be had.
"""

import fcntl
import json
import os
import random
import select
import struct
import subprocess
import sys
import threading
import time
from collections import deque
from contextlib import ExitStack
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

ONE_WAY_SECONDS, JITTER_SECONDS, LOSS = 0.1, 0.005, 0.02
VALIDATORS, EPOCHS, EPOCH_MS = 4, 8, 6000
# 2,500 submissions a second. The busiest lane needs twice what one TCP connection carries here.
WORKLOAD = ["--workload", "quarry", "--scale", "0.125"]
# What is sent to FAR comes back from it, to the same port of NEAR.
NEAR, FAR = "192.0.2.1", "192.0.2.2"
TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x0001, 0x1000


def skip(why: object) -> None:
    print(f"SKIPPED: the test on lossy links needs a network namespace and /dev/net/tun: {why}")
    sys.exit(0)


def enter_namespace() -> None:
    """Starts this script again in a new network namespace, which ends with it."""
    unshare = ["unshare", "--net"] + (["--map-root-user"] if os.geteuid() else [])
    try:
        subprocess.run([*unshare, "ip", "link", "set", "lo", "up"], check=True)
    except (OSError, subprocess.CalledProcessError) as error:
        skip(error)
    os.execvp("unshare", [*unshare, sys.executable, __file__, sys.argv[1], "inside"])


def open_card() -> int:
    try:
        card = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(card, TUNSETIFF, struct.pack("16sH22x", b"far", IFF_TUN | IFF_NO_PI))
    except OSError as error:
        skip(error)
    for command in "link set lo up", f"address add {NEAR}/24 dev far", "link set far up mtu 1500":
        subprocess.run(["ip", *command.split()], check=True)
    # This is the namespace's own setting. Reno is the one that every kernel allows there, and it
    # takes loss as the usual CUBIC does.
    Path("/proc/sys/net/ipv4/tcp_congestion_control").write_text("reno")
    return card


def reflect(card: int) -> None:
    """Sends each packet back late, or loses it. Swapping its addresses keeps its checksums."""
    under_way: deque[tuple[float, bytes]] = deque()
    chance = random.Random(1)
    while True:
        wait = max(0, under_way[0][0] - time.monotonic()) if under_way else None
        if select.select([card], [], [], wait)[0]:
            packet = os.read(card, 2048)
            if packet[0] >> 4 == 4 and chance.random() >= LOSS:
                due = time.monotonic() + ONE_WAY_SECONDS + chance.uniform(0, JITTER_SECONDS)
                under_way.append((due, packet[:12] + packet[16:20] + packet[12:16] + packet[20:]))
        while under_way and under_way[0][0] <= time.monotonic():
            os.write(card, under_way.popleft()[1])


def measure(program: str) -> Any:
    """Runs the mesh under load in the current folder, and gives the audit's report."""

    def run(*words: str) -> str:
        done = subprocess.run([program, *words], stdout=subprocess.PIPE, text=True, timeout=100)
        if done.returncode:
            sys.exit(f"{done.stdout}\nFAILED: tidemark {words[0]}")
        return done.stdout

    hosts = ["--hosts", ",".join([FAR] * VALIDATORS), "--anchor", "127.0.0.1"]
    run("layout", "net", *hosts, "--epoch-ms", str(EPOCH_MS), *WORKLOAD)
    mesh = Path("net/mesh.json")
    mesh.write_text(mesh.read_text().replace(FAR, "127.0.0.1"))
    with ExitStack() as running:

        def start(*words: str) -> None:
            process = running.enter_context(subprocess.Popen([program, *words, "--log", "warn"]))
            running.callback(process.kill)

        start("anchor", "--config", "net/anchor/anchor.toml")
        for config in map(str, Path("net").glob("validator-*/validator.toml")):
            run("init", "--config", config)
            start("validator", "--config", config)
        epochs = ("--first-epoch", "2", "--epochs", str(EPOCHS))
        run("load", "--singles", "--mesh", str(mesh), *epochs, *WORKLOAD)
        return json.loads(run("audit", "record", "--mesh", str(mesh), "--json"))


def main() -> None:
    if sys.argv[2:] != ["inside"]:
        enter_namespace()
    threading.Thread(target=reflect, args=[open_card()], daemon=True).start()
    program = os.path.abspath(sys.argv[1])
    with TemporaryDirectory() as folder:
        os.chdir(folder)
        report = measure(program)

    checks = [
        ("epochs anchored", report["epochs"], EPOCHS, EPOCHS),
        ("share receipted", report["receipted"] / report["sent"], 0.999, 1),
        # Any faster, and the validators have found a way round the slow links.
        ("receipt p50, ms", report["receipt_ms"]["p50"], 2000 * ONE_WAY_SECONDS, 600),
        ("receipt p99, ms", report["receipt_ms"]["p99"], 0, 1500),
        ("worst lag, ms", report["lag_ms"]["max"], 0, 2000),
    ]
    failed = 0
    for name, figure, least, most in checks:
        met = least <= figure <= most
        failed += not met
        print(f"{'ok' if met else 'FAILED':6} {name}: {figure:g}, wanted {least:g} to {most:g}")
    print(f"{len(checks) - failed} passed, {failed} failed")
    sys.exit(failed)


if __name__ == "__main__":
    main()
