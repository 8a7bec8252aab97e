"""A small mesh with TLS, and a few lone clients that act as members of a large crowd, since 50,000 keys are registered.

They ask for no outcomes, which would show them how few they are.
"""

import asyncio
import contextlib
import json
import ssl
import tempfile
import threading
import time
from pathlib import Path

from . import small_mesh
from .small_mesh import PORT, TIDEMARK, get, until

EPOCH_MS, KEYS = 12_000, 50_000
SETTINGS, PING, ACK = 4, 6, 1


class Mesh(small_mesh.Mesh):
    """Each of the `votes` is (at_ms, submitter, project, epoch, variant, validator), as in a trace."""

    def __init__(self, n, votes):
        self.n, self.port, self.epoch_s, self.processes = n, PORT, EPOCH_MS / 1000, {}
        self.top = Path(tempfile.mkdtemp(prefix="tidemark-"))
        self.dir, self.trace = self.top / "net", self.top / "trace"
        self.trace.mkdir()
        epochs = max(it[3] for it in votes) + 1
        size = dict(validators=n, submitters=KEYS, projects=100, epochs=epochs, epoch_ms=EPOCH_MS)
        (self.trace / "workload.json").write_text(json.dumps({"name": "crowd", **size}))
        rows = "".join(",".join(map(str, it)) + ",0\n" for it in sorted(votes))
        header = "at_ms,submitter,project,epoch,variant,validator,forged\n"
        (self.trace / "trace.csv").write_text(header + rows)
        host = "127.0.0.1"
        places = ["--hosts", ",".join([host] * n), "--anchor", host, "--listen", host]
        layout = ["layout", self.dir, *places, "--port", PORT, "--tls", "--trace", self.trace]
        self.run(*layout, cwd=self.top, check=True)
        self.start_s = json.loads((self.dir / "genesis.json").read_text())["start_ms"] / 1000

    def tls_port(self, i):
        return self.port + 2 * i + 1

    def load(self, ports=None, env=None, notice_s=5):
        """Starts the clients. They call validator i at `ports[i]`, if that is given."""
        directory = json.loads((self.dir / "mesh.json").read_text())
        if ports:
            directory["validators"] = [f"https://127.0.0.1:{it}" for it in ports]
        (self.dir / "clients.json").write_text(json.dumps(directory))
        self.first = int((time.time() + notice_s - self.start_s) / self.epoch_s) + 1
        flags = ["--mesh", "clients.json", "--trace", self.trace, "--first-epoch", self.first]
        trust = {"SSL_CERT_FILE": str(self.dir / "authority.pem")}
        self.spawn("load", [TIDEMARK, "load", *flags], {**trust, **(env or {})})

    def signal_at(self, second, number, validators):
        """`second` is counted from the start of the trace."""
        time.sleep(max(0, self.start_s + self.first * self.epoch_s + second - time.time()))
        for i in validators:
            self.processes[f"v{i}"].send_signal(number)

    def result(self, epoch):
        """How many votes this epoch of the trace counts, and how many of its projects have no hash."""
        url = f"{self.api(0)}/v1/batches/{self.first + epoch}"
        header = until(lambda: json.loads(get(url)), 90, f"epoch {epoch}")["batch"]["header"]
        totals = header["totals"]
        return header["entries"]["count"] - totals["late"], totals["no_consensus"]


def _serve(port, converse, tls=None):
    async def guarded(reader, writer):
        with contextlib.suppress(OSError, EOFError), contextlib.closing(writer):
            await converse(reader, writer)

    loop = asyncio.new_event_loop()
    loop.run_until_complete(asyncio.start_server(guarded, "127.0.0.1", port, ssl=tls))
    threading.Thread(target=loop.run_forever, daemon=True).start()
    return port


def far_link(port, to, round_trip_s):
    """Forwards TCP with this delay, and one more round trip for TCP's own handshake."""

    async def pump(reader, writer, opens_at):
        queue = asyncio.Queue()

        async def take():
            with contextlib.suppress(OSError):
                while data := await reader.read(65536):
                    queue.put_nowait((max(time.time(), opens_at) + round_trip_s / 2, data))
            queue.put_nowait(None)

        async def give():
            while piece := await queue.get():
                await asyncio.sleep(piece[0] - time.time())
                writer.write(piece[1])
            writer.close()

        await asyncio.gather(take(), give())

    async def converse(reader, writer):
        far_reader, far_writer = await asyncio.open_connection("127.0.0.1", to)
        opens_at = time.time() + round_trip_s
        await asyncio.gather(pump(reader, far_writer, opens_at), pump(far_reader, writer, 0))

    return _serve(port, converse)


def proxy(port, mesh, i):
    """Ends TLS in front of validator i, and answers HTTP/2's pings itself, as reverse proxies do."""

    def frame(kind, flags, payload=b""):
        return len(payload).to_bytes(3) + bytes([kind, flags, 0, 0, 0, 0]) + payload

    async def pump(reader, back, onward):
        with contextlib.suppress(OSError, EOFError), contextlib.closing(onward):
            while head := await reader.readexactly(9):
                payload = await reader.readexactly(int.from_bytes(head[:3]))
                if head[3] not in (SETTINGS, PING):
                    onward.write(head + payload)
                elif not head[4] & ACK:
                    back.write(frame(head[3], ACK, payload if head[3] == PING else b""))

    async def converse(reader, writer):
        far_reader, far_writer = await asyncio.open_connection("127.0.0.1", mesh.tls_port(i) + 1)
        writer.write(frame(SETTINGS, 0))
        far_writer.write(await reader.readexactly(24) + frame(SETTINGS, 0))
        await asyncio.gather(pump(reader, writer, far_writer), pump(far_reader, far_writer, writer))

    tls, home = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), mesh.dir / f"validator-{i}"
    tls.load_cert_chain(home / "tls.pem", home / "tls.key")
    tls.set_alpn_protocols(["h2"])
    return _serve(port, converse, tls)
