"""The command, a fleet, Python and TypeScript each play one list of cases, in a network with time to compute.

Each case and client has a key and a project of its own. The batch of the block's epoch must count the
first hash and nothing else, unless the case says that the vote is refused.
"""

import json
import os
import re
import socket
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

from rigs.fleets import PORT, TIDEMARK, Mesh, digest, judge, until

PROJECT = Path(os.environ["PROJECT"])
EPOCH_S, COMPUTE_EPOCHS = 4.8, 8
FIRST, SECOND = digest(1), digest(2)
CLIENTS = ["command", "fleet", "python", "typescript"]
SECOND_HASH = "second hash would cancel both"


@dataclass(frozen=True)
class Case:
    name: str
    #: The hashes of each run. A run gives them in turn, and the next begins when it has ended.
    runs: tuple[tuple[str, ...], ...] = ((FIRST,),)
    clock_ahead_s: int = 0
    #: How far the clock jumps ahead, half way through the hold.
    clock_step_s: int = 0
    block_ahead_epochs: int = 0
    mesh: str = "mesh.json"
    #: Whether the registrar brings the "key" or the "project" in after the vote has been given, or
    #: the project's "name" before.
    new: str = ""
    #: Whether each run has a new home, and so no record of what the last one signed.
    loses_record: bool = False
    #: What the client must say.
    says: str = ""
    #: The clients that must refuse the vote, with what they must say.
    refused: dict[str, str] = field(default_factory=dict)


CASES = [
    Case("an epoch's first block"),
    Case("a slow clock", clock_ahead_s=-10),
    Case("a fast clock", clock_ahead_s=35),
    Case("a fast clock that is put right", clock_ahead_s=35, clock_step_s=-35),
    Case("a clock that jumps ahead", clock_step_s=75),
    Case("a clock that jumps back", clock_step_s=-75),
    Case("a fast clock, and a key that is about to come", clock_ahead_s=75, new="key"),
    Case("a fast clock, and a name that was added", clock_ahead_s=75, new="name"),
    Case("a fast clock, and servers that return", clock_ahead_s=75, mesh="cut-off.json"),
    Case("a block that is stamped ahead", block_ahead_epochs=3),
    Case("a key that is about to replace another", new="key"),
    Case("a project that is about to be added", new="project", refused={"command": "no project"}),
    Case("a name that was added earlier", new="name"),
    Case("servers that return before the epoch", mesh="cut-off.json"),
    Case("a reorg", runs=((FIRST, SECOND),), says=SECOND_HASH),
    Case("a restart", runs=((FIRST,), (SECOND,)), says=SECOND_HASH),
    Case("a lost record", runs=((FIRST,), (SECOND,)), loses_record=True, says=SECOND_HASH),
    Case("a forged summary", mesh="forged.json", refused=dict.fromkeys(CLIENTS, "get a new copy")),
]

PYTHON = """
import asyncio, sys
from tidemark_mesh import AsyncClient
async def main(mesh, key, project, time, *hashes):
    submitter = AsyncClient.open(mesh).submitter(key)
    project = int(project) if project.isdigit() else project
    votes = [submitter.submit(project, it, block_time=float(time)) for it in hashes]
    print(*await asyncio.gather(*votes, return_exceptions=True))
asyncio.run(main(*sys.argv[1:]))
"""
TYPESCRIPT = """
import { readFileSync as read } from "node:fs";
import { Client } from "./tidemark.mjs";
const [mesh, key, project, seconds, ...hashes] = process.argv.slice(1);
const { genesis, ...urls } = JSON.parse(read(mesh));
const submitter = new Client({ genesis: read(genesis), ...urls }).submitter(read(key));
const time = new Date(Math.round(seconds * 1000));
console.log(...(await Promise.all(hashes.map((hash) => submitter.submit({ project, hash, time }).catch(String)))));
process.exit();
"""
REHASH = "console.log(require(process.argv[1]).summaryHash(JSON.parse(process.argv[2])))"


def forward(port: int, to: int) -> None:
    def copy(source: socket.socket, sink: socket.socket) -> None:
        with suppress(OSError):
            while piece := source.recv(65536):
                sink.sendall(piece)
            sink.shutdown(socket.SHUT_WR)

    listener = socket.create_server(("127.0.0.1", port))
    while True:
        ends = listener.accept()[0], socket.create_connection(("127.0.0.1", to))
        for pair in ends, ends[::-1]:
            threading.Thread(target=copy, args=pair, daemon=True).start()


def prepare(mesh: Mesh) -> None:
    """Writes the files that the cases name. The URLs in `cut-off.json` are 50 ports further on."""
    (mesh.dir / "tidemark.mjs").write_bytes(
        (PROJECT / "crates/api/src/page/tidemark.js").read_bytes()
    )
    skew = [
        "cc",
        "-shared",
        "-fPIC",
        "-o",
        mesh.dir / "skew.so",
        PROJECT / "tests/known/rigs/skew.c",
    ]
    subprocess.run(skew, check=True)
    mesh.run("genesis", "--summary", "summary.json")
    forged = json.loads((mesh.dir / "summary.json").read_text())
    forged["start_ms"] -= round(EPOCH_S * 1000)
    rehash = ["node", "-e", REHASH, PROJECT / "tests/outside/formats.js", json.dumps(forged)]
    forged["summary_hash"] = subprocess.check_output(rehash, text=True).strip()
    (mesh.dir / "forged-summary.json").write_text(json.dumps(forged))
    urls = (mesh.dir / "mesh.json").read_text()
    (mesh.dir / "forged.json").write_text(urls.replace("genesis.json", "forged-summary.json"))
    further = re.sub(r"(?<=127\.0\.0\.1:)\d+", lambda port: str(int(port[0]) + 50), urls)
    (mesh.dir / "cut-off.json").write_text(further.replace("genesis.json", "summary.json"))


def play(mesh: Mesh, number: int, case: Case, client: str, block_s: float) -> str:
    """All that the client says."""
    key, time = f"worker-{number}/0.key", f"{block_s + case.block_ahead_epochs * EPOCH_S:.3f}"
    project = f"new-{number}" if case.new in ("project", "name") else str(number)
    env = os.environ | {"XDG_DATA_HOME": str(mesh.dir / "data"), "SKEW_S": str(case.clock_ahead_s)}
    step_at = block_s + COMPUTE_EPOCHS * EPOCH_S / 2
    env |= {"STEP_AT": f"{step_at:.0f}", "STEP_S": str(case.clock_step_s)}
    env["LD_PRELOAD"] = f"{env.get('LD_PRELOAD', '')} {mesh.dir / 'skew.so'}"
    said = ""

    def start(*words: str, lines: str = "") -> subprocess.Popen[str]:
        pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        mesh.children.append(
            child := subprocess.Popen(words, cwd=mesh.dir, env=env, text=True, **pipes)
        )
        child.stdin.write(lines)
        child.stdin.close()
        return child

    for run, hashes in enumerate(case.runs):
        if case.loses_record:
            env["XDG_DATA_HOME"] = str(mesh.dir / f"data-{number}-{run}")
        submit, given = (
            [TIDEMARK, "submit", "--mesh", case.mesh],
            [case.mesh, key, project, time, *hashes],
        )
        children = []
        if client == "command":
            for turn, it in enumerate(hashes):
                until(block_s + 10 * turn)
                children += [
                    start(
                        *submit,
                        "--key",
                        key,
                        "--project",
                        project,
                        "--block-time",
                        time,
                        "--hash",
                        it,
                    )
                ]
        elif client == "fleet":
            lines = "".join(f"{time} 0 {project} {it}\n" for it in hashes)
            children += [
                start(
                    *submit,
                    "--keys",
                    f"worker-{number}",
                    "--store",
                    f"{number}-{run}.redb",
                    lines=lines,
                )
            ]
        elif client == "python":
            children += [start(sys.executable, "-c", PYTHON, *given)]
        else:
            children += [start("node", "--input-type=module", "-e", TYPESCRIPT, *given)]
        said += "".join(it.stdout.read() for it in children)
    return said


def main() -> tuple[object, str]:
    plays = [*enumerate((case, client) for case in CASES for client in CLIENTS)]
    size, compute_s = len(plays), COMPUTE_EPOCHS * EPOCH_S
    with (
        Mesh(epoch_s=EPOCH_S, keys=size, projects=size, compute_s=compute_s) as mesh,
        ThreadPoolExecutor(size) as pool,
    ):
        prepare(mesh)
        names, orders, projects = [], [], dict(enumerate(range(size)))
        for number, (case, _) in plays:
            (mesh.dir / f"worker-{number}").mkdir()
            key = mesh.dir / f"worker-{number}/0.key"
            if case.new == "key":
                orders += [f"replace {number} {mesh.run('keygen', key).stdout.strip()}"]
            else:
                (mesh.dir / f"keys/{number}.key").rename(key)
            if case.new == "name":
                names += [f"name {number} new-{number}"]
            if case.new == "project":
                projects[number] = max(projects.values()) + 1
                orders += [f"project new-{number} open"]

        mesh.order(*names)
        now = mesh.next_epoch()
        ends = [pool.submit(play, mesh, number, *it, mesh.time(now)) for number, it in plays]
        until(mesh.time(now + 2))
        if mesh.order(*orders) > now + COMPUTE_EPOCHS:
            raise RuntimeError("the registrar was too slow")
        until(mesh.time(now + COMPUTE_EPOCHS - 1))
        for port in range(PORT, PORT + 10, 2):
            threading.Thread(target=forward, args=(port + 50, port), daemon=True).start()

        listed = {}
        for epoch in range(now + COMPUTE_EPOCHS, now + COMPUTE_EPOCHS + 4):
            listed |= mesh.entries(epoch)
        wrong = []
        for (number, (case, client)), end in zip(plays, ends, strict=True):
            ours = {claim: listing for claim, listing in listed.items() if claim[1] == number}
            claim = now + COMPUTE_EPOCHS + case.block_ahead_epochs, number, projects[number], FIRST
            due = {} if client in case.refused else {claim: "counted"}
            if ours != due or case.refused.get(client, case.says) not in end.result():
                print(f"{case.name}, {client}: listed {ours}, and said: {end.result()[:600]}")
                wrong += [f"{case.name} ({client})"]
        return wrong, f"{len(wrong)} of {size} went wrong: {', '.join(wrong) or 'none'}"


judge(main)
