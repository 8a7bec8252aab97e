"""Shows that `join` halts a working mesh, because it counts a validator that reaches no peer as
ready if its API answers. One operator is away from a ceremony, while its validator runs.
Another approves, and its validator then loses its peer network. With --control that validator
is down altogether.
"""

import time

from rigs.founders import CONTROL, PORT, Unjudged, main, until

NAMES = ["ash", "birch", "cedar", "elm"]


def play(rig):
    rig.found(NAMES)
    proposal, folder = rig.propose("ash", "amend", "propose", "--wait", "1s", "--new-coin")
    _, url = rig.mailbox(folder, 2)

    def once(name):
        return rig.attempt(name, "ceremony", "join", url, "--proposal", proposal, "--once")[1]

    first = until(
        "the coin",
        lambda: next((it for it in NAMES[:3] if "Your share is in" in once(it)), None),
        60,
    )
    until("its approval", lambda: "Approvals: 1 of" in once(first))
    rig.down(first)
    if not CONTROL:  # Its peers are all on IPv4, so this stands for a firewall that drops UDP.
        rig.servers[first] = rig.spawn(first, "validator", "--peer-listen", f"[::1]:{PORT + 9}")
        until("it to answer", lambda: rig.status(first).get("state"))
    rest = [it for it in NAMES if it != first]

    def end():
        return max(rig.status(it).get("next", 0) for it in rest)

    before = end()
    until("the mesh to go on without it", lambda: end() >= before + 4)
    print("before:", {it: rig.status(it).get("state") for it in NAMES})
    if rig.status(first).get("state") in ("ready", "voting"):
        raise Unjudged("it is not cut off")
    joins = [rig.join(it, url, proposal) for it in rest if it != "elm"]
    until(
        "the approvals",
        lambda: any("Approvals: 3 of" in it.text() or it.code() == 0 for it in joins),
    )
    time.sleep(12)
    print("join:", [(it.code(), it.last()) for it in joins])
    before = end()
    if until("", lambda: end() > before, 15, must=False):
        return False, "the mesh goes on"
    if rig.status("elm").get("state") != "benched":
        raise Unjudged("the mesh stopped for another reason")
    return True, f"no batch in 15 epochs: { {it: rig.status(it).get('state') for it in NAMES} }"


main(play)
