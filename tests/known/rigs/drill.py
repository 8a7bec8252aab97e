"""A small mesh of real Tidemark processes on loopback. Python 3.9+, no packages."""

import hashlib
import http.client
import json
import os
import random
import shutil
import struct
import subprocess
import sys
import tempfile
import threading
import time

from .verdict import CannotJudge, conclude

TIDEMARK = os.path.abspath(os.environ.get("TIDEMARK", "tidemark"))
PORT = int(os.environ.get("PORT", 23000))
CONTROL = "--control" in sys.argv

# Ed25519 signing, as in RFC 8032.
P, L = 2**255 - 19, 2**252 + 27742317777372353535851937790883648493
D = -121665 * pow(121666, P - 2, P) % P


def _add(a, b):
    A, B, C, E = (
        (a[1] - a[0]) * (b[1] - b[0]) % P,
        (a[1] + a[0]) * (b[1] + b[0]) % P,
        2 * a[3] * b[3] * D % P,
        2 * a[2] * b[2] % P,
    )
    e, f, g, h = B - A, E - C, E + C, B + A
    return e * f % P, g * h % P, f * g % P, e * h % P


_X, _Y = (
    15112221349535400772501151409588531511454012693041857206046113283949847762202,
    4 * pow(5, P - 2, P) % P,
)
_POWERS = [(_X, _Y, 1, _X * _Y % P)]
for _ in range(255):
    _POWERS.append(_add(_POWERS[-1], _POWERS[-1]))


def _base(n):
    q = (0, 1, 1, 0)
    for i in range(256):
        if n >> i & 1:
            q = _add(q, _POWERS[i])
    z = pow(q[2], -1, P)
    return (q[1] * z % P | (q[0] * z % P & 1) << 255).to_bytes(32, "little")


def _h(b):
    return int.from_bytes(hashlib.sha512(b).digest(), "little") % L


class Key:
    def __init__(self, name):
        h = hashlib.sha512(hashlib.sha256(name.encode()).digest()).digest()
        self.a, self.prefix = int.from_bytes(h[:32], "little") & (1 << 254) - 8 | 1 << 254, h[32:]
        self.public = _base(self.a)

    def sign(self, m):
        r = _h(self.prefix + m)
        R = _base(r)
        return R + ((r + _h(R + self.public + m) * self.a) % L).to_bytes(32, "little")


def need(ok, why):
    if not ok:
        raise CannotJudge(why)


class Mesh:
    """A server is 'anchor', 'observer' or a validator's number. It takes 30 ports."""

    KEYS = 24

    def __init__(
        self, n=4, epoch_ms=3000, port=PORT, program=TIDEMARK, directory=True, strip=False
    ):
        self.n, self.epoch_ms, self.port, self.program, self.directory = (
            n,
            epoch_ms,
            port,
            program,
            directory,
        )
        self.root = tempfile.mkdtemp(prefix="drill-")
        self.procs, self.flags, self.programs, self.env = {}, {}, {}, {}
        self.receipts, self.voting, self.count = [], False, 0
        MESHES.append(self)
        if strip and shutil.which(
            "strip"
        ):  # As the Debian package does. Each validator copies the program.
            self.program = os.path.join(self.root, "old")
            subprocess.run(["install", "--strip", program, self.program], check=True)
        self.run(
            [
                "layout",
                "mesh",
                "--hosts",
                ",".join(["127.0.0.1"] * n),
                "--anchor",
                "127.0.0.1",
                "--listen",
                "127.0.0.1",
                "--scale",
                0.001,
                "--epoch-ms",
                epoch_ms,
                "--port",
                port,
            ],
            cwd=self.root,
        )
        g = json.load(open(self.file("genesis.json")))
        self.keys, self.first, self.first_project = (
            [Key(f"key {i}") for i in range(self.KEYS)],
            len(g["submitters"]),
            g["projects"],
        )
        g["submitters"] += [k.public.hex() for k in self.keys]
        g["projects"] += 16
        self.start_ms = g["start_ms"] = int(time.time() * 1000) + 1500
        json.dump(g, open(self.file("genesis.json"), "w"))
        os.mkdir(self.home("observer"))
        for i in range(n):
            self.configure(i, range(n))

    def configure(self, i, peers):
        open(self.home(i, "validator.toml"), "w").write(
            "\n".join(
                [
                    'genesis = "../genesis.json"',
                    'directory = "../mesh.json"' * self.directory,
                    f"newcomer = {str(i >= self.n).lower()}",
                    f'peer_listen = "{self.peer(i)}"',
                    f'api_listen = "127.0.0.1:{self.api(i)}"',
                    f'anchor = "http://127.0.0.1:{self.port}"',
                    "threads = 2",
                    "[peers]",
                    *[f'validator-{p} = "{self.peer(p)}"' for p in peers if p != i],
                    "",
                ]
            )
        )
        self.run(["init"], i)

    def name(self, s):
        return s if isinstance(s, str) else f"validator-{s}"

    def file(self, *p):
        return os.path.join(self.root, "mesh", *p)

    def home(self, s, *p):
        return self.file(self.name(s), *p)

    def api(self, s):
        return (
            self.port + {"anchor": 0, "observer": 28}.get(s, 0)
            if isinstance(s, str)
            else self.port + 2 * s + 2
        )

    def peer(self, i):
        return f"127.0.0.1:{self.port + 2 * i + 1}"

    def now(self):
        return (time.time() * 1000 - self.start_ms) / self.epoch_ms

    def until(self, epoch):
        time.sleep(max(0, (epoch - self.now()) * self.epoch_ms / 1000))

    def wait(self, epochs):
        time.sleep(epochs * self.epoch_ms / 1000)

    def say(self, *words, sep=" "):
        print(f"epoch {self.now():6.2f}:", *words, sep=sep, flush=True)

    def within(self, epochs, holds):
        end = self.now() + epochs
        while self.now() < end:
            if holds():
                return True
            time.sleep(0.05)
        return False

    def _env(self):
        return {k: v for k, v in os.environ.items() if not k.startswith("TIDEMARK")} | {
            "TIDEMARK_MESH": self.file("mesh.json")
        }

    def run(self, args, server=None, program=None, cwd=None, must=True, timeout=90):
        cwd = cwd or (self.file() if server is None else self.home(server))
        r = subprocess.run(
            [program or self.program, *map(str, args)],
            cwd=cwd,
            env=self._env(),
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            timeout=timeout,
        )
        need(r.returncode == 0 or not must, f"{args} failed: {r.stdout}")
        return r

    def start(self, *servers):
        for s in servers:
            args = {
                "anchor": ["anchor"],
                "observer": [
                    "observer",
                    "--mesh",
                    "../mesh.json",
                    "--data-dir",
                    "data",
                    "--api-listen",
                    f"127.0.0.1:{self.api('observer')}",
                ],
            }.get(s, ["validator"])
            with open(os.path.join(self.root, self.name(s) + ".log"), "a") as log:
                self.procs[s] = subprocess.Popen(
                    [self.programs.get(s, self.program), *args, *map(str, self.flags.get(s, []))],
                    cwd=self.home(s),
                    env={**self._env(), **self.env.get(s, {})},
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                )

    def signal(self, sig, *servers):
        for s in servers:
            self.procs[s].send_signal(sig)

    def kill(self, *servers, sig=9):
        servers = [s for s in servers if s in self.procs]
        self.signal(sig, *servers)
        return [self.procs.pop(s).wait() for s in servers]

    def wipe(self, *servers):
        for s in servers:
            shutil.rmtree(self.home(s, "data"), ignore_errors=True)

    def log(self, s):
        return open(os.path.join(self.root, self.name(s) + ".log")).read()

    def get(self, s, path, body=None, timeout=2):
        c = http.client.HTTPConnection("127.0.0.1", self.api(s), timeout=timeout)
        try:
            c.request(
                "POST" if body else "GET",
                path,
                body and json.dumps(body),
                {"Content-Type": "application/json"},
            )
            r = c.getresponse()
            text = r.read()
            try:
                return r.status, json.loads(text)
            except ValueError:
                return r.status, text
        except (OSError, http.client.HTTPException):
            return 0, {}
        finally:
            c.close()

    def status(self, s):
        code, reply = self.get(s, "/v1/status")
        return reply if code == 200 else {}

    def state(self, s):
        return self.status(s).get("state")

    def all_ready(self, servers, epochs=10):
        return self.within(
            epochs,
            lambda: all(
                self.state(s) in ("ready", "observing" if s == "observer" else "ready")
                for s in servers
            ),
        )

    def up(self, *more):
        servers = [*range(self.n), "anchor", *more]
        self.start(*servers)
        need(self.all_ready(servers, 20000 / self.epoch_ms + 2), "the mesh did not start")
        self.genesis = bytes.fromhex(self.status(0)["genesis"])
        self.until(0.05)

    def vote(self, i, timeout=2):
        """Sends a new submission to a validator, and gives the receipt or None."""
        self.count += 1
        k, project, epoch = (
            self.count % self.KEYS,
            self.first_project + self.count // self.KEYS % 16,
            max(0, int(self.now())),
        )
        h, tag = hashlib.sha256(f"{project} {epoch}".encode()).digest(), b"tidemark/v1/submission"
        claim = {"project": project, "epoch": epoch, "submitter": self.first + k, "hash": h.hex()}
        signature = self.keys[k].sign(
            bytes([len(tag)])
            + tag
            + self.genesis
            + struct.pack("<IQI", project, epoch, self.first + k)
            + h
        )
        code, reply = self.get(
            i, "/v1/submission?sole=true", {"claim": claim, "signature": signature.hex()}, timeout
        )
        self.refusal = reply
        if code == 200:
            self.receipts.append((claim, reply, self.now()))
            return reply

    def traffic(self, gap=0.15):
        """Votes at the running validators, until `voting` is cleared."""
        self.voting = True

        def loop():
            while self.voting:
                running = [s for s in list(self.procs) if isinstance(s, int)]
                if running:
                    self.vote(random.choice(running), 1)
                time.sleep(gap)

        threading.Thread(target=loop, daemon=True).start()

    def audit(self, servers, first=0):
        """Compares the servers' batches with the log's, and looks for every receipt in them. Gives what is wrong."""
        self.voting = False
        time.sleep(0.3)
        last = max(
            [int(self.now())]
            + [r["parcel"]["header"]["epoch"] for _, r, _ in self.receipts if "parcel" in r]
        )
        wrong, listed = [], {}
        if not self.within(
            12, lambda: all(self.status(s).get("next", 0) > last for s in [*servers, "anchor"])
        ):
            return [
                f"not all reach epoch {last}: {[(s, self.state(s), self.status(s).get('next')) for s in [*servers, 'anchor']]}"
            ]
        for e in range(first, last + 1):
            anchored, entries = self.get("anchor", f"/v1/batches/{e}")[1].get("hash"), None
            for s in servers:
                code, b = self.get(s, f"/v1/batches/{e}")
                if b.get("code") == "not_kept":
                    continue
                if code != 200 or b["hash"] != anchored:
                    wrong.append(f"{s} gives {code} {b.get('hash') or b.get('code')} for epoch {e}")
                    continue
                own = self.get(s, f"/v1/batches/{e}/entries?limit=10000")[1].get("entries")
                if entries is not None and own is not None and own != entries:
                    wrong.append(f"{s} has other entries in epoch {e}")
                entries = entries or own
            for it in entries or []:
                c = it.get("claim", it)
                listed.setdefault((c["project"], c["epoch"], c["submitter"], c["hash"]), []).append(
                    e
                )
        for c, _, _ in self.receipts:
            at = listed.get((c["project"], c["epoch"], c["submitter"], c["hash"]), [])
            if len(at) != 1 and c["epoch"] >= first:
                wrong.append(f"a receipted vote of epoch {c['epoch']} is listed in {at}")
        for s in servers:
            if self.get(s, "/v1/evidence")[1] not in ([], {}):
                wrong.append(f"{s} has evidence")
        return wrong

    def next_release(self, name="new"):
        """The same program under other names for its formats, as crates/tidemark/tests/upgrades makes its second release."""
        peer, data = self.status(0)["formats"].split(", ")
        b, earlier = open(self.program, "rb").read(), f"validator {int(data.split()[1]) - 1}"
        for old, new in [(peer, peer[:-1] + "X"), (data, data[:-1] + "X"), (earlier, data)]:
            need(old.encode() in b, f"the program does not hold {old}")
            b = b.replace(old.encode(), new.encode())
        path = os.path.join(self.root, name)
        with open(path + ".bytes", "wb") as f:
            f.write(b)
        subprocess.run(["install", path + ".bytes", path], check=True)
        os.remove(path + ".bytes")
        return path

    def is_new(self, i):
        return "X" in self.status(i).get("formats", "")

    def brief(self, i):
        s = self.status(i)
        return f"{i}: {s.get('state', 'down')}, {'new' if 'X' in s.get('formats', '') else 'old'} program, upgrade {(s.get('upgrade') or {}).get('stage')}, next {s.get('next')}"

    def amend_registry(self, name):
        open(self.file(f"{name}.txt"), "w").write(f"project {name} open\n")
        return self.run(
            ["registry", "apply", f"{name}.txt", "--key", "registrar.key"]
        ).stdout.strip()

    def hand_over(self, present, members, tag="1"):
        """Changes the committee by the ceremony by hand, and waits for a batch of the new one."""
        new, ceremony = [i for i in members if i not in present], self.file(f"ceremony-{tag}")
        patience = 12 + 8000 / self.epoch_ms
        for i in new:
            os.mkdir(self.home(i))
            self.run(["keygen", "validator.key"], i)
            self.configure(i, [p for p in members if p < self.n])
            self.start(i)
        for step in ["card", "deal", "accept", "close"]:
            for i in members:
                self.run(
                    [
                        "ceremony",
                        step,
                        "--dir",
                        ceremony,
                        *(["--name", self.name(i)] if step == "card" else []),
                    ],
                    i,
                )
        draft, copies, era = self.file(f"change-{tag}.json"), [], self.status(present[0])["era"]
        self.run(
            [
                "amend",
                "draft",
                draft,
                "--mesh",
                "../mesh.json",
                "--ceremony",
                ceremony,
                *[
                    a
                    for i in new
                    for a in (
                        "--address",
                        f"{self.name(i)}={self.peer(i)},http://127.0.0.1:{self.api(i)}",
                    )
                ],
            ],
            members[0],
        )
        for i in sorted({*present, *members}):
            copies.append(shutil.copy(draft, self.file(f"change-{tag}-{i}.json")))
            sign = [
                "amend",
                "sign",
                copies[-1],
                *(["--ceremony", ceremony] if i in members else []),
            ]
            self.within(
                patience, lambda: self.run(sign, i, must=False).returncode == 0
            ) or self.run(sign, i)
        self.within(
            patience, lambda: self.run(["amend", "submit", *copies], must=False).returncode == 0
        ) or self.run(["amend", "submit", *copies])

        def begun():
            s = self.status(members[0])
            return s.get("era", 0) > era and s["next"] > s["era_from"]

        need(self.within(patience, begun), "the new committee made no batch")

    def rescue(self, signers, number=1, more=(), submit=()):
        for _ in range(3):
            said = [
                self.run(
                    [
                        "rescue",
                        "sign",
                        f"../rescue-{number}-{i}.json",
                        "--accept-the-risk",
                        "--number",
                        number,
                        *more,
                    ],
                    i,
                    must=False,
                )
                for i in signers
            ]
            r = self.run(
                ["rescue", "submit", *[f"rescue-{number}-{i}.json" for i in signers], *submit],
                must=False,
            )
            if r.returncode == 0:
                return r.stdout.strip()
        need(False, f"the rescue was refused: {r.stdout} {[it.stdout for it in said]}")

    def close(self):
        self.voting = False
        self.kill(*list(self.procs))
        if os.environ.get("KEEP"):
            print("kept", self.root, file=sys.stderr)
        else:
            shutil.rmtree(self.root, ignore_errors=True)


MESHES = []


def main(play, seconds=280):
    """`play` gives whether the bug showed, and the last line."""

    def close():
        for mesh in MESHES:
            mesh.close()

    conclude(play, seconds, close)
