"""Shows that while names cannot be looked up, a restart of the anchor log stops anchoring, and
restarting the validators one at a time stops the mesh, although no address has changed. With
--control the names stay. It uses a network of its own.
"""

import os
import sys

if not os.environ.get("OWN_NETWORK"):
    os.environ["OWN_NETWORK"] = "1"
    os.execvp(
        "unshare", ["unshare", "-nm" if os.getuid() == 0 else "-rnm", sys.executable, *sys.argv]
    )
import re
import subprocess

from rigs.drill import CONTROL, Mesh, main


def play():
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    for name in [it for it in os.environ if it.lower().endswith("_proxy")]:
        del os.environ[name]
    m, V = Mesh(4, 1000, directory=False), range(4)
    for name, text in {
        "hosts": "127.0.0.1 mesh.test\n",
        "resolv.conf": "nameserver 127.0.0.1\n",
    }.items():
        open(m.file(name), "w").write(text)
        subprocess.run(["mount", "--bind", m.file(name), f"/etc/{name}"], check=True)
    for i in V:
        text = open(m.home(i, "validator.toml")).read()
        open(m.home(i, "validator.toml"), "w").write(
            re.sub(r'(validator-\d = "|http://)127.0.0.1', r"\1mesh.test", text)
        )
    m.up()
    m.traffic()
    m.until(5)
    if not CONTROL:
        open(m.file("hosts"), "w").close()
    m.kill("anchor")
    m.start("anchor")
    m.wait(20)
    lag = m.status(0)["next"] - m.status("anchor")["next"]
    m.say(f"the restarted log is {m.state('anchor')}, and {lag} batches behind")
    for i in V:
        m.kill(i, sig=15)
        m.start(i)
        m.all_ready(V, 15)
        m.say(f"validator {i} was restarted:", *map(m.state, V))
    since = m.now()
    m.wait(20)
    receipts = sum(t > since for _, _, t in m.receipts)
    open(m.file("hosts"), "w").write("127.0.0.1 mesh.test\n")
    since = m.now()
    m.say(
        "names return; all ready:",
        m.all_ready([*V, "anchor"], 30),
        f"after {m.now() - since:.1f} s",
    )
    return (
        lag > 10 or not receipts,
        f"the log fell {lag} batches behind in 20 epochs; after the rolling restart, 20 epochs had {receipts} receipts",
    )


main(play)
