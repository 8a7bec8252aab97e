"""Founds a small Tidemark network on loopback with the documented commands. It needs only Python 3."""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.request

from .verdict import CannotJudge, conclude

TIDEMARK = os.path.abspath(os.environ["TIDEMARK"])
PORT = int(os.environ.get("PORT", 23000))
CONTROL = "--control" in sys.argv
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def until(what, test, seconds=30, must=True):
    end = time.time() + seconds
    while time.time() < end:
        value = test()
        if value:
            return value
        time.sleep(0.1)
    if must:
        raise CannotJudge(f"timed out waiting for {what}")


def call(url, body=None, timeout=3):
    data = None if body is None else json.dumps(body).encode()
    try:
        with HTTP.open(urllib.request.Request(url, data), timeout=timeout) as reply:
            return reply.status, json.load(reply)
    except urllib.error.HTTPError as error:
        try:
            return error.code, json.load(error)
        except Exception:
            return error.code, {}
    except Exception:
        return 0, {}


class Job:
    def __init__(self, folder, log, args):
        self.log = log
        with open(log, "ab") as out:
            self.process = subprocess.Popen(
                [TIDEMARK, *map(str, args)],
                cwd=folder,
                stdin=subprocess.DEVNULL,
                stdout=out,
                stderr=out,
            )

    def code(self):
        return self.process.poll()

    def wait(self, seconds):
        try:
            return self.process.wait(seconds)
        except subprocess.TimeoutExpired:
            return None

    def text(self):
        return open(self.log, errors="replace").read()

    def last(self):
        return (self.text().strip().splitlines() or [""])[-1]

    def signal(self, number):
        if self.code() is None:
            self.process.send_signal(number)

    def kill(self):
        self.signal(signal.SIGKILL)
        self.process.wait()


class Rig:
    """Port 0 is the anchor log's, 1 to 9 are for mailboxes, and each operator has two after that."""

    def __init__(self, epoch_ms=1000):
        self.root, self.epoch_ms = tempfile.mkdtemp(prefix="tidemark-"), epoch_ms
        self.jobs, self.places, self.servers = [], {}, {}
        self.anchor = f"http://127.0.0.1:{PORT}"

    def close(self):
        for job in self.jobs:
            job.kill()
        if os.environ.get("KEEP"):
            print("kept", self.root, file=sys.stderr)
        else:
            shutil.rmtree(self.root, ignore_errors=True)

    def path(self, who, *more):
        os.makedirs(os.path.join(self.root, who), exist_ok=True)
        return os.path.join(self.root, who, *more)

    def spawn(self, who, *args):
        self.jobs.append(
            Job(self.path(who), self.path("logs", f"{len(self.jobs):03}-{who}-{args[0]}.log"), args)
        )
        return self.jobs[-1]

    def attempt(self, who, *args, seconds=60):
        job = self.spawn(who, *args)
        code = job.wait(seconds)
        job.kill()
        return code, job.text().strip()

    def run(self, who, *args, seconds=60):
        code, text = self.attempt(who, *args, seconds=seconds)
        if code != 0:
            raise CannotJudge(f"{who}: {' '.join(map(str, args))[:300]} gave {code}: {text[-600:]}")
        return text

    def keygen(self, who, file):
        self.run(who, "keygen", file)
        return next(
            it
            for it in self.run(who, "keygen", "--show", file).split()
            if it.startswith("tidemark-public-")
        )

    def peer(self, name):
        return f"127.0.0.1:{PORT + 10 + 2 * self.places.setdefault(name, len(self.places))}"

    def api(self, name):
        return (
            self.anchor
            if name == "anchor"
            else f"http://127.0.0.1:{PORT + 11 + 2 * self.places.setdefault(name, len(self.places))}"
        )

    def enrol(self, name, api=None):
        if not os.path.exists(self.path(name, "validator.key")):
            self.keygen(name, "validator.key")
        self.run(
            name,
            "ceremony",
            "enrol",
            "--name",
            name,
            "--peer",
            self.peer(name),
            "--api",
            api or self.api(name),
        )
        return self.path(name, f"{name}.enrolment")

    def propose(self, who, *args):
        """Returns the proposal's hash and its folder."""
        folder = self.path("proposals", str(len(self.jobs)))
        text = self.run(who, *args, "--dir", folder, "--json")
        return json.loads(next(it for it in text.splitlines() if it.startswith("{")))[
            "proposal"
        ], folder

    def propose_founding(self, names, *flags, wait="1s"):
        files = [self.enrol(it) for it in names]
        if "--registrar" not in flags:
            flags += ("--registrar", self.keygen("desk", "registrar.key"))
        self.start = int(time.time()) + 3
        start = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(self.start))
        return self.propose(
            "desk",
            "ceremony",
            "propose",
            *files,
            "--anchor",
            self.anchor,
            "--start",
            start,
            "--epoch-ms",
            self.epoch_ms,
            "--compute-time",
            "0s",
            "--wait",
            wait,
            *flags,
        )

    def mailbox(self, folder, slot=1):
        job, url = (
            self.spawn(
                "desk", "ceremony", "mailbox", folder, "--listen", f"127.0.0.1:{PORT + slot}"
            ),
            f"http://127.0.0.1:{PORT + slot}",
        )
        until("the mailbox", lambda: call(url + "/v1/ceremony")[0] == 200)
        return job, url

    def join(self, name, mailbox, proposal, *flags):
        return self.spawn(name, "ceremony", "join", mailbox, "--proposal", proposal, *flags)

    def finish(self, jobs, seconds=60):
        for job in jobs:
            if job.wait(seconds) != 0:
                raise CannotJudge(f"{job.log} gave {job.code()}: {job.text()[-600:]}")

    def found(self, names, *flags):
        """Founds a network, starts it, and waits until every validator is ready."""
        proposal, folder = self.propose_founding(names, *flags, wait="5min")
        mailbox, url = self.mailbox(folder)
        self.finish([self.join(it, url, proposal) for it in names])
        mailbox.kill()
        for who in ("anchor", "desk"):
            for file in ("genesis.json", "mesh.json"):
                shutil.copy(self.path(names[0], file), self.path(who))
        for name in names:
            self.run(name, "init")
        self.up("anchor", *names)
        self.ready(*names, "anchor")

    def up(self, *names):
        for name in names:
            args = (
                ("anchor", "--listen", self.anchor[7:])
                if name == "anchor"
                else ("validator", "--threads", 1)
            )
            self.servers[name] = self.spawn(name, *args)

    def down(self, *names):
        for name in names:
            self.servers.pop(name).kill()

    def seat(self, name):
        """What a newcomer does once its `join` has written its settings."""
        until(f"the settings of {name}", lambda: os.path.exists(self.path(name, "validator.toml")))
        self.run(name, "init")
        self.up(name)

    def status(self, name):
        return call(self.api(name) + "/v1/status", timeout=1)[1]

    def ready(self, *names, seconds=60):
        until(
            f"{names} to be ready",
            lambda: all(self.status(it).get("state") == "ready" for it in names),
            seconds,
        )

    def epoch(self):
        return int((time.time() - self.start) * 1000 // self.epoch_ms)

    def sleep_until(self, epoch):
        time.sleep(max(0, self.start + epoch * self.epoch_ms / 1000 - time.time()))


def main(play, **options):
    """`play` returns whether the bug showed, and the last line to print."""
    seconds = options.pop("seconds", 280)
    rig = Rig(**options)
    conclude(lambda: play(rig), seconds, rig.close)
