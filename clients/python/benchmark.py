#!/usr/bin/env python3
"""Measures how many submissions the installed package handles in a second of one core.

Each is signed, sent, given a verified receipt, and followed to its proved outcome, on a devnet that
this starts. The time is that of every thread of this process, in the kernel too.
"""

import argparse
import asyncio
import json
import os
import subprocess
import tempfile
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Iterable, Sequence
from pathlib import Path

from tidemark_mesh import AsyncClient, AsyncSubmitter, Claim, Client, Fate, Receipt, Submitter

Answers = Sequence[Receipt | Exception]
# A key may vote 64 times in an epoch at one validator.
PROJECTS = [f"measured-{number}" for number in range(50)]


def claims(answers: Answers) -> list[Claim]:
    for failure in answers:
        if isinstance(failure, Exception):
            raise failure
    return [it.claim for it in answers if not isinstance(it, Exception)]


def measure(mesh: Path, keys: list[Path], runner: asyncio.Runner) -> None:
    client, aio = Client.open(mesh), AsyncClient.open(mesh)
    fleet, aio_fleet = [*map(client.submitter, keys)], [*map(aio.submitter, keys)]
    for submitter in aio_fleet:
        runner.run(submitter.look_up())
    projects = [*map(client.project, PROJECTS)]
    hashes: dict[int, bytes] = {}

    def blocking(some: list[Submitter], send: Callable[[Submitter], Answers]) -> list[Fate]:
        return client.outcomes(claims([answer for it in some for answer in send(it)]))

    def together(calls: Iterable[Awaitable[Answers]]) -> list[Fate]:
        async def run() -> list[Fate]:
            answers = await asyncio.gather(*calls)
            return await aio.outcomes(claims([it for some in answers for it in some]))

        return runner.run(run())

    async def one(submitter: AsyncSubmitter, project: int) -> Answers:
        return [await submitter.submit(project, hashes[project], block_time=time.time())]

    async def many(submitter: AsyncSubmitter) -> Answers:
        return [*(await submitter.submit_many(hashes, block_time=time.time())).values()]

    cases: dict[str, Callable[[], list[Fate]]] = {
        "blocking, one send_many": lambda: client.outcomes(
            claims(
                client.send_many(
                    [it for key in fleet for it in key.sign_many(hashes, block_time=time.time())]
                )
            )
        ),
        "blocking, submit_many for each key in turn": lambda: blocking(
            fleet[:50], lambda it: [*it.submit_many(hashes, block_time=time.time()).values()]
        ),
        "blocking, submit for each vote in turn": lambda: blocking(
            fleet[:50],
            lambda it: [it.submit(projects[0], hashes[projects[0]], block_time=time.time())],
        ),
        "asyncio, one send_many": lambda: together(
            [
                aio.send_many(
                    [
                        it
                        for key in aio_fleet
                        for it in key.sign_many(hashes, block_time=time.time())
                    ]
                )
            ]
        ),
        "asyncio, submit_many for each key at once": lambda: together(map(many, aio_fleet)),
        "asyncio, submit for each vote at once": lambda: together(
            one(it, project) for it in aio_fleet for project in projects[:5]
        ),
    }
    for name, case in cases.items():
        hashes.update((project, os.urandom(32)) for project in projects)
        time.sleep(client.genesis.cutoff(client.genesis.current_epoch()) - time.time() + 0.1)
        start = time.process_time()
        fates = case()
        rate = len(fates) / (time.process_time() - start)
        print(f"{name:44}{rate:8,.0f} a core-second  {dict(Counter(map(str, fates)))}", flush=True)
        assert set(fates) <= {Fate.BACKED, Fate.LATE}


def register(program: Path, folder: Path, count: int) -> list[Path]:
    """Makes keys, and returns once they are in force."""

    def run(*arguments: str | Path) -> str:
        return subprocess.check_output(
            [program, *arguments], cwd=folder, text=True, stderr=subprocess.DEVNULL
        )

    keys = [folder / f"{number}.key" for number in range(count)]
    orders = [f"project {name} open\n" for name in PROJECTS]
    (folder / "orders").write_text("".join(orders + [f"add {run('keygen', key)}" for key in keys]))
    applied = json.loads(run(*"registry apply orders --key registrar.key --json".split()))
    Client.open(folder / "mesh.json").result(applied["in_force"] - 1, 0, timeout=120)
    return keys


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=lambda it: Path(it).resolve(), help="the path of tidemark")
    parser.add_argument("--validators", default="25")
    parser.add_argument("--keys", type=int, default=200)
    given = parser.parse_args()
    flags = f"devnet --validators {given.validators} --epoch-ms 6000 --load 0 --epochs 60".split()
    with (
        tempfile.TemporaryDirectory() as folder,
        subprocess.Popen([given.program, *flags], cwd=folder, stdout=subprocess.PIPE) as devnet,
        asyncio.Runner() as runner,
    ):
        try:
            assert devnet.stdout and any(b"Ctrl-C" in line for line in devnet.stdout)
            keys = register(given.program, Path(folder, "devnet"), given.keys)
            measure(Path(folder, "devnet/mesh.json"), keys, runner)
        finally:
            devnet.terminate()
            devnet.communicate()


if __name__ == "__main__":
    main()
