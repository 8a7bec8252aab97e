"""Shows that one retired project costs a fleet its votes for all its other projects, if it started
from a URL.

The registrar has added 40,000 submitters, and retired one project. A fleet of 2,000 keys votes
on that project and two live ones, 2.4 s into each of four 12 s epochs, through
`Client.connect`. With --control the client reads mesh.json.
"""

import time
from collections import Counter

import tidemark
from rigs.fleets import CONTROL, Mesh, digest, judge, until

KEYS, LIVE, RETIRED, EPOCHS = 2000, [0, 1], 7, 4


def main():
    with Mesh(keys=KEYS) as mesh:
        others = mesh.run("load", "--workload", "quarry", "--print-registry").stdout.split()
        first = mesh.order(f"retire {RETIRED}", *(f"add {key}" for key in others))
        client = tidemark.Client.open(mesh.dir / "mesh.json")
        if not CONTROL:
            client = tidemark.Client.connect(mesh.url(0), client.genesis.hash)
        good, listed, longest = [], {}, 0
        with client, client.fleet(mesh.dir / "keys") as fleet:
            for epoch in range(first, first + EPOCHS):
                until(mesh.time(epoch + 0.2))
                began = time.time()
                fleet.vote(
                    [
                        (str(key), project, digest(epoch))
                        for key in range(KEYS)
                        for project in [*LIVE, RETIRED]
                    ],
                    epoch,
                )
                longest = max(longest, time.time() - began)
                good += [
                    (epoch, key, project, digest(epoch)) for key in range(KEYS) for project in LIVE
                ]
            for epoch in range(first, first + EPOCHS + 2):
                listed |= mesh.entries(epoch)
        fates = Counter(listed.get(vote, "not listed yet") for vote in good)
        print(
            f"the slowest save took {longest:.1f} s, and the client used {time.process_time():.0f} s of processor time"
        )
        lost = len(good) - fates["counted"]
        return (
            lost,
            f"{lost} of {len(good)} timely votes for live projects were not counted: {dict(fates)}",
        )


judge(main)
