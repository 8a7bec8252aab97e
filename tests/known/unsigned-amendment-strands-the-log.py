"""Shows that one liar can leave every validator with only an unsigned copy of an amendment, so
that an emptied log never serves the registry. The log is down. Three disks are replaced in
turn, each while its validator is cut off from its peers. The liar's API blanks the signature,
and the network loses the honest APIs' replies that hold it. With --control that API does not
lie.
"""

import json
import re
import time

from rigs.drill import CONTROL, PORT, Mesh, main, need
from rigs.wires import Links, Tunnel


def play():
    m, honest, signature = Mesh(4, 500), (0, 1, 2), b"none yet"
    links, liar = (
        Links(m),
        Tunnel(
            PORT + 40,
            m.api(3),
            lambda it: it if CONTROL else it.replace(signature, b"0" * len(signature)),
        ),
    )
    m.up()
    open(m.file("orders.txt"), "w").write("project fresh open\n")
    hash = json.loads(
        m.run(
            ["registry", "apply", "orders.txt", "--key", "registrar.key", "--json"]
        ).stdout.splitlines()[-1]
    )["hash"]

    def copy(s):
        return json.dumps(m.get(s, f"/v1/amendments/{hash}")[1])

    m.wait(8)
    signature = re.search(r"[0-9a-f]{128}", copy(3))[0].encode()
    m.kill("anchor")
    m.wipe("anchor")

    def lossy(reply):
        if 3 in m.procs and signature in reply:
            raise OSError
        return reply

    urls = [Tunnel(PORT + 41 + i, m.api(i), lossy).url for i in honest] + [liar.url]
    json.dump(
        {"genesis": "genesis.json", "validators": urls, "anchor": f"http://127.0.0.1:{PORT}"},
        open(m.file("mesh.json"), "w"),
    )
    for i in honest:
        m.kill(i)
        m.wipe(i)
        links.isolate(i)
        if i == 2:
            links.isolate(3)
        m.start(i)
        need(m.within(80, lambda: "fresh" in copy(i)), f"validator {i} got no copy")
        m.say(f"validator {i} has a copy; signed: {signature.decode() in copy(i)}")
        time.sleep(13)
        links.cut = set()
        need(m.all_ready(range(4), 40), "they did not get ready")
    m.kill(3)
    m.start("anchor")
    m.say("the liar leaves, all links heal, and the log starts")
    served = m.within(160, lambda: m.get("anchor", "/v1/registry")[0] == 200)
    signed = sum(signature.decode() in copy(i) for i in honest)
    return (
        not served,
        f"{signed} of 3 honest validators have the signature; the log is {m.state('anchor')}, and its /v1/registry gives {m.get('anchor', '/v1/registry')[1].get('code', 200)}",
    )


main(play)
