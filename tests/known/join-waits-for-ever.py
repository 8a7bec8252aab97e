"""Shows two ways in which `ceremony join` cannot finish. First a mailbox shows two choices, while
one operator of four falls silent. Then the proposer proposes again, with a nonce that gives the
same first 32 bits of the hash, and all four join an honest mailbox. With --control the first
proposal is merely given up, and the second hash is unrelated.
"""

import glob
import hashlib
import itertools
import json
import os
import shutil
import struct
import time

from rigs.founders import CONTROL, Unjudged, main, until


def collide(folders):
    """Rewrites the two proposals' nonces, and gives their hashes."""
    p = json.load(open(f"{folders[0]}/proposal.json"))
    c, raw = p["charter"], bytes.fromhex
    text, many = (
        lambda s: struct.pack("<I", len(s)) + s.encode(),
        lambda items: struct.pack("<I", len(items)) + b"".join(items),
    )
    rest = (
        struct.pack("<Q", p["wait_until_ms"])
        + text(p["anchor"])
        + many(
            [
                b"".join(text(e["contact"][k]) for k in ("name", "peer", "api"))
                + raw(e["key"] + e["signature"])
                for e in p["enrolments"]
            ]
        )
        + struct.pack("<BQ10I", 0, c["start_ms"], c["epoch_ms"], *c["limits"].values())
        + many([text(v["name"]) + raw(v["key"]) for v in c["validators"]])
        + struct.pack("<5IB", 0, c["projects"], 0, 0, 0, 1)
        + raw(c["registrar"])
    )
    hash, seen = (
        lambda n: hashlib.sha256(
            text("tidemark/v1/proposal") + n.to_bytes(32, "big") + rest
        ).hexdigest(),
        {},
    )
    pair = (
        (0, 1)
        if CONTROL
        else next(
            (seen[hash(n)[:8]], n)
            for n in itertools.count()
            if seen.setdefault(hash(n)[:8], n) != n
        )
    )
    for folder, n in zip(folders, pair, strict=False):
        json.dump(p | {"nonce": f"{n:064x}"}, open(f"{folder}/proposal.json", "w"))
    return map(hash, pair)


def play(rig):
    names = ["ash", "birch", "cedar", "elm"]
    x, y, z = rig.propose_founding(names)[1], rig.path("copies", "y"), rig.path("again")
    first, second = collide([x, z])
    time.sleep(1)

    def once(name, folder):
        code, said = rig.attempt(name, "ceremony", "join", folder, "--proposal", first, "--once")
        if code != 3:
            raise Unjudged(said)

    for name in names * 2:
        once(name, x)
    shutil.copytree(x, y)
    leader = json.load(open(f"{x}/proposal.json"))["charter"]["validators"][0]["name"]
    if not CONTROL:
        os.remove(*glob.glob(f"{y}/{leader}-dealing-*"))
    for folder in (x, y):
        rig.attempt("desk", "ceremony", "mailbox", folder, "--once")
    once("ash", x)
    once("birch", x)

    def waiting(folder, slot, proposal, who):
        url = rig.mailbox(folder, slot)[1]
        jobs = [rig.join(it, url, proposal) for it in who]
        until("", lambda: all(it.code() is not None for it in jobs), 60, must=False)
        codes = [it.code() for it in jobs]
        print(codes, jobs[0].last())
        [it.kill() for it in jobs]
        return codes

    split = 0
    if not CONTROL:
        once("cedar", y)
        split = waiting(x, 1, first, names[:3]).count(None)
    twin = 4 - waiting(z, 2, second, names).count(0)
    return (
        split or twin,
        f"after 60 s, {split} of 3 joins still waited on the split, and {twin} of 4 had not finished the second proposal",
    )


main(play)
