"""Shows that a rescue replaces final batches with no --give-up-before, if the key folders come
from the backup made after the ceremony, and that a running observer then deletes the last copy.
The log was down for those batches, and all four machines are lost. With --control the signers
name the observer with --from.
"""

import os
import shutil

from rigs.drill import CONTROL, Mesh, main, need


def play():
    m, V = Mesh(4, 1000), range(4)
    for i in V:
        shutil.copytree(m.home(i), m.file(f"backup-{i}"), ignore=shutil.ignore_patterns("data"))
    m.flags = {i: ["--without-entries"] for i in V}
    m.up("observer")
    m.traffic()
    m.until(8.5)
    m.kill("anchor")
    m.until(17)
    m.voting = False
    m.until(20.5)

    def hashes():
        return [m.get("observer", f"/v1/batches/{e}")[1].get("hash") for e in range(19)]

    before = hashes()
    need(all(before), "the observer lacks a batch")
    m.kill(*V)
    for i in V:
        shutil.rmtree(m.home(i))
        shutil.copytree(m.file(f"backup-{i}"), m.home(i))
    m.start("anchor")
    m.wait(1)
    m.say(m.rescue(V, more=["--from", f"http://127.0.0.1:{m.api('observer')}"] * CONTROL))
    m.start(*V)
    need(
        m.within(60, lambda: m.status("observer").get("next", 0) > 30), "the observer did not go on"
    )
    m.wait(5)
    replaced = [e for e, (old, new) in enumerate(zip(before, hashes(), strict=False)) if old != new]
    disk = b"".join(
        open(os.path.join(d, it), "rb").read()
        for d, _, files in os.walk(m.home("observer"))
        for it in files
    )
    erased = [e for e in replaced if bytes.fromhex(before[e]) not in disk]
    return (
        erased,
        f"{len(replaced)} final batches with {sum(c['epoch'] in replaced for c, _, _ in m.receipts)} receipts were replaced, and the observer erased {len(erased)}",
    )


main(play)
