"""Shows that a power cut soon after `tidemark move` destroys the moved validators' data folders.

Each data folder is copied to a new ext4 disk with `cp -a`, and moved by the three steps. The validators
get ready and give receipts. Then the power fails, which takes whatever nobody has synced. All must come
back and list every receipt. With --control the operator runs `sync` after the copy.

--whole moves the key folders too, and --one moves a single validator. --xfs uses that file system.
Other copies are not synced either: --log moves the anchor log, and --rescue rescues copied disks.
"""

import fcntl
import json
import os
import signal
import struct
import subprocess
import sys
from pathlib import Path

if not os.environ.get("OWN_MOUNTS"):
    os.environ["OWN_MOUNTS"] = "1"
    os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv])

from rigs.drill import CONTROL, Mesh, main, need

ALL = [0, 1, 2, 3]
IS_WHOLE, IS_LOG, IS_RESCUE = (it in sys.argv for it in ("--whole", "--log", "--rescue"))
MOVERS = ["anchor"] if IS_LOG else ALL[:1] if "--one" in sys.argv else ALL
MKFS = "mkfs.xfs" if "--xfs" in sys.argv else "mkfs.ext4"
# The file system stops at once, and writes nothing more.
SHUTDOWN, WITHOUT_FLUSHING = 0x8004587D, struct.pack("I", 2)


def shell(*words: str) -> None:
    subprocess.run(words, check=True)


def move(m: Mesh, i: int | str, disk: str) -> str:
    """Moves a server's folders to the disk, and gives its new data folder."""
    copy = f"{disk}/{m.name(i)}"
    if IS_WHOLE:
        shell("cp", "-a", m.home(i), copy)
        data = f"{copy}/data"
        m.flags[i] = ["--key", f"{copy}/validator.key", "--coin-share", f"{copy}/coin.share"]
    else:
        shell("cp", "-a", m.home(i, "data"), copy)
        data, m.flags[i] = copy, []
    m.flags[i] += ["--data-dir", data]
    if CONTROL:
        shell("sync", "--file-system", disk)
    if IS_RESCUE:
        m.wipe(i)
        os.symlink(data, m.home(i, "data"))
    if IS_LOG or IS_RESCUE:
        return data
    ticket = json.loads(m.run(["move", "--json", *m.flags[i]], i).stdout)["ticket"]
    grant = json.loads(m.run(["move", "--json", "--seal", ticket], i).stdout)["grant"]
    m.run(["move", "--take-over", grant, *m.flags[i]], i)
    return data


def cut_the_power(m: Mesh, image: str, disk: str) -> None:
    m.signal(signal.SIGSTOP, *MOVERS)
    folder = os.open(disk, os.O_RDONLY)
    fcntl.ioctl(folder, SHUTDOWN, WITHOUT_FLUSHING)
    os.close(folder)
    m.kill(*MOVERS)
    shell("umount", disk)
    shell("mount", "-o", "loop", image, disk)


def play() -> tuple[bool, str]:
    # `eatmydata` would keep the validators from syncing anything.
    os.environ.pop("LD_PRELOAD", None)
    m = Mesh()
    image, disk = m.file("image"), m.file("disk")
    os.mkdir(disk)
    shell("truncate", "--size=1G", image)
    shell(MKFS, "-q", image)
    shell("mount", "-o", "loop", image, disk)
    try:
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
        cut_the_power(m, image, disk)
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
    finally:
        m.kill(*MOVERS)
        subprocess.run(["umount", "--lazy", disk])


main(play)
