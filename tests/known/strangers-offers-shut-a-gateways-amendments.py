"""Shows callers with no key having a gateway refuse the redemptions of others.

150 loopback addresses each keep one empty `POST /v1/wanted` open at a gateway, while another address
asks for a redemption. With --control they all go to the validator itself.
"""

import http.client
import subprocess
import threading
import time

from rigs.fleets import CONTROL, PORT, Mesh, judge

VALIDATOR, GATEWAY = PORT + 2, PORT + 50


def post(source: str, path: str, body: str) -> int:
    """The reply's status, or 0 if none came."""
    port = VALIDATOR if CONTROL else GATEWAY
    link = http.client.HTTPConnection("127.0.0.1", port, timeout=40, source_address=(source, 0))
    try:
        link.request("POST", path, body, {"content-type": "application/json"})
        return link.getresponse().status
    except (OSError, http.client.HTTPException):
        time.sleep(0.5)
        return 0
    finally:
        link.close()


def offer(source: str, end: float) -> None:
    while time.time() < end:
        post(source, "/v1/wanted", "[]")


def redeem() -> int:
    return post("127.0.2.1", "/v1/redemptions", '{"receipts":[],"parcels":[]}')


def main() -> tuple[object, str]:
    with Mesh(epoch_s=3) as mesh:
        flags = "--validator", mesh.url(0), "--listen", f"127.0.0.1:{GATEWAY}", "--threads", 1
        mesh.spawn("gateway", *flags, stderr=subprocess.DEVNULL)
        mesh.entries(mesh.next_epoch())
        if redeem() != 200:
            raise RuntimeError("a redemption failed before the offers began")
        end = time.time() + 25
        for host in range(1, 151):
            threading.Thread(target=offer, args=(f"127.0.1.{host}", end), daemon=True).start()
        time.sleep(4)
        statuses = [redeem() for _ in range(3)]
        return statuses != [200] * 3, f"three redemptions got {statuses}"


judge(main)
