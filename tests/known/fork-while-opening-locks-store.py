"""Shows that a child forked while a fleet is opening keeps its store locked after the parent's
crash.

An asyncio program opens its fleet in a task. Meanwhile it does some blocking work, and starts a
worker with `multiprocessing`. It saves a vote, and is killed. The next run must open the store,
although the worker still lives. With --control the worker is started after the fleet has
opened.
"""

import os
import signal
import subprocess
import sys

from rigs.fleets import CONTROL, Mesh, judge

PROGRAM = """
import asyncio, multiprocessing, os, sys, time, tidemark_mesh

async def main():
    client = tidemark_mesh.AsyncClient.open("mesh.json")
    opening = asyncio.create_task(client.fleet("keys"))
    while not os.path.exists("keys/votes.redb"):
        await asyncio.sleep(0)
        time.sleep(0.05)
    time.sleep(3)
    if sys.argv[1] == "after":
        await opening
    worker = multiprocessing.get_context("fork").Process(target=time.sleep, args=[20])
    worker.start()
    open("worker", "w").write(str(worker.pid))
    await (await opening).vote([("0", 0, bytes(32))], block_time=time.time())
    os.kill(os.getpid(), 9)

asyncio.run(main())
"""


def main():
    with Mesh() as mesh:
        done = subprocess.run(
            [sys.executable, "-c", PROGRAM, "after" if CONTROL else "during"],
            cwd=mesh.dir,
        )
        assert done.returncode == -9, done
        try:
            again = mesh.run("submit", "--keys", "keys", check=False, timeout=15)
        finally:
            os.kill(int((mesh.dir / "worker").read_text()), signal.SIGKILL)
        return (
            "has it open" in again.stderr,
            f"the next run exits with {again.returncode}: {(again.stdout + again.stderr).strip()}",
        )


judge(main)
