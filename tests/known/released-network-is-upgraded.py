"""Takes a network in use from 428e5a6f to this release, by the changelog's steps.

$LAST_CHECKOUT is a checkout of that release, in which `cargo build --workspace` has run, and
`npm run build` in clients/typescript. The TypeScript client of this checkout must be built too.

The network first gets a history. Its old clients then vote and read throughout. A first upgrade
goes back. Validators are killed around the second, and all at once after it. At the end,
each client of each release reads old and new batches by each route. All that any client was told
is checked against the batches.
"""

import argparse
import hashlib
import json
import os
import random
import re
import shutil
import subprocess
import sys
import threading
import time
import urllib.request
from collections import Counter, defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from rigs import certificates
from rigs.drill import TIDEMARK, Mesh, main, need

parser = argparse.ArgumentParser()
parser.add_argument("--validators", type=int, default=7)
parser.add_argument("--epoch-ms", type=int, default=3000)
parser.add_argument("--scale", type=float, default=0.05, help="of the rated load's submitters")
parser.add_argument("--log-last", action="store_true", help="upgrade the log after the validators")
parser.add_argument("--seed", type=int, default=1)
ARGS = parser.parse_args()

PROJECT, LAST = Path(os.environ["PROJECT"]), Path(os.environ["LAST_CHECKOUT"])
N, F = ARGS.validators, (ARGS.validators - 1) // 3
FOUNDERS, MEMBERS = [*range(N)], [*range(1, N + 1)]
PROJECTS = [f"added-{i}" for i in range(4)]
FLEET_KEYS = 50
PAGE = 10_000
# The first of the funded accounts that `anvil` always has.
PAYER = "ac0974bec39a17e36ba4a6b4d238ff944bacb478cbed5efcae784d7bf4f2ff80"
# Where each route's ports lie, counted from the validator's own.
ROUTES = {"direct": 0, "tls": 100, "gateway": 200, "gateway-tls": 300}
UNSETTLED = re.compile(
    r"(batch|agreed) exited with 3: .*(nor a successor|not settled) yet", re.DOTALL
)

Line = dict[str, Any]


@dataclass(frozen=True)
class Release:
    name: str
    checkout: Path
    built: Path
    module: str


OLD = Release("old", LAST, LAST / "target/debug", "tidemark_mesh")
NEW = Release("new", PROJECT, Path(TIDEMARK).parent, "tidemark_mesh")


def content(project: str, epoch: int) -> str:
    return hashlib.sha256(f"{project} {epoch}".encode()).hexdigest()


def identity(claim: Line) -> tuple[int, int, int, str]:
    return claim["project"], claim["epoch"], claim["submitter"], claim["hash"]


class Network(Mesh):
    """A mesh whose servers each have a program installed, with its clients and all they were told."""

    def __init__(self) -> None:
        super().__init__(
            N, ARGS.epoch_ms, program=str(OLD.built / "tidemark"), strip=True, scale=ARGS.scale
        )
        self.told: dict[str, list[Line]] = defaultdict(list)
        self.wrong: list[str] = []
        self.keys_used = 0
        for release in OLD, NEW:
            package = Path(self.root, f"{release.name}-python", release.module)
            shutil.copytree(release.checkout / "clients/python/src" / release.module, package)
            (package / "_native.abi3.so").symlink_to(release.built / "libtidemark_python.so")
        subprocess.run(["install", "--strip", TIDEMARK, self.command(NEW)], check=True)
        pem = certificates.make(Path(self.root, "tls"))
        Path(self.root, "tls/chain.pem").write_bytes(pem("old.pem") + pem("middle.pem"))
        for server in [*range(N + 1), "anchor", "observer"]:
            self.install(OLD, server)
            self.env[server] = {
                "TIDEMARK_KEEP_PROGRAM": "true",
                **self.tls(self.api(server) + ROUTES["tls"]),
            }
        for route, offset in ROUTES.items():
            base = f"{'https' if 'tls' in route else 'http'}://127.0.0.1"
            mesh = {
                "genesis": "genesis.json",
                "validators": [f"{base}:{self.api(i) + offset}" for i in FOUNDERS],
                "anchor": f"{base}:{self.port + offset % ROUTES['gateway']}",
            }
            Path(self.file(f"{route}.json")).write_text(json.dumps(mesh))

    def api(self, server: int | str) -> int:
        return self.port + 98 if server == "observer" else super().api(server)

    def _env(self) -> dict[str, str]:
        root = f"{self.root}/tls/root.pem"
        return super()._env() | {
            "SSL_CERT_FILE": root,
            "NODE_EXTRA_CA_CERTS": root,
            "XDG_DATA_HOME": self.root,
        }

    def tls(self, port: int) -> dict[str, str]:
        return {
            "TIDEMARK_TLS_CERTIFICATE": f"{self.root}/tls/chain.pem",
            "TIDEMARK_TLS_KEY": f"{self.root}/tls/old.key",
            "TIDEMARK_TLS_LISTEN": f"127.0.0.1:{port}",
        }

    def command(self, release: Release) -> str:
        return f"{self.root}/{release.name}"

    def install(self, release: Release, server: int | str) -> None:
        """Replaces the server's program under it, as a package does."""
        path = self.programs[server] = f"{self.root}/installed-{server}"
        os.link(self.command(release), f"{path}.new")
        os.rename(f"{path}.new", path)

    def restart(self, server: int | str) -> None:
        self.expect(self.kill(server, sig=15) == [0], f"{server} did not stop cleanly")
        self.start(server)

    def expect(self, holds: object, otherwise: str) -> None:
        if not holds:
            self.say("WRONG:", otherwise)
            self.wrong.append(otherwise)

    def expect_ready(self, step: str, epochs: int = 12) -> None:
        servers = [*MEMBERS, "anchor", "observer"]
        self.expect(
            self.all_ready(servers, epochs),
            f"after {step}: {[(s, self.state(s)) for s in servers]}",
        )
        self.say(step)

    def spawn(
        self, name: str, *args: object, env: dict[str, str] | None = None
    ) -> subprocess.Popen[str]:
        """Starts a program, and files each line of JSON that it prints under its name."""
        with open(f"{self.root}/{name}.log", "a") as log:
            child = self.procs[name] = subprocess.Popen(
                [*map(str, args)],
                cwd=self.file(),
                env=self._env() | (env or {}),
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=log,
                text=True,
            )

        def listen() -> None:
            for line in child.stdout:
                if line.startswith("{") and line.endswith("}\n"):
                    self.told[name].append(json.loads(line))

        child.listener = threading.Thread(target=listen, daemon=True)
        child.listener.start()
        return child

    def finish(self, name: str, seconds: float = 60) -> int:
        child = self.procs[name]
        child.stdin.close()
        child.listener.join(seconds)
        if child.listener.is_alive():
            self.expect(False, f"{name} did not end")
            child.kill()
        return self.procs.pop(name).wait()

    def key(self) -> str:
        self.keys_used += 1
        return f"users/{self.keys_used - 1}.key"

    def user(self, release: Release, language: str, route: str, when: str, **job: object) -> str:
        name, rigs = f"{when}-{release.name}-{language}-{route}", PROJECT / "tests/known/rigs"
        program = {
            "python": [sys.executable, rigs / "user.py", release.module],
            "typescript": [
                "node",
                rigs / "user.mjs",
                release.checkout / "clients/typescript/dist/tidemark.js",
            ],
        }[language]
        env = {"PYTHONPATH": f"{self.root}/{release.name}-python"}
        child = self.spawn(name, *program, f"{route}.json", self.key(), env=env)
        json.dump(
            job | {"projects": PROJECTS, "start_ms": self.start_ms, "epoch_ms": self.epoch_ms},
            child.stdin,
        )
        child.stdin.close()
        return name

    def ask(self, name: str, release: Release, route: str, *args: object) -> list[Line]:
        """Runs a client's command, and gives the lines that it printed."""
        done = self.run(
            [*args, "--mesh", f"{route}.json", "--json"], program=self.command(release), must=False
        )
        if done.returncode:
            self.told[name].append(
                {"error": f"{args[0]} exited with {done.returncode}: {done.stdout[-300:]}"}
            )
        return [json.loads(it) for it in done.stdout.splitlines() if it.startswith("{")]

    def submit(self, name: str, release: Release, route: str, key: str) -> None:
        epoch = int(self.now())
        vote = [
            "--key",
            key,
            "--project",
            PROJECTS[0],
            "--epoch",
            epoch,
            "--hash",
            content(PROJECTS[0], epoch),
        ]
        self.told[name] += [
            {"claim": line["submission"]["claim"], "receipt": line}
            if "submission" in line
            else line
            for line in self.ask(
                name,
                release,
                route,
                "submit",
                *vote,
                "--out",
                f"receipts/{name}-{epoch}.json",
                "--wait",
            )
        ]

    def every_epoch(self, work: Callable[[], None]) -> threading.Event:
        """Begins the work a fifth of the way into each epoch, until the event is set."""
        stop = threading.Event()

        def loop() -> None:
            while not stop.wait(((0.2 - self.now()) % 1) * self.epoch_ms / 1000):
                threading.Thread(target=work, daemon=True).start()
                time.sleep(0.1)

        threading.Thread(target=loop, daemon=True).start()
        return stop

    def fleet(self, name: str, release: Release, keys: str) -> None:
        self.spawn(name, self.command(release), "submit", "--keys", keys, "--wait", "--json")

    def feed(self, name: str, *epochs: int) -> None:
        self.procs[name].stdin.write(
            "".join(
                f"{(self.start_ms + (epoch + 0.5) * self.epoch_ms) // 1000:.0f} {key} {PROJECTS[1]} {content(PROJECTS[1], epoch)}\n"
                for epoch in epochs
                for key in range(FLEET_KEYS)
            )
        )
        self.procs[name].stdin.flush()

    def crash_with_pending_votes(self, name: str) -> list[int]:
        """Kills a fleet once it has saved votes that it may not send yet. Gives their epochs."""

        def saved() -> int:
            return max([0, *(it.get("saved", 0) for it in self.told[name])])

        self.until(int(self.now()) + 1)
        before, epochs = saved(), [int(self.now()), int(self.now()) + 1]
        self.feed(name, *epochs)
        need(self.within(2, lambda: saved() >= before + 2 * FLEET_KEYS), f"{name} saved nothing")
        self.kill(name)
        return epochs

    def rpc(self, method: str, *params: object) -> Any:
        body = json.dumps({"jsonrpc": "2.0", "id": 1, "method": method, "params": params})
        request = urllib.request.Request(
            self.chain, body.encode(), {"Content-Type": "application/json"}
        )
        try:
            return json.load(urllib.request.urlopen(request, timeout=5)).get("result")
        except OSError:
            return None

    def deploy(self) -> None:
        self.chain = f"http://127.0.0.1:{self.port + 99}"
        anvil = next(PROJECT.glob("contracts/node_modules/@foundry-rs/anvil-*/bin/anvil"))
        self.spawn(
            "chain",
            anvil,
            "--host",
            "127.0.0.1",
            "--port",
            self.port + 99,
            "--block-time",
            1,
            "--quiet",
        )
        need(self.within(10, lambda: self.rpc("eth_blockNumber")), "the chain did not start")
        Path(self.file("relay.key")).write_text(PAYER)
        os.chmod(self.file("relay.key"), 0o600)
        self.contract = self.run(["relay", "--rpc", self.chain, "--deploy"]).stdout.split()[-1]
        blocks = range(int(self.rpc("eth_blockNumber"), 16) + 1)
        self.created_in = next(
            it for it in blocks if self.rpc("eth_getCode", self.contract, hex(it)) != "0x"
        )

    def relay(self, release: Release, *flags: object) -> None:
        self.kill("relay", sig=15)
        self.spawn(
            "relay",
            self.command(release),
            "relay",
            "--rpc",
            self.chain,
            "--contract",
            self.contract,
            *flags,
        )

    def expect_posted(self, step: str) -> None:
        selector = self.rpc("web3_sha3", "0x" + b"isPosted(uint64)".hex())[:10]
        epochs = range(self.status("anchor")["next"])
        due = [
            e
            for e in epochs
            if self.get("anchor", f"/v1/batches/{e}")[1]["batch"]["header"]["digests"]
        ]

        def unposted() -> list[int]:
            calls = {e: {"to": self.contract, "data": f"{selector}{e:064x}"} for e in due}
            return [
                e for e, call in calls.items() if not int(self.rpc("eth_call", call, "latest"), 16)
            ]

        self.expect(self.within(8, lambda: not unposted()), f"{step} left out {unposted()}")
        self.say(f"{step} has posted {len(due)} batches")

    def pages(self, server: int | str, epoch: int, offsets: range) -> list[bytes]:
        url = f"http://127.0.0.1:{self.api(server)}/v1/batches/{epoch}/entries?limit={PAGE}"
        return [urllib.request.urlopen(f"{url}&offset={it}", timeout=20).read() for it in offsets]

    def receipted(self, prefix: str) -> list[Line]:
        lines = [it for name in [*self.told] if name.startswith(prefix) for it in self.told[name]]
        return [it["claim"] for it in lines if "receipt" in it and "claim" in it]


def make_history(m: Network) -> None:
    m.up("observer")
    os.mkdir(m.file("receipts"))
    orders = [f"project {name} open" for name in PROJECTS]
    for folder, count in ("users", 60), ("fleet", FLEET_KEYS), ("dormant", FLEET_KEYS):
        printed = m.run(["keygen", folder, "--count", count]).stdout.split()
        orders += [f"add {key}" for key in printed if key.startswith("tidemark-public-")]
    Path(m.file("orders.txt")).write_text("\n".join(orders))
    deploying = threading.Thread(target=m.deploy)
    deploying.start()
    m.run(["registry", "apply", "orders.txt", "--key", "registrar.key"])
    in_force = int(m.now()) + 3
    deploying.join()
    m.relay(OLD)
    m.until(in_force)
    m.say("the registry is amended, and the contract is deployed")


def start_old_clients(m: Network) -> list[threading.Event]:
    m.spawn(
        "load",
        m.command(OLD),
        "load",
        "--workload",
        "quarry",
        "--scale",
        ARGS.scale,
        "--epochs",
        46,
    )
    for language in "python", "typescript":
        for route in "direct", "tls":
            m.user(OLD, language, route, "throughout")
    m.fleet("old-fleet", OLD, "fleet")
    key = m.key()
    return [
        m.every_epoch(lambda: m.feed("old-fleet", int(m.now()))),
        m.every_epoch(lambda: m.submit("throughout-old-command-direct", OLD, "direct", key)),
    ]


def move_key_folders(m: Network) -> None:
    """Copies each key folder, as if to another disk. Its data stays where it was."""
    for first in range(0, N, F):
        movers = MEMBERS[first : first + F]
        m.kill(*movers, sig=15)
        for i in movers:
            before = m.file(f"before-{i}")
            os.rename(m.home(i), before)
            shutil.copytree(before, m.home(i), ignore=shutil.ignore_patterns("data"))
            os.rename(f"{before}/data", m.home(i, "data"))
        m.start(*movers)
        m.all_ready(movers)
    m.expect_ready("the key folders have moved")


def tell_to_upgrade(m: Network, validators: list[int], *flags: object) -> None:
    def tell(i: int) -> None:
        m.run(["upgrade", *flags], i, m.programs[i])

    with ThreadPoolExecutor(N) as pool:
        [*pool.map(tell, validators)]


def go_back(m: Network) -> None:
    """A bare quorum switches, makes batches and loses a member, so the old program gets its data."""
    at, early = int(m.now()) + 3, MEMBERS[F:]
    for i in early:
        m.install(NEW, i)
    tell_to_upgrade(m, early, "--at", at)
    need(m.now() < at, "scheduling took too long")
    m.until(at + 2.5)
    statuses = [m.status(i) for i in early]
    has_worked = all(it.get("next") == at + 2 and "tidemark/10" in it["formats"] for it in statuses)
    m.expect(has_worked, f"the bare quorum is at {[it.get('next') for it in statuses]}")
    m.kill(early[0])
    is_back = m.within(8, lambda: m.state(MEMBERS[0]) == "ready")
    m.expect(is_back, "the mesh did not go back")
    m.start(early[0])
    m.expect_ready(f"the upgrade of epoch {at} has gone back")
    tell_to_upgrade(m, early, "--cancel")


def switch(m: Network, draw: random.Random) -> None:
    at = int(m.now()) + 4
    for i in MEMBERS[:F]:
        m.install(NEW, i)
    tell_to_upgrade(m, MEMBERS, "--at", at)
    m.restart(MEMBERS[0])
    need(m.now() < at - 1, "scheduling took too long")
    m.until(at - 0.5)
    m.expect(all("tidemark/9" in m.status(i)["formats"] for i in MEMBERS), "one switched early")
    victims = draw.sample(MEMBERS, F)
    for moment, i in sorted((at + draw.uniform(-0.1, 0.4), i) for i in victims):
        m.until(moment)
        m.kill(i)
    m.until(at + 1.5)
    m.say(
        f"killed {victims} at the switch. The rest run {Counter(m.status(i).get('formats') for i in MEMBERS)}"
    )
    m.start(*victims)
    m.until(at + 3.1)
    victims = draw.sample(MEMBERS, F)
    m.kill(*victims)
    m.start(*victims)
    is_complete = m.within(15, lambda: all("the upgrade is complete" in m.log(i) for i in MEMBERS))
    m.expect(
        is_complete,
        f"the upgrade did not complete: {[m.status(i).get('upgrade') for i in MEMBERS]}",
    )
    m.expect_ready(f"the upgrade of epoch {at} is complete")


def upgrade(m: Network, server: str) -> None:
    m.install(NEW, server)
    m.restart(server)
    m.expect_ready(f"the {server} is upgraded")


def read_by_command(
    m: Network, name: str, release: Release, route: str, key: str, epochs: list[int]
) -> None:
    for epoch in epochs:
        m.told[name] += [
            {"batch": it["epoch"], "results": it["results"]}
            for it in m.ask(name, release, route, "batch", epoch)
        ]
    for it in m.ask(name, release, route, "agreed", PROJECTS[0]):
        m.told[name].append({"epoch": it["batch"]["header"]["epoch"], "result": it["result"]})
    m.submit(name, release, route, key)
    saved = sorted(Path(m.file("receipts")).glob("throughout-*.json"), key=os.path.getmtime)
    for file in [it for it in saved if it.stat().st_size][::4]:
        m.told[name] += m.ask(name, release, route, "verify", file, "--wait")
    m.ask(name, release, route, "registry", "show")
    scores = m.ask(
        name, release, route, "score", "fleet", "--from", epochs[0], "--to", max(0, epochs[-1] - 4)
    )
    scores = [it["score"] for it in scores]
    # The old release lacks this count, which only says more about `no_consensus`.
    shared = [{key: count for key, count in it.items() if key != "withheld"} for it in scores]
    for among, these in (release.name, scores), ("all", shared):
        line = {"scores": sorted(map(json.dumps, these)), "epochs": epochs, "among": among}
        m.told[name].append(line)


def read_everywhere(m: Network, when: str, releases: list[Release], routes: list[str]) -> None:
    claims = sorted(m.receipted("throughout"), key=lambda it: it["epoch"])
    claims = [*{it["epoch"]: it for it in claims}.values()]
    epochs, users = [*range(0, int(m.now()))], []
    with ThreadPoolExecutor(8) as pool:
        commands = []
        for release in releases:
            for route in routes:
                name = f"{when}-{release.name}-command-{route}"
                commands.append(
                    pool.submit(read_by_command, m, name, release, route, m.key(), epochs)
                )
                users += [
                    m.user(release, it, route, when, claims=claims, epochs=epochs)
                    for it in ("python", "typescript")
                ]
        for name in users:
            m.expect(m.finish(name) == 0, f"{name} failed: {m.log(name)[-300:]}")
        for it in commands:
            it.result()
    for name in [it for it in m.told if it.startswith(when)]:
        errors = [it["error"] for it in m.told[name] if "error" in it]
        # A new client of old servers is one batch behind, and says so.
        errors = [it for it in errors if when == "after" or not UNSETTLED.match(it)]
        m.expect(not errors, f"{name} had {len(errors)} errors: {errors[:2]}")
        m.expect(m.receipted(name), f"{name} got no receipt")
    m.say(f"{len(users) * 3 // 2} clients have read {when} the upgrade")


def resume(m: Network, earlier: str, name: str, keys: str, pending: list[int]) -> None:
    """Opens an old fleet's store with the new release, and gives it all the old lines again."""

    def receipts(fleet: str) -> dict[tuple[int, str], Line]:
        return {(it["epoch"], it["key"]): it["receipt"] for it in m.told[fleet] if "receipt" in it}

    def ended(fleet: str) -> set[tuple[int, str]]:
        return {(it["epoch"], it["key"]) for it in m.told[fleet] if "key" in it}

    m.fleet(name, NEW, keys)
    saved = {(epoch, str(key)) for epoch in pending for key in range(FLEET_KEYS)}
    m.expect(
        m.within(8, lambda: saved <= ended(earlier) | ended(name)), f"{name} forgot pending votes"
    )
    resumed = Counter(
        "receipt" if "receipt" in it else it.get("error", "fate")[:60] for it in m.told[name]
    )
    m.feed(name, *sorted({epoch for epoch, _ in receipts(earlier)}))
    m.finish(name)
    m.expect(
        receipts(earlier).items() <= receipts(name).items(),
        f"{name} has lost receipts from its store",
    )
    m.say(f"{name} has {len(receipts(earlier))} old receipts, and resumed with {dict(resumed)}")


def judge(m: Network, followed_until: int) -> None:
    """Checks every line that a client printed against the batches, which all servers must share."""
    last = int(m.now())
    m.within(
        8, lambda: all(m.status(s).get("next", 0) > last for s in [*MEMBERS, "anchor", "observer"])
    )
    results, listed = {}, defaultdict(list)
    for epoch in range(last + 1):
        batch = m.get("anchor", f"/v1/batches/{epoch}")[1]
        results[epoch] = {it["project"]: it for it in batch["results"]}
        offsets = range(0, batch["batch"]["header"]["entries"]["count"], PAGE)
        pages = m.pages(MEMBERS[0], epoch, offsets)
        entries = [it for page in pages for it in json.loads(page)["entries"]]
        for server in [*MEMBERS, "observer"]:
            own = m.get(server, f"/v1/batches/{epoch}")[1]
            is_same = all(own.get(it) == batch[it] for it in ("hash", "results"))
            m.expect(is_same, f"{server} has another batch {epoch}")
            m.expect(
                m.pages(server, epoch, offsets) == pages, f"{server} has other entries in {epoch}"
            )
        for entry in entries:
            listed[identity(entry["claim"])].append((epoch, entry["listing"]))
        if entries and all(it["listing"] == "late" for it in entries):
            m.say(f"batch {epoch} lists only late votes: {len(entries)}")

    def fate(claim: Line) -> str:
        [(epoch, listing)] = listed.get(identity(claim), [(0, "absent")])
        if listing != "counted":
            return listing
        agreed = results[epoch][claim["project"]]["hash"]
        return {claim["hash"]: "backed", None: "no_consensus"}.get(agreed, "outvoted")

    counts, scores = Counter(), defaultdict(set)
    for name, lines in [*m.told.items()]:
        claims = {}
        for line in [*lines]:
            if receipt := line.get("receipt"):
                claim = receipt.get("submission", receipt)["claim"]
                claims[line.get("epoch"), line.get("key")] = claim
                deadline = receipt.get("parcel", receipt.get("batch"))["header"]["epoch"]
                at = [epoch for epoch, _ in listed.get(identity(claim), [])]
                m.expect(len(at) == 1 and at[0] <= deadline, f"{name}: {claim} is listed in {at}")
                counts["receipts"] += 1
            elif "fate" in line:
                claim = line.get("claim") or claims[line["epoch"], line["key"]]
                m.expect(
                    line["fate"] == fate(claim), f"{name} was told {line}, but it is {fate(claim)}"
                )
                counts["fates"] += 1
            elif "batch" in line and line["batch"] <= last:
                m.expect(
                    line["results"] == [*results[line["batch"]].values()],
                    f"{name} has a wrong batch {line['batch']}",
                )
                counts["batches"] += 1
            elif "result" in line:
                project = line["result"]["project"]
                nobody = {"project": project, "hash": None, "backers": 0, "submitters": 0}
                m.expect(
                    line["result"] == results[line["epoch"]].get(project, nobody),
                    f"{name} was told {line}",
                )
                counts["results"] += 1
            elif "scores" in line:
                scores[line["among"], line["epochs"][-1]].add(str(line["scores"]))
        if name.startswith("throughout") or name == "old-fleet":
            fates = Counter(it["fate"] for it in lines if "fate" in it)
            errors = Counter(it["error"][:150] for it in lines if "error" in it)
            m.say(f"{name}: {dict(fates)}, errors {dict(errors)}")
            followed = [it["batch"] for it in lines if "batch" in it]
            is_whole = followed == [*range(len(followed))] and len(followed) >= followed_until - 2
            m.expect(
                is_whole or "fleet" in name or "command" in name, f"{name} followed only {followed}"
            )
    m.expect(all(len(it) == 1 for it in scores.values()), "the clients' scores differ")
    m.say(f"checked {dict(counts)}")


def play() -> tuple[bool, str]:
    m, draw = Network(), random.Random(ARGS.seed)
    make_history(m)
    fleet_stop, command_stop = start_old_clients(m)
    m.fleet("old-dormant", OLD, "dormant")
    m.feed("old-dormant", int(m.now()))
    m.hand_over(FOUNDERS, MEMBERS)
    m.expect_ready("the committee has changed")
    dormant = m.crash_with_pending_votes("old-dormant")
    read_everywhere(m, "before", [NEW], ["direct", "tls"])
    m.kill(0, sig=15)

    move_key_folders(m)
    if not ARGS.log_last:
        upgrade(m, "anchor")
    go_back(m)
    switch(m, draw)
    m.expect_posted("the old relay")
    if ARGS.log_last:
        upgrade(m, "anchor")
    upgrade(m, "observer")
    for i in MEMBERS:
        shutil.copytree(
            m.home(i), m.file(f"backup-{i}"), ignore=shutil.ignore_patterns("data", "*.batches")
        )

    # Old clients must come through a void epoch too.
    servers = [*MEMBERS, "anchor", "observer"]
    m.until(int(m.now()) + 1.05)
    m.kill(*servers)
    faults = [{"at_ms": int(time.time() * 1000), "action": "kill", "validators": FOUNDERS}]
    m.wait(1.2)
    faults += [{"at_ms": int(time.time() * 1000), "action": "restart", "validators": FOUNDERS}]
    m.start(*servers)
    m.expect_ready("all were killed at once")
    labels = {Path(m.home(s, "data/LABEL")).read_text().splitlines()[0] for s in servers}
    m.say(f"the data folders are {labels}")
    m.kill(MEMBERS[1])
    m.wipe(MEMBERS[1])
    shutil.copytree(m.file(f"backup-{MEMBERS[1]}"), m.home(MEMBERS[1]), dirs_exist_ok=True)
    m.start(MEMBERS[1])

    m.relay(NEW, "--created-in", m.created_in)
    for i in MEMBERS:
        flags = [
            "--validator",
            f"http://127.0.0.1:{m.api(i)}",
            "--listen",
            f"127.0.0.1:{m.api(i) + ROUTES['gateway']}",
        ]
        m.spawn(
            f"gateway-{i}",
            m.command(NEW),
            "gateway",
            *flags,
            env=m.tls(m.api(i) + ROUTES["gateway-tls"]),
        )
    fleet_stop.set()
    pending = m.crash_with_pending_votes("old-fleet")
    resume(m, "old-fleet", "new-fleet", "fleet", pending)
    resume(m, "old-dormant", "new-dormant", "dormant", dormant)
    m.expect_ready("a disk is replaced, and its key folder restored")
    read_everywhere(m, "after", [OLD, NEW], [*ROUTES])
    m.expect_posted("the new relay")

    command_stop.set()
    followed_until = int(m.now())
    m.kill(*[it for it in m.procs if str(it).startswith("throughout")])
    m.expect(
        m.finish("load", 40 * m.epoch_ms / 1000) == 0, f"the load failed: {m.log('load')[-300:]}"
    )
    Path(m.file("record/conditions.json")).write_text(json.dumps({"faults": faults}))
    audit = m.run(
        ["audit", "record", "--mesh", "mesh.json", "--other-traffic"],
        program=m.command(NEW),
        must=False,
    )
    print(audit.stdout, flush=True)
    m.expect(audit.returncode == 0, "the audit failed")
    judge(m, followed_until)
    return bool(m.wrong), f"{len(m.wrong)} things went wrong: {m.wrong[:3]}"


main(play, seconds=580)
