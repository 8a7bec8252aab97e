"""A small devnet with short epochs and a little traffic, fresh for each test file.

Every test runs twice: against validators, and against gateways in front of them.
"""

import json
import os
import re
import subprocess
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pytest
import requests


@dataclass
class Devnet:
    folder: Path
    validators: list[str]
    anchor: str
    #: The process of the last validator, which a test may stop.
    last_process: int
    has_gateways: bool

    def get(self, path: str) -> Any:
        """A reply from the first validator."""
        response = requests.get(self.validators[0] + path, timeout=30)
        response.raise_for_status()
        return response.json()

    def busy_epoch(self) -> int:
        """A final epoch whose batch has results."""
        busy = wait_for(lambda: [e for e in self.get("/v1/status")["recent"] if e["results"]])
        return int(busy[-1]["epoch"])


def wait_for(condition: Callable[[], Any], seconds: float = 120) -> Any:
    deadline = time.monotonic() + seconds
    while not (value := condition()):
        assert time.monotonic() < deadline, "waited in vain"
        time.sleep(0.1)
    return value


@pytest.fixture(scope="module", params=[0, 1], ids=["direct", "gateway"])
def devnet(
    request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory
) -> Iterator[Devnet]:
    scratch = tmp_path_factory.mktemp("mesh")
    folder, output = scratch / "devnet", scratch / "output"
    options = "--validators 4 --epoch-ms 2000 --load 500 --epochs 2700".split()
    options += ["--gateways", str(request.param)]
    command = [os.environ["TIDEMARK"], "devnet", "--dir", str(folder), *options]
    with output.open("w") as log:
        process = subprocess.Popen(command, stdout=log)

    def started() -> re.Match[str] | None:
        assert process.poll() is None, output.read_text()
        return re.search(r"kill -9 (\d+)", output.read_text())

    try:
        last_process = int(wait_for(started)[1])
        mesh = json.loads((folder / "mesh.json").read_text())
        devnet = Devnet(folder, mesh["validators"], mesh["anchor"], last_process, request.param > 0)
        devnet.busy_epoch()
        yield devnet
    finally:
        process.terminate()
        process.wait(60)
