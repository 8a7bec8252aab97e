"""Shows that `ceremony join` puts in office a committee whose validators cannot talk to each
other, which stops the mesh.

Four validators still run the previous release. Two are replaced by newcomers who run this one.
Every command is this release's. With --control the newcomers run the previous release too.
"""

import os
import time

from rigs import founders as programs
from rigs.founders import CONTROL, main


def play(rig):
    old, new = ["ash", "birch", "cedar", "elm"], ["fir", "oak"]
    spawn, present = rig.spawn, programs.TIDEMARK

    def spawn_by_release(who, *args):
        is_earlier = args[0] in ("init", "validator", "anchor") and (who not in new or CONTROL)
        programs.TIDEMARK = os.path.abspath(os.environ["RELEASED"]) if is_earlier else present
        return spawn(who, *args)

    rig.spawn = spawn_by_release
    rig.found(old)
    proposal, folder = rig.propose(
        "ash",
        "amend",
        "propose",
        "--add",
        rig.enrol("fir"),
        "--add",
        rig.enrol("oak"),
        "--remove",
        "cedar",
        "--remove",
        "elm",
    )
    _, url = rig.mailbox(folder)
    joins = [rig.join(it, url, proposal) for it in old + new]
    for name in new:
        rig.seat(name)
    time.sleep(40)
    print(
        "the joins' exit statuses:",
        [it.code() for it in joins],
        "and oak's last line:",
        joins[-1].last(),
    )
    print(
        "states:",
        {it: (rig.status(it).get("state"), rig.status(it).get("protocol")) for it in old + new},
    )
    behind = rig.epoch() - rig.status("anchor")["next"]
    return behind > 10, f"after 40 s, {behind} ended epochs have no batch"


main(play)
