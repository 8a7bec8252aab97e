"""Shows that a benched validator completes an upgrade that found no quorum, and cannot go back.
Validators 2 and 3 schedule it, and the other two do not. Validator 2 goes back. Validator 3,
whose share is missing for the time being, takes the batches of the old program for the new
one's. With its share restored, it reaches nobody. With --control validator 3 has its share all
along.
"""

import os

from rigs.drill import CONTROL, Mesh, main, need


def play():
    m = Mesh(4, 3000, strip=True)
    m.up()
    new = m.next_release()
    if not CONTROL:  # As the validator's own error advises, for a share that is lost.
        m.kill(3, sig=15)
        os.rename(m.home(3, "coin.share"), m.file("share"))
        text = open(m.home(3, "validator.toml")).read()
        open(m.home(3, "validator.toml"), "w").write(
            text.replace("newcomer = false", "newcomer = true")
        )
        m.start(3)
        need(m.within(6, lambda: m.state(3) == "benched"), "it is not benched")
    at = int(m.now()) + 6
    for i in (2, 3):
        m.run(["upgrade", "--at", at], i, program=new)
    m.until(at + 1.5)
    need(
        m.within(12, lambda: (m.status(2).get("upgrade") or {}).get("stage") == "went_back"),
        "validator 2 did not go back",
    )
    m.wait(1)
    m.say(*[m.brief(i) for i in range(4)], sep="\n  ")
    if not CONTROL:
        os.rename(m.file("share"), m.home(3, "coin.share"))
    if m.all_ready([3], 9):
        return False, "validator 3 is ready, with the old program"
    need(
        m.is_new(3) and all(m.state(i) == "ready" for i in range(3)),
        f"something else is wrong: {m.brief(3)}",
    )
    m.say(
        [it for it in m.log(3).splitlines() if "the upgrade is" in it],
        open(m.home(3, "data", "LABEL")).readline().strip(),
    )
    return True, f"nine epochs after its share is back, validator {m.brief(3)}"


main(play)
