"""Shows rescued validators saying `ready` while an absent disk has the only copy of a handover's attestation.

Seven validators set `keep_epochs`, change their coin, and erase the old shares. Six lose their disks, and hold
a rescue without the seventh, which is down. With --control it takes part.
"""

import glob

from rigs.drill import CONTROL, Mesh, main, need

ALL, LOST = list(range(7)), list(range(1, 7))


def play() -> tuple[bool, str]:
    m = Mesh(7, 600)
    m.flags = {i: ["--keep-epochs", 20] for i in ALL}
    m.up()
    m.hand_over(ALL, ALL)
    end = m.status(0)["era_from"]

    def is_served(i: int) -> bool:
        return m.get(i, f"/v1/batches/{end - 3}/attestation")[0] == 200

    def are_erased() -> bool:
        return all(len(glob.glob(m.home(i, "*.share"))) == 1 for i in ALL)

    need(m.within(60, are_erased) and is_served(0), "the old shares were not erased")
    m.say(m.get(0, f"/v1/batches/{end - 3}/attestation")[1])
    m.kill(*ALL)
    m.wipe(*LOST)
    present = ALL if CONTROL else LOST
    m.rescue(present, submit=["--without-the-rest"])
    m.start(*present)
    if not m.within(60, lambda: m.run(["status"], must=False).returncode == 0):
        return False, "status does not succeed"
    m.wait(10)
    holders = [i for i in LOST if is_served(i)]
    m.say([m.state(i) for i in ALL])
    if not CONTROL:
        m.start(0)
        m.say("copied once it returns:", m.within(40, lambda: all(map(is_served, LOST))))
    return not holders, f"status succeeds, and {len(holders)} of 6 have the handover's attestation"


main(play)
