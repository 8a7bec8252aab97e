"""Projects and their last agreed hashes on a running mesh, and the readers' guide as printed."""

import asyncio
import contextlib
import json
import os
import re
import subprocess
import sys
import time
import urllib.error
import urllib.request
from pathlib import Path

import pytest

from tidemark_mesh import (
    AsyncClient,
    Client,
    Fate,
    LastAgreed,
    ProjectResult,
    Refused,
    Submitter,
    dump,
)

pytest_plugins = ["devnet"]

A, B = b"a" * 32, b"b" * 32


def agree(client: Client, backers: list[Submitter], project: int, content_hash: bytes) -> int:
    """Votes until no vote is late, and gives that epoch."""
    while True:
        epoch = client.genesis.current_epoch()
        claims = [it.submit(project, content_hash, epoch).claim for it in backers]
        if set(client.outcomes(claims)) == {Fate.BACKED}:
            return epoch


def run(devnet: Path, command: str) -> subprocess.CompletedProcess[str]:
    words = [os.environ["TIDEMARK"], *command.split()]
    return subprocess.run(words, cwd=devnet, capture_output=True, text=True)


def test_the_last_agreed_hash_outlasts_a_lone_vote_and_a_quiet_epoch(
    client: Client, submitters: list[Submitter], devnet: Path
) -> None:
    three, one = agree(client, submitters, 0, A), agree(client, submitters[:1], 0, B)
    assert client.result(one + 1, 0).hash is None

    last = client.last_agreed("project-0", backers=2)
    assert last.agreed and last.confirmed
    assert (last.agreed.epoch, last.agreed.result) == (three, ProjectResult(0, A, 3, 3))
    assert client.last_agreed(0, 4) == client.last_agreed(0, 2, three + 1) == LastAgreed(None, True)
    with pytest.raises(Refused):
        client.last_agreed("nothing")
    lone = asyncio.run(AsyncClient.open(devnet / "mesh.json").last_agreed(0)).agreed
    assert lone and (lone.epoch, lone.result.hash) == (one, B)

    shown = run(devnet, "agreed 0 --backers 2 --json")
    proofs = json.loads(shown.stdout), dump(last.agreed)
    for proof in proofs:
        (devnet / "proof.json").write_text(json.dumps(proof))
        run(devnet, "verify proof.json --offline genesis.json").check_returncode()
        # Each server may hold another quorum's signatures.
        del proof["batch"]["signatures"]
    assert shown.returncode == 0 and proofs[0] == proofs[1]
    none = run(devnet, "agreed 0 --backers 4")
    assert (none.returncode, none.stdout) == (1, "") and "no hash with 4 or more" in none.stderr
    start = f"--mesh {client.validators[0]} --network {client.genesis.hash.hex()}"
    hearsay = run(devnet, f"agreed 0 {start}")
    assert hearsay.returncode == 3 and B.hex() in hearsay.stdout and "withheld" in hearsay.stderr

    guide = (Path(__file__).parents[3] / "docs/readers.md").read_text()
    [example] = re.findall(r"```python\n(.*?)```", guide, re.DOTALL)
    printed = subprocess.check_output([sys.executable, "-c", example], cwd=devnet, text=True)
    assert re.fullmatch(rf"\d+ may vote\nepoch {three} {A.hex()}\n", printed)


def test_every_list_of_projects_counts_the_voters_that_an_amendment_leaves(
    client: Client, devnet: Path
) -> None:
    def served(first: int = 0) -> list[object]:
        with urllib.request.urlopen(f"{client.anchor}/v1/projects?from={first}") as reply:
            page = json.load(reply)
        end = first + len(page["projects"])
        return [*page["projects"], *(served(end) if end < page["total"] else [])]

    def until_served(expected: object) -> None:
        deadline = time.monotonic() + 60
        while True:
            with contextlib.suppress(urllib.error.HTTPError):
                if served() == expected:
                    return
            assert time.monotonic() < deadline
            time.sleep(0.1)

    until_served(dump(client.projects()))
    orders = "project all open\nproject few restricted\nproject old open\nretire old\n"
    orders += "assign 1 project-0 few\nassign 3 few\nrevoke 3\n"
    (devnet / "orders.txt").write_text(orders)
    run(devnet, "registry apply orders.txt --key registrar.key").check_returncode()
    client.batch(client.genesis.current_epoch())

    projects = client.projects()
    everyone = json.loads(run(devnet, "registry show --json").stdout)["submitters"]
    voters = {it.name: it.voters for it in projects[-3:]}
    assert voters == {"all": everyone - 1, "few": 1, "old": 0}
    assert [*map(json.loads, run(devnet, "projects --json").stdout.splitlines())] == dump(projects)
    until_served(dump(projects))
