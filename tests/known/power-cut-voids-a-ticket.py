"""Shows that a power cut in the middle of a move leaves both the copy and the original unusable.

Two of four validators copy their data folders to a new disk, sync it, get their tickets and seal the
originals. The new disk then loses power. The move must still be possible, and the mesh must resume.
With --control the operator also runs `sync` after the ticket. --xfs uses that file system.
"""

import json
import sys

from rigs.drill import CONTROL, Mesh, main
from rigs.power import Disk, own_mounts, shell

ALL, MOVERS = range(4), range(2)


def play() -> tuple[bool, str]:
    m = Mesh()
    with Disk(m.file("disk"), "xfs" if "--xfs" in sys.argv else "ext4") as disk:
        m.up()
        m.traffic()
        m.wait(1)
        m.kill(*MOVERS, sig=15)
        for i in MOVERS:
            m.flags[i] = ["--data-dir", f"{disk.path}/{i}"]
            shell("cp", "-a", m.home(i, "data"), m.flags[i][1])
        disk.sync()

        def ticket(i: int) -> str:
            return json.loads(m.run(["move", "--json", *m.flags[i]], i).stdout)["ticket"]

        tickets = [ticket(i) for i in MOVERS]
        sealed = [m.run(["move", "--json", "--seal", tickets[i]], i) for i in MOVERS]
        if CONTROL:
            disk.sync()
        disk.power_off()
        disk.power_on()

        refused = 0
        for i in MOVERS:
            grant = json.loads(sealed[i].stdout)["grant"]
            said = m.run(["move", "--take-over", grant, *m.flags[i]], i, must=False)
            if said.returncode:
                refused += 1
                m.say(said.stdout.strip())
                m.say(f"the ticket was {tickets[i]}, and is now {ticket(i)}")
                m.say(m.run(["move", "--seal", ticket(i)], i, must=False).stdout.strip())
        m.start(*MOVERS)
        if not m.all_ready(ALL, 10):
            states = [m.state(i) for i in ALL]
            return True, f"{refused} grants were refused, and the mesh stays stopped: {states}"
        wrong = m.audit(ALL)
        return bool(refused or wrong), f"{refused} grants were refused, and the audit says {wrong}"


own_mounts()
main(play)
