"""The program of 428e5a6f, in $LAST_RELEASE, knows neither this release's stamps nor its seal.

Two disks that it has recovered on must be sound at the switch, although this release had stamped
those validators. And it must not start on an original that this release has sealed.
"""

import json
import os
import subprocess

from rigs.drill import TIDEMARK, Mesh, main, need

ALL, SOME = range(4), range(2)


def released() -> Mesh:
    m = Mesh(4, 3000, program=os.path.abspath(os.environ["LAST_RELEASE"]), strip=True)
    m.env = {i: {"TIDEMARK_KEEP_PROGRAM": "true"} for i in ALL}
    m.up()
    m.traffic()
    m.wait(1)
    return m


def switch_loses_recovered_disks() -> bool:
    m = released()
    for i in SOME:
        m.run(["upgrade", "--at", int(m.now()) + 200], i, TIDEMARK)
        m.kill(i, sig=15)
        m.programs[i] = TIDEMARK
        m.start(i)
        need(m.all_ready(ALL), "not ready after the restart")
        m.run(["upgrade", "--cancel"], i, TIDEMARK)
        m.kill(i, sig=15)
        m.programs[i] = m.program
        m.wipe(i)
        m.start(i)
        need(m.all_ready(ALL, 20), "the new disk did not get ready")
    at = int(m.now()) + 5
    for i in ALL:
        m.run(["upgrade", "--at", at], i, TIDEMARK)
    m.until(at + 1)
    goes_on = m.within(8, lambda: m.status("anchor").get("next", 0) > at + 3)
    m.close()
    return not goes_on


def sealed_original_starts() -> bool:
    m = released()
    m.kill(0, sig=15)
    copy = m.home(0) + ".new"
    subprocess.run(["cp", "-a", m.home(0), copy], check=True)
    ticket = json.loads(m.run(["move", "--json"], cwd=copy, program=TIDEMARK).stdout)["ticket"]
    m.run(["move", "--seal", ticket], 0, TIDEMARK)
    m.start(0)
    starts = m.within(3, lambda: m.status(0))
    m.close()
    return bool(starts)


def play() -> tuple[bool, str]:
    wrong = [it.__name__ for it in (switch_loses_recovered_disks, sealed_original_starts) if it()]
    return bool(wrong), f"these went wrong: {wrong}"


main(play)
