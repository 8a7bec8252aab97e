"""What a lying server can make a client fetch."""

import asyncio
import dataclasses

import pytest
import web
from forge import CHARTER, set_clock
from test_one_liar import USES, down, honest
from web import servers

from tidemark_mesh import AsyncClient, Genesis


def test_a_liar_that_names_an_era_in_every_reply_is_asked_to_show_it_once(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    set_clock(monkeypatch, 2)
    asked = []

    def answer(request: web.Request) -> web.Response:
        asked.append(request.path)
        return dataclasses.replace(honest(request), headers={"Tidemark-Era": "1"})

    async def ask_twenty_times() -> None:
        async with servers(down, answer, down, down, down) as (anchor, *validators):
            async with AsyncClient(Genesis(CHARTER), validators, anchor) as client:
                for _ in range(2):
                    await asyncio.gather(*(USES["fate"](client) for _ in range(10)))

    asyncio.run(ask_twenty_times())
    assert asked.count("/v1/handovers") == 1
