"""Shows a calm epoch publishing one dissenter's hash, while every published gateway is dead.

Each validator also has a gateway that nobody is told of, as for its operator's own readers. The published
ones are killed just after an epoch's first vote. With --control there is no second gateway.
"""

import subprocess

from rigs.drill import CONTROL, main, need
from rigs.gateways import ALL, GATEWAYS, RIGHT, WRONG, WithGateways

HONEST, DISSENTER = range(20), 20


def play() -> tuple[object, str]:
    m = WithGateways(4, 12000)
    m.up_with_gateways()
    for i in [] if CONTROL else ALL:
        command = [m.program, "gateway", "--validator", f"http://127.0.0.1:{m.api(i)}"]
        command += ["--listen", f"127.0.0.1:{m.port + 80 + i}", "--threads", "1"]
        m.procs[f"side-{i}"] = subprocess.Popen(
            command, cwd=m.file(), env=m._env(), stderr=subprocess.DEVNULL
        )
    m.until((epoch := int(m.now() + 0.25) + 1) + 0.02)
    need(m.send(DISSENTER, epoch, WRONG), "the dissenter got no receipt")
    m.kill(*GATEWAYS)
    for tenth in range(1, 10):
        m.until(epoch + tenth / 10)
        need(not any(m.send(it, epoch, RIGHT) for it in HONEST), "a published gateway runs")
    if m.published(epoch)[0] == WRONG:
        return True, "the dissenter's hash was published, against 20 keys that found no gateway"
    return False, "the result was withheld"


main(play)
