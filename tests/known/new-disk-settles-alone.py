"""Shows that a validator completes an upgrade on its own, after the mesh has gone back, and is
stranded.

Three validators of four upgrade, and the fourth is a latecomer. Validator 0's disk then fails,
so the other two lose their quorum, and go back to the latecomer. Validator 0 returns with a new
disk, logs that it is "following the peers", and adopts the release that none of them runs. With
--patch it keeps its disk, but has installed a patch of the new release. With --control it does
neither, and goes back too.
"""

import os
import subprocess
import sys
from pathlib import Path

from rigs.drill import CONTROL, Mesh, main, need


def patched(program: str, version: str) -> str:
    path, text = program + "-patch", Path(program).read_bytes()
    Path(path + ".bytes").write_bytes(text.replace(version.encode(), version[:-1].encode() + b"p"))
    subprocess.run(["install", path + ".bytes", path], check=True)
    os.remove(path + ".bytes")
    return path


def play() -> tuple[bool, str]:
    m = Mesh(4, 3000, strip=True)
    m.up()
    new, version = m.next_release(), m.status(0)["version"]
    at = int(m.now()) + 4
    for i in range(3):
        m.run(["upgrade", "--at", at], i, program=new)
        m.programs[i] = new
    m.until(at + 3)
    need(all(m.is_new(i) and m.state(i) == "ready" for i in range(3)), "the upgrade failed")
    m.kill(0)

    def went_back() -> bool:
        return all(m.state(i) == "ready" and not m.is_new(i) for i in (1, 2, 3))

    if m.within(8, went_back):
        m.wait(2)
    if "--patch" in sys.argv:
        m.programs[0] = patched(new, version)
    elif not CONTROL:
        m.wipe(0)
    m.start(0)
    if m.all_ready([0], 8):
        return False, f"validator {m.brief(0)}"
    m.say(*map(m.brief, range(4)), sep="\n  ")
    m.say(*[it for it in m.log(0).splitlines() if "upgrade" in it or "following" in it], sep="\n  ")
    # Its operator does what is left: it installs the release that the others run.
    m.kill(0, sig=15)
    m.programs[0] = m.program
    m.start(0)
    return not m.all_ready([0], 4), f"with the old release installed again, validator {m.brief(0)}"


main(play)
