"""Shows that after a moment in which the disk takes no write, `fleet.outcomes` never returns or
fails.

A fleet saves a vote of a key that was registered after the genesis, as docs/snapshotters.md has
it. While it looks the key up (the servers are paused for an instant, only to make that moment
sure), writes begin to fail, by this process's own RLIMIT_FSIZE. Soon they work again.
`fleet.outcomes` then has 75 s to give an answer or any error, and a fate is settled within 15
s. With --control no write fails.
"""

import resource
import signal
import threading
import time

import tidemark_mesh
from rigs.fleets import CONTROL, Mesh, digest, judge, until

PATIENCE_S = 75


def main():
    with Mesh(epoch_s=3) as mesh:
        key = mesh.run("keygen", "mine", "--count", 1).stdout.strip()
        until(mesh.time(mesh.order(f"add {key}")))
        with (
            tidemark_mesh.Client.open(mesh.dir / "mesh.json") as client,
            client.fleet(mesh.dir / "mine") as fleet,
        ):
            epoch, usual = mesh.next_epoch(), resource.getrlimit(resource.RLIMIT_FSIZE)
            mesh.signal(signal.SIGSTOP, *mesh.servers)
            fleet.vote([("0", 0, digest(epoch))], epoch)
            if not CONTROL:
                resource.setrlimit(resource.RLIMIT_FSIZE, (0, usual[1]))
            mesh.signal(signal.SIGCONT, *mesh.servers)
            time.sleep(4)
            resource.setrlimit(resource.RLIMIT_FSIZE, usual)
            ended = []

            def ask():
                try:
                    ended.append([it.fate.value for it in fleet.outcomes(epoch)])
                except Exception as why:
                    ended.append(why)

            began, asking = time.time(), threading.Thread(target=ask)
            asking.start()
            asking.join(PATIENCE_S)
            hangs, waited, answer = asking.is_alive(), time.time() - began, [*ended]
            try:
                print(
                    "a later vote:",
                    fleet.vote([("0", 1, digest(epoch))], block_time=time.time()).wait()[0].error
                    or "has a receipt",
                )
            except OSError as why:
                print("a later vote:", why)
        asking.join(5)
        return (
            hangs,
            f"outcomes {'was still waiting' if hangs else f'gave {answer[0]!r}'} after {waited:.0f} s",
        )


judge(main)
