"""Where to find the validators of each era."""

import random
from collections.abc import Mapping, Sequence

from .experience import Experience
from .failover import Failover
from .shapes import Member
from .verify import Era


class Roster:
    """The URLs of one era's validators, the preferred one first, and what is known of them."""

    def __init__(
        self, era: Era, founders: Sequence[Member], urls: Sequence[str], names: Mapping[str, str]
    ) -> None:
        """`urls` lead to the `founders`, and `names` says whose each is."""
        self.era = era
        moved = {contact.name: contact.api.rstrip("/") for contact in era.contacts}
        staying = {member.name for member in era.validators} - set(moved)
        known = [url for url in urls if names.get(url) in staying]
        known += random.sample(list(moved.values()), len(moved))
        if era.number > 0:
            # Without this, clients would keep preferring the founders and leave newcomers idle.
            random.shuffle(known)
        unnamed = [url for url in urls if url not in names and url not in known]
        # How many of the URLs may give a wrong answer. One with no name may be that of a founder
        # who has left or moved.
        gone = sum(founder.name not in staying for founder in founders)
        self.faults = era.faults + min(gone, len(unnamed))
        # If the honest validators could not outnumber those, and enough are known, do without them.
        if self.faults >= len(era.validators) - era.faults and len(set(known)) > 2 * era.faults:
            unnamed, self.faults = [], era.faults
        self.urls = list(dict.fromkeys(known + unnamed))
        self.failover = Failover(Experience(self.faults))
