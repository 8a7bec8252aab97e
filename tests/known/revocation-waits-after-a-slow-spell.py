"""Shows a revoked key's votes counting for many epochs on a quick mesh, because a slow spell had opened them all.

Links are slow for a while, and then quick again. Once the mesh has caught up, the registrar revokes a key, which
must be in force three or four epochs later. With --control no link is slow.
"""

import re

from rigs.drill import CONTROL, main, need
from rigs.slow_links import SlowMesh

PROMISED = 4


def play() -> tuple[bool, str]:
    m = SlowMesh(4, 1000)
    m.up()
    m.until(2)
    if not CONTROL:
        m.slow_down(1.2)
        m.wait(25)
        m.delay = 0
    need(
        m.within(10, lambda: m.status("anchor").get("next") == int(m.now())), "it did not catch up"
    )
    open(m.file("orders.txt"), "w").write(f"revoke {m.first}\n")
    ran = int(m.now())
    said = m.run(["registry", "apply", "orders.txt", "--key", "registrar.key"]).stdout
    waits = int(re.findall(r"in force from epoch (\d+)", said)[0]) - ran
    m.until(ran + PROMISED + 3.1)
    m.count = m.KEYS - 1
    answer = "a receipt" if m.vote(0) else m.refusal.get("code")
    line = (
        f"it is in force {waits} epochs later, and {PROMISED + 3} epochs later the key got {answer}"
    )
    return answer == "a receipt", line


main(play)
