"""Shows a calm epoch publishing one dissenter's hash, after every published gateway was paused for 5 s of it.

Each validator also has a gateway that nobody is told of, and which goes on reporting. With --direct it has
none, but takes a vote for another project at its own port twice a second. With --control it has neither.
"""

import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from rigs.drill import CONTROL, main, need
from rigs.gateways import ALL, GATEWAYS, RIGHT, WRONG, WithGateways

HONEST, DISSENTER = range(20), 20
DIRECT = "--direct" in sys.argv


def play() -> tuple[object, str]:
    m = WithGateways(4, 12000)
    m.up_with_gateways()
    for i in [] if CONTROL or DIRECT else ALL:
        command = [m.program, "gateway", "--validator", f"http://127.0.0.1:{m.api(i)}"]
        command += ["--listen", f"127.0.0.1:{m.port + 80 + i}", "--threads", "1"]
        m.procs[f"side-{i}"] = subprocess.Popen(
            command, cwd=m.file(), env=m._env(), stderr=subprocess.DEVNULL
        )
    m.until((epoch := int(m.now() + 0.25) + 1) + 0.02)
    need(m.send(DISSENTER, epoch, WRONG), "the dissenter got no receipt")
    m.until(epoch + 1 / 12)
    m.signal(signal.SIGSTOP, *GATEWAYS)
    m.count = m.KEYS  # Those votes are then not for the first project.
    with ThreadPoolExecutor(len(HONEST)) as pool:
        served = pool.map(lambda it: m.send(it, epoch, RIGHT), HONEST)
        while m.now() < epoch + 6 / 12:
            need(not DIRECT or all(m.vote(i) for i in ALL), "a validator refused a vote")
            time.sleep(0.5)
        need(not any(served), "a vote got a receipt during the outage")
    m.signal(signal.SIGCONT, *GATEWAYS)
    if m.published(epoch)[0] == WRONG:
        return True, "the dissenter's hash was published, against 20 keys that were kept out"
    return False, "the result was withheld"


main(play)
