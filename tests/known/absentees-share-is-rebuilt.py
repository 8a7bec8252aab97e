"""Shows that validator.key and the ceremony's public files give the coin share of an operator who
joined late, so erasing it protects nothing. With --control that operator joins with the rest.
"""

import os
import shutil

from rigs.founders import CONTROL, main


def play(rig):
    names = ["ash", "birch", "cedar", "elm"]
    proposal, folder = rig.propose_founding(names, wait="5min" if CONTROL else "1s")
    _, url = rig.mailbox(folder)
    rig.finish([rig.join(it, url, proposal) for it in names[: 4 if CONTROL else 3]])
    if not CONTROL and rig.join("elm", url, proposal).wait(30) != 0:
        return False, "the latecomer got no share from the public files"
    share = open(rig.path("elm", "coin.share")).read()
    os.remove(rig.path("elm", "coin.share"))
    shutil.copy(rig.path("elm", "validator.key"), rig.path("elsewhere"))
    code, text = rig.attempt(
        "elsewhere", "ceremony", "join", url, "--proposal", proposal, seconds=30
    )
    print(code, text.splitlines()[-1])
    same = (
        os.path.exists(rig.path("elsewhere", "coin.share"))
        and open(rig.path("elsewhere", "coin.share")).read() == share
    )
    return same, f"the erased share was {'' if same else 'not '}rebuilt from validator.key alone"


main(play)
