"""Asks the servers things, in and out of faults, and writes down whatever they say."""

import asyncio
import json
import random
import time
from collections.abc import Coroutine
from contextlib import suppress

from aiohttp import ClientError, ClientSession, ClientTimeout

from encoding import Json, encode
from mesh import Mesh
from proofs import Claim
from record import ANCHOR, Exchange

PATIENCE = ClientTimeout(total=15)
HEARTBEAT = ClientTimeout(sock_read=15)
POLLS_A_SECOND = 40
OUTCOMES_AN_EPOCH = 6
MOST_CLAIMS = 64  # in one request for outcomes
ENTRIES_A_PAGE = 10_000
ROUTES = {
    "latest": "/v1/batches/latest?results=false",
    "batch": "/v1/batches/{}",
    "binary": "/v1/batches/{}/binary",
    "entries": f"/v1/batches/{{}}/entries?offset={{}}&limit={ENTRIES_A_PAGE}",
    "result": "/v1/batches/{}/results/{}",
    "fate": "/v1/submissions/{1}/{0}/{2}/{3}",
    "status": "/v1/status",
    "metrics": "/metrics",
    "evidence": "/v1/evidence",
    "rivals": "/v1/rivals",
    "handovers": "/v1/handovers",
}


class Readers:
    def __init__(self, mesh: Mesh, http: ClientSession, tasks: asyncio.TaskGroup) -> None:
        self.mesh, self.http, self.tasks = mesh, http, tasks
        self.draw = random.Random(mesh.seed)
        self.exchanges = mesh.record.exchanges
        self.due = dict.fromkeys(mesh.servers, 0)  # the next epoch of each server's stream
        self.claims: list[Claim] = []  # worth asking about
        self.pending: set[asyncio.Task[Json]] = set()

    def meanwhile(self, work: Coroutine[None, None, Json]) -> asyncio.Task[Json]:
        task = self.tasks.create_task(work)
        self.pending.add(task)
        task.add_done_callback(self.pending.discard)
        return task

    async def exchange(
        self, route: str, server: int, subject: Json, path: str, post: bytes | None = None
    ) -> Exchange:
        asked, status, body = time.time(), 0, None
        method, url = "GET" if post is None else "POST", self.mesh.url(server) + path
        try:
            with suppress(ClientError, TimeoutError):
                async with self.http.request(method, url, data=post, timeout=PATIENCE) as reply:
                    raw = await reply.read()
                    is_json = reply.content_type.endswith("json")
                    status, body = reply.status, json.loads(raw) if is_json else raw.hex()
        finally:  # what was sent may take effect, even if we are stopped before the answer
            exchange = Exchange(route, server, subject, asked, time.time(), status, body)
            self.exchanges.append(exchange)
        return exchange

    async def get(self, route: str, server: int, *subject: Json) -> Exchange:
        return await self.exchange(route, server, list(subject), ROUTES[route].format(*subject))

    async def follow(self, server: int) -> None:
        while True:
            url = f"{self.mesh.url(server)}/v1/stream?from={self.due[server]}"
            with suppress(ClientError, TimeoutError):
                asked = time.time()
                async with self.http.get(url, timeout=HEARTBEAT) as reply:
                    while reply.ok and (line := await reply.content.readline()).endswith(b"\n"):
                        if line.strip():
                            due, batch = [self.due[server]], json.loads(line)
                            self.exchanges.append(
                                Exchange("stream", server, due, asked, time.time(), 200, batch)
                            )
                            self.due[server] += 1
            await asyncio.sleep(0.1)

    async def poll(self, polls_a_second: float = POLLS_A_SECOND) -> None:
        draw = self.draw
        while True:
            await asyncio.sleep(1 / polls_a_second)
            server = draw.choice([*self.due])
            newest = max(0, self.due[server] - 1)
            epoch = draw.choice([newest, draw.randint(0, newest + 2)])
            project = draw.randrange(self.mesh.genesis.projects)
            questions: list[tuple[Json, ...]] = [("latest",), ("batch", epoch)]
            questions += [("result", epoch, project)]
            if server != ANCHOR and self.claims:
                recent = self.claims[-20 * len(self.mesh.projects) :]
                questions += [("fate", *draw.choice(among)) for among in (self.claims, recent)]
            route, *subject = draw.choice(questions)
            self.meanwhile(self.get(route, server, *subject))

    async def await_outcomes(self) -> None:
        """Asks about one epoch's claims, often before the batch that it waits for is final."""
        draw = random.Random(f"outcomes {self.mesh.seed}")
        while True:
            await asyncio.sleep(self.mesh.genesis.length / OUTCOMES_AN_EPOCH)
            if self.claims:
                epoch = draw.choice([self.claims[-1], draw.choice(self.claims)]).epoch
                claims = [claim._asdict() for claim in self.claims if claim.epoch == epoch]
                claims = draw.sample(claims, min(len(claims), MOST_CLAIMS))
                request = {"claims": claims, "wait_for": epoch + draw.randrange(2)}
                validator, body = draw.choice(self.mesh.validators), json.dumps(request).encode()
                self.meanwhile(self.exchange("outcomes", validator, request, "/v1/outcomes", body))

    async def collect_evidence(self) -> None:
        while True:
            await asyncio.sleep(self.mesh.genesis.length)
            for validator in self.mesh.validators if self.mesh.liars else []:
                self.meanwhile(self.get("evidence", validator))

    async def offer_forgeries(self) -> None:
        """Offers the anchor log the batch that it wants next, under the last one's signatures."""
        while True:
            await asyncio.sleep(self.mesh.genesis.length / 2)
            last = await self.get("batch", ANCHOR, max(0, self.due[ANCHOR] - 1))
            if last.status == 200:
                batch = last.body["batch"]
                link = {"epoch": last.body["epoch"] + 1, "previous": last.body["hash"]}
                offer = last.body | {"batch": batch | {"header": batch["header"] | link}}
                await self.exchange(
                    "offer", ANCHOR, link, "/v1/batches", encode("[Offer]", [offer])
                )

    async def history(self, server: int, epochs: int) -> bool:
        """Reads all that a server keeps of the first `epochs`, and says whether it had it all."""
        route = "batch" if server == ANCHOR else "binary"
        return all([(await self.get(route, server, e)).status == 200 for e in range(epochs)])

    async def entries(self, server: int, epoch: int) -> None:
        offset, total = 0, 1
        while offset < total:
            page = await self.get("entries", server, epoch, offset)
            offset, total = offset + ENTRIES_A_PAGE, page.body["total"] if page.status == 200 else 0
