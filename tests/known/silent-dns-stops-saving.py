"""Shows that a fleet stops saving votes for many seconds while its name servers are silent.

`submit --keys` gets 1,000 lines a second for a mesh of 25 that it cannot reach. Abandoned
lookups take all 512 threads that the store also needs. The figure is the longest wait for a
`saved` line, and over 3 s counts. With --control the validators are as silent, but are given by
address. It uses a network of its own.
"""

import json
import os
import socket
import subprocess
import sys
import threading
import time

if not os.environ.get("OWN_NETWORK"):
    os.environ["OWN_NETWORK"] = "1"
    os.execvp(
        "unshare", ["unshare", "-nm" if os.getuid() == 0 else "-rnm", sys.executable, *sys.argv]
    )

from rigs.small_mesh import CONTROL, PORT, TIDEMARK, CannotJudge, Mesh, judge, sha

RATE, KEYS, SECONDS = 1000, 4100, 70


def main():
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with Mesh(n=25, epoch_ms=12000) as mesh:
        (mesh.top / "resolv.conf").write_text(
            "nameserver 127.0.0.1\nnameserver 127.0.0.2\nsearch office.test\n"
        )
        subprocess.run(
            ["mount", "--bind", mesh.top / "resolv.conf", "/etc/resolv.conf"], check=True
        )
        name_server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        name_server.bind(("0.0.0.0", 53))
        silent = [
            socket.create_server(("127.0.0.1", PORT + 2 * i + 2), backlog=0) for i in range(25)
        ]

        genesis, urls = (
            json.loads((mesh.dir / it).read_text()) for it in ("genesis.json", "mesh.json")
        )
        keys = mesh.run("keygen", "keys", "--count", KEYS, "--json", check=True, timeout=150).stdout
        genesis["submitters"] = [json.loads(it)["hex"] for it in keys.splitlines()]
        if not CONTROL:
            urls["validators"] = [
                it.replace("127.0.0.1", f"v{i}.mesh.test")
                for i, it in enumerate(urls["validators"])
            ]
        (mesh.dir / "genesis.json").write_text(json.dumps(genesis))
        (mesh.dir / "mesh.json").write_text(json.dumps(urls))

        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 1 << 16}
        fleet, given, waits = (
            mesh.spawn("fleet", [TIDEMARK, "submit", "--keys", "keys", "--json"], **pipes),
            [],
            [],
        )
        saved = [0]

        def read():
            for line in fleet.stdout:
                if line.startswith(b'{"saved"') and line.endswith(b"\n"):
                    waits.append(time.time() - given[saved[0]])
                    saved[0] = json.loads(line)["saved"]

        threading.Thread(target=read, daemon=True).start()
        time.sleep(3)
        began, threads = time.time(), 0
        while time.time() - began < SECONDS:
            for n in range(len(given), int((time.time() - began) * RATE)):
                given.append(time.time())
                fleet.stdin.write(f"{time.time()} {n // 3 % KEYS} {n % 3} {sha(1)}\n".encode())
            fleet.stdin.flush()
            threads = max(threads, len(os.listdir(f"/proc/{fleet.pid}/task")))
            time.sleep(0.005)
        if not waits or not silent:
            raise CannotJudge("nothing was saved")
        longest = max(waits + [time.time() - it for it in given[saved[0] :][:1]])
        if longest > 3 and threads < 300:
            raise CannotJudge(
                f"saving took {longest:.1f} s with few threads, so the disk may be slow"
            )
        return (
            longest > 3,
            f"the longest wait for `saved` was {longest:.1f} s, with up to {threads} threads",
        )


judge(main)
