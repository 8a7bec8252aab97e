"""Submitting with failover, and reading what the mesh decided. Every answer is verified."""

import contextlib
import itertools
import json
import random
import time
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

from .codec import Invalid, dump, load
from .hashes import parse_hash
from .keys import SecretKey
from .shapes import (
    Batch,
    Claim,
    Fate,
    FateProof,
    Page,
    ProjectResult,
    Receipt,
    SignedHeader,
    Submission,
    load_receipt,
)
from .transport import FAILURES, Refused, fetch, in_turn, lines
from .verify import Genesis, proven_result

T = TypeVar("T")

# Refusals that no wait and no other honest validator will change.
_FINAL = {"malformed", "bad_signature", "unknown_submitter", "unknown_project", "too_late"}
_PAUSE_S = 0.25
_LONGEST_PAUSE_S = 8.0


class Unavailable(TimeoutError):
    """No server gave a verifiable answer in time. Asking or sending again is always safe."""


@dataclass(frozen=True)
class _FateReply:
    proofs: list[FateProof]


@dataclass(frozen=True)
class _ResultReply:
    batch: SignedHeader
    proof: list[Page[ProjectResult]]


class Client:
    """A way into one mesh. It tries first the validator that last served it well."""

    def __init__(
        self, genesis: Genesis, validators: list[str], anchor: str, patience: float = 1.0
    ) -> None:
        """`patience` is how many seconds a validator has to answer before the next is asked."""
        self.genesis = genesis
        self.validators = [url.rstrip("/") for url in validators]
        self.anchor = anchor.rstrip("/")
        self.patience = patience

    @classmethod
    def open(cls, path: str | Path) -> "Client":
        """Reads a `mesh.json`, and starts at a random validator to spread the load."""
        mesh = json.loads(Path(path).read_bytes())
        genesis = Genesis.read(Path(path).parent / mesh["genesis"])
        validators = random.sample(mesh["validators"], len(mesh["validators"]))
        return cls(genesis, validators, mesh["anchor"])

    def submitter(self, key: SecretKey | str | Path) -> "Submitter":
        """The registered submitter with this key, or with the key in this file."""
        return Submitter(self, key if isinstance(key, SecretKey) else SecretKey.read(key))

    def send(self, submission: Submission, timeout: float = 30) -> Receipt:
        """Gets a receipt from whichever validator will give one.

        Raises `Refused` once more validators than can lie have refused for good.
        """
        claim, attempts = submission.claim, itertools.count()

        def ask(server: str) -> Receipt:
            # Only the first validator is certain to be the only one that has it.
            sole = "false" if next(attempts) else "true"
            receipt = load_receipt(fetch(f"{server}/v1/submission?sole={sole}", dump(submission)))
            if receipt.claim != claim:
                raise Invalid("the receipt is for another submission")
            self.genesis.verify_receipt(receipt)
            return receipt

        def on_time(receipt: Receipt) -> bool:
            # One validator must not be able to make us late while the epoch is still running.
            return receipt.deadline <= claim.epoch or self.genesis.current_epoch() > claim.epoch

        return self._ask(ask, timeout, on_time)

    def fate(self, claim: Claim, timeout: float = 30) -> Fate:
        """What has become of a submission so far. Every fate but `PENDING` is proved."""
        path = f"{claim.epoch}/{claim.project}/{claim.submitter}/{claim.hash.hex()}"

        def ask(server: str) -> Fate:
            reply = load(_FateReply, fetch(f"{server}/v1/submissions/{path}"))
            return self.genesis.verify_fate(claim, reply.proofs)

        return self._ask(ask, timeout, lambda fate: fate != Fate.PENDING)

    def wait(self, claim: Claim, timeout: float = 120) -> Fate:
        """Waits until a submission's fate is settled."""
        end, charter = time.monotonic() + timeout, self.genesis.charter
        cutoff = (charter.start_ms + (claim.epoch + 1) * charter.epoch_ms) / 1000
        time.sleep(min(max(0, cutoff - time.time()), timeout))
        while (fate := self.fate(claim, end - time.monotonic())) == Fate.PENDING:
            if time.monotonic() > end:
                raise Unavailable("the submission is still pending")
            time.sleep(_PAUSE_S)
        return fate

    def result(self, epoch: int, project: int, timeout: float = 30) -> ProjectResult:
        """One project's result in one epoch, once that is final."""

        def ask(server: str) -> ProjectResult:
            reply = load(_ResultReply, fetch(f"{server}/v1/batches/{epoch}/results/{project}"))
            if reply.batch.header.epoch != epoch:
                raise Invalid("the proof is from another epoch")
            self.genesis.verify_header(reply.batch)
            return proven_result(reply.batch.header, project, reply.proof)

        return self._ask(ask, timeout, lambda _: True)

    def follow(self, epoch: int) -> Iterator[Batch]:
        """Every batch from `epoch` on, for ever: from the anchor log, or else a validator."""
        for server in itertools.cycle([self.anchor, *self.validators]):
            with contextlib.suppress(*FAILURES):
                for line in lines(f"{server}/v1/stream?from={epoch}"):
                    if line is None:
                        if self.genesis.current_epoch() > epoch + 1:
                            break  # It is alive, and a whole epoch behind.
                        continue
                    batch = load(Batch, line)
                    if batch.epoch != epoch:
                        break
                    self.genesis.verify_batch(batch)
                    yield batch
                    epoch += 1
            time.sleep(_PAUSE_S)

    def _ask(self, ask: Callable[[str], T], timeout: float, good: Callable[[T], bool]) -> T:
        """The first good answer; or a poor one, once an honest validator had no better."""
        end, pause = time.monotonic() + timeout, _PAUSE_S
        while True:
            poor: list[T] = []
            refusals: Counter[str] = Counter()
            failure, busy = None, 0
            for server, answer in in_turn(self.validators, ask, self.patience):
                if isinstance(answer, Refused) and answer.code in _FINAL:
                    refusals[answer.code] += 1
                    if refusals[answer.code] > self.genesis.faults and not poor:
                        raise answer
                busy += isinstance(answer, Refused) and answer.code == "busy"
                if isinstance(answer, Exception):
                    failure = answer
                elif good(answer):
                    self.validators = sorted(self.validators, key=lambda other: other != server)
                    return answer
                else:
                    poor.append(answer)
                if max(len(poor), busy) > self.genesis.faults or time.monotonic() > end:
                    break
            if poor:
                return poor[0]
            if time.monotonic() > end:
                raise Unavailable(f"no validator could answer; the last: {failure}") from failure
            if busy > self.genesis.faults:
                # The mesh is overloaded, and even refusing costs it something. Come back later,
                # and to other validators, since a few may be all that are busy.
                pause = min(4 * pause, _LONGEST_PAUSE_S)
                self.validators = self.validators[busy:] + self.validators[:busy]
            time.sleep(min(pause * random.uniform(0.5, 1.5), max(0, end - time.monotonic())))


class Submitter:
    """One registered key."""

    def __init__(self, client: Client, key: SecretKey) -> None:
        registry = client.genesis.charter.submitters
        if key.public not in registry:
            raise Invalid(f"the genesis does not register the key {key.public.hex()}")
        self.index = registry.index(key.public)
        self._client, self._key = client, key

    def sign(self, project: int, content_hash: bytes | str, epoch: int | None = None) -> Submission:
        """Signs a hash (32 bytes, hex or a CID) for an epoch, by default the one in progress."""
        genesis = self._client.genesis
        digest = parse_hash(content_hash if isinstance(content_hash, str) else content_hash.hex())
        epoch = genesis.current_epoch() if epoch is None else epoch
        return genesis.sign(Claim(project, epoch, self.index, digest), self._key)

    def submit(self, project: int, content_hash: bytes | str, epoch: int | None = None) -> Receipt:
        """Signs and sends. Once this returns, the submission is saved."""
        return self._client.send(self.sign(project, content_hash, epoch))
