"""The scenario of `--growth`: 4 validators become 25, and then every one is replaced, amid faults."""

import asyncio
import json
import random
import time
from collections.abc import Awaitable, Iterable, Iterator

import bad_amendments
from clients import Clients
from encoding import Json
from eras import RIGHTS
from observers import is_whole
from operators import FOUNDERS, Operators, members
from proofs import Claim
from readers import Readers
from record import ANCHOR
from scenes import RECOVERY, Scenes

OPERATORS = 59  # who ever run a validator
LOAD_EPOCHS = 75  # the scenes take about 55, and a check fails if an era had no load
PROBES_AN_EPOCH = 2  # by each submitter, which is within any allowance
ASKED = 3  # validators to which each bad amendment is posted


def tolerated(committee: list[int]) -> int:
    return (len(committee) - 1) // 3


class Followers(Clients):
    """Clients that look up the committee again each time that they fail over."""

    async def insist(
        self, order: Iterable[int], submissions: list[Json], draw: random.Random
    ) -> None:
        def turns() -> Iterator[int]:
            while True:
                committee = self.mesh.validators
                for validator in draw.sample(committee, len(committee)):
                    if self.mesh.validators is committee:
                        yield validator

        await super().insist(turns(), submissions, draw)


class Growth(Scenes):
    mesh: Operators

    def __init__(self, readers: Readers) -> None:
        super().__init__(readers)
        readers.due.clear()
        self.streams: dict[int, asyncio.Task[None]] = {}
        self.committee = FOUNDERS
        self.unused = iter(range(len(FOUNDERS), OPERATORS))
        self.applied: list[Json] = []  # the committee's amendments
        self.first_epochs = [0]  # of each era

    async def begin(self) -> None:
        async with self.mesh.change("start the founders"):
            await self.mesh.start([ANCHOR, *FOUNDERS])
        self.watch([ANCHOR, *FOUNDERS])
        self.readers.meanwhile(self.follow_handovers())

    async def grow_and_replace(self) -> None:
        probing = self.readers.meanwhile(self.probe())
        await self.rest(3)
        await self.grow_past_a_sleeper()
        await self.grow_through_an_outage()
        await self.replace_the_dead()
        await self.replace_everyone()
        await self.go_on_without_the_founders()
        probing.cancel()

    async def grow_past_a_sleeper(self) -> None:
        """To 10. A founder dies after the ceremony, and is down until its era is over."""
        first, *_ = self.mesh.probes
        orders = [f"name {self.mesh.restricted} guarded", "project guarded restricted"]
        await asyncio.to_thread(self.mesh.order, [*orders, f"assign {first} guarded"])
        sleeper = self.among(FOUNDERS[1:], 1)
        await self.hand_over(self.committee + await self.recruit(6), dying=sleeper)
        await self.await_new_era()
        await asyncio.to_thread(self.mesh.each, sleeper, "amend", "share", "--ceremony", "next-1")
        await self.restart(sleeper)
        # The sleeper must now vote, for there is no quorum without it.
        others = [v for v in self.committee if v not in sleeper]
        await self.crash(self.among(others, tolerated(self.committee)))

    async def grow_through_an_outage(self) -> None:
        """To 25. Both committees lose their quorums where their eras meet."""
        old, newcomers = self.committee, await self.recruit(15)
        await self.hand_over(old + newcomers)
        victims = self.among(old, tolerated(old) + 1)
        victims += self.among(newcomers, tolerated(self.committee) + 1 - len(victims))
        await self.crash(victims)
        await self.await_new_era()

    async def replace_the_dead(self) -> None:
        """A bare quorum replaces the other f, two founders among them."""
        dead = self.among(FOUNDERS, 2)
        dead += self.among(self.committee[len(FOUNDERS) :], tolerated(self.committee) - len(dead))
        await self.dismiss(dead)
        alive = [v for v in self.committee if v not in dead]
        await self.hand_over(alive + await self.recruit(len(dead)))
        await self.await_new_era()
        await self.rest()

    async def replace_everyone(self) -> None:
        """All 25 at once, while the registry changes too, and f of each committee are killed."""
        old, new = self.committee, await self.recruit(25)
        first, second, third, _ = self.mesh.probes
        orders = [f"assign {first} {self.mesh.projects[0]}", f"assign {second} guarded"]
        orders += [f"revoke {third}", f"retire {self.mesh.retired}"]
        await self.hand_over(new, orders=orders)
        victims = self.among(new, tolerated(new))
        await self.kill(self.among(old, tolerated(old)) + victims)
        await self.await_new_era()
        await self.dismiss(old)
        await self.restart(victims)

    async def go_on_without_the_founders(self) -> None:
        """No validator in `mesh.json` is left, and all must find the committee all the same."""
        await self.crash([ANCHOR, *self.committee])
        await self.wipe(self.among(self.committee, tolerated(self.committee)))
        leaver = self.among(self.committee, 1)
        await self.hand_over([v for v in self.committee if v not in leaver] + await self.recruit(1))
        await self.await_new_era()
        await self.dismiss(leaver)
        await self.post(await bad_amendments.of_the_registry(self.mesh, self.readers))
        await self.rest()

    def among(self, servers: list[int], count: int) -> list[int]:
        return sorted(self.draw.sample(servers, count))

    def watch(self, servers: list[int]) -> None:
        for server in servers:
            self.readers.due[server] = 0
            self.streams[server] = self.readers.meanwhile(self.readers.follow(server))

    async def kill(self, victims: list[int]) -> None:
        async with self.mesh.change(f"kill {victims}"):
            self.mesh.kill(victims)

    async def restart(self, victims: list[int]) -> None:
        async with self.mesh.change(f"restart {victims}"):
            await self.mesh.start(victims)
        await self.rest()

    async def dismiss(self, leavers: list[int]) -> None:
        silent = self.mesh.record.phases[-1].silent
        async with self.mesh.change(f"stop {leavers} for good"):
            self.mesh.kill([leaver for leaver in leavers if leaver not in silent])
        for leaver in leavers:
            self.streams.pop(leaver).cancel()
            del self.readers.due[leaver]

    async def recruit(self, count: int) -> list[int]:
        """Starts newcomers. Until they have the whole history, they are judged as new disks are."""
        newcomers = [next(self.unused) for _ in range(count)]
        await self.mesh.welcome(newcomers, [v for v in self.committee if v in self.streams])
        async with self.mesh.change(f"start the newcomers {newcomers}"):
            await self.mesh.start(newcomers)
            for newcomer in newcomers:
                self.mesh.lose_disk(newcomer)
        self.watch(newcomers)
        await self.await_history(newcomers)
        return newcomers

    async def await_history(self, newcomers: list[int]) -> None:
        epochs, give_up = self.readers.due[ANCHOR], time.time() + RECOVERY * self.genesis.length
        whole: set[int] = set()
        while (waiting := set(newcomers) - whole) and time.time() < give_up:
            await asyncio.sleep(0.5)
            for newcomer in waiting:
                status = await self.readers.get("status", newcomer)
                if status.status == 200 and is_whole(status, epochs):
                    whole.add(newcomer)
        async with self.mesh.change(f"these have the whole history: {sorted(whole)}"):
            self.mesh.forgetful -= whole

    async def hand_over(
        self, new: list[int], dying: list[int] | None = None, orders: list[str] | None = None
    ) -> None:
        """Steps 2 to 5 of the guide. It returns while the old era's last epochs are still open."""
        mesh, old, ceremony = self.mesh, self.committee, f"next-{len(self.applied) + 1}"
        newcomers = [v for v in new if v not in old]
        draft = await asyncio.to_thread(mesh.draft, new, newcomers, ceremony)
        if dying:
            await self.kill(dying)
        signers = sorted({*old, *new} - {*mesh.record.phases[-1].silent})
        await asyncio.to_thread(mesh.sign, draft, signers, new, ceremony)
        amendment = json.loads(draft.read_text())["amendment"]
        await self.post(bad_amendments.of_the_committee(mesh, amendment, old, new, self.applied))
        async with mesh.change(f"hand over from {len(old)} to {len(new)}, {len(newcomers)} new"):
            if orders:
                self.readers.meanwhile(self.in_time(asyncio.to_thread(mesh.order, orders)))
        benching = not {*new} <= {*signers}
        self.applied.append(await self.in_time(asyncio.to_thread(mesh.submit, signers, benching)))
        self.committee = new

    async def in_time(self, command: Awaitable[Json]) -> Json:
        """Ends the run if a command fails, or if its amendment is not applied."""
        return await asyncio.wait_for(command, RECOVERY * self.genesis.length)

    async def await_new_era(self) -> None:
        """Step 6: waits until the first epoch of the newest era is anchored."""
        async with asyncio.timeout(RECOVERY * self.genesis.length):
            while len(self.first_epochs) <= len(self.applied):
                await asyncio.sleep(0.05)
            while self.readers.due[ANCHOR] <= self.first_epochs[-1]:
                await asyncio.sleep(0.05)

    async def follow_handovers(self) -> None:
        """Points the clients at the committee of the epoch in progress, by the anchor log's stream."""
        committees, read = [FOUNDERS], 0
        while True:
            await asyncio.sleep(0.02)
            fresh, read = self.readers.exchanges[read:], len(self.readers.exchanges)
            for line in (e for e in fresh if e.route == "stream" and e.server == ANCHOR):
                header = line.body["batch"]["header"]
                if header["handover"]:
                    self.first_epochs.append(header["schedule"]["open"][-2]["epoch"] + 1)
                    committees.append(members(header["handover"]))
            now = self.genesis.epoch_at(time.time())
            self.mesh.validators = committees[sum(e <= now for e in self.first_epochs[1:])]

    async def post(self, cases: Iterable[bad_amendments.Case]) -> None:
        """Asks only validators that are up, so that each must answer."""
        up = [v for v in self.committee if v not in self.mesh.record.phases[-1].silent]
        for case in cases:
            body, subject = json.dumps(case.signed).encode(), case.subject()
            for validator in self.among(up, ASKED):
                await self.readers.exchange("amendment", validator, subject, "/v1/amendments", body)

    async def probe(self) -> None:
        """Has each submitter of `RIGHTS` send new claims all the time, whether or not it may."""
        mesh, clients = self.mesh, Clients(self.readers)
        draw = random.Random(f"probes {mesh.seed}")
        projects = [mesh.restricted, mesh.restricted, mesh.projects[0], mesh.retired]
        while True:
            now = self.genesis.epoch_at(time.time())
            for manner, submitter, project in zip(RIGHTS, mesh.probes, projects, strict=True):
                # A claim on a ballot's project is sent late, so that it sways no vote.
                epoch = now - (project in mesh.projects or draw.random() < 0.5)
                claim = Claim(project, max(0, epoch), submitter, draw.randbytes(32).hex())
                sent = [clients.sign(claim, key=mesh.probes[submitter])]
                validator = draw.choice(mesh.validators)
                self.readers.meanwhile(clients.send(validator, sent, manner, draw))
            await asyncio.sleep(self.genesis.length / PROBES_AN_EPOCH)
