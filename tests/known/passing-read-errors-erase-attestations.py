"""Shows that running validators overwrite a retired key's sound attestations if reads fail for a while.

After a handover, once the old shares are erased, reads of `attestations` give EIO for eight seconds:
first only in its first sector, and then everywhere.
No byte on any disk is bad, and nothing restarts. With --control the errors last 0.3 s.
"""

import glob
import os
import time

from rigs.drill import CONTROL, Mesh, main, need
from rigs.read_errors import failing_reads


def play() -> tuple[bool, str]:
    m, everyone = Mesh(4, 500), [0, 1, 2, 3]
    fault = m.file("fault")
    m.env = dict.fromkeys(everyone, failing_reads(fault, "/data/attestations"))
    m.up()
    m.until(6)
    m.hand_over(everyone, everyone)
    end = m.status(0)["era_from"]

    def lost() -> list[int]:
        route = "/v1/batches/{}/attestation".format
        return [e for e in range(end) if all(m.get(i, route(e))[0] != 200 for i in everyone)]

    def are_erased() -> bool:
        return all(len(glob.glob(m.home(i, "*.share"))) == 1 for i in everyone)

    need(m.within(60, are_erased), "the old shares were not erased")
    gaps = lost()
    need(end - 1 not in gaps, "the handover was never attested")
    for failing_bytes in (512, 1 << 20):
        with open(fault, "w") as file:
            file.truncate(failing_bytes)
        time.sleep(0.3 if CONTROL else 8)
        os.remove(fault)
        m.wait(4)
    m.within(30, lambda: lost() == gaps)
    gone = [e for e in lost() if e not in gaps]
    m.say([m.state(i) for i in everyone])
    among = "is" if end - 1 in gone else "is not"
    return bool(
        gone
    ), f"{len(gone)} of {end} attestations are lost; the handover's {among} among them"


main(play)
