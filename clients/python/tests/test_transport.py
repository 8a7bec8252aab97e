"""What a lying server can make a client fetch."""

import asyncio

from aiohttp import web
from aiohttp.test_utils import RawTestServer

from tidemark import Genesis
from tidemark.shapes import Charter, Limits
from tidemark.transport import Http


def test_a_liar_that_names_an_era_in_every_reply_is_asked_to_show_it_once() -> None:
    asked = []

    async def answer(request: web.BaseRequest) -> web.Response:
        asked.append(request.path)
        return web.json_response([], headers={"Tidemark-Era": "1"})

    async def ask_twenty_times() -> None:
        limits = Limits(3, 4, 1, 1, 1, 1, 1, 1, 1)
        http = Http(Genesis(Charter(0, 1000, limits, [], b"", 0, [], [], [], None)))
        async with RawTestServer(answer) as server:
            url = str(server.make_url("/v1/status"))
            for _ in range(2):
                await asyncio.gather(*(http.fetch(url) for _ in range(10)))
            await http.aclose()

    asyncio.run(ask_twenty_times())
    assert asked.count("/v1/handovers") == 1
