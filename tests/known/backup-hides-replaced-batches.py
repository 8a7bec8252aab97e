"""Shows that a validator serves batches which a rescue replaced, for good and while it votes,
after a backup is copied over its data folder. A start looks only at the first batch after the
rescue, and here a file that the backup lacks hides that one. With --control the folder is
emptied before the backup is restored.
"""

import shutil

from rigs.drill import CONTROL, Mesh, main, need


def play():
    m, V = Mesh(4, 2000), [0, 1, 2, 3]
    m.flags = {i: ["--without-entries"] for i in V}
    m.flags[3] += ["--keep-epochs", 128]  # A file for every 16 epochs.
    m.up()
    m.traffic()
    m.until(11.5)
    m.kill("anchor")
    m.until(24.5)
    m.kill(*V)
    shutil.copytree(m.home(3, "data"), m.file("backup"))
    m.wipe(*V)
    m.start("anchor")
    m.wait(0.5)
    m.say(m.rescue(V, more=["--give-up-before", 25]))
    m.start(*V)
    need(m.all_ready(V, 20), "the rescued mesh did not get ready")
    m.until(40)
    m.kill(3, sig=15)
    if CONTROL:
        m.wipe(3)
    shutil.copytree(m.file("backup"), m.home(3, "data"), dirs_exist_ok=True)
    m.say("validator 3's backup turns up, and is restored")
    m.start(3)
    need(m.within(20, lambda: m.state(3) in ("ready", "voting")), "it does not vote")
    m.wait(15)
    wrong = []
    for e in range(40):
        ours, theirs = (m.get(s, f"/v1/batches/{e}")[1].get("hash") for s in (3, "anchor"))
        if ours and ours != theirs:
            wrong.append(e)
            m.say(f"epoch {e}: validator 3 gives {ours[:12]}, and the log {theirs[:12]}")
    for c in [c for c, _, _ in m.receipts if c["epoch"] in wrong][:1]:
        path = f"/v1/submissions/{c['epoch']}/{c['project']}/{c['submitter']}/{c['hash']}"
        m.say("one vote's fate at each validator:", [m.get(i, path)[1].get("fate") for i in V])
    return wrong, f"validator 3 is {m.state(3)}, and serves {len(wrong)} replaced batches"


main(play)
