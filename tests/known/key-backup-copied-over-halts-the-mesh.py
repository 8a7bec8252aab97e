"""Shows sound data folders being taken for lost, because a backup was unpacked over the key folder.

Two of four validators stop, have a backup of the key folder unpacked over it with `tar -x`, and start.
No data folder is touched. With --control the same backup is restored with `cp -a`.
"""

import subprocess

from rigs.drill import CONTROL, Mesh, main, need

ALL, SOME = [0, 1, 2, 3], [0, 1]
BACK_UP = "mkdir ../backup-{0} && cp -a validator.key *.share network-*.stamp* ../backup-{0}"
RESTORE = "cp -a ../backup-{0}/. ." if CONTROL else "tar -C ../backup-{0} -c . | tar -x"


def play() -> tuple[object, str]:
    m = Mesh()
    m.up()
    m.traffic()
    m.wait(2)
    for i in SOME:
        subprocess.run(BACK_UP.format(i), shell=True, cwd=m.home(i), check=True)
    need(m.all_ready(ALL), "the mesh was not ready before the restore")
    m.wait(2.5)
    m.kill(*SOME, sig=15)
    for i in SOME:
        subprocess.run(RESTORE.format(i), shell=True, cwd=m.home(i), check=True)
    restored_in = int(m.now())
    m.start(*SOME)
    if m.within(12, lambda: m.status("anchor").get("next", 0) > restored_in + 2):
        return False, "the mesh went on"
    need(all("counts as a lost" in m.log(i) for i in SOME), "the mesh halted for another cause")
    return True, "sound data folders count as lost, and the mesh has halted"


main(play)
