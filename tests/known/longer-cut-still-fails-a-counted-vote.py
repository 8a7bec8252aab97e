"""Shows that a fleet still fails a counted vote for good, if its link goes down between the vote and the receipt,
and returns 44 s later: after the one more try that the fix added. With --control it returns after 12 s.
"""

import json
import signal
import subprocess
import sys
import threading
import time

from rigs.small_mesh import CONTROL, PORT, TIDEMARK, CannotJudge, Mesh, get, judge, sha, until
from rigs.wires import Tunnel


def main() -> tuple[bool, str]:
    with Mesh() as mesh:
        mesh.start().register(1)
        is_down, text = threading.Event(), (mesh.dir / "mesh.json").read_text()

        def reply(data: bytes) -> bytes:
            if is_down.is_set():
                threading.Event().wait()
            return data

        for port in range(PORT + 2, PORT + 10, 2):
            Tunnel(port + 50, port, reply)
            text = text.replace(f":{port}", f":{port + 50}")
        (mesh.dir / "far.json").write_text(text)
        command = "submit", "--keys", "keys", "--json", "--mesh", "far.json"
        fleet = mesh.spawn("fleet", [TIDEMARK, *command], stdin=subprocess.PIPE, text=True)

        def vote(project: int) -> None:
            print(f"{time.time():.3f}", 0, project, sha(1), file=fleet.stdin, flush=True)

        mesh.next_epoch(), vote(1), until(lambda: "receipt" in mesh.log("fleet"), 20, "a receipt")
        mesh.next_epoch(), is_down.set()
        epoch = mesh.epoch()
        vote(0), time.sleep(0.5)
        if "--asleep" in sys.argv:
            fleet.send_signal(signal.SIGSTOP)
        until(lambda: mesh.epoch() >= epoch + (6 if CONTROL else 22), 60, "the link's return")
        is_down.clear(), fleet.send_signal(signal.SIGCONT), fleet.stdin.close(), fleet.wait(50)
        mesh.next_epoch()
        if not json.loads(get(f"{mesh.api(0)}/v1/batches/{epoch}/entries"))["entries"]:
            raise CannotJudge("the vote was not counted")
        error = json.loads(mesh.log("fleet").splitlines()[-1]).get("error")
        later = mesh.run(*command, input="").stdout
        shows = bool(error) and '"receipt"' not in later
        return shows, f"it counted. The fleet's error: {error}. The next run: {later[:80]!r}"


judge(main)
