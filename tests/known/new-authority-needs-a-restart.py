"""Shows that SIGHUP does not have a validator read SSL_CERT_FILE again, so anchoring stops later.

A new private authority is added to every validator's file, all get SIGHUP, and the log then
gets its new certificate. All seems well until the log restarts. --control adds the authority
before the validators start.
"""

import json
import signal
import time

from rigs import certificates
from rigs.small_mesh import CONTROL, PORT, Mesh, get, judge, until


def main():
    with Mesh() as mesh:
        old, new = (certificates.make(mesh.top / it) for it in ("old", "new"))

        def install(read):
            (mesh.dir / "fullchain.pem").write_bytes(read("new.pem") + read("middle.pem"))
            (mesh.dir / "privkey.pem").write_bytes(read("new.key"))

        def anchored():
            return json.loads(get(f"http://127.0.0.1:{PORT}/v1/status"))["next"]

        trusted, both, address = (
            mesh.dir / "trusted.pem",
            old("root.pem") + new("root.pem"),
            f"127.0.0.1:{PORT + 10}",
        )
        flags = (
            "--tls-certificate",
            "fullchain.pem",
            "--tls-key",
            "privkey.pem",
            "--tls-listen",
            address,
        )
        trusted.write_bytes(both if CONTROL else old("root.pem"))
        install(old), mesh.init(), mesh.start_log(*flags)
        for i in range(4):
            mesh.start_validator(
                i, "--anchor", f"https://{address}", env={"SSL_CERT_FILE": str(trusted)}
            )
        mesh.ready()
        until(anchored, 30, "the first batch")

        trusted.write_bytes(both), install(new)
        for process in mesh.processes.values():
            process.send_signal(signal.SIGHUP)
        time.sleep(4)
        mesh.stop("anchor"), mesh.start_log(*flags)
        time.sleep(30)
        print(*[it for it in mesh.log("v0").splitlines() if "WARN" in it][-1:])
        waiting = mesh.status(0)["next"] - anchored()
        return waiting > 10, f"{waiting} batches are not anchored 30 s after the log's restart"


judge(main)
