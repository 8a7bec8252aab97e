"""The faults. Each scene finds the mesh sound, and leaves it so; the seed picks victims and moments."""

import asyncio
import random
import time
from itertools import product

from clients import Clients
from readers import Readers
from record import ANCHOR

RESUME = (
    2.2  # epochs of peace after a fault: just over the promised bound, so that it can be judged
)
OUTAGE = 4  # seconds: long enough to see whether clients are refused within two
LONG_OUTAGE = 7  # epochs: past two windows of open ones, so that there are gaps
RECOVERY = 20  # epochs after which to stop waiting for a server to be whole


class Scenes:
    def __init__(self, readers: Readers) -> None:
        self.readers, self.mesh, self.genesis = readers, readers.mesh, readers.mesh.genesis
        self.draw = random.Random(self.mesh.seed)
        self.f = self.genesis.faults

    async def play(self, rounds: int) -> None:
        async with self.mesh.change("start"):
            await self.mesh.start(self.mesh.servers)
        await self.rest(3)
        scenes = [
            lambda: self.crash(self.some(self.f)),
            lambda: self.crash(self.some(self.f + 1)),
            lambda: self.freeze(self.some(self.f)),
            lambda: self.freeze(self.some(self.f + 1)),
            lambda: self.partition(self.some(self.f), reset=True),
            lambda: self.partition(self.some(self.f + 1), reset=True),
            lambda: self.partition(self.some(self.f + 1), epochs=LONG_OUTAGE),
            self.deafen,
            self.blackout,
            self.wipe_and_roll_back,
            self.damage,
            self.wipe_anchor,
        ]
        for _ in range(rounds):
            for scene in self.draw.sample(scenes, len(scenes)):
                await scene()

    def some(self, count: int) -> list[int]:
        honest = [v for v in self.mesh.validators if v not in self.mesh.liars]
        return sorted(self.draw.sample(honest, count))

    async def rest(self, epochs: float = RESUME) -> None:
        """Waits that long at least. Half the time it ends just after a cutoff, in mid-agreement."""
        end = time.time() + epochs * self.genesis.length
        cutoff = self.genesis.cutoff(self.genesis.epoch_at(end))
        aim, past = self.draw.random() < 0.5, self.draw.uniform(0, 0.05)
        await asyncio.sleep((cutoff + past if aim else end) - time.time())

    async def outage(self, epochs: float = 1.2) -> None:
        await asyncio.sleep(max(OUTAGE, epochs * self.genesis.length))

    async def crash(self, victims: list[int]) -> None:
        async with self.mesh.change(f"kill {victims}"):
            self.mesh.kill(victims)
        await self.outage()
        async with self.mesh.change(f"restart {victims}"):
            await self.mesh.start(victims)
        await self.rest()

    async def freeze(self, victims: list[int]) -> None:
        async with self.mesh.change(f"freeze {victims}"):
            self.mesh.freeze(victims)
        await self.outage()
        async with self.mesh.change("thaw"):
            self.mesh.thaw()
        await self.rest()

    async def partition(self, side: list[int], reset: bool = False, epochs: float = 1.2) -> None:
        pairs = product(self.mesh.validators, repeat=2)
        cuts = [[a, b] for a, b in pairs if (a in side) != (b in side)]
        await self.cut(
            f"cut off {side} {'by resets' if reset else 'in silence'}", cuts, reset, epochs
        )

    async def deafen(self) -> None:
        deaf = self.some(self.f)
        cuts = [[a, b] for a, b in product(self.mesh.validators, deaf) if a != b]
        await self.cut(f"let {deaf} send but not hear", cuts, reset=False, epochs=1.2)

    async def cut(self, what: str, cuts: list[list[int]], reset: bool, epochs: float) -> None:
        async with self.mesh.change(what):
            await self.mesh.cut(cuts, reset)
        await self.outage(epochs)
        async with self.mesh.change("heal"):
            await self.mesh.cut([])
        await self.rest()

    async def blackout(self) -> None:
        """The first to come back have nobody to learn from, so they show what their disks kept."""
        async with self.mesh.change("kill everything"):
            self.mesh.kill(self.mesh.servers)
        first = self.some(self.genesis.quorum - 1)
        for group in ([ANCHOR], first):
            async with self.mesh.change(f"restart {group if group == first else 'the anchor log'}"):
                await self.mesh.start(group)
            await asyncio.sleep(OUTAGE / 2)
            for server in group:
                await self.readers.get("batch", server, max(0, self.readers.due[server] - 1))
        async with self.mesh.change("restart the rest"):
            await self.mesh.start([v for v in self.mesh.validators if v not in first])
        await self.rest()

    async def wipe(self, victims: list[int]) -> None:
        async with self.mesh.change(f"wipe {victims}"):
            self.mesh.kill(victims)
            for victim in victims:
                await self.mesh.replace_disk(victim)
            await self.mesh.start(victims)
        await self.await_whole(victims)

    async def wipe_and_roll_back(self) -> None:
        victims = self.some(self.f)
        await self.wipe(victims)
        async with self.mesh.change(f"freeze {victims} and copy their disks"):
            self.mesh.freeze(victims)
            backups = {victim: await self.mesh.back_up(victim) for victim in victims}
            self.mesh.thaw()
        await self.rest(1)
        async with self.mesh.change(f"roll back {victims}"):
            self.mesh.kill(victims)
            for victim, backup in backups.items():
                await self.mesh.replace_disk(victim, backup)
            await self.mesh.start(victims)
        await self.await_whole(victims)

    async def damage(self) -> None:
        """Damages fresh bytes of the write-ahead log, and then older ones alone.

        That way neither kind of damage hides the other.
        """
        victims = self.some(self.f)
        draw = random.Random(f"damage {self.mesh.seed} {victims}")
        for age in ("fresh", "older"):
            starts = await self.wal_ends(victims)
            await asyncio.sleep(self.genesis.length)
            ends = await self.wal_ends(victims)
            await self.await_witnesses(victims)
            async with self.mesh.change(f"damage {age} bytes at {victims}"):
                self.mesh.kill(victims)
                for victim, start, end in zip(victims, starts, ends, strict=True):
                    places = range(start, end) if age == "fresh" else range(start)
                    await asyncio.to_thread(self.mesh.damage_wal, victim, draw, places)
                    if age == "fresh":
                        await asyncio.to_thread(self.mesh.damage_every_file, victim, self.draw)
                await self.mesh.start(victims)
            await self.await_whole(victims)

    async def wal_ends(self, servers: list[int]) -> list[int]:
        return await asyncio.to_thread(lambda: [self.mesh.wal_end(s) for s in servers])

    async def await_witnesses(self, victims: list[int]) -> None:
        """Waits until a quorum has written down how far each victim's journal has come by now.

        Damage to a write that no peer has heard of looks just like a write torn by the kill, so
        nobody is bound to notice it. A receipt for a new submission shows that a quorum has heard
        from the validator that took it, and synced since.
        """
        witnessed = asyncio.gather(*map(Clients(self.readers).get_new_receipt, victims))
        await asyncio.wait_for(witnessed, RECOVERY * self.genesis.length)

    async def wipe_anchor(self) -> None:
        async with self.mesh.change("kill the anchor log"):
            self.mesh.kill([ANCHOR])
        await self.outage()
        async with self.mesh.change("restart the anchor log on an empty disk"):
            await self.mesh.replace_disk(ANCHOR)
            await self.mesh.start([ANCHOR])
        await self.await_whole([ANCHOR])

    async def await_whole(self, servers: list[int]) -> None:
        epochs = max(self.readers.due.values())
        give_up = time.time() + RECOVERY * self.genesis.length

        async def whole(server: int) -> bool:
            while time.time() < give_up:
                await asyncio.sleep(0.2)
                status = (await self.readers.get("status", server)).body or {}
                ready = status.get("state") == "ready"
                caught_up = ready and status.get("next", 0) >= epochs
                if caught_up and await self.readers.history(server, epochs):
                    return True
            return False

        outcomes = await asyncio.gather(*map(whole, servers))
        recovered = [server for server, done in zip(servers, outcomes, strict=True) if done]
        async with self.mesh.change(f"whole again: {recovered}"):
            self.mesh.forgetful -= set(recovered)
        await self.rest(RESUME if ANCHOR in servers else 0.2)

    async def lie(self) -> None:
        """With f liars every honest validator is needed, so one more fault may stop the mesh."""
        liars = self.some(self.f)
        async with self.mesh.change(f"replace {liars} with liars"):
            self.mesh.kill(liars)
            self.mesh.liars = set(liars)
            await self.mesh.start(liars)
        await self.rest(4)
        await self.crash(self.some(self.f + 1))
        await self.partition(self.some(self.f))
        await self.make_sure_of_a_fork()

    async def make_sure_of_a_fork(self) -> None:
        """Liars draw their attacks, so they may not have forked, and then there is no bar to judge."""
        liars = sorted(self.mesh.liars)
        honest = [v for v in self.mesh.validators if v not in liars]
        replies = [await self.readers.get("evidence", validator) for validator in honest]
        if not any(reply.status == 200 and reply.body for reply in replies):
            async with self.mesh.change(f"have {liars} do nothing but fork"):
                self.mesh.kill(liars)
                await self.mesh.start(liars, plan="ForkLane")
            await self.rest(4)
