"""Clients that have missed a rescue or a handover, among servers that play the test vectors."""

import asyncio
import contextlib
import copy
import json
from collections.abc import AsyncIterator, Callable
from pathlib import Path
from typing import Any

import pytest
import web
from forge import CHARTER, VECTORS, answers, batch_reply, set_clock, settlement, signed_by
from web import servers

from tidemark_mesh import (
    AckedReceipt,
    AsyncClient,
    Genesis,
    Invalid,
    ProjectResult,
    Replaced,
    SecretKey,
    Submission,
    Unavailable,
    dump,
    load,
    load_receipt,
)
from tidemark_mesh.shapes import BatchHeader, load_handovers

CASES = {case["why"]: case for case in VECTORS["rescues"]}
PLAIN = CASES["a rescue from the anchor log"]
RESCUE = PLAIN["told"][0]["handovers"]
# Epoch 10 as the rescue replaced it, and as it was made anew.
OLD, NEW = (shown["batch"] for shown in PLAIN["shown"][1:3])

# Gives the reply to a route, from the first word after `/v1/`, or from "settlement".
Script = Callable[[str], web.Response]


def says(era: int = 0, **routes: Any) -> Script:
    def reply(route: str) -> web.Response:
        said = routes.get(route, {})
        body = said if isinstance(said, bytes) else json.dumps(said).encode() + b"\n"
        return web.Response(body, headers={"Tidemark-Era": str(era)})

    return reply


def down(_: str) -> web.Response:
    return web.Response(status=502)


def has(batch: Any, era: int = 0) -> Script:
    none = dump(ProjectResult(0, None, 0, 0))
    reply = batch_reply({"batch": batch, "results": [], "result": none, "proof": []})
    (genesis := Genesis(CHARTER)).believe(load_handovers(RESCUE), from_log=True)
    proof = settlement(genesis.eras[0 if batch is OLD else -1], batch)
    return says(era, handovers=RESCUE if era else [], batches=reply, stream=reply, settlement=proof)


@contextlib.asynccontextmanager
async def mesh(log: Script, *validators: Script) -> AsyncIterator[AsyncClient]:
    def routed(script: Script) -> web.Script:
        return lambda it: script(it.path.split("/")[-1 if "/settlement" in it.path else 2])

    async with servers(*map(routed, [log, *validators])) as (anchor, *urls):
        async with AsyncClient(Genesis(CHARTER), urls, anchor) as client:
            yield client


@pytest.fixture(autouse=True)
def long_afterwards(monkeypatch: pytest.MonkeyPatch) -> None:
    set_clock(monkeypatch, 100)


def test_a_new_client_is_not_fooled_by_validators_that_keep_quiet_about_a_rescue() -> None:
    async def read() -> None:
        async with mesh(says(1_000_000, handovers=RESCUE), *[has(OLD)] * 4) as client:
            await client.result(10, 0, timeout=0.5)

    with pytest.raises(Unavailable, match="a rescue has replaced"):
        asyncio.run(read())


@pytest.mark.parametrize(("latest", "era"), [(NEW, 1_000_000), (OLD, 0)])
def test_without_the_log_a_rescue_is_believed_only_with_a_header_of_its_era(
    latest: Any, era: int
) -> None:
    async def read() -> None:
        async with mesh(down, *[has(latest, 1_000_000)] * 4) as client:
            await client.result(10, 0)
            assert client.genesis.eras[-1].number == era

    asyncio.run(read())


def test_a_handover_that_a_rescue_replaced_is_dropped_as_soon_as_a_validator_names_it(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    set_clock(monkeypatch, 11)
    misleading = CASES["a rescue that replaces a handover"]["told"][0]["handovers"]

    async def read() -> None:
        async with mesh(*[has(NEW, 1_000_000)] * 5) as client:
            founders = set(client.validators)
            client.genesis.believe(load_handovers(misleading), from_log=False)
            await client.result(10, 0, timeout=1)
            assert [era.number for era in client.genesis.eras] == [0, 1_000_000]
            assert set(client.validators) == founders

    asyncio.run(read())


def test_a_follower_is_told_which_batches_a_rescue_replaced() -> None:
    renewed = CASES["a rescue that replaces a handover"]["shown"]
    eleventh = next(s["batch"] for s in renewed if s["batch"]["header"]["epoch"] == 11)
    script = [has(OLD)]

    async def read() -> None:
        async with mesh(lambda route: script[-1](route), *[down] * 4) as client:
            batches = client.follow(10)
            await anext(batches)
            script.append(has(eleventh, 1_000_000))
            await anext(batches)

    with pytest.raises(Replaced) as replaced:
        asyncio.run(read())
    assert replaced.value.epoch == 10


def test_a_name_is_taken_on_the_word_of_validators_only_if_a_recent_batch_shows_them_in_office(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    last = next(c for c in VECTORS["batches"] if c["valid"] and c["batch"]["header"]["epoch"] == 1)
    seven = {"project": 7, "name": "any", "access": "open"}
    amendments = [{"amendment": VECTORS["amendments"][0]["value"], "signatures": []}]

    async def look_up(name: str, timeout: float = 30) -> int:
        liars = [says(batches=batch_reply(last), projects=seven, amendments=amendments)] * 4
        async with mesh(down, *liars) as client:
            return await client.project(name, timeout)

    set_clock(monkeypatch, 6)
    assert asyncio.run(look_up("btc-usd")) == 20
    with pytest.raises(Unavailable):
        asyncio.run(look_up("other", timeout=2))
    set_clock(monkeypatch, 4)
    assert asyncio.run(look_up("other")) == 7


def test_a_newcomer_whose_era_has_not_begun_sends_the_client_on_at_once() -> None:
    listed = next(c["receipt"] for c in VECTORS["receipts"] if c["receipt"]["kind"] == "listed")
    not_yet = says(submissions=answers("handed_over", retry_after_ms=5000))
    proof = settlement(Genesis(CHARTER).eras[0], listed["batch"])
    serving = says(submissions=answers(load_receipt(listed)), settlement=proof)

    async def send() -> None:
        async with mesh(down, not_yet, serving, serving, serving) as client:
            await client.send(Submission(load_receipt(listed).claim, bytes(64)), timeout=0.6)

    asyncio.run(send())


def test_a_liar_cannot_answer_a_submission_with_an_old_receipt_that_a_rescue_has_voided() -> None:
    shown = (it for it in PLAIN["shown"] if "receipt" in it and it["verdict"] == "replaced")
    void = load_receipt(next(shown)["receipt"])
    assert isinstance(void, AckedReceipt)
    replay = says(submissions=answers(void))

    async def send(log: Script, timeout: float) -> None:
        async with mesh(log, *[replay] * 4) as client:
            await client.send(void.submission, timeout=timeout)

    asyncio.run(send(says(handovers=[]), 30))
    with pytest.raises(Unavailable):
        asyncio.run(send(has(NEW, 1_000_000), 0.5))


def test_a_receipt_of_a_later_era_asks_for_the_handovers_and_verifies_with_them(
    tmp_path: Path,
) -> None:
    genesis, handovers = tmp_path / "genesis.json", tmp_path / "handovers.json"
    genesis.write_text(json.dumps(VECTORS["genesis"][0]["value"]))
    handovers.write_text(json.dumps(RESCUE))
    receipt = load_receipt(PLAIN["shown"][-1]["receipt"])
    with pytest.raises(Invalid, match="/v1/handovers"):
        Genesis.read(genesis).verify_receipt(receipt)
    Genesis.read(genesis, handovers).verify_receipt(receipt)


@pytest.mark.parametrize("has_heard", [True, False])
def test_a_name_is_looked_up_again_after_a_rescue_that_may_have_replaced_its_amendment(
    has_heard: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    numbers, handovers = [21], list[Any]()

    def validator(route: str) -> web.Response:
        """It has the last epoch's batch, and keeps quiet about any rescue."""
        (genesis := Genesis(CHARTER)).believe(load_handovers(handovers), from_log=True)
        header, now = copy.deepcopy((NEW if handovers else OLD)["header"]), genesis.current_epoch()
        header["epoch"] = now - 1
        for epoch, terms in enumerate(header["schedule"]["open"], now):
            terms["epoch"] = epoch
        signed = dump(signed_by(genesis.eras[-1], load(BatchHeader, header)))
        return says(
            batches=batch_reply({"batch": signed}),
            projects={"project": numbers[-1], "name": "eth", "access": "open"},
            submitters={"submitter": numbers[-1], "key": None, "projects": []},
        )(route)

    async def look_up() -> None:
        async with mesh(lambda route: says(handovers=handovers)(route), *[validator] * 4) as client:
            submitter = client.submitter(SecretKey(bytes(32)))

            async def both() -> tuple[int, int]:
                await submitter.look_up()
                return await client.project("eth"), submitter.index

            assert await both() == (21, 21)
            numbers.append(22)
            set_clock(monkeypatch, 110)
            assert await both() == (21, 21), "without a rescue they are kept"
            handovers.extend(RESCUE)
            if has_heard:
                client.genesis.believe(load_handovers(RESCUE), from_log=True)
            else:
                set_clock(monkeypatch, 113)
            assert await both() == (22, 22)

    asyncio.run(look_up())
