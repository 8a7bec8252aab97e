"""Takes a mesh from the program of 428e5a6f, in $LAST_RELEASE, to this one, while votes come in.

The upgrade is scheduled, and ends in a power cut.
Every receipt must be listed once, and all servers must have the same batches.
"""

import os
from pathlib import Path

from rigs.drill import TIDEMARK, Mesh, main, need

ALL = range(4)


def upgrade() -> list[str]:
    m = Mesh(4, 3000, program=os.path.abspath(os.environ["LAST_RELEASE"]), strip=True)
    m.env = {i: {"TIDEMARK_KEEP_PROGRAM": "true"} for i in ALL}
    m.up()
    m.traffic(0.02)
    m.wait(2)
    old, wrong = m.status(0)["formats"], []

    def is_upgraded(i: int) -> bool:
        status, label = m.status(i), Path(m.home(i, "data", "LABEL")).read_text()
        formats = status.get("formats", old)
        return formats != old and formats.split(", ")[1] in label and status["state"] == "ready"

    def expect(who: range, step: str) -> None:
        if not m.within(10, lambda: all(map(is_upgraded, who))):
            wrong.append(f"after {step}: {[m.brief(i) for i in who]}")
        before = len(m.receipts)
        m.wait(1.5)
        m.say(f"{step}: {len(m.receipts)} receipts so far")
        if len(m.receipts) == before:
            wrong.append(f"no receipt came after {step}")

    m.programs = dict.fromkeys([*ALL, "anchor"], TIDEMARK)
    m.kill("anchor", sig=15)
    m.start("anchor")
    at = int(m.now()) + 5
    for i in ALL:
        m.run(["upgrade", "--at", at], i, TIDEMARK)
    need(m.now() < at, "scheduling took too long")
    m.kill(0)
    m.start(0)
    m.until(at)
    expect(ALL, "the switch")
    m.kill(*ALL, "anchor")
    m.start(*ALL, "anchor")
    expect(ALL, "the power cut")
    wrong += m.audit(ALL)
    m.close()
    return wrong


def play() -> tuple[bool, str]:
    wrong = upgrade()
    return bool(wrong), f"{len(wrong)} things went wrong: {wrong[:3]}"


main(play)
