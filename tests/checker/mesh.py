"""A mesh of real processes on this machine, and the things that can be done to it."""

import asyncio
import json
import os
import random
import re
import shutil
import signal
import socket
import struct
import subprocess
import sys
import time
from collections.abc import AsyncIterator, Iterable
from contextlib import ExitStack, asynccontextmanager, suppress
from itertools import permutations
from pathlib import Path

from nacl.signing import SigningKey
from xxhash import xxh3_64_intdigest

from encoding import Json
from proofs import Genesis
from record import ANCHOR, Phase, Record, name

CORES = len(os.sched_getaffinity(0))
QUARRY_SUBMITTERS = 40_000
OWN_SUBMITTERS = 64
FRAME_HEADER = struct.Struct("<IQ")  # a write-ahead log frame's length and checksum
TETHER = ("setpriv", "--pdeathsig", "KILL")  # so that nothing outlives us, however we end

Process = subprocess.Popen[str]


def free_ports(count: int) -> int:
    """The first of a run, below those that the kernel hands out, so that restarts find them free."""
    while True:
        first = random.randrange(10_000, 30_000)
        with suppress(OSError), ExitStack() as held:
            for port in range(first, first + count):
                held.enter_context(socket.create_server(("127.0.0.1", port)))
                held.enter_context(socket.socket(type=socket.SOCK_DGRAM)).bind(("127.0.0.1", port))
            return first


def ask(relay: Process, order: Json) -> Json:
    assert relay.stdin and relay.stdout
    print(json.dumps(order), file=relay.stdin, flush=True)
    return json.loads(relay.stdout.readline())


def flip_bit(path: Path, place: int) -> None:
    with path.open("r+b") as file:
        byte = os.pread(file.fileno(), 1, place)[0]
        os.pwrite(file.fileno(), bytes([byte ^ 1]), place)


class Mesh:
    def __init__(
        self,
        program: Path,
        folder: Path,
        size: int,
        epoch_ms: int,
        load: float,
        overload: float,
        seed: int,
    ) -> None:
        self.prepare(program, folder, size, load, overload, seed)
        self.port = free_ports(2 * size + 5) + 4  # the observers listen below the anchor log
        self.found(epoch_ms)
        self.relays = [self.relay(self.validators[i::CORES]) for i in range(min(size, CORES))]
        for validator in self.validators:
            self.run("init", "--config", self.config(validator))

    def prepare(
        self, program: Path, folder: Path, size: int, load: float, overload: float, seed: int
    ) -> None:
        """Notes the terms of the run, and that nothing is running or harmed yet."""
        self.program, self.folder, self.seed = program, folder, seed
        self.load, self.overload = load, overload
        self.validators = list(range(size))
        self.servers = [ANCHOR, *self.validators]
        self.running: dict[str, Process] = {}
        self.frozen: set[int] = set()
        self.cuts: list[list[int]] = []
        self.slow: list[int] = []
        self.delay = 0.0
        self.rotten: set[int] = set()
        self.forgetful: set[int] = set()
        self.liars: set[int] = set()
        self.lost_disks: list[int] = []

    def found(self, epoch_ms: int) -> None:
        """Lays out a network, and registers our own keys between the load's and the liars'."""
        hosts = ",".join("127.0.0.1" for _ in self.validators)
        load = max(self.load, self.overload)
        scale = load + 2 * OWN_SUBMITTERS / QUARRY_SUBMITTERS
        self.run(
            *("layout", self.folder, "--hosts", hosts, "--anchor", "127.0.0.1"),
            *("--port", self.port, "--scale", scale, "--epoch-ms", epoch_ms, "--seed", self.seed),
        )
        path = self.folder / "genesis.json"
        charter = json.loads(path.read_text())
        first = round(load * QUARRY_SUBMITTERS) + 1
        self.keys = {first + i: SigningKey.generate() for i in range(OWN_SUBMITTERS)}
        self.rekeyed = first - 1  # it votes in no ballot, and has its key replaced
        self.old_key, self.new_key = SigningKey.generate(), SigningKey.generate()
        own = self.keys | {self.rekeyed: self.old_key}
        for submitter, key in own.items():
            charter["submitters"][submitter] = bytes(key.verify_key).hex()
            charter["assignments"][submitter] = []  # our own projects are open
        self.projects = range(charter["projects"], charter["projects"] + max(8, epoch_ms // 300))
        charter["projects"] = self.projects.stop
        path.write_text(json.dumps(charter))
        self.genesis = Genesis(charter)
        self.record = Record(charter, list(own))
        for server in self.servers:
            config = self.config(server)
            # Given each other's URLs, validators would fetch batches past the relay's cuts.
            settings = re.sub(r"(?m)^directory = .*\n", "", config.read_text())
            config.write_text(settings.replace("0.0.0.0", "127.0.0.1"))

    def relay(self, callers: list[int]) -> Process:
        """Starts a relay, and has `callers` reach their peers through it."""
        relay = self.spawn(
            f"relay-{callers[0]}", sys.executable, Path(__file__).parent / "relay.py"
        )
        pairs = [pair for pair in permutations(self.validators, 2) if pair[0] in callers]
        links = [(caller, callee, self.port + 2 * callee + 1) for caller, callee in pairs]
        for (caller, _, direct), relayed in zip(links, ask(relay, links), strict=True):
            config = self.config(caller)
            config.write_text(config.read_text().replace(f':{direct}"', f':{relayed}"'))
        return relay

    def url(self, server: int) -> str:
        return f"http://127.0.0.1:{self.port + 2 * server + 2}"

    def config(self, server: int) -> Path:
        return (
            self.folder / name(server) / ("anchor.toml" if server == ANCHOR else "validator.toml")
        )

    def disk(self, server: int) -> Path:
        return self.folder / name(server) / "data"

    def run(self, *arguments: object) -> None:
        subprocess.run([self.program, *map(str, arguments)], check=True, stdout=subprocess.DEVNULL)

    async def command(self, *arguments: object) -> None:
        """Runs an operator's command to its end, while the clients go on."""
        await asyncio.to_thread(self.run, *arguments, "--mesh", self.folder / "mesh.json")

    def spawn(self, label: str, *command: object) -> Process:
        with (self.folder / f"{label}.log").open("a") as log:
            self.running[label] = subprocess.Popen(
                [*TETHER, *map(str, command)],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE if label.startswith("relay") else log,
                stderr=log,
                text=True,
            )
        return self.running[label]

    def end(self, labels: Iterable[str]) -> None:
        doomed = {label: self.running.pop(label) for label in list(labels)}
        for label, process in doomed.items():
            if process.poll() is not None:
                self.record.exits.append(f"{label} ended with status {process.returncode}")
            process.kill()
        for process in doomed.values():
            process.wait()

    def start_load(self, label: str, scale: float, *options: object, epochs: int = 100_000) -> None:
        self.spawn(
            *(label, self.program, "load", "--singles", "--mesh", self.folder / "mesh.json"),
            *("--workload", "quarry", "--scale", scale, "--seed", self.seed),
            *("--epochs", epochs, "--out", self.folder / label, *options),
        )

    def start_observer(self, server: int, *options: object) -> None:
        self.spawn(
            *(name(server), self.program, "observer", "--mesh", self.folder / "mesh.json"),
            *("--data-dir", self.disk(server)),
            *("--api-listen", self.url(server).removeprefix("http://"), *options),
        )

    def proc_files(self, file: str) -> list[str]:
        """What the kernel says of each honest validator that is running."""
        labels = [name(v) for v in self.validators if v not in self.liars]
        running = [self.running[label] for label in labels if label in self.running]
        pids = [process.pid for process in running if process.poll() is None]
        return [Path(f"/proc/{pid}/{file}").read_text() for pid in pids]

    def processor_s(self) -> float:
        ticks = (int(field) for stat in self.proc_files("stat") for field in stat.split()[13:15])
        return sum(ticks) / os.sysconf("SC_CLK_TCK")

    def peak_mb(self) -> int:
        statuses = "".join(self.proc_files("status"))
        return max(map(int, re.findall(r"VmHWM:\s*(\d+)", statuses)), default=0) // 1024

    @asynccontextmanager
    async def change(self, what: str) -> AsyncIterator[None]:
        """Everything below is done inside one of these, which writes it into the record."""
        begun, before, self.lost_disks = time.time(), dict(self.running), []
        yield
        up = [server for server in self.servers if name(server) in self.running]
        self.record.phases.append(
            Phase(
                what,
                begun,
                done=time.time(),
                silent=[server for server in self.servers if server not in set(up) - self.frozen],
                cuts=self.cuts,
                forgetful=sorted(self.forgetful),
                liars=sorted(self.liars),
                started=[s for s in up if self.running[name(s)] is not before.get(name(s))],
                lost_disks=self.lost_disks,
                slow=self.slow,
                delay=self.delay,
                rotten=sorted(self.rotten),
                overloaded=any(label.startswith("overload") for label in self.running),
                peak_mb=self.peak_mb(),
                processor_s=self.processor_s(),
            )
        )
        epoch, load = self.genesis.epoch_at(begun), os.getloadavg()[0]
        print(f"{begun:.3f}  epoch {epoch:3}  load average {load:5.1f}  {what}", flush=True)

    async def start(self, servers: list[int], plan: str = "mix") -> None:
        for server in servers:
            if server in self.liars:
                accomplices = ",".join(map(str, sorted(self.liars)))
                liar = self.program.with_name("tidemark-liar")
                command = [liar, "--seed", self.seed, "--accomplices", accomplices, "--plan", plan]
            else:
                command = [self.program, "anchor" if server == ANCHOR else "validator"]
            self.spawn(name(server), *command, "--config", self.config(server))
            await asyncio.sleep(0)  # starting many takes time, and the clients' clocks are running

    def kill(self, servers: list[int]) -> None:
        self.end(map(name, servers))

    def freeze(self, servers: list[int]) -> None:
        self.frozen |= set(servers)
        for server in servers:
            process = self.running[name(server)]
            process.send_signal(signal.SIGSTOP)
            if process.returncode is None:
                os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def thaw(self) -> None:
        while self.frozen:
            self.running[name(self.frozen.pop())].send_signal(signal.SIGCONT)

    def pin(self, labels: Iterable[str], cores: list[int]) -> None:
        for label in labels:
            for thread in Path(f"/proc/{self.running[label].pid}/task").glob("*"):
                with suppress(ProcessLookupError):
                    os.sched_setaffinity(int(thread.name), cores)

    async def cut(self, cuts: list[list[int]], reset: bool = False) -> None:
        self.cuts = cuts
        await self.tell_relays(reset)

    async def slow_down(self, senders: list[int], delay: float) -> None:
        self.slow, self.delay = senders, delay
        await self.tell_relays(reset=False)

    async def tell_relays(self, reset: bool) -> None:
        order = {"cuts": self.cuts, "reset": reset, "slow": self.slow, "delay": self.delay}
        await asyncio.gather(*(asyncio.to_thread(ask, relay, order) for relay in self.relays))

    async def back_up(self, server: int) -> Path:
        backup = self.disk(server).with_name("backup")
        await asyncio.to_thread(shutil.copytree, self.disk(server), backup)
        return backup

    async def replace_disk(self, server: int, backup: Path | None = None) -> None:
        await asyncio.to_thread(shutil.rmtree, self.disk(server))
        backup.rename(self.disk(server)) if backup else self.disk(server).mkdir()
        self.lose_disk(server)

    def wal(self, server: int) -> dict[int, tuple[Path, range]]:
        """Each live frame of the write-ahead log, by its place: its file, and its bytes there.

        The log writes over its old files, so only a frame's checksum tells it from dead bytes.
        """
        frames = {}
        for path in sorted(self.disk(server).glob("journal/*.segment")):
            with suppress(FileNotFoundError):  # a running validator may have just pruned it
                content, start, at = path.read_bytes(), int(path.stem), 0
                while at + FRAME_HEADER.size <= len(content):
                    length, checksum = FRAME_HEADER.unpack_from(content, at)
                    payload = at + FRAME_HEADER.size
                    if (
                        xxh3_64_intdigest(content[payload : payload + length], start + at)
                        != checksum
                    ):
                        break
                    frames[start + at], at = (path, range(at, payload + length)), payload + length
        return frames

    def wal_end(self, server: int) -> int:
        return max(place + len(span) for place, (_, span) in self.wal(server).items())

    def damage_wal(self, server: int, draw: random.Random, places: range) -> None:
        """Flips a bit anywhere in the live frames at these places."""
        frames = [frame for place, frame in self.wal(server).items() if place in places]
        assert frames, f"the write-ahead log of {name(server)} has no live frame in {places}"
        [(path, span)] = draw.choices(frames, weights=[len(span) for _, span in frames])
        flip_bit(path, draw.choice(span))
        self.lose_disk(server)

    def damage_every_file(self, server: int, draw: random.Random) -> None:
        """Flips a bit somewhere in the middle of each file that is big enough to hold data."""
        for path in sorted(self.disk(server).rglob("*")):
            if path.is_file() and (size := path.stat().st_size) > 4096:
                flip_bit(path, int(size * draw.uniform(0.25, 0.75)))

    def rot(self, server: int, depth: float) -> None:
        """Flips a bit that far through the archive of a running validator."""
        archive = self.disk(server) / "batches.records"
        flip_bit(archive, int(archive.stat().st_size * depth))
        self.rotten.add(server)

    def lose_disk(self, server: int) -> None:
        self.forgetful.add(server)
        self.lost_disks.append(server)
