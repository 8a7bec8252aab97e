"""Where to find the validators of each era."""

import random
from collections.abc import Mapping, Sequence

from .experience import Experience
from .failover import Failover
from .verify import Era


class Roster:
    """The URLs of one era's validators, the preferred one first, and what is known of them."""

    def __init__(self, era: Era, urls: Sequence[str], names: Mapping[str, str]) -> None:
        """`urls` lead to the validators of the genesis, and `names` says whose each is."""
        self.era = era
        self.failover = Failover(Experience(era.faults))
        moved = {contact.name: contact.api.rstrip("/") for contact in era.contacts}
        staying = {member.name for member in era.validators} - set(moved)
        known = [url for url in urls if names.get(url) in staying]
        known += random.sample(list(moved.values()), len(moved))
        if era.number > 0:
            # Without this, clients would keep preferring the founders and leave newcomers idle.
            random.shuffle(known)
        self.urls = list(dict.fromkeys(known + [url for url in urls if url not in names]))
