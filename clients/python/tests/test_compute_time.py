"""A network that gives its snapshotters time to compute."""

import json
import time
from pathlib import Path

from tidemark_mesh import Client, Fate, Genesis, Submitter, dump, load
from tidemark_mesh.shapes import Charter

pytest_plugins = ["devnet"]
DEVNET_FLAGS = ["--limit", "compute_ms=25000"]
HASH = bytes(range(32))


def test_a_vote_waits_for_the_epoch_in_which_its_blocks_time_runs_out(
    client: Client, submitters: list[Submitter]
) -> None:
    block_time = time.time()
    claim = submitters[0].submit(0, HASH, block_time=block_time).claim
    start, end = client.genesis.blocks_of(claim.epoch)
    assert start <= block_time < end
    assert client.genesis.cutoff(claim.epoch) == end + 25
    assert client.wait(claim) == Fate.BACKED


def test_the_charter_keeps_the_time_and_so_its_hash(client: Client, devnet: Path) -> None:
    written = json.loads((devnet / "genesis.json").read_text())
    charter = load(Charter, written)
    assert dump(charter)["limits"] == written["limits"]
    assert Genesis(charter).hash == client.genesis.hash
