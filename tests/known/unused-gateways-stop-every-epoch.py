"""Shows every epoch of a sound mesh being stopped, because two gateways that no voter uses are frozen.

The network publishes the validators' own URLs, and 20 keys vote there, at all four, and get receipts.
Two operators also run a gateway for their own readers, and those are paused. With --control they run.
"""

import json
import signal
import subprocess
import time

from rigs.drill import CONTROL, main, need
from rigs.gateways import ALL, GATEWAYS, RIGHT, WithGateways

SIDE = GATEWAYS[:2]


def play() -> tuple[object, str]:
    m = WithGateways(4, 6000)
    m.up()
    for i, name in enumerate(SIDE):
        command = [m.program, "gateway", "--validator", f"http://127.0.0.1:{m.api(i)}"]
        command += ["--listen", f"127.0.0.1:{m.api(name)}", "--threads", "1"]
        m.procs[name] = subprocess.Popen(
            command, cwd=m.file(), env=m._env(), stderr=subprocess.DEVNULL
        )
    need(m.all_ready(SIDE, 2), "the gateways did not start")
    time.sleep(1)
    if not CONTROL:
        m.signal(signal.SIGSTOP, *SIDE)
    epochs = range(int(m.now()) + 2, int(m.now()) + 5)
    for epoch in epochs:
        m.until(epoch + 0.05)
        for key in range(20):
            validator = key % len(ALL)
            m.post = lambda _, vote, at=validator: (
                m.get(at, "/v1/submission?sole=true", json.loads(vote))[0] == 200
            )
            need(m.send(key, epoch, RIGHT), "a vote got no receipt")
    if all(m.published(it)[0] is None for it in epochs):
        return True, "every epoch withheld a hash that 20 of 20 backed, with all validators ready"
    return False, "the hash was published"


main(play)
