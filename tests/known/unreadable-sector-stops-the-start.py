"""Shows that one unreadable sector in a recent batch keeps a validator, or the anchor log, from
ever starting, although the others have that batch. With --control the same sector reads as
zeros.
"""

import glob
import json
import os
import re

from rigs import shim
from rigs.drill import CONTROL, Mesh, main


def play():
    m, stuck = Mesh(4, 500), []
    m.up()
    m.traffic()
    for s, at in ((0, 26), ("anchor", 74)):
        m.until(at)
        e = m.status(s)["next"] - 2
        mark = bytes.fromhex(
            re.search(
                r"[0-9a-f]{128}", json.dumps(m.get(s, f"/v1/batches/{e}")[1]["batch"]["signatures"])
            )[0]
        )
        m.kill(s, sig=15)
        [path] = [
            it
            for it in glob.glob(m.home(s, "data", "**"), recursive=True)
            if "/journal/" not in it and os.path.isfile(it) and mark in open(it, "rb").read()
        ]
        offset = open(path, "rb").read().index(mark) // 512 * 512
        if CONTROL:
            with open(path, "r+b") as f:
                f.seek(offset)
                f.write(bytes(512))
        else:
            open(m.file("fault"), "w").close()
            m.env[s] = shim.environment(m, BAD_INODE=os.stat(path).st_ino, BAD_OFFSET=offset)
        for _ in range(3):
            m.start(s)
            m.within(30, lambda: m.procs[s].poll() is not None or m.state(s) == "ready")
            if m.procs[s].poll() is None:
                break
        else:
            stuck.append(m.name(s))
        m.say(m.name(s), f"is {m.state(s) or 'down'}:", m.log(s).strip().splitlines()[-1][:200])
    return stuck, f"{len(stuck)} of 2 servers failed three starts of three: {stuck}"


main(play)
