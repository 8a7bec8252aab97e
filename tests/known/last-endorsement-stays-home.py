"""Shows that a founder's `ceremony join` exits with 0 before its own endorsement has left its
machine, so that the other founders wait for ever.

Four founders, none absent or cheating. Two join online. Two keep their keys offline, and repeat
`carry` and `join --once` while `join` exits with 3, as docs/ceremony.md says. With --control
only one is offline.
"""

import os
import time

from rigs.founders import CONTROL, Unjudged, main


def play(rig):
    names = ["ash", "birch", "cedar", "elm"]
    offline = names[3:] if CONTROL else names[2:]
    proposal, folder = rig.propose_founding(names, wait="5min")
    _, url = rig.mailbox(folder)
    online = {it: rig.join(it, url, proposal) for it in names if it not in offline}
    travelling = list(offline)
    for trip in range(1, 12):
        time.sleep(6)
        for name in travelling:
            rig.run("desk", "ceremony", "carry", url, rig.path("sticks", name))
        for name in list(travelling):
            code, text = rig.attempt(
                name, "ceremony", "join", rig.path("sticks", name), "--proposal", proposal, "--once"
            )
            print(f"trip {trip}: the join of {name} exits with {code}: {text.splitlines()[-1]}")
            if code not in (0, 3):
                raise Unjudged(text)
            if code == 0:
                travelling.remove(name)
                # A fix may instead tell the operator to make one more trip.
                if "carry" in text.lower():
                    rig.run("desk", "ceremony", "carry", url, rig.path("sticks", name))
        if not travelling:
            break
    else:
        raise Unjudged("the offline founders never finished")
    end = time.time() + 30
    for name, job in online.items():
        job.wait(max(0.1, end - time.time()))
        print(
            f"the join of {name} {'still waits' if job.code() is None else f'exits with {job.code()}'}: {job.last()}"
        )
    shares = sum(os.path.exists(rig.path(it, "coin.share")) for it in names)
    return (
        shares < 4,
        f"{shares} of 4 founders have a share 30 s after the offline ones were told that they had finished (a quorum is 3)",
    )


main(play)
