"""Shows that a validator which is paused while it tries a new release takes a batch that the OLD
release made for proof of the upgrade. It raises its folder's format, deletes the old program,
and is shut out for good, while the other three have gone back. With --control it is killed for
that time, in place of being paused.
"""

import signal

from rigs.drill import CONTROL, Mesh, main, need


def play(tries=5):
    m = Mesh(4, 4000, strip=True)
    m.up()
    m.traffic()
    new, at = m.next_release(), int(m.now()) + 3
    for i in range(4):
        m.run(["upgrade", "--at", at], i, new)
    need(m.now() < at - 0.2, "scheduling took too long")
    m.until(at + 0.85)
    need(all(map(m.is_new, range(4))), "not all switched")
    m.kill(2, 3)
    m.say("validators 2 and 3 crash before the cutoff, so the new program makes no batch")
    m.until(at + 1.8)
    need(m.status(0)["next"] <= at, "a batch was made")
    m.kill(0) if CONTROL else m.signal(signal.SIGSTOP, 0)
    m.until(at + 2.4)
    m.start(2, 3)
    need(
        m.within(
            4,
            lambda: all(
                (m.status(i).get("upgrade") or {}).get("stage") == "went_back" for i in (1, 2, 3)
            ),
        ),
        "the others did not go back",
    )
    if 0 not in m.get(1, f"/v1/batches/{at}")[1]["batch"]["header"]["digests"] and tries > 1:
        m.say("by chance the batch lacks validator 0's digest, so we begin again")
        m.close()
        return play(tries - 1)
    m.until(at + 4.5)  # In the new program's second turn.
    m.start(0) if CONTROL else m.signal(signal.SIGCONT, 0)
    m.say("the others have gone back, and validator 0 returns")
    back = m.within(12, lambda: m.state(0) == "ready" and not m.is_new(0))
    m.say(*map(m.brief, range(4)), sep="\n   ")
    for line in m.log(0).splitlines():
        if "upgrade" in line:
            print("   its log:", line)
    return (
        not back,
        f"validator 0 {'went back too' if back else 'was still out 12 epochs later'}; its label is {open(m.home(0, 'data', 'LABEL')).readline().strip()!r}",
    )


main(play)
