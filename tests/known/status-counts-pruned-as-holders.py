"""Shows `tidemark status` succeeding although no running validator has the old entries.

As the guide advises, f + 1 keep everything, and the others set `keep_epochs`. One keeper's disk is lost, and
the other's is out of reach, so it takes part in the rescue with an empty one. That old folder is now the only
copy, and the README says to keep it "until `tidemark status` succeeds". With --control nobody prunes, and
the others lose their disks too, so that the same entries are missing.
"""

import os

from rigs.drill import CONTROL, Mesh, main, need

ALL = range(4)


def play() -> tuple[bool, str]:
    m = Mesh(4, 500)
    if not CONTROL:
        m.flags = {i: ["--keep-epochs", 20] for i in (2, 3)}
    m.up()
    need(m.within(20, lambda: m.vote(0)), "no receipt")
    epoch = m.receipts[0][0]["epoch"]

    def holders() -> list[int]:
        return [i for i in ALL if m.get(i, f"/v1/batches/{epoch}/entries")[0] == 200]

    m.until(epoch + 30)
    need(m.within(60, lambda: holders() == ([*ALL] if CONTROL else [0, 1])), "no pruning")
    m.kill(*ALL)
    os.rename(m.home(0, "data"), m.file("the-only-copy"))
    m.wipe(*([1, 2, 3] if CONTROL else [1]))
    m.rescue([2, 3, 0, 1])
    m.start(*ALL)
    voters = ("ready", "voting")
    need(m.within(60, lambda: all(m.state(i) in voters for i in ALL)), "the mesh did not resume")
    m.wait(10)
    said = m.run(["status"], must=False)
    print(said.stdout)
    need(not holders() and said.returncode in (0, 3), "there is a holder, or no quorum")
    return said.returncode == 0, (
        f"status exits with {said.returncode} while no validator has the entries of epoch {epoch}"
    )


main(play)
