"""Shows that an operator who has lost validator.key cannot come back with a new key in the same
key folder, as under the package it must. The old key's `final-before` files make the new key's
fresh disk pass for a lost one, so `join` never approves, and its advice (delete the data
folder, `init`, start) changes nothing. With --control the old key's `final-before` files are
deleted.
"""

import glob
import os
import shutil

from rigs.founders import CONTROL, Unjudged, main, until

NAMES = ["ash", "birch", "cedar", "elm"]


def play(rig):
    rig.found(NAMES)
    until("some batches", lambda: rig.status("elm").get("next", 0) >= 4)
    rig.down("elm")
    os.remove(rig.path("elm", "validator.key"))
    if CONTROL:
        for file in glob.glob(rig.path("elm", "*.final-before-*")):
            os.remove(file)
    rig.keygen("elm", "validator.key")
    rig.run(
        "elm",
        "ceremony",
        "enrol",
        "--name",
        "elm2",
        "--peer",
        rig.peer("elm"),
        "--api",
        rig.api("elm"),
    )
    proposal, folder = rig.propose(
        "ash",
        "amend",
        "propose",
        "--wait",
        "3s",
        "--add",
        rig.path("elm", "elm2.enrolment"),
        "--remove",
        "elm",
    )
    _, url = rig.mailbox(folder, 2)
    joins = [rig.join(it, url, proposal) for it in NAMES]
    until(
        "the newcomer's settings",
        lambda: "newcomer = true" in open(rig.path("elm", "validator.toml")).read(),
    )
    for attempt in (1, 2):  # The second time is what `join` advises.
        shutil.rmtree(rig.path("elm", "data"))
        print("init:", rig.run("elm", "init"))
        rig.up("elm")
        if joins[-1].wait(20) == 0:
            rig.ready("elm")
            return False, "the new key has its seat"
        if any(rig.status(it).get("state") != "ready" for it in NAMES[:3]):
            raise Unjudged("the others are not ready")
        state = rig.status("elm").get("state")
        print(
            f"attempt {attempt}: it is {state}, and join says:",
            [it for it in joins[-1].text().splitlines() if "not approved" in it][-1:],
        )
        rig.down("elm")
    if state != "recovering":
        raise Unjudged(f"the newcomer is {state}")
    return (
        True,
        "after two runs of `init`, the newcomer is still recovering, and is told to run `init`",
    )


main(play)
