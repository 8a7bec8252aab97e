"""Submitters, good and bad. Each project's vote is close, so that any miscount changes a result."""

import asyncio
import json
import random
import secrets
import time
from collections.abc import Iterable
from itertools import count, cycle

from nacl.signing import SigningKey

from encoding import Json, encode
from proofs import Claim
from readers import Readers
from record import Exchange

HEDGE = 0.7
BACK_OFF = 0.2

# A word is a submitter, a capital is a hash that it signs, and a suffix is how it sends them.
BALLOTS = [
    "A A A A A",
    "A A A A B B B",
    "A A A B B B",  # a tie
    "A A A B B C C",  # the most is no majority
    "A A A B B AB",  # a conflict counts among the submitters, and backs neither
    "A A A B/again B/again",
    "A A A B/fanned B/fanned",
    "A A B B/late B/late A/overdue",
    "A A B B/forged B/forged A/shadowed",
    "A/last A/last B/last B/early B",
]


class Clients:
    def __init__(self, readers: Readers) -> None:
        self.readers, self.mesh, self.genesis = readers, readers.mesh, readers.mesh.genesis
        self.draw = random.Random(self.mesh.seed)
        self.finished = False
        self.submitters: list[asyncio.Task[None]] = []

    async def run(self) -> None:
        ballots = cycle(BALLOTS)
        for epoch in count(max(0, self.genesis.epoch_at(time.time()) + 1)):
            await self.until(epoch - 0.1)
            if self.finished:
                return
            for project in self.mesh.projects:
                hashes = {letter: self.draw.randbytes(32).hex() for letter in "ABC"}
                words = next(ballots).split()
                submitters = self.draw.sample(list(self.mesh.keys), len(words))
                for submitter, word in zip(submitters, words, strict=True):
                    letters, _, style = word.partition("/")
                    claims = [Claim(project, epoch, submitter, hashes[each]) for each in letters]
                    vote = self.vote(claims, style, self.own_draw())
                    self.submitters.append(self.readers.meanwhile(vote))
            self.readers.meanwhile(self.misbehave(claims[0], self.own_draw()))

    async def finish(self) -> None:
        """Begins no more epochs, and waits for the submitters of the last ones."""
        self.finished = True
        await asyncio.wait(self.submitters)

    def own_draw(self) -> random.Random:
        """So that the seed decides what each submitter does, however their turns interleave."""
        return random.Random(self.draw.random())

    async def until(self, epochs: float) -> None:
        await asyncio.sleep(self.genesis.start + epochs * self.genesis.length - time.time())

    def sign(
        self, claim: Claim, signed: Claim | None = None, key: SigningKey | None = None
    ) -> Json:
        """A submission of `claim`; a forgery, if the signature is on another."""
        signed = signed or claim
        message = self.genesis.message("submission", encode("Claim", signed._asdict()))
        signature = (key or self.mesh.keys[signed.submitter]).sign(message).signature
        return {"claim": claim._asdict(), "signature": signature.hex()}

    def bundle(self, claims: list[Claim]) -> list[Json]:
        """Submissions of two or more of a submitter's claims, under one signature."""
        value = claims[0]._asdict() | {"votes": [claim._asdict() for claim in claims]}
        message = self.genesis.message("bundle", encode("Bundle", value))
        signature = self.mesh.keys[claims[0].submitter].sign(message).signature
        return [{"claim": claim._asdict(), "signature": signature.hex()} for claim in claims]

    async def vote(self, claims: list[Claim], style: str, draw: random.Random) -> None:
        epoch, window = claims[0].epoch, self.genesis.late_window
        delays = {
            "last": draw.uniform(0.98, 1),
            "late": draw.uniform(1, window + 1),
            "overdue": draw.uniform(window + 0.9, window + 2),
        }
        await self.until(epoch + delays.get(style, draw.random()))
        if style == "early":
            claims = [
                claim._replace(epoch=epoch + 2, hash=draw.randbytes(32).hex()) for claim in claims
            ]
        self.readers.claims += claims
        genuine = [self.sign(claim) for claim in claims]
        forged = [self.sign(claim, claim._replace(hash="00" * 32)) for claim in claims]
        if is_bundled := len(claims) > 1 and epoch % 2 == 1:
            genuine = self.bundle(claims)
        order = draw.sample(self.mesh.validators, len(self.mesh.validators))
        if style in ("forged", "shadowed"):
            self.readers.meanwhile(self.send(order[0], forged, "forged", draw))
        elif is_bundled:
            self.readers.meanwhile(self.send(order[0], genuine[1:], "forged", draw))
        if style == "fanned":
            for validator in order[: self.genesis.faults + 1]:
                self.readers.meanwhile(self.send(validator, genuine, "fanned", draw))
        elif style in ("early", "overdue"):
            await self.send(order[0], genuine, "once", draw)
        elif style != "forged":
            await self.insist(order, genuine, draw)
        if style == "again":
            for pause in (0, draw.uniform(0, 2), draw.uniform(0, 2)):
                await asyncio.sleep(pause * self.genesis.length)
                await self.send(draw.choice(order), genuine, "once", draw)

    async def insist(
        self, order: Iterable[int], submissions: list[Json], draw: random.Random
    ) -> None:
        """Fails over for two epochs, until a validator that is not lying gives every receipt."""
        give_up = time.time() + 2 * self.genesis.length
        attempts: list[asyncio.Task[Exchange]] = []
        for validator in cycle(order):
            manner = "fanned" if any(not a.done() for a in attempts) else "insistent"
            attempts.append(self.readers.meanwhile(self.send(validator, submissions, manner, draw)))
            await asyncio.wait(attempts[-1:], timeout=HEDGE)
            if time.time() > give_up or any(a.done() and self.served(a.result()) for a in attempts):
                return
            await asyncio.sleep(BACK_OFF if attempts[-1].done() else 0)

    async def get_new_receipt(self, validator: int) -> None:
        """Has this validator receipt a claim that is new to all, and too late to sway any vote."""
        submitter, project = min(self.mesh.keys), self.mesh.projects[0]
        while True:
            epoch = self.genesis.epoch_at(time.time()) - 1
            claim = Claim(project, epoch, submitter, secrets.token_hex(32))
            if self.served(await self.send(validator, [self.sign(claim)], "once", self.draw)):
                return
            await asyncio.sleep(BACK_OFF)

    def served(self, reply: Exchange) -> bool:
        if reply.status != 200 or reply.server in self.mesh.liars:
            return False
        return not any("refused" in outcome for outcome in reply.body.get("outcomes", []))

    async def send(
        self, validator: int, submissions: list[Json], manner: str, draw: random.Random
    ) -> Exchange:
        sole = manner != "fanned"
        if len(submissions) == 1 and draw.random() < 0.5:
            path, body = f"/v1/submission?sole={json.dumps(sole)}", submissions[0]
        else:
            path, body = "/v1/submissions", {"submissions": submissions, "sole": sole}
        subject = {"manner": manner, "submissions": submissions}
        return await self.readers.exchange(
            "submit", validator, subject, path, json.dumps(body).encode()
        )

    async def misbehave(self, near: Claim, draw: random.Random) -> None:
        await self.until(near.epoch + draw.random())
        validator = draw.choice(self.mesh.validators)
        near = near._replace(hash=draw.randbytes(32).hex())
        stranger = self.sign(near._replace(submitter=len(self.genesis.submitters)), near)
        nowhere = self.sign(near._replace(project=self.genesis.projects))
        await self.send(validator, [stranger, nowhere], "forged", draw)
        for code, body in {
            "malformed": draw.randbytes(100),
            "too_large": json.dumps({"submissions": [stranger] * 257, "sole": True}).encode(),
        }.items():
            await self.readers.exchange("garbage", validator, code, "/v1/submissions", body)
