"""Shows that whoever collects the signed rescues can post them to the log itself, and so break a
receipt that a signer's disk holds. Three disks are lost. The good one signs last, and starts
late. The log loses the parcels that were left with it. With --control the files go through
`rescue submit`.
"""

import glob
import json
import os
import shutil

from rigs.drill import CONTROL, Mesh, main, need


def play():
    m, lost = Mesh(4, 6000), (1, 2, 3)
    m.flags = {i: ["--without-entries"] for i in lost}
    m.up()
    m.until(3.3)
    need(m.vote(0), "no receipt")
    m.kill(0, *lost)
    m.wipe(*lost)
    if CONTROL:
        m.rescue([*lost, 0])
    else:
        for i in (*lost, 0):
            m.run(["rescue", "sign", f"../{i}.json", "--accept-the-risk"], i)
        m.say(
            "rescue submit:",
            m.run(
                ["rescue", "submit", *[f"{i}.json" for i in range(4)]], must=False
            ).stdout.strip(),
        )
        files = [json.load(open(m.file(f"{i}.json"))) for i in range(4)]
        files = [it.get("signed", it) for it in files]
        code, reply = m.get(
            "anchor",
            "/v1/rescues",
            {
                "rescue": files[0]["rescue"],
                "signatures": sorted(
                    (s for it in files for s in it["signatures"]), key=lambda s: s["key"]
                ),
            },
        )
        m.say("posted directly:", code, reply)
        if code != 200:
            m.rescue([*lost, 0])
    m.kill("anchor")
    parcels = glob.glob(m.home("anchor", "data", "parcels-*"))
    need(parcels, f"no parcels in {os.listdir(m.home('anchor', 'data'))}")
    for it in parcels:
        shutil.rmtree(it) if os.path.isdir(it) else os.remove(it)
    m.start("anchor", *lost)
    need(m.within(25, lambda: m.status(1).get("next", 0) > 9), "the mesh did not go on")
    m.start(0)
    m.wait(6)
    c = m.receipts[0][0]
    fate = m.get(1, f"/v1/submissions/{c['epoch']}/{c['project']}/{c['submitter']}/{c['hash']}")[
        1
    ].get("fate")
    return fate not in ("backed", "late"), f"the receipted vote's fate is {fate}"


main(play)
