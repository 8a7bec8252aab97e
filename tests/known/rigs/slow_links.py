"""A drill's mesh whose validators reach each other through UDP proxies, with a delay that can be changed."""

import collections
import select
import socket
import threading
import time

from .drill import Mesh


class SlowMesh(Mesh):
    """It takes 50 ports. Every packet between validators is held for `delay` seconds."""

    def __init__(self, *args, **options):
        self.delay = 0.0
        super().__init__(*args, **options)
        threading.Thread(target=self.forward, daemon=True).start()

    def configure(self, i, peers):
        super().configure(i, peers)
        path = self.home(i, "validator.toml")
        head, tail = open(path).read().split("[peers]")
        for p in peers:
            tail = tail.replace(self.peer(p), f"127.0.0.1:{self.port + 30 + p}")
        open(path, "w").write(f"{head}[peers]{tail}")

    def forward(self):
        def bound(port):
            it = socket.socket(type=socket.SOCK_DGRAM)
            it.bind(("127.0.0.1", port))
            return it

        fronts = {bound(self.port + 30 + i): self.port + 2 * i + 1 for i in range(self.n)}
        backs, callers, held = {}, {}, collections.deque()
        while True:
            for it in select.select([*fronts, *callers], [], [], 0.005)[0]:
                packet, sender = it.recvfrom(65536)
                if it in fronts:
                    if (it, sender) not in backs:
                        backs[it, sender] = bound(0)
                        callers[backs[it, sender]] = (it, sender)
                    way = (backs[it, sender], ("127.0.0.1", fronts[it]))
                else:
                    way = callers[it]
                held.append((time.time() + self.delay, packet, *way))
            while held and held[0][0] <= time.time():
                _, packet, out, to = held.popleft()
                out.sendto(packet, to)

    def header(self, epoch="latest", server="anchor"):
        return self.get(server, f"/v1/batches/{epoch}")[1].get("batch", {}).get("header")

    def open_epochs(self):
        return [it["epoch"] for it in self.header()["schedule"]["open"]]

    def slow_down(self, delay, epochs=6):
        """Raises the delay by steps, as congestion does."""
        for step in range(1, epochs + 1):
            self.delay = delay * step / epochs
            self.wait(1)
