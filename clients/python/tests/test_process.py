"""How the package behaves in a program: with threads, signals, forks, event loops and at its exit."""

import asyncio
import contextlib
import pickle
import queue
import signal
import socket
import subprocess
import sys
import textwrap
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest
import web
from forge import CHARTER, GONE, OTHERS, SEVEN, handover, set_clock
from test_one_liar import CLAIM, USES, down, honest, with_client

import tidemark_mesh
from tidemark_mesh import (
    AsyncClient,
    Client,
    Genesis,
    Invalid,
    Refused,
    Replaced,
    SecretKey,
    Submitter,
)

pytest_plugins = ["devnet"]

PRELUDE = """
import asyncio, os, signal, sys, threading, time
from tidemark_mesh import *
signal.alarm(60)
client = Client.open("mesh.json")
submitter = client.submitter("submitter-0.key")
NEVER = 10**9

def in_a_child(work):
    if not (child := os.fork()):
        signal.alarm(60)
        work()
        sys.exit()
    assert os.waitpid(child, 0)[1] == 0
"""


@contextlib.contextmanager
def program(devnet: Path, code: str) -> Iterator["subprocess.Popen[str]"]:
    """Runs code in a new interpreter, which must exit well and in silence."""
    command = [
        sys.executable,
        "-Wignore::DeprecationWarning",
        "-uc",
        PRELUDE + textwrap.dedent(code),
    ]
    pipe = subprocess.PIPE
    with subprocess.Popen(command, cwd=devnet, stdout=pipe, stderr=pipe, text=True) as process:
        yield process
        assert (process.communicate()[1], process.returncode) == ("", 0)


def run(devnet: Path, code: str) -> None:
    with program(devnet, code):
        pass


def test_these_tests_use_the_installed_package() -> None:
    assert not Path(tidemark_mesh.__file__).is_relative_to(Path(__file__).parents[3])


def test_ctrl_c_ends_a_wait_and_the_client_goes_on_working(devnet: Path) -> None:
    with socket.create_server(("127.0.0.1", 0)) as hung:
        hung.settimeout(60)
        code = f"""
            signal.signal(signal.SIGINT, signal.default_int_handler)
            client = Client(client.genesis, client.validators, "http://127.0.0.1:{hung.getsockname()[1]}")
            try:
                next(client.follow(NEVER))
            except KeyboardInterrupt:
                assert client.result(0, 0).project == 0
        """
        with program(devnet, code) as process, hung.accept()[0]:
            process.send_signal(signal.SIGINT)


def test_a_program_exits_cleanly_while_its_threads_and_tasks_are_in_calls(devnet: Path) -> None:
    code = """
        import time

        class SlowToExit:
            def __del__(self, sleep=time.sleep):
                sleep(0.3)

        # The threads wake up while the interpreter is being taken apart.
        sys.modules["slow"] = SlowToExit()
        for wait in (lambda: client.result(NEVER, 0), lambda: [*iter(client.latest, "never")]):
            threading.Thread(target=wait, daemon=True).start()

        async def leave_a_task():
            asyncio.create_task(AsyncClient.open("mesh.json").result(NEVER, 0))
            await asyncio.sleep(0.1)

        asyncio.run(leave_a_task())
    """
    run(devnet, code)


def test_what_was_made_before_a_fork_works_in_the_child_and_still_in_the_parent(
    devnet: Path,
) -> None:
    code = """
        aio, batches = AsyncClient.open("mesh.json"), client.follow(0)
        connected = Client.connect(client.validators[0], client.genesis.hash)
        first = submitter.submit(0, bytes(32), block_time=time.time()).claim

        def use_all(project):
            assert submitter.submit(project, bytes(32), block_time=time.time()).claim.project == project
            assert asyncio.run(aio.result(0, 0)) == connected.result(0, 0)
            assert next(batches).epoch == project

        def child():
            use_all(1)
            answer = submitter.submit_many({0: b"x" * 32}, first.epoch)[0]
            assert isinstance(answer, SecondHash)
            in_a_child(lambda: (client.result(0, 0), Client.open("mesh.json").result(0, 0)))

        use_all(0)
        in_a_child(child)
        in_a_child(client.close)
        use_all(1)
    """
    run(devnet, code)


def test_children_work_although_other_threads_are_busy_and_fork_too(devnet: Path) -> None:
    code = """
        from concurrent.futures import ThreadPoolExecutor

        def read_and_fork(_):
            client.result(0, 0)
            if not (child := os.fork()):
                signal.alarm(60)
                os._exit(client.result(0, 0).project)
            return os.waitpid(child, 0)[1]

        with ThreadPoolExecutor(4) as pool:
            assert not any(pool.map(read_and_fork, range(60)))
    """
    run(devnet, code)


def test_other_threads_run_during_a_wait_and_closing_the_client_ends_it() -> None:
    asked = queue.Queue[str]()

    async def hang(request: web.Request) -> Any:
        asked.put(request.path)
        await asyncio.Event().wait()

    with web.in_background() as start, ThreadPoolExecutor() as pool:
        client = Client(Genesis(CHARTER), [GONE] * 4, start(hang))
        waiting = pool.submit(client.result, 0, 0)
        asked.get(timeout=30)
        client.close()
        for use in (waiting.result, client.latest):
            with pytest.raises(RuntimeError, match="closed"):
                use()


def test_clients_and_event_loops_that_are_dropped_leave_no_file_open(devnet: Path) -> None:
    code = """
        import gc

        def files_after(rounds):
            for _ in range(rounds):
                asyncio.run(AsyncClient.open("mesh.json").result(0, 0))
            gc.collect()
            return len(os.listdir("/proc/self/fd"))

        assert files_after(1) + 25 > files_after(50)
    """
    run(devnet, code)


@pytest.mark.parametrize("use", USES)
def test_cancelling_a_task_ends_its_request_and_the_client_goes_on_working(
    use: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    set_clock(monkeypatch, 2)
    is_asked, is_dropped = asyncio.Event(), asyncio.Event()

    async def validator(request: web.Request) -> web.Response:
        try:
            is_asked.set()
            await is_dropped.wait()
        finally:
            is_dropped.set()
        return honest(request)

    async def cancel(client: AsyncClient) -> Any:
        task = asyncio.ensure_future(USES[use](client))
        await is_asked.wait()
        task.cancel()
        with pytest.raises(asyncio.CancelledError):
            await task
        # By itself the client would give the request up after 8 s.
        await asyncio.wait_for(is_dropped.wait(), 6)
        return await USES[use](client)

    assert with_client(cancel, down, *[validator] * 4)


def test_what_a_pool_of_processes_passes_around_can_be_pickled(submitters: list[Submitter]) -> None:
    def copied(value: Any) -> Any:
        return pickle.loads(pickle.dumps(value))

    receipt, genesis = submitters[1].submit(0, bytes(32), block_time=time.time()), Genesis(CHARTER)
    genesis.follow(handover(SEVEN, {member.name: GONE for member in OTHERS}))
    assert (copied(receipt), copied(genesis).eras) == (receipt, genesis.eras)
    assert (copied(Refused("revoked", "No.")).code, copied(Replaced(7)).epoch) == ("revoked", 7)


def test_bad_arguments_raise_at_once(
    client: Client, submitters: list[Submitter], tmp_path: Path
) -> None:
    (garbage := tmp_path / "garbage").write_text("garbage")
    for read in (Client.open, Genesis.read, SecretKey.read):
        with pytest.raises(FileNotFoundError):
            read(tmp_path / "missing")
        with pytest.raises(Invalid):
            read(garbage)
    cases: list[tuple[type[Exception], Any, Any]] = [
        (Invalid, 0, b"short"),
        (Invalid, 0, "no hex"),
        (TypeError, 0, None),
        (TypeError, 0.5, bytes(32)),
        (OverflowError, -1, bytes(32)),
    ]
    for raised, project, content_hash in cases:
        with pytest.raises(raised):
            submitters[0].submit(project, content_hash, block_time=time.time())
    with pytest.raises(ValueError, match="NaN"):
        client.fate(CLAIM, timeout=float("nan"))
    assert client.result(0, 0, timeout=float("inf")).project == 0
