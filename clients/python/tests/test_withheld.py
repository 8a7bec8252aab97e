"""What readers are told of an epoch that an outage cut short, in Python and by the command."""

import contextlib
import json
import os
import signal
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

from tidemark_mesh import Client, Fate, ProjectResult, Receipt, Submitter, dump

pytest_plugins = ["devnet"]

A, B = b"a" * 32, b"b" * 32


def validators(devnet: Path) -> Iterator[int]:
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            words = (process / "cmdline").read_bytes().split(b"\0")
            if words[1:2] == [b"validator"] and (process / "cwd").resolve() == devnet.parent:
                yield int(process.name)


def vote_before_an_outage(client: Client, submitter: Submitter, devnet: Path) -> Receipt:
    """Pauses two of the four validators, from just after a timely vote until well past its cutoff."""
    genesis, paused = client.genesis, list(validators(devnet))[:2]
    assert len(paused) == 2
    while True:
        epoch = genesis.current_epoch()
        receipt = submitter.submit(0, B, epoch)
        for process in paused:
            os.kill(process, signal.SIGSTOP)
        try:
            if (left := genesis.cutoff(epoch) - time.time()) > 1.5:
                time.sleep(left + 4)
                return receipt
        finally:
            for process in paused:
                os.kill(process, signal.SIGCONT)
        time.sleep(max(0, left))


def test_a_withheld_result_is_not_taken_for_a_lack_of_majority(
    client: Client, submitters: list[Submitter], devnet: Path
) -> None:
    def run(command: str, status: int = 0) -> str:
        words = [os.environ["TIDEMARK"], *command.split()]
        done = subprocess.run(words, cwd=devnet, capture_output=True, text=True)
        assert done.returncode == status, done
        return done.stdout + done.stderr

    calm = submitters[0].submit(0, A, client.genesis.current_epoch()).claim
    while client.wait(calm) != Fate.BACKED:
        calm = submitters[0].submit(0, A, client.genesis.current_epoch()).claim
    receipt = vote_before_an_outage(client, submitters[1], devnet)
    epoch = receipt.claim.epoch

    assert client.wait(receipt.claim) == Fate.NO_CONSENSUS
    result = client.result(epoch, 0)
    assert result == ProjectResult(0, None, 1, 1) and result.withheld
    assert not client.result(epoch, 1).withheld
    assert client.batch(epoch).troubled and not client.batch(calm.epoch).troubled
    assert "troubled by an outage, with votes from 1 of" in run(f"batch {epoch}")
    assert "withheld, although 1 of 1 agree" in run(f"batch {epoch} --project 0")
    assert "but votes may be missing" in run(f"batch {epoch} --project 1")
    (devnet / "receipt.json").write_text(json.dumps(dump(receipt)))
    assert "the project's hash is withheld" in run("verify receipt.json --wait")
    assert json.loads(run("verify receipt.json --json"))["withheld"] is True
    assert "(1 of them withheld)" in run(f"score submitter-1.key --from {epoch} --to {epoch}")

    # The score has waited for later batches, so the servers must search for the withheld result.
    last = client.last_agreed(0)
    assert last.agreed and last.withheld and last.withheld.epoch == epoch > last.agreed.epoch
    assert f"But in epoch {epoch}, project 0: withheld" in run("agreed 0")
    assert f"But in epoch {epoch}" in run(f"agreed 0 --from {epoch}", status=3)
    assert client.last_agreed(0, backers=2).withheld is None
