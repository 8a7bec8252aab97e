"""Shows that read errors which pass in seconds make a running validator fetch and store its whole history again.

For four seconds, one validator's reads of its old batches give EIO, and a reader asks for one of them. No byte
is bad. With --pruned it has `keep_epochs`, and its outlines fail. With --control nothing fails.
"""

import glob
import os
import sys
import time

from rigs.drill import CONTROL, Mesh, main, need
from rigs.read_errors import failing_reads

PRUNED = "--pruned" in sys.argv


def play() -> tuple[bool, str]:
    m = Mesh(4, 400)
    fault = m.file("fault")
    store, copies = ("outlines", "outline_patches") if PRUNED else ("batches", "patches")
    m.env = {0: failing_reads(fault, f"/data/{store}")}
    m.flags = {0: ["--keep-epochs", 20] * PRUNED}
    m.up()
    m.traffic(0.02)
    need(m.within(200, lambda: m.status(0).get("next", 0) >= 100), "the mesh is too slow")

    def size(name: str) -> int:
        return sum(map(os.path.getsize, glob.glob(m.home(0, "data", f"{name}*.records"))))

    history = size(store)
    with open(fault, "w") as file:
        file.truncate(0 if CONTROL else 1 << 30)
    m.say("the reader got", m.get(0, f"/v1/{store}/5")[0])
    time.sleep(4)
    os.remove(fault)
    m.say(m.state(0), m.status(0).get("history"))
    m.wait(10)
    need(m.all_ready([0], 80), "it did not get ready again")
    m.say(m.log(0).count("ERROR"), "errors were logged")
    return size(copies) > history / 2, (
        f"{size(copies)} bytes were stored again in {copies}, beside {history} sound bytes of {store}"
    )


main(play)
