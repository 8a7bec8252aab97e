"""A mesh and a crowd of lone TLS clients. Far more keys are registered than vote, so the clients take the crowd for large."""

import json
import os
import random
import re
import signal
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from .verdict import CannotJudge

EPOCH_MS, VALIDATORS, KEYS = 12_000, 25, 120_000
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def calls() -> tuple[int, int]:
    """How many TCP calls have been begun on this loopback, and how many were accepted."""
    lines = Path("/proc/net/snmp").read_text().splitlines()
    names, values = (it.split() for it in lines if it.startswith("Tcp:"))
    counts = dict(zip(names, values, strict=True))
    return int(counts["ActiveOpens"]), int(counts["PassiveOpens"])


class Crowd:
    def __init__(self) -> None:
        self.folder, self.port = tempfile.TemporaryDirectory(), int(os.environ["PORT"])
        self.dir = Path(self.folder.name)
        self.children: list[subprocess.Popen[bytes]] = []

    def spawn(self, *words: object) -> subprocess.Popen[bytes]:
        with (self.dir / f"{words[0]}.log").open("a") as log:
            command = [os.environ["TIDEMARK"], *map(str, words)]
            self.children.append(subprocess.Popen(command, cwd=self.dir, stdout=log, stderr=log))
        return self.children[-1]

    def finish(self, children: Iterable[subprocess.Popen[bytes]]) -> None:
        if any(it.wait() for it in list(children)):
            raise CannotJudge("the mesh could not be set up")

    def write_trace(self, clients: int, epochs: int) -> None:
        """Each client votes once an epoch, from 1.5 to 4.5 s into it."""
        lots, rows = random.Random(1), []
        for epoch in range(epochs):
            for client in range(clients):
                span = (1500, 2500) if lots.random() < 0.6 else (2500, 4500)
                at = epoch * EPOCH_MS + lots.randrange(*span)
                rows.append((at, client, client % 100, epoch, 0, client % VALIDATORS, 0))
        sizes = {"validators": VALIDATORS, "submitters": KEYS, "projects": 100, "epochs": epochs}
        workload = {"name": "crowd", "epoch_ms": EPOCH_MS, "await_outcomes": True, **sizes}
        lines = ["at_ms,submitter,project,epoch,variant,validator,forged"]
        lines += [",".join(map(str, it)) for it in sorted(rows)]
        (self.dir / "trace").mkdir()
        (self.dir / "trace/workload.json").write_text(json.dumps(workload))
        (self.dir / "trace/trace.csv").write_text("\n".join(lines) + "\n")

    def start(self, clients: int, epochs: int) -> None:
        self.write_trace(clients, epochs)
        hosts = ",".join(["127.0.0.1"] * VALIDATORS)
        layout = f"layout net --hosts {hosts} --anchor 127.0.0.1 --listen 127.0.0.1 --tls"
        self.finish([self.spawn(*layout.split(), "--port", self.port, "--trace", "trace")])
        genesis = (self.dir / "net/genesis.json").read_text()
        start_ms = int(re.findall(r'"start_ms": (\d+)', genesis[:200])[0])
        self.spawn("anchor", "--config", "net/anchor/anchor.toml")
        configs = [f"net/validator-{it}/validator.toml" for it in range(VALIDATORS)]
        self.finish(self.spawn("init", "--config", it) for it in configs)
        self.validators = [
            self.spawn("validator", "--config", it, "--threads", 1) for it in configs
        ]
        while self.states(range(VALIDATORS)) != {"ready"}:
            time.sleep(0.3)
        self.first = (int(time.time() * 1000) + 6000 - start_ms) // EPOCH_MS + 1
        self.began_at = (start_ms + self.first * EPOCH_MS) / 1000
        load = "load --mesh net/mesh.json --trace trace --tls --spread --out record"
        self.load = self.spawn(*load.split(), "--first-epoch", self.first)

    def get(self, offset: int, path: str) -> Any:
        try:
            return json.load(HTTP.open(f"http://127.0.0.1:{self.port + offset}{path}", timeout=5))
        except (OSError, ValueError):
            return {}

    def states(self, validators: Iterable[int]) -> set[str | None]:
        return {self.get(2 * it + 2, "/v1/status").get("state") for it in validators}

    def counted(self, epoch: int) -> int:
        """How many votes the batch of this epoch of the trace counts."""
        header = self.get(0, f"/v1/batches/{self.first + epoch}")["batch"]["header"]
        return int(header["entries"]["count"] - header["totals"]["late"])

    def wait_until(self, second: float) -> None:
        time.sleep(max(0, self.began_at + second - time.time()))
        if self.load.poll():
            raise CannotJudge("the load failed")

    def close(self) -> None:
        for child in self.children:
            child.send_signal(signal.SIGKILL)
            child.wait()
        self.folder.cleanup()
