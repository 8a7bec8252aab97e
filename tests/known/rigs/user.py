"""A snapshotter and reader, written so that it runs on the Python client of either release.

Usage: user.py MODULE MESH KEY, with a job in JSON on standard input. It prints a line of JSON for
all that it is told, as user.mjs does. A job with `epochs` asks for those and for the fates of its
`claims`, votes once, and ends. One without votes and follows the batches until it is killed.
"""

import hashlib
import importlib
import json
import sys
import threading
import time
from collections.abc import Callable
from typing import Any

tidemark = importlib.import_module(sys.argv[1])
job = json.load(sys.stdin)
client = tidemark.Client.open(sys.argv[2])
submitter = client.submitter(sys.argv[3])
printing = threading.Lock()


def tell(**line: Any) -> None:
    with printing:
        print(json.dumps(line), flush=True)


def tell_batch(batch: Any) -> None:
    tell(batch=batch.epoch, results=[tidemark.dump(it) for it in batch.results])


def vote(project: str) -> None:
    now = time.time()
    content = hashlib.sha256(f"{project} {client.epoch_at(now)}".encode()).digest()
    receipt = submitter.submit(project, content, block_time=now)
    tell(claim=tidemark.dump(receipt.claim), receipt=tidemark.dump(receipt))
    tell(claim=tidemark.dump(receipt.claim), fate=client.wait(receipt.claim))


def follow() -> None:
    for batch in client.follow(0):
        tell_batch(batch)
        if batch.epoch == job.get("epochs", [None])[-1]:
            return


def read() -> None:
    claims = [tidemark.load(tidemark.Claim, it) for it in job["claims"]]
    for claim, fate in zip(job["claims"], client.outcomes(claims), strict=True):
        tell(claim=claim, fate=fate)
    for claim, asked in zip(job["claims"], claims, strict=True):
        tell(claim=claim, fate=client.fate(asked))
    for epoch in job["epochs"]:
        tell_batch(client.batch(epoch))
        tell(epoch=epoch, result=tidemark.dump(client.result(epoch, 0)))
    agreed = client.last_agreed(job["projects"][0]).agreed
    tell(epoch=agreed.epoch, result=tidemark.dump(agreed.result))


def begin(work: Callable[..., None], *args: str) -> None:
    def guarded() -> None:
        try:
            work(*args)
        except Exception as error:
            tell(error=f"{work.__name__}: {error!r}")

    threading.Thread(target=guarded).start()


begin(follow)
if "epochs" in job:
    begin(read)
    begin(vote, job["projects"][0])
else:
    while True:
        for project in job["projects"]:
            begin(vote, project)
            time.sleep(1.05 * job["epoch_ms"] / 1000 / len(job["projects"]))
