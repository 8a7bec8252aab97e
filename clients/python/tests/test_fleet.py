"""Fleets and scores against a running mesh, and the guide for snapshotters as it is printed."""

import asyncio
import os
import re
import shutil
import socket
import subprocess
import sys
import time
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from typing import Any

import pytest
import web

from tidemark_mesh import (
    AsyncClient,
    Client,
    Fate,
    Genesis,
    Invalid,
    Refused,
    Score,
    SecondHash,
    SecretKey,
)
from tidemark_mesh.fleet import Vote

pytest_plugins = ["devnet"]

A, B = b"a" * 32, b"b" * 32

# It saves a vote where no server answers, leaves a child behind until its input ends, and is killed.
CRASH = """
import os, signal, socket, sys
from tidemark_mesh import Client, SecretKey
silent = socket.create_server(("127.0.0.1", 0))
nowhere = "http://%s:%d" % silent.getsockname()
client = Client(Client.open("mesh.json").genesis, 4 * [nowhere], nowhere)
fleet = client.fleet({"0": SecretKey.read("submitter-0.key")}, sys.argv[1])
fleet.vote([("0", 5, 32 * b"a")], int(sys.argv[2]))
if os.fork() == 0:
    print("forked", flush=True)
    sys.stdin.read()
    os._exit(0)
os.kill(os.getpid(), signal.SIGKILL)
"""


@pytest.fixture
def keys(devnet: Path) -> dict[str, SecretKey]:
    return {str(it): SecretKey.read(devnet / f"submitter-{it}.key") for it in range(3)}


def test_a_fleet_votes_under_asyncio_and_its_score_agrees_with_its_outcomes(
    devnet: Path, keys: dict[str, SecretKey], tmp_path: Path
) -> None:
    async def run(client: AsyncClient) -> None:
        epoch, progress = client.genesis.current_epoch() + 1, []
        votes: list[Vote] = [
            ("0", 1, A),
            ("1", 1, A.hex()),
            ("2", 1, B),
            ("0", 1, B),
            ("1", "other", A),
        ]
        async with client, await client.fleet(keys, tmp_path / "store") as fleet:
            ended = await (await fleet.vote(votes, epoch)).wait()
            errors = {(it.key, it.project, type(it.error)) for it in ended if it.error}
            assert errors == {("0", 1, SecondHash), ("1", "other", Refused)}
            receipts = [it.receipt for it in sorted(ended, key=lambda it: it.key) if it.receipt]
            assert len(receipts) == 3 and await fleet.receipts(epoch) == receipts
            fates = {it.key: it.fate for it in await fleet.outcomes(epoch)}
            assert fates == {"0": Fate.BACKED, "1": Fate.BACKED, "2": Fate.OUTVOTED}

            public = [fleet.keys["0"], fleet.keys["2"], SecretKey(A).public]
            scores = await client.scores(public, epoch, epoch, lambda *it: progress.append(it))
            assert scores == [Score(1, 0, 0, 0, 0, 0), Score(0, 1, 0, 0, 0, 0), None]
            assert progress[-1] == (5, 5)
            with pytest.raises(Invalid, match="range"):
                await client.scores(public, 1, 0, print)

    asyncio.run(run(AsyncClient.open(devnet / "mesh.json")))


def test_the_next_run_resumes_although_a_child_of_the_killed_one_lives_on(
    client: Client, devnet: Path, keys: dict[str, SecretKey], tmp_path: Path
) -> None:
    store, epoch = tmp_path / "store", client.genesis.current_epoch()
    command = [sys.executable, "-c", CRASH, str(store), str(epoch)]
    with subprocess.Popen(
        command, cwd=devnet, stdin=subprocess.PIPE, stdout=subprocess.PIPE
    ) as crashed:
        assert crashed.stdout and crashed.stdout.readline() == b"forked\n" and crashed.wait() == -9
        with client.fleet(keys, store) as fleet:
            [voted] = fleet.resumed.wait()
            assert (voted.key, voted.project, voted.hash, voted.error) == ("0", 5, A, None)
            assert isinstance(fleet.vote([("0", 5, B)], epoch).wait()[0].error, SecondHash)
            with pytest.raises(Invalid, match="no key called"):
                fleet.vote([("3", 5, A)], block_time=time.time())
            with pytest.raises(OSError, match="another fleet"):
                client.fleet(keys, store)
            fleet.forget_before(epoch + 100)
            assert fleet.receipts(epoch) == [voted.receipt]
    with pytest.raises(RuntimeError, match="closed"):
        fleet.resumed.wait()


def test_python_and_the_command_delete_a_receipt_once_its_batch_lists_the_vote(
    client: Client, devnet: Path, keys: dict[str, SecretKey], tmp_path: Path
) -> None:
    shutil.copy(devnet / "submitter-0.key", tmp_path / "0.key")
    command = [os.environ["TIDEMARK"], "submit", f"--keys={tmp_path}", "--keep-votes=0", "--json"]
    pipe, block_time = subprocess.PIPE, int(time.time()) + 1
    epoch = client.epoch_at(block_time)
    with (
        subprocess.Popen(command, cwd=devnet, stdin=pipe, stdout=pipe, text=True) as process,
        client.fleet(keys, tmp_path / "store", keep_votes=0) as fleet,
    ):

        def answer() -> str:
            assert process.stdout
            print(block_time, 0, 6, A.hex(), file=process.stdin, flush=True)
            return next(line for line in process.stdout if '"saved"' not in line)

        voting = fleet.vote([("0", 7, A)], epoch)
        assert '"receipt"' in answer() and voting.wait()[0].receipt
        # A fleet tidies its store whenever votes have ended.
        while '"receipt"' in answer() or fleet.vote([("0", 7, A)], epoch).wait()[0].receipt:
            assert client.genesis.current_epoch() < epoch + 30
            time.sleep(0.2)
        assert fleet.receipts(epoch) == [] and "has forgotten" in answer()


def test_a_fleet_that_is_closed_straight_after_each_vote_deletes_old_receipts(
    client: Client, keys: dict[str, SecretKey], tmp_path: Path
) -> None:
    store, epoch = tmp_path / "store", client.genesis.current_epoch() + 1
    with client.fleet(keys, store) as fleet:
        assert fleet.vote([("0", 8, A)], epoch).wait()[0].receipt
    for later in range(epoch, epoch + client.genesis.charter.limits.late_window + 3):
        client.batch(later)

    async def far_log(request: web.Request) -> web.Response:
        await asyncio.sleep(0.3)
        with urllib.request.urlopen(f"{client.anchor}{request.path}?{request.query}") as reply:
            return web.Response(reply.read())

    with (
        web.in_background() as start,
        Client(client.genesis, client.validators, start(far_log)) as far,
    ):
        for _ in range(3):
            with far.fleet(keys, store, keep_votes=0) as fleet:
                fleet.vote([("0", 8, A)], client.genesis.current_epoch() + 1)
    with client.fleet(keys, store) as fleet:
        assert fleet.receipts(epoch) == []


def test_scores_say_what_they_take_in_place_of_names(client: Client) -> None:
    with pytest.raises(TypeError, match="a public key must be 32 bytes"):
        client.scores(["0"], 0, 0)  # type: ignore[list-item]


def test_the_guide_for_snapshotters_runs_as_printed(client: Client, devnet: Path) -> None:
    guide = (Path(__file__).parents[3] / "docs/snapshotters.md").read_text()
    path = f"{Path(os.environ['TIDEMARK']).parent}:{os.environ['PATH']}"
    shells, printed = {"sh": ["sh", "-ec"], "python": [sys.executable, "-c"]}, []
    for language, block in re.findall(r"```(\w+)\n(.*?)```", guide, re.DOTALL):
        command, environment = [*shells[language], block], {**os.environ, "PATH": path}
        printed.append(subprocess.check_output(command, cwd=devnet, env=environment, text=True))
        if named := re.search(r"in force from epoch (\d+)", printed[-1]):
            # `date` rounds down to a second.
            time.sleep(max(0, client.genesis.cutoff(int(named[1]) - 1) + 1 - time.time()))
    *_, lines, python, scores = printed
    assert re.search(r'"saved".*"receipt".*"fate"', lines, re.DOTALL)
    assert python.count("has a receipt") == len(re.findall("backed|late", python)) == 20
    assert len(re.findall(r"^\d+: \d+ backed.*missed \d+", scores, re.MULTILINE)) == 20


@contextmanager
def at_exit(fleet: Any) -> Iterator[Any]:
    """Closes it as an `atexit` handler does: after the interpreter has noted any exception."""
    with pytest.MonkeyPatch.context() as patch:
        try:
            yield fleet
        except KeyboardInterrupt as failure:
            patch.setattr(sys, "last_value", failure, raising=False)
        # Another thread is handling no exception.
        with ThreadPoolExecutor() as pool:
            pool.submit(fleet.close).result()


CLOSERS: dict[str, Any] = {"with": lambda fleet: fleet, "finally": closing, "atexit": at_exit}


@pytest.mark.parametrize("closer", CLOSERS.values(), ids=[*CLOSERS])
@pytest.mark.parametrize("failures", [[False], [True], [True, False]])
def test_only_a_run_that_fails_leaves_the_reports_that_it_did_not_wait_for_to_the_next(
    devnet: Path, keys: dict[str, SecretKey], tmp_path: Path, failures: list[bool], closer: Any
) -> None:
    silent = socket.create_server(("127.0.0.1", 0))
    nowhere = f"http://127.0.0.1:{silent.getsockname()[1]}"
    with silent, Client(Genesis.read(devnet / "genesis.json"), 4 * [nowhere], nowhere) as client:
        epoch, store = client.genesis.current_epoch() + 1, tmp_path / "store"
        for fails in failures:
            with suppress(KeyboardInterrupt), closer(client.fleet(keys, store)) as fleet:
                # The second hash has its report as soon as the votes are saved.
                _held = fleet.vote([("1", 4321, A), ("1", 4321, B)], epoch)
                if fails:
                    raise KeyboardInterrupt
        client.fleet(keys, store).close()
        with client.fleet({}, store) as fleet:
            assert (B in [it.hash for it in fleet.resumed.wait()]) == failures[-1]
