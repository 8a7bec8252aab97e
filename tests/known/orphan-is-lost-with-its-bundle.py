"""Shows that a receipted vote on an intact disk, which returns within its late window after a
rescue, is not dropped although its bundle names a project that was added while the log was down. With
--control both votes are for founding projects.
"""

import json
import subprocess
import time

from rigs.drill import CONTROL, TIDEMARK, Mesh, main, need


def play():
    m, lost = Mesh(4, 4000), (0, 1, 2)
    g = json.load(open(m.file("genesis.json")))
    number = len(g["submitters"])
    g["submitters"] += [
        it[-64:]
        for it in m.run(["keygen", "keys", "--count", 2]).stdout.split()
        if it.startswith("tidemark-public-")
    ]
    json.dump(g, open(m.file("genesis.json"), "w"))
    m.wipe(*range(4))
    [m.run(["init"], i) for i in range(4)]
    m.up()
    m.until(1.5)
    m.kill("anchor")
    open(m.file("orders.txt"), "w").write("project fresh open\n")
    m.run(["registry", "apply", "orders.txt", "--key", "registrar.key", "--lifetime", 3])
    e = int(m.now()) + 4
    m.until(e + 0.3)
    lines = "".join(
        f"{int(time.time())} 0 {m.first_project + it} {'ab' * 32}\n"
        for it in (0, 1 if CONTROL else 16)
    )
    fleet = subprocess.run(
        [TIDEMARK, "submit", "--keys", "keys", "--json"],
        cwd=m.file(),
        env=m._env(),
        text=True,
        input=lines,
        capture_output=True,
        timeout=20,
    )
    need(fleet.returncode == 0 and m.now() < e + 0.95, fleet.stdout)
    m.say(
        "the two receipted votes' signatures:",
        [
            json.loads(it)["receipt"]["submission"]["signature"][:8]
            for it in fleet.stdout.splitlines()
            if '"receipt"' in it
        ],
    )
    m.kill(*range(4))
    m.wipe(*lost)
    m.start("anchor")
    time.sleep(0.3)
    m.say(m.rescue(lost, more=["--give-up-before", e], submit=["--without-the-rest"]))
    m.start(*lost)
    need(m.within(2, lambda: m.status(0).get("next", 0) >= e), "the mesh resumed too late")
    m.start(3)
    m.say(f"the intact disk returns; its votes are for epoch {e}")
    need(m.within(12, lambda: m.status(0).get("next", 0) > e + 5), "the mesh did not go on")
    m.say("the project after the rescue:", str(m.get(0, "/v1/projects/fresh"))[:60])
    fate = m.get(0, f"/v1/submissions/{e}/{m.first_project}/{number}/{'ab' * 32}")[1].get("fate")
    return fate not in ("backed", "late"), f"the receipted vote for a founding project is {fate}"


main(play)
