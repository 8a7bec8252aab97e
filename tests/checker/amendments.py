"""A submitter's key is replaced and the council is changed, with an outage where the eras meet.

The validators stay the same, and only a limit changes. That is a whole handover all the same: each
validator takes a new seat, and signs under a new hash. Every other check goes on across it.
"""

import asyncio
import random
import time

from clients import Clients
from facts import Facts
from proofs import Claim
from readers import Readers
from safety import NEW_KEY, OLD_KEY, Evidence
from scenes import RECOVERY, Scenes

TRIES_AN_EPOCH = 6  # with each key


class Amendments(Scenes):
    def __init__(self, readers: Readers) -> None:
        super().__init__(readers)
        self.draw = random.Random(f"amendments {self.mesh.seed}")

    async def amend(self) -> None:
        trying = self.readers.meanwhile(self.try_both_keys())
        async with self.mesh.change("amend the registry and the council"):
            both = asyncio.gather(self.replace_key(), self.hand_over())
        await asyncio.wait_for(both, RECOVERY * self.genesis.length)
        # Batches have applied both, and the old era's last epochs are still open.
        await self.crash(self.some(self.f + 1))
        await self.wipe(self.some(self.f))
        trying.cancel()

    async def replace_key(self) -> None:
        mesh, orders = self.mesh, self.mesh.folder / "orders.txt"
        key = bytes(mesh.new_key.verify_key).hex()
        orders.write_text(f"replace {mesh.rekeyed} tidemark-public-{key}\n")
        await mesh.command("registry", "apply", orders, "--key", mesh.folder / "registrar.key")

    async def hand_over(self) -> None:
        mesh, amendment = self.mesh, self.mesh.folder / "amendment.json"
        longer = mesh.record.charter["limits"]["bar_epochs"] + 1
        await mesh.command("amend", "draft", amendment, "--limit", f"bar_epochs={longer}")
        for validator in self.some(self.genesis.quorum):
            await mesh.command("amend", "sign", amendment, "--config", mesh.config(validator))
        await mesh.command("amend", "submit", amendment)

    async def try_both_keys(self) -> None:
        """Sends new claims under each key, all too late to sway any vote."""
        mesh, clients = self.mesh, Clients(self.readers)
        draw = random.Random(f"keys {mesh.seed}")
        while True:
            epoch = self.genesis.epoch_at(time.time()) - 1
            for manner, key in {OLD_KEY: mesh.old_key, NEW_KEY: mesh.new_key}.items():
                claim = Claim(mesh.projects[0], epoch, mesh.rekeyed, draw.randbytes(32).hex())
                sent, validator = [clients.sign(claim, key=key)], draw.choice(mesh.validators)
                self.readers.meanwhile(clients.send(validator, sent, manner, draw))
            await asyncio.sleep(self.genesis.length / TRIES_AN_EPOCH)


def the_new_era_takes_over(facts: Facts) -> Evidence:
    """Each receipt and batch is verified by its own era's rules, so this makes the other checks bite."""
    if len(facts.genesis.eras) != 2:
        yield f"one amendment of the council made {len(facts.genesis.eras) - 1} handovers"
        return
    first = facts.genesis.eras[1].first_epoch
    if not any((answer.deadline or 0) >= first for answer in facts.receipts):
        yield f"the era that began with epoch {first} gave no receipt"


def a_key_is_replaced_at_one_epoch(facts: Facts) -> Evidence:
    """A batch lists a claim only under the key that its own epoch's registry has, even a late one."""
    amended = [
        terms["epoch"]
        for epoch in facts.anchored
        for terms in facts.header(epoch)["schedule"]["open"]
        if terms["editions"]["registry"]["number"] > 0
    ]
    in_force = min(amended, default=max(facts.anchored) + 1)
    for key in (OLD_KEY, NEW_KEY):
        claims = [a.claim for a in facts.answers if a.exchange.subject["manner"] == key]
        listings = [
            (claim, epoch) for claim in claims for epoch, _ in facts.listings.get(claim, [])
        ]
        if not listings:
            yield f"nothing was ever listed under the {key}"
        for claim, epoch in listings:
            if (epoch >= in_force) != (key == NEW_KEY):
                yield f"epoch {epoch} lists {claim} under the {key}; they changed at {in_force}"


CHECKS = [the_new_era_takes_over, a_key_is_replaced_at_one_epoch]
