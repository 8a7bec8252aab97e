"""Shows that `registry submit` waits on a sound mesh for an amendment that it never sends again,
if only one validator took it.

Three validators of four are down for 20 s, while a revocation is submitted. Then the fourth
crashes, and the three return, so the mesh works with one fault. With --control the fourth keeps
running.
"""

from rigs.founders import CONTROL, CannotJudge, main, until


def play(rig):
    others = ["birch", "cedar", "elm"]
    key = rig.keygen("desk", "submitter.key")
    open(rig.path("desk", "submitters.txt"), "w").write(key + "\n")
    rig.found(["ash"] + others, "--submitters", "submitters.txt")
    open(rig.path("desk", "orders.txt"), "w").write("revoke 0\n")
    rig.run("desk", "registry", "draft", "orders.txt", "draft.json")
    rig.run("desk", "registry", "sign", "draft.json", "--key", "registrar.key")
    epoch = max(rig.epoch(), 0) + 1
    until("a batch", lambda: rig.status("anchor").get("next") == epoch)
    rig.down(*others)
    submit = rig.spawn("desk", "registry", "submit", "draft.json")
    if submit.wait(20) is not None:
        return False, f"submit exited with {submit.code()} in the outage: {submit.last()}"
    if not CONTROL:
        rig.down("ash")
    rig.up(*others)
    rig.ready(*others)
    resumed = rig.epoch()
    code = submit.wait(60)
    if code is None and rig.status("anchor").get("next", 0) < rig.epoch() - 1:
        raise CannotJudge("the mesh did not resume")
    alive = key[-64:] in rig.run("desk", "registry", "show", "--submitter", "0")
    outcome = "still waits" if code is None else f"has exited with {code}"
    return (
        code is None,
        f"{rig.epoch() - resumed} epochs after the mesh resumed, submit {outcome}, and submitter 0 has {int(alive)} live keys",
    )


main(play, epoch_ms=3000)
