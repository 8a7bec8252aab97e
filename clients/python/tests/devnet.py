"""A running mesh, for each module of tests that wants one."""

import os
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from tidemark_mesh import Client, Submitter


@pytest.fixture(autouse=True, scope="session")
def real_clocks_for_children() -> None:
    os.environ.pop("LD_PRELOAD", None)


@pytest.fixture(scope="module")
def devnet(
    tmp_path_factory: pytest.TempPathFactory, request: pytest.FixtureRequest
) -> Iterator[Path]:
    folder = tmp_path_factory.mktemp("mesh")
    flags = "devnet --validators 4 --epoch-ms 3000 --load 0 --epochs 100".split()
    command = [os.environ["TIDEMARK"], *flags, *getattr(request.module, "DEVNET_FLAGS", [])]
    with subprocess.Popen(command, cwd=folder, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout and any("Ctrl-C" in line for line in process.stdout)
            yield folder / "devnet"
        finally:
            process.terminate()


@pytest.fixture
def client(devnet: Path) -> Client:
    return Client.open(devnet / "mesh.json")


@pytest.fixture
def submitters(client: Client, devnet: Path) -> list[Submitter]:
    return [client.submitter(devnet / f"submitter-{index}.key") for index in range(3)]
