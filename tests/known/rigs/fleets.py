"""A small real mesh on loopback, founded by hand as docs/operators.md says, and a `tidemark submit --keys` to drive.

Needs only Python 3.11. It uses $TIDEMARK, and about 30 ports from $PORT on.
"""

import hashlib
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import urllib.error
import urllib.request
from datetime import UTC, datetime
from pathlib import Path

from .verdict import conclude

TIDEMARK = os.environ["TIDEMARK"]
PORT = int(os.environ.get("PORT", "15000"))
CONTROL = "--control" in sys.argv
_direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def digest(*parts):
    return hashlib.sha256(repr(parts).encode()).hexdigest()


def until(moment):
    time.sleep(max(0, moment - time.time()))


class Mesh:
    """`keys` submitters are in the genesis, with their secrets in the folder `keys`."""

    def __init__(
        self, size=4, epoch_s=12, keys=4, projects=8, port=PORT, settings=(), age=0, compute_s=0
    ):
        self.compute_s = compute_s
        self.size, self.epoch_s, self.port, self.settings = size, epoch_s, port, settings
        self.count, self.projects, self.age = keys, projects, age
        self.dir = Path(tempfile.mkdtemp(prefix="tidemark-"))
        self.servers, self.children = {}, []

    def __enter__(self):
        try:
            self.found()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for child in self.children:
            if child.poll() is None:
                child.kill()
            child.wait()
        shutil.rmtree(self.dir, ignore_errors=True)

    def run(self, *words, at=".", check=True, input=None, timeout=120):
        done = subprocess.run(
            [TIDEMARK, *map(str, words)],
            cwd=self.dir / at,
            input=input or "",
            capture_output=True,
            text=True,
            timeout=timeout,
        )
        if check and done.returncode:
            raise RuntimeError(f"{words}: {done.stdout[-500:]}{done.stderr}")
        return done

    def spawn(self, *words, at=".", **how):
        child = subprocess.Popen([TIDEMARK, *map(str, words)], cwd=self.dir / at, **how)
        self.children.append(child)
        return child

    def url(self, i):
        return f"http://127.0.0.1:{self.port if i == 'anchor' else self.port + 2 * i + 2}"

    def peer(self, i):
        return f"127.0.0.1:{self.port + 2 * i + 1}"

    def ceremony(self, members, folder):
        for step, ending in dict(
            card="card", deal="dealing", accept="acceptance", close="closing"
        ).items():
            for i in members:
                self.run(
                    "ceremony",
                    step,
                    "--dir",
                    folder,
                    *(["--name", f"v{i}"] if step == "card" else []),
                    at=f"v{i}",
                )
            for i in members:
                for j in set(members) - {i}:
                    shutil.copy(
                        self.dir / f"v{i}/{folder}/v{i}.{ending}", self.dir / f"v{j}/{folder}"
                    )

    def configure(self, i, peers, more=()):
        lines = [
            f'peer_listen = "{self.peer(i)}"',
            f'api_listen = "{self.url(i)[7:]}"',
            f'anchor = "{self.url("anchor")}"',
            'directory = "mesh.json"',
            *self.settings,
            *more,
            "[peers]",
            *(f'v{j} = "{self.peer(j)}"' for j in peers if j != i),
        ]
        (self.dir / f"v{i}/validator.toml").write_text("\n".join(lines) + "\n")

    def found(self):
        everyone = range(self.size)
        registrar = self.run("keygen", "registrar.key").stdout.strip()
        self.public = self.run("keygen", "keys", "--count", self.count).stdout.split()
        (self.dir / "public.txt").write_text("\n".join(self.public) + "\n")
        for i in everyone:
            (self.dir / f"v{i}").mkdir()
            self.run("keygen", "validator.key", at=f"v{i}")
        self.ceremony(everyone, "ceremony")
        self.zero = int(time.time() - self.age * self.epoch_s) + 2
        start = datetime.fromtimestamp(self.zero, UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
        for i in everyone:
            self.run(
                "ceremony",
                "finish",
                "--submitters",
                "../public.txt",
                "--projects",
                self.projects,
                "--registrar",
                registrar,
                "--start",
                start,
                "--epoch-ms",
                round(self.epoch_s * 1000),
                "--compute-time",
                f"{round(self.compute_s * 1000)}ms",
                at=f"v{i}",
            )
        genesis = (self.dir / "v0/genesis.json").read_text()
        directory = dict(
            genesis="genesis.json",
            validators={f"v{i}": self.url(i) for i in everyone},
            anchor=self.url("anchor"),
        )
        (self.dir / "anchor").mkdir()
        for home in [".", "anchor", *(f"v{i}" for i in everyone)]:
            (self.dir / home / "genesis.json").write_text(genesis)
            (self.dir / home / "mesh.json").write_text(json.dumps(directory))
        (self.dir / "anchor/anchor.toml").write_text(
            f'data_dir = "data"\nlisten = "127.0.0.1:{self.port}"\n'
        )
        for i in everyone:
            self.configure(i, everyone)
            self.run("init", at=f"v{i}")
        self.start("anchor", *everyone)
        self.ready(*everyone)

    def start(self, *which):
        for i in which:
            home = i if i == "anchor" else f"v{i}"
            with open(self.dir / home / "log", "a") as log:
                self.servers[i] = self.spawn(
                    "anchor" if i == "anchor" else "validator",
                    at=home,
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                )

    def kill(self, *which):
        for i in which:
            self.servers[i].kill()
            self.servers[i].wait()

    def signal(self, number, *which):
        for i in which:
            self.servers[i].send_signal(number)

    def ready(self, *which):
        end = time.time() + 60
        for i in which:
            while True:
                try:
                    _direct.open(self.url(i) + "/readyz", timeout=2).read()
                    break
                except OSError:
                    if time.time() > end:
                        raise
                    time.sleep(0.1)

    def get(self, route, i=0):
        return json.load(_direct.open(f"{self.url(i)}/v1/{route}", timeout=20))

    def time(self, epoch):
        return self.zero + epoch * self.epoch_s

    def now(self):
        return int((time.time() - self.zero) // self.epoch_s)

    def next_epoch(self, into=0.05):
        epoch = max(self.now() + 1, 0)
        until(self.time(epoch + into))
        return epoch

    def entries(self, epoch, i=0):
        """What an epoch's batch lists, once it is final, as {(epoch, submitter, project, hash): listing}."""
        until(self.time(epoch + 1))
        end, found = time.time() + 60, []
        while True:
            try:
                page = self.get(f"batches/{epoch}/entries?offset={len(found)}", i)
            except OSError:
                if time.time() > end:
                    raise
                time.sleep(0.2)
                continue
            found += page["entries"]
            if len(found) >= page["total"]:
                return {
                    tuple(it["claim"][k] for k in ("epoch", "submitter", "project", "hash")): it[
                        "listing"
                    ]
                    for it in found
                }

    def order(self, *orders):
        """Applies the registrar's orders, and returns the epoch from which they are in force."""
        (self.dir / "orders.txt").write_text("\n".join(orders) + "\n")
        said = self.run("registry", "apply", "orders.txt", "--key", "registrar.key").stdout
        return int(re.findall(r"epoch (\d+)", said)[-1])

    def lose_disks_and_rescue(self):
        """Every copy of the unanchored batches is lost, and the operators rescue the mesh as docs/operators.md says."""
        everyone = range(self.size)
        self.kill(*everyone)
        for i in everyone:
            shutil.rmtree(self.dir / f"v{i}/data")
            for copy in (self.dir / f"v{i}").glob("network-*.batches"):
                copy.unlink()
        if self.servers["anchor"].poll() is not None:
            self.start("anchor")
        unsigned, end = {i: [] for i in everyone}, time.time() + 60
        while unsigned:
            for i, flags in [*unsigned.items()]:
                done = self.run(
                    "rescue",
                    "sign",
                    f"../v{i}.json",
                    "--accept-the-risk",
                    *flags,
                    at=f"v{i}",
                    check=False,
                )
                if not done.returncode:
                    del unsigned[i]
                elif named := re.search(r"--give-up-before \d+", done.stderr):
                    unsigned[i] = named[0].split()
                if time.time() > end:
                    raise RuntimeError(done.stderr)
        self.run("rescue", "submit", *(f"v{i}.json" for i in everyone))
        self.start(*everyone)
        self.ready(*everyone)

    def change_committee(self, old, new):
        """Holds the ceremony by hand, and returns the first epoch of the new committee."""
        fresh, everyone = [i for i in new if i not in old], sorted({*old, *new})
        for i in fresh:
            (self.dir / f"v{i}").mkdir()
            for name in ("genesis.json", "mesh.json"):
                shutil.copy(self.dir / name, self.dir / f"v{i}")
            self.configure(i, [j for j in new if j < self.size], ["newcomer = true"])
            self.run("keygen", "validator.key", at=f"v{i}")
            self.run("init", at=f"v{i}")
            self.start(i)
        self.ceremony(new, "next")
        for i in new:
            self.run("amend", "share", "--ceremony", "next", at=f"v{i}")
        addresses = [f"--address=v{i}={self.peer(i)},{self.url(i)}" for i in fresh]
        self.run(
            "amend", "draft", "../draft.json", "--ceremony", "next", *addresses, at=f"v{new[0]}"
        )
        time.sleep(3)
        for i in everyone:
            shutil.copy(self.dir / "draft.json", self.dir / f"v{i}/change.json")
            self.run(
                "amend",
                "sign",
                "change.json",
                *(["--ceremony", "next"] if i in new else []),
                at=f"v{i}",
            )
        said = self.run("amend", "submit", *(f"v{i}/change.json" for i in everyone)).stdout
        return int(re.search(r"in force in epoch (\d+)", said)[1])

    def line(self, epoch, key, project, hash):
        return f"{self.time(epoch)} {key} {project} {hash}\n"


class Fleet:
    """A running `tidemark submit --keys`. All its output is read at once, into `said`."""

    def __init__(self, mesh, *flags, keys="keys"):
        self.child = mesh.spawn(
            "submit",
            "--keys",
            keys,
            "--json",
            *flags,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
        )
        self.said, self.saved, self.written = [], 0, 0
        self.reader = threading.Thread(target=self.read, daemon=True)
        self.reader.start()

    def read(self):
        for line in self.child.stdout:
            if line.endswith(b"\n"):
                it = json.loads(line)
                it["at"] = time.time()
                self.saved = it.get("saved", self.saved)
                self.said.append(it)

    def write(self, text):
        self.written += text.count("\n")
        self.child.stdin.write(text.encode())
        self.child.stdin.flush()

    def having(self, field):
        return [it for it in self.said if field in it]

    def kill(self):
        self.child.kill()
        self.child.wait()
        self.reader.join()

    def end(self, timeout=120):
        self.child.stdin.close()
        status = self.child.wait(timeout)
        self.reader.join()
        return status


def judge(main):
    """`main` returns whether the bug shows, and the figure."""
    conclude(main, 285)
