"""The package against a running mesh, and against servers that hang or lie in front of it."""

import dataclasses
import itertools
import json
import os
import re
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

import pytest

from tidemark import Claim, Client, Fate, Refused, Submitter, Unavailable, dump, to_cid
from tidemark.transport import fetch

A, B = b"a" * 32, b"b" * 32
Liar = Callable[[Callable[[str], Any]], str]


@pytest.fixture(scope="module")
def devnet(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    folder = tmp_path_factory.mktemp("mesh")
    flags = "devnet --validators 4 --epoch-ms 3000 --load 0 --epochs 100".split()
    command = [os.environ["TIDEMARK"], *flags]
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


@pytest.fixture
def liar() -> Iterator[Liar]:
    """Starts servers that answer each path with whatever a function gives, and gives their URLs."""
    servers: list[ThreadingHTTPServer] = []

    def start(answer: Callable[[str], Any]) -> str:
        class Handler(BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                self.rfile.read(int(self.headers.get("Content-Length", 0)))
                body = answer(self.path)
                self.send_response(body.get("status", 200))
                self.end_headers()
                self.wfile.write(json.dumps(body).encode() + b"\n")

            do_POST = do_GET

        servers.append(ThreadingHTTPServer(("127.0.0.1", 0), Handler))
        threading.Thread(target=servers[-1].serve_forever, args=[0.01]).start()
        return f"http://127.0.0.1:{servers[-1].server_port}"

    yield start
    for server in servers:
        server.shutdown()
        server.server_close()


def fresh_epoch(client: Client) -> int:
    """Waits for an epoch to begin, so that all of it is left."""
    epoch = client.genesis.current_epoch() + 1
    while client.genesis.current_epoch() < epoch:
        time.sleep(0.01)
    return epoch


def test_the_snapshotter_in_the_readme_runs_as_printed(client: Client, devnet: Path) -> None:
    readme = (Path(__file__).parents[3] / "README.md").read_text()
    found = re.search(r"# A snapshotter in ten lines\n.*?```python\n(.*?)```", readme, re.DOTALL)
    assert found and len(found[1].splitlines()) <= 10
    fresh_epoch(client)
    printed = subprocess.check_output([sys.executable, "-c", found[1]], cwd=devnet.parent)
    assert b"backed" in printed


def test_every_fate_is_proved(client: Client, submitters: list[Submitter]) -> None:
    first, second, third = submitters
    client.result(fresh_epoch(client) - 1, 0)
    epoch = fresh_epoch(client)
    expected = [
        (first.submit(1, A), Fate.BACKED),
        (second.submit(1, to_cid(A)), Fate.BACKED),
        (third.submit(1, B.hex()), Fate.OUTVOTED),
        (first.submit(2, A), Fate.NO_CONSENSUS),
        (second.submit(2, A), Fate.CONFLICT),
        (second.submit(2, B), Fate.CONFLICT),
        (first.submit(3, A, epoch - 2), Fate.LATE),
    ]
    assert client.fate(expected[0][0].claim) == Fate.PENDING
    assert [client.wait(receipt.claim) for receipt, _ in expected] == [f for _, f in expected]
    assert dataclasses.astuple(client.result(epoch, 1)) == (1, A, 2, 3)
    assert client.wait(Claim(4, epoch - 2, first.index, A)) == Fate.ABSENT
    assert first.submit(1, A, epoch).kind == "listed"


def test_the_command_line_verifies_a_kept_receipt(
    submitters: list[Submitter], devnet: Path
) -> None:
    (devnet / "receipt.json").write_text(json.dumps(dump(submitters[0].submit(5, A))))
    command = [os.environ["TIDEMARK"], "verify", "--wait", "receipt.json"]
    assert subprocess.check_output(command, cwd=devnet).startswith(b"Kept")


def test_a_refusal_for_good_is_raised_with_its_code(submitters: list[Submitter]) -> None:
    with pytest.raises(Refused) as refusal:
        submitters[0].submit(1_000_000, A)
    assert refusal.value.code == "unknown_project"


def test_a_receipt_is_had_past_servers_that_are_down_hang_or_lie(
    client: Client, submitters: list[Submitter], liar: Liar
) -> None:
    submission = submitters[0].sign(6, A)
    another = dump(submitters[0].submit(6, B))
    with socket.create_server(("127.0.0.1", 0)) as hung, socket.socket() as down:
        down.bind(("127.0.0.1", 0))
        useless = [f"http://127.0.0.1:{port.getsockname()[1]}" for port in (hung, down)] + [
            liar(lambda _: another),
            liar(lambda _: another | {"submission": dump(submission)}),
            liar(lambda _: {"status": 410, "code": "too_late", "message": "Give up."}),
            liar(lambda _: {"kind": "listed", "claim": []}),
        ]
        honest, client.validators = client.validators, useless
        with pytest.raises(Unavailable):
            client.send(submission, timeout=2)

        client.validators = useless + honest
        receipt = client.send(submission)
    client.genesis.verify_receipt(receipt)
    assert receipt.claim == submission.claim
    assert client.validators[0] in honest


def test_one_validator_cannot_keep_a_submission_pending(
    client: Client, submitters: list[Submitter], liar: Liar
) -> None:
    claim = submitters[0].submit(8, A).claim
    client.validators.insert(0, liar(lambda _: {"fate": "absent", "proofs": []}))
    assert client.wait(claim, timeout=20) in (Fate.BACKED, Fate.LATE)


def test_following_skips_nothing_whatever_the_stream_skips_or_forges(
    client: Client, liar: Liar
) -> None:
    honest = list(itertools.islice(client.follow(0), 3))
    assert [batch.epoch for batch in honest] == [0, 1, 2]

    def batch(epoch: int) -> Any:
        return fetch(f"{client.validators[-1]}/v1/batches/{epoch}")

    forged = {"project": 19, "hash": A.hex(), "backers": 1, "submitters": 1}
    client.anchor = liar(lambda _: batch(1))
    client.validators.insert(0, liar(lambda _: batch(0) | {"results": [forged]}))
    followed = itertools.islice(client.follow(0), 3)
    for ours, theirs in zip(followed, honest, strict=True):
        assert (ours.batch.header, ours.results) == (theirs.batch.header, theirs.results)
