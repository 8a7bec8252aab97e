"""A client that has only the genesis, while a real mesh replaces the validator that it prefers."""

import json
import os
import socket
import subprocess
import time
import tomllib
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest

from tidemark_mesh import Client, Fate, Genesis, Invalid

HASH = bytes(32)


def tidemark(folder: Path, line: str, check: bool = True) -> "subprocess.CompletedProcess[str]":
    command = [os.environ["TIDEMARK"], *line.split()]
    return subprocess.run(command, cwd=folder, check=check, stdout=subprocess.PIPE, text=True)


def free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as server:
        return int(server.getsockname()[1])


@pytest.fixture
def processes() -> Iterator[ExitStack]:
    with ExitStack() as stack:
        yield stack


def start(processes: ExitStack, folder: Path, line: str) -> "subprocess.Popen[str]":
    command = [os.environ["TIDEMARK"], *line.split()]
    process = subprocess.Popen(command, cwd=folder, stdout=subprocess.PIPE, text=True)
    processes.enter_context(process)
    processes.callback(process.terminate)
    return process


def replace_the_first_validator(processes: ExitStack, mesh: Path) -> int:
    """Follows the operators' guide, and gives the first epoch of the new committee."""
    peer, api = f"127.0.0.1:{free_port()}", f"127.0.0.1:{free_port()}"
    theirs = tomllib.loads((mesh / "validator-0/validator.toml").read_text())
    ours = {"newcomer": True, "peer_listen": peer, "api_listen": api}
    ours |= {name: theirs[name] for name in ("genesis", "anchor", "directory")}
    ours |= {f"peers.{name}": address for name, address in theirs["peers"].items()}
    (newcomer := mesh / "newcomer").mkdir()
    settings = (f"{name} = {json.dumps(value)}\n" for name, value in ours.items())
    (newcomer / "validator.toml").write_text("".join(settings))
    tidemark(newcomer, "keygen validator.key")
    tidemark(newcomer, "init")
    start(processes, newcomer, "validator")

    committee = [*(mesh / f"validator-{index}" for index in (1, 2, 3)), newcomer]
    for step in ("card --name {}", "deal", "accept", "close"):
        for home in committee:
            tidemark(home, f"ceremony {step.format(home.name)} --dir ../next")
    amendment = "../1.json --mesh ../mesh.json"
    address = f"--address newcomer={peer},http://{api}"
    tidemark(newcomer, f"amend draft {amendment} --ceremony ../next {address}")
    give_up_at = time.monotonic() + 60
    for home in committee:
        while tidemark(home, f"amend sign {amendment} --ceremony ../next", False).returncode:
            assert time.monotonic() < give_up_at
            time.sleep(0.5)
    return int(
        json.loads(tidemark(newcomer, f"amend submit {amendment} --json").stdout)["in_force"]
    )


def test_a_client_follows_a_change_of_committee(tmp_path: Path, processes: ExitStack) -> None:
    devnet = start(processes, tmp_path, "devnet --validators 4 --epoch-ms 2000 --load 0")
    assert devnet.stdout and any("Ctrl-C" in line for line in devnet.stdout)
    mesh = tmp_path / "devnet"
    urls = json.loads((mesh / "mesh.json").read_text())
    client = Client(Genesis.read(mesh / "genesis.json"), urls["validators"], urls["anchor"])
    submitter = client.submitter(mesh / "submitter-0.key")
    receipts = [submitter.submit(0, HASH, client.genesis.current_epoch())]

    first = replace_the_first_validator(processes, mesh)
    while receipts[-1].deadline <= first:
        receipts.append(submitter.submit(0, HASH, client.genesis.current_epoch()))
        time.sleep(0.2)
    assert {client.wait(receipt.claim) for receipt in receipts} <= {Fate.BACKED, Fate.LATE}
    client.genesis.verify_receipts(receipts)
    with pytest.raises(Invalid):
        Genesis.read(mesh / "genesis.json").verify_receipt(receipts[-1])

    # A reader that starts now passes through the handover as it follows the batches.
    reader = Client.open(mesh / "mesh.json")
    batches = reader.follow(0)
    assert [next(batches).epoch for _ in range(first + 1)] == [*range(first + 1)]
    assert urls["validators"][0] not in reader.validators
