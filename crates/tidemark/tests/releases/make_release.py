#!/usr/bin/env python3
"""Usage: make_release.py PROGRAM ARCHIVE

Runs a small network with a released program, and saves all that its users would have stored, with
what that program read from it. `main.rs` has today's program open the archive.

The history has votes of every fate, an amendment of the registry, a handover from elm to fir, and a
rescue. It ends in a crash, with some receipted submissions in no batch yet.
"""

import json
import shutil
import subprocess
import sys
import tarfile
import tempfile
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

FOUNDERS = ["ash", "birch", "cedar", "elm"]
SUCCESSORS = ["ash", "birch", "cedar", "fir"]
SERVERS = [*FOUNDERS, "fir", "observer", "anchor"]
EPOCH_S = 2
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def host(server: str) -> str:
    """A handover signs addresses, so they are fixed. No other test uses this part of loopback."""
    return f"127.0.74.{1 + SERVERS.index(server)}"


def url(server: str) -> str:
    return f"http://{host(server)}:7401"


def ask(server: str, route: str, body: bytes | None = None) -> bytes:
    """The reply, or nothing if the request failed."""
    try:
        return bytes(HTTP.open(url(server) + route, body, timeout=10).read())
    except OSError:
        return b""


def until(holds: Callable[..., object], *arguments: str) -> None:
    deadline = time.monotonic() + 90
    while not holds(*arguments):
        assert time.monotonic() < deadline, f"gave up on {arguments}"
        time.sleep(0.05)


class Network:
    def __init__(self, program: Path, root: Path) -> None:
        self.program, self.root, self.start_s = program, root, 0
        self.running: dict[str, subprocess.Popen[bytes]] = {}
        for folder in [*SERVERS, "user/saved", "user/open"]:
            (root / folder).mkdir(parents=True)

    def run(self, folder: str, line: str) -> str:
        print(f"{folder}: {line}", flush=True)
        words = [str(self.program), *line.split()]
        return subprocess.check_output(words, cwd=self.root / folder, text=True, timeout=90)

    def start(self, *servers: str, wait_for: str = "/readyz") -> None:
        lines = {"anchor": "anchor", "observer": f"observer --api-listen {host('observer')}:7401"}
        for server in servers:
            words = [str(self.program), *lines.get(server, "validator").split(), "--log=error"]
            self.running[server] = subprocess.Popen(words, cwd=self.root / server)
        for server in servers:
            until(ask, server, wait_for)

    def kill(self, *servers: str) -> None:
        for server in servers:
            self.running[server].kill()
        for server in servers:
            self.running.pop(server).wait()

    def epoch(self) -> int:
        return int(time.time() - self.start_s) // EPOCH_S

    def ceremony(self, members: list[str], folder: str) -> None:
        for step in "card --name {}", "deal", "accept", "close":
            for name in members:
                self.run(name, f"ceremony {step.format(name)} --dir {folder}")

    def found(self) -> None:
        keys = "".join(self.run("user", f"keygen {index}.key") for index in range(3))
        (self.root / "user/submitters.txt").write_text(keys)
        registrar = self.run("user", "keygen registrar.key")
        for name in [*FOUNDERS, "fir"]:
            self.run(name, "keygen validator.key")
            (self.root / name / "validator.toml").write_text(
                f'anchor = "{url("anchor")}"\ndirectory = "mesh.json"\n'
                f'peer_listen = "{host(name)}:7400"\napi_listen = "{host(name)}:7401"\n'
                f"newcomer = {json.dumps(name not in FOUNDERS)}\n[peers]\n"
                + "".join(f'{peer} = "{host(peer)}:7400"\n' for peer in FOUNDERS if peer != name)
            )
        self.ceremony(FOUNDERS, "../founding")
        self.start_s = int(time.time()) + 3
        start = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(self.start_s))
        for name in FOUNDERS:
            self.run(
                name,
                "ceremony finish --dir ../founding --submitters ../user/submitters.txt "
                f"--projects 8 --registrar {registrar} --epoch-ms {EPOCH_S}000 --start {start} "
                "--compute-time 0s",
            )
        genesis, urls = (self.root / "ash/genesis.json").read_text(), {v: url(v) for v in FOUNDERS}
        mesh = {"genesis": "genesis.json", "validators": urls, "anchor": url("anchor")}
        for folder in [*SERVERS, "user"]:
            (self.root / folder / "genesis.json").write_text(genesis)
            (self.root / folder / "mesh.json").write_text(json.dumps(mesh))
        (self.root / "anchor/anchor.toml").write_text(f'listen = "{host("anchor")}:7401"\n')
        for name in [*FOUNDERS, "fir"]:
            self.run(name, "init")
        self.start("anchor", *FOUNDERS, "observer")
        self.start("fir", wait_for="/v1/status")

    def vote(self, name: str, votes: list[tuple[int, str, int]], age: int = 0) -> int:
        """Sends each (key, project, hash) as an epoch begins, and saves its receipt."""
        epoch = self.epoch() + 2
        line = f"submit --sign-only --epoch {epoch - age}"
        signed = [
            self.run("user", f"{line} --key {key}.key --project {project} --hash {hash:064x}")
            for key, project, hash in votes
        ]
        until(lambda: self.epoch() >= epoch)
        sent_in = self.epoch()
        for index, submission in enumerate(signed):
            receipt = ask(FOUNDERS[index % 3], "/v1/submission", submission.encode())
            assert receipt, f"no receipt for {submission}"
            (self.root / f"user/{name}-{index}.json").write_bytes(receipt)
        return sent_in

    def amend_registry(self) -> None:
        key = self.run("user", "keygen 3.key").strip()
        orders = f"project club restricted\nadd {key} club\nretire 7\nrevoke 2\n"
        (self.root / "user/orders.txt").write_text(orders)
        self.run("user", "registry apply orders.txt --key registrar.key")

    def hand_over(self) -> None:
        self.ceremony(SUCCESSORS, "../next")
        change, address = "../change.json --ceremony ../next", f"{host('fir')}:7400,{url('fir')}"
        for name in SUCCESSORS:
            self.run(name, "amend share --ceremony ../next")
        self.run("ash", f"amend draft {change} --address fir={address}")
        for name in SUCCESSORS:
            self.run(name, f"amend sign {change}")
        self.run("user", "amend submit ../change.json")
        until(ask, "fir", "/readyz")
        self.settle()
        self.kill("elm")

    def rescue(self) -> None:
        self.vote("saved/rescued", [(0, "0", 1), (1, "0", 1)])
        self.kill(*SUCCESSORS)
        for name in "cedar", "fir":
            shutil.rmtree(self.root / name / "data")
        for name in SUCCESSORS:
            self.run(name, f"rescue sign ../{name}.json --accept-the-risk")
        self.run("user", "rescue submit " + " ".join(f"../{name}.json" for name in SUCCESSORS))
        self.start(*SUCCESSORS)
        for name in SUCCESSORS:
            until(lambda name: b'"state":"ready"' in ask(name, "/v1/status"), name)

    def settle(self) -> None:
        until(ask, "anchor", f"/v1/batches/{self.epoch() + 1}")

    def save_proofs(self) -> dict[str, Any]:
        """Saves what a reader might, and returns what `verify` says of each saved file."""
        user = self.root / "user"
        (user / "handovers.json").write_bytes(ask("anchor", "/v1/handovers"))
        for name in "founders-0", "late-0", "rescuers-0":
            claim = json.loads((user / f"saved/{name}.json").read_text())["submission"]["claim"]
            for kind, route in {
                "batch": "/v1/batches/{epoch}",
                "result": "/v1/batches/{epoch}/results/{project}",
                "fate": "/v1/submissions/{epoch}/{project}/{submitter}/{hash}",
            }.items():
                (user / f"saved/{name}-{kind}.json").write_bytes(ask("ash", route.format(**claim)))
        files = sorted(str(file.relative_to(user)) for file in user.glob("saved/*"))
        return {file: json.loads(self.run("user", f"verify {file} --json")) for file in files}

    def read_alone(self, server: str, routes: list[str], epochs: int) -> dict[str, Any]:
        """What a server gives from its own disk. A binary reply is in hex."""
        forms = [""] if server == "anchor" else ["?unconfirmed=true", "/binary?unconfirmed=true"]
        routes = routes + [f"/v1/batches/{n}{form}" for n in range(epochs) for form in forms]
        self.start(server, wait_for="/v1/status")
        replies = {}
        for route in routes:
            if not (reply := ask(server, route)):
                break
            replies[route] = reply.hex() if "binary" in route else json.loads(reply)
        self.kill(server)
        print(f"{server} answered {len(replies)} of {len(routes)} requests")
        return replies

    def play(self, copy: Path) -> None:
        self.found()
        majority, tie = [(0, "0", 1), (1, "0", 1), (2, "0", 2)], [(0, "1", 1), (1, "1", 2)]
        self.vote("saved/founders", [*majority, *tie, (0, "2", 1), (0, "2", 2)])
        self.vote("saved/late", [(0, "3", 1)], age=2)
        self.amend_registry()
        self.hand_over()
        self.vote("saved/successors", [(0, "0", 1), (3, "club", 1)])
        self.rescue()
        self.vote("saved/rescuers", [(0, "0", 1), (3, "club", 1)])
        self.settle()
        verdicts = self.save_proofs()
        header = json.loads(ask("anchor", "/v1/batches/latest"))["batch"]["header"]
        edition = header["schedule"]["open"][-1]["editions"]["registry"]["hash"]
        last = self.vote("open/vote", [(0, "0", 1), (1, "0", 1), (3, "club", 1)])
        self.kill(*self.running)
        stopped_ms = int(time.time() * 1000)
        assert self.epoch() == last, "the machine was too slow: the last votes may be in a batch"
        shutil.copytree(self.root, copy)

        routes = ["/v1/genesis", "/v1/handovers", f"/v1/amendments/{edition}"]
        servers = {
            server: {
                "api": f"{host(server)}:7401",
                "replies": self.read_alone(server, routes, last),
            }
            for server in SERVERS
        }
        seen = {"stopped_ms": stopped_ms, "open": last, "verdicts": verdicts, "servers": servers}
        (copy / "seen.json").write_text(json.dumps(seen))


def main(program: str, archive: str) -> None:
    with tempfile.TemporaryDirectory() as scratch:
        network = Network(Path(program).resolve(), Path(scratch, "live"))
        try:
            network.play(Path(scratch, "copy"))
        finally:
            network.kill(*network.running)
        with tarfile.open(archive, "w:xz") as tar:
            tar.add(Path(scratch, "copy"), ".")


if __name__ == "__main__":
    main(*sys.argv[1:])
