"""Shows that a power cut soon after `tidemark move` destroys the moved validators' data folders.

Each data folder is copied to a new ext4 disk with `cp -a`, and moved by the three steps. The validators
get ready and give receipts. Then the power fails, which takes whatever nobody has synced. All must come
back and list every receipt. With --control the operator runs `sync` after the copy.

--whole moves the key folders too, and --one moves a single validator. --xfs uses that file system.
Other copies are not synced either: --log moves the anchor log, and --rescue rescues copied disks.
"""

import json
import os
import signal
import sys
from pathlib import Path

from rigs.drill import CONTROL, Mesh, main, need
from rigs.power import Disk, own_mounts, shell

ALL = [0, 1, 2, 3]
IS_WHOLE, IS_LOG, IS_RESCUE = (it in sys.argv for it in ("--whole", "--log", "--rescue"))
MOVERS = ["anchor"] if IS_LOG else ALL[:1] if "--one" in sys.argv else ALL


def move(m: Mesh, i: int | str, disk: Disk) -> str:
    """Moves a server's folders to the disk, and gives its new data folder."""
    copy = f"{disk.path}/{m.name(i)}"
    if IS_WHOLE:
        shell("cp", "-a", m.home(i), copy)
        data = f"{copy}/data"
        m.flags[i] = ["--key", f"{copy}/validator.key", "--coin-share", f"{copy}/coin.share"]
    else:
        shell("cp", "-a", m.home(i, "data"), copy)
        data, m.flags[i] = copy, []
    m.flags[i] += ["--data-dir", data]
    if CONTROL:
        disk.sync()
    if IS_RESCUE:
        m.wipe(i)
        os.symlink(data, m.home(i, "data"))
    if IS_LOG or IS_RESCUE:
        return data
    ticket = json.loads(m.run(["move", "--json", *m.flags[i]], i).stdout)["ticket"]
    grant = json.loads(m.run(["move", "--json", "--seal", ticket], i).stdout)["grant"]
    m.run(["move", "--take-over", grant, *m.flags[i]], i)
    return data


def play() -> tuple[bool, str]:
    m = Mesh()
    with Disk(m.file("disk"), "xfs" if "--xfs" in sys.argv else "ext4") as disk:
        m.up()
        m.traffic(0.05)
        m.wait(3)
        m.kill(*MOVERS, sig=15)
        folders = [move(m, i, disk) for i in MOVERS]
        if IS_RESCUE:
            m.rescue(ALL)
        m.start(*MOVERS)
        need(m.all_ready([*ALL, "anchor"]), "the moved servers are not ready")
        before = len(m.receipts)
        m.wait(2)
        need(len(m.receipts) > before, "the moved validators gave no receipt")
        m.say(f"the moved servers are ready, and {len(m.receipts) - before} more receipts came")
        m.signal(signal.SIGSTOP, *MOVERS)
        disk.power_off()
        m.kill(*MOVERS)
        disk.power_on()
        files = [it for it in Path(folders[0]).rglob("*") if it.is_file()]
        m.say("empty now:", *sorted(it.name for it in files if not it.stat().st_size))
        m.start(*MOVERS)
        m.all_ready(ALL, 4)
        dead = [i for i in MOVERS if m.procs[i].poll() is not None]
        if dead:
            reason = m.log(dead[0]).splitlines()[-1]
            return True, f"{len(dead)} servers do not start after the power cut: {reason}"
        wrong = m.audit(ALL)
        return bool(wrong), f"{len(wrong)} things went wrong: {wrong[:3]}"


own_mounts()
main(play)
