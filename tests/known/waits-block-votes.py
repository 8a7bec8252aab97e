"""Shows that a client which awaits many fates can send no more votes, although the mesh is healthy
and idle.

2,000 keys vote on 3 projects through one AsyncClient, over the first 6 s of a 12 s epoch. Each
task does what the README's snapshotter does: `submit`, and then `client.wait(receipt.claim)`.
With --control, the waits begin only once every vote has been sent.
"""

import asyncio
import os
import time
from collections import Counter

import tidemark
from rigs.fleets import CONTROL, Mesh, digest, judge

KEYS, PROJECTS, SPREAD_S = int(os.environ.get("KEYS", 2000)), 3, 6


async def vote_all(mesh):
    async with tidemark.AsyncClient.open(mesh.dir / "mesh.json") as client:
        submitters = [client.submitter(mesh.dir / f"keys/{key}.key") for key in range(KEYS)]
        epoch = mesh.now() + 1
        votes = [
            (epoch, key, project, digest(epoch, project))
            for key in range(KEYS)
            for project in range(PROJECTS)
        ]

        async def one(place, _, key, project, hash):
            await asyncio.sleep(
                mesh.time(epoch) + 0.5 + SPREAD_S * place / len(votes) - time.time()
            )
            try:
                receipt = await submitters[key].submit(project, hash, epoch)
            except Exception as why:
                return f"submit raised {why!r}"
            if CONTROL:
                await asyncio.sleep(mesh.time(epoch + 1) - 1 - time.time())
            return f"fate {(await client.wait(receipt.claim)).value}"

        return votes, Counter(
            await asyncio.gather(*(one(place, *vote) for place, vote in enumerate(votes)))
        )


def main():
    with Mesh(size=int(os.environ.get("SIZE", 4)), keys=KEYS) as mesh:
        votes, ends = asyncio.run(vote_all(mesh))
        print(dict(ends))
        listed = {}
        for epoch in range(votes[0][0], votes[0][0] + 3):
            listed |= mesh.entries(epoch)
        fates = Counter(listed.get(vote, "in no batch") for vote in votes)
        lost = len(votes) - fates["counted"]
        return lost, f"{lost} of {len(votes)} timely votes were not counted: {dict(fates)}"


judge(main)
