"""Shows that after a rescue `tidemark status` and /readyz pass while one disk has the only copy of
all old entries, so that replacing it loses them. Three disks are lost and the mesh is rescued.
The fourth validator, which signed, is still down. Its operator sees a quorum without it, and
replaces its disk. With --control it is first started, until all are `ready`.
"""

from rigs.drill import CONTROL, Mesh, main, need


def play():
    m, V, new = Mesh(4, 1000), range(4), (1, 2, 3)
    m.up()
    m.traffic()
    m.until(12)
    m.voting = False
    m.until(20)
    m.kill(*V)
    m.wipe(*new)
    m.say(m.rescue(V))
    m.start(*new)
    looks_safe = m.within(
        60,
        lambda: all(
            m.get(i, "/readyz")[0] == 200 and m.state(i) in ("voting", "ready") for i in new
        ),
    )
    status = m.run(["status"], must=False)
    m.say(f"status exits with {status.returncode}:\n{status.stdout}")
    if CONTROL or not looks_safe or status.returncode:
        m.start(0)
        need(m.all_ready(V, 60), "they did not get ready")
        m.kill(0)
    m.wipe(0)
    m.start(0)
    m.all_ready(V, 30)

    def path(c):
        return f"/v1/submissions/{c['epoch']}/{c['project']}/{c['submitter']}/{c['hash']}"

    lost = [
        c
        for c, _, _ in m.receipts
        if not any(m.get(i, path(c))[1].get("fate") in ("backed", "late") for i in V)
    ]
    return (
        lost,
        f"{len(lost)} of {len(m.receipts)} receipted votes can be proved by no server; the validators are {[m.state(i) for i in V]}",
    )


main(play)
