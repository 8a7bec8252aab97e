"""Shows that SIGHUP replaces a good certificate by a broken chain, which OpenSSL refuses to load.

Two chains are tried: `cat cert.pem chain.pem` where cert.pem has no final line feed, and one
whose intermediate has lost a line. The anchor log says "reloaded the certificate", and no new
client can connect. Reading the joined file in full is as good a fix as refusing it. --control
uses whole chains.
"""

import signal
import time

from rigs import certificates
from rigs.small_mesh import CONTROL, PORT, CannotJudge, Mesh, judge, until


def main():
    with Mesh() as mesh:
        tls, port = mesh.top / "tls", PORT + 10
        read = certificates.make(tls)

        def install(chain, key):
            (tls / "fullchain.pem").write_bytes(chain)
            (tls / "privkey.pem").write_bytes(key)

        def serves():
            return certificates.served(port, tls / "root.pem")

        new, middle = read("new.pem"), read("middle.pem")
        good = read("old.pem") + middle, read("old.key")
        install(*good)
        flags = "--tls-certificate", tls / "fullchain.pem", "--tls-key", tls / "privkey.pem"
        log = mesh.start_log(*flags, "--tls-listen", f"127.0.0.1:{port}")
        until(lambda: serves() == "old", 30, "the log's first certificate")

        lines = middle.splitlines(keepends=True)
        chains = {
            "joined with no line feed": new.rstrip() + middle,
            "intermediate lacks a line": new + b"".join(lines[:3] + lines[4:]),
        }
        broken = 0
        for name, chain in chains.items():
            install(*good)
            log.send_signal(signal.SIGHUP)
            until(lambda: serves() == "old", 10, "the good certificate")
            time.sleep(0.5)
            install(new + middle if CONTROL else chain, read("new.key"))
            log.send_signal(signal.SIGHUP)
            time.sleep(5)
            if log.poll() is not None:
                raise CannotJudge("the log has stopped")
            now = serves()
            said = [it for it in mesh.log("anchor").splitlines() if "certificate" in it][-1:]
            print(f"{name}: the log says {said}; a client accepts: {now}")
            broken += now not in ("old", "new")
        return broken > 0, f"{broken} of {len(chains)} reloads left a server that no client accepts"


judge(main)
