"""A mesh whose validators speak TLS, voters that make a call for each vote, and a stranger that keeps calling."""

import contextlib
import http.client
import json
import multiprocessing
import resource
import select
import socket
import ssl
import struct
import time
from pathlib import Path

from . import certificates
from .drill import Mesh, need

STRANGER, VOTER = "127.0.0.2", "127.0.0.3"


def hello() -> bytes:
    """An ordinary first message of TLS, from a client that prefers P-384."""
    context, out = ssl.create_default_context(), ssl.MemoryBIO()
    context.set_ecdh_curve("secp384r1")
    with contextlib.suppress(ssl.SSLWantReadError):
        context.wrap_bio(ssl.MemoryBIO(), out, server_hostname="localhost").do_handshake()
    return out.read()


def keep_calling(port: int, at_once: int, seconds: float, patience_s: float) -> None:
    """Keeps so many calls going. Each ends at the server's first answer, or when its patience does."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    words, poll, end = hello(), select.epoll(), time.time() + seconds
    calls: dict[int, tuple[socket.socket, float]] = {}
    made = answered = 0
    while (now := time.time()) < end:
        for _ in range(min(64, at_once - len(calls))):
            call = socket.socket(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
            call.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            call.bind((STRANGER, 0))
            call.connect_ex(("127.0.0.1", port))
            calls[call.fileno()], made = (call, now), made + 1
            poll.register(call, select.EPOLLOUT)
        for number, event in poll.poll(0 if len(calls) < at_once else 0.005):
            if event == select.EPOLLOUT:
                with contextlib.suppress(OSError):
                    calls[number][0].send(words)
                poll.modify(number, select.EPOLLIN)
                calls[number] = calls[number][0], end
            else:
                calls.pop(number)[0].close()
                answered += 1
        for number in [it for it, (_, since) in calls.items() if now > since + patience_s]:
            calls.pop(number)[0].close()
    print(f"the stranger made {made / seconds:.0f} calls a second,", end=" ")
    print(f"and {answered / seconds:.0f} were answered", flush=True)


class WithTls(Mesh):
    def tls_port(self, i: int) -> int:
        return self.port + 50 + i

    def up_with_tls(self) -> None:
        read = certificates.make(Path(self.file("tls")))
        Path(self.file("chain.pem")).write_bytes(read("new.pem") + read("middle.pem"))
        self.tls = ssl.create_default_context(cafile=self.file("tls/root.pem"))
        for i in range(self.n):
            self.flags[i] = ["--tls-listen", f"127.0.0.1:{self.tls_port(i)}"]
            self.flags[i] += ["--tls-certificate", "../chain.pem", "--tls-key", "../tls/new.key"]
        self.up()

    def call_without_end(self, i: int, at_once: int, seconds: float, patience_s: float = 9) -> None:
        args = self.tls_port(i), at_once, seconds, patience_s
        multiprocessing.Process(target=keep_calling, args=args, daemon=True).start()

    def send(self, i: int, key: int, epoch: int, patience_s: float) -> float | None:
        """Votes for the first project on a new connection. Gives how long its receipt took."""
        project, submitter, tag = self.first_project, self.first + key, b"tidemark/v1/submission"
        signed = bytes([len(tag)]) + tag + self.genesis
        signed += struct.pack("<IQI", project, epoch, submitter) + bytes(32)
        claim = {"project": project, "epoch": epoch, "submitter": submitter, "hash": "00" * 32}
        vote = json.dumps({"claim": claim, "signature": self.keys[key].sign(signed).hex()})
        began, place = time.time(), ("127.0.0.1", self.tls_port(i))
        call = http.client.HTTPSConnection(
            *place, timeout=patience_s, source_address=(VOTER, 0), context=self.tls
        )
        with contextlib.suppress(OSError, http.client.HTTPException), contextlib.closing(call):
            call.request("POST", "/v1/submission?sole=true", vote)
            if call.getresponse().status == 200:
                return time.time() - began
        return None

    def result(self, epoch: int) -> dict:
        need(self.within(3, lambda: self.status("anchor").get("next", 0) > epoch), "no batch came")
        code, reply = self.get("anchor", f"/v1/batches/{epoch}/results/{self.first_project}")
        need(code == 200, f"the log gave no result: {reply}")
        return reply["result"] or {}

    def signs(self, i: int) -> list[str]:
        lines = self.get(i, "/metrics")[1].decode().splitlines()
        return [it for it in lines if it.startswith("tidemark_strained") and it[-2:] != " 0"]
