"""Shows that a validator which is restored from backups after an upgrade runs the old release,
although only the new one is installed, and never rejoins. With --control the key folder's
backup lacks validator.programs.
"""

import os
import shutil

from rigs.drill import CONTROL, Mesh, main, need


def play():
    m, V = Mesh(4, 3000, strip=True), [0, 1, 2, 3]
    m.env = {i: {"TIDEMARK_KEEP_PROGRAM": "true"} for i in V}  # As in the unit.
    m.up()
    new = m.next_release()
    need(
        m.within(5, lambda: os.path.exists(m.home(3, "validator.programs"))), "it keeps no program"
    )
    shutil.copytree(
        m.home(3),
        m.file("keys"),
        ignore=shutil.ignore_patterns("data", *["validator.programs"] * CONTROL),
    )
    m.wait(1)
    shutil.copytree(m.home(3, "data"), m.file("data"))
    m.say("validator 3 has backed up its keys, and later its data")
    at = int(m.now()) + 6
    for i in V:
        m.run(["upgrade", "--at", at], i, program=new)
        m.programs[i] = new
    need(
        m.within(
            12,
            lambda: all(
                m.is_new(i)
                and not m.status(i).get("upgrade")
                and m.state(i) == "ready"
                and "the upgrade is complete" in m.log(i)
                for i in V
            ),
        ),
        "the upgrade failed",
    )
    m.kill(3)
    shutil.rmtree(m.home(3))
    m.say("all have upgraded, and validator 3's machine is lost")
    shutil.copytree(m.file("keys"), m.home(3))
    shutil.copytree(m.file("data"), m.home(3, "data"))
    m.start(3)
    if m.within(12, lambda: m.state(3) in ("ready", "voting")):
        return False, f"it votes again: {m.brief(3)}"
    need(
        m.state(3) and not m.is_new(3) and all(m.state(i) == "ready" for i in range(3)),
        f"something else is wrong: {m.brief(3)}",
    )
    m.say(
        *[it for it in m.log(3).splitlines() if "handing over" in it or "WARN" in it][-4:],
        sep="\n  ",
    )
    return True, f"twelve epochs after the restore, validator {m.brief(3)}"


main(play)
