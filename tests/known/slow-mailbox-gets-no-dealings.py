"""Shows that 25 honest founders get no dealings through to a mailbox that can receive 2 Mbit/s,
although all would fit in 20 s.

A proxy shares that rate evenly among the uploads, and drops what a closed connection has left.
With --control it allows 10 Mbit/s.
"""

import asyncio
import threading
import time

from rigs.founders import CONTROL, PORT, call, main

BYTES_A_SECOND = (10e6 if CONTROL else 2e6) / 8
link = {"free_at": 0, "carried": 0}


async def connect(reader, writer):
    replies, requests = await asyncio.open_connection("127.0.0.1", PORT + 1)
    queue = asyncio.Queue()

    async def take():
        while data := await reader.read(1400):
            queue.put_nowait(data)

    async def carry():
        while data := await queue.get():
            link["free_at"] = max(link["free_at"], time.time()) + len(data) / BYTES_A_SECOND
            link["carried"] += len(data)
            await asyncio.sleep(link["free_at"] - time.time())
            requests.write(data)

    async def answer():
        while data := await replies.read(1 << 16):
            writer.write(data)

    tasks = [asyncio.create_task(it()) for it in (take, carry, answer)]
    await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    for task in tasks:
        task.cancel()
    await asyncio.gather(*tasks, return_exceptions=True)
    writer.close()
    requests.close()


async def serve():
    await (await asyncio.start_server(connect, "127.0.0.1", PORT + 2)).serve_forever()


def play(rig):
    names = [f"founder-{it}" for it in range(25)]
    proposal, folder = rig.propose_founding(names, wait="5min")
    mailbox, url = rig.mailbox(folder)
    threading.Thread(target=lambda: asyncio.run(serve()), daemon=True).start()
    time.sleep(1)
    began = time.time()
    joins = [rig.join(it, f"http://127.0.0.1:{PORT + 2}", proposal) for it in names]
    while not (choice := call(url + "/v1/ceremony")[1].get("choice")) and time.time() < began + 100:
        time.sleep(0.5)
    print("a founder says:", joins[0].last()[:120])
    stage = "has a quorum of dealings" if choice else f'says "{mailbox.last().split(".")[0]}"'
    return (
        not choice,
        f"after {time.time() - began:.0f} s and {link['carried'] / 1e6:.1f} MB of uploads, the mailbox {stage}",
    )


main(play)
