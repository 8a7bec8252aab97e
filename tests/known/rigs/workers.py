"""Workers that each give one vote, through the command, a fleet or TypeScript, and whose clocks may be wrong."""

import os
import shutil
import subprocess
from pathlib import Path

from .fleets import TIDEMARK, Mesh, digest
from .verdict import CannotJudge

PROJECT = Path(os.environ["PROJECT"])
CLIENTS = ["command", "fleet", "typescript"]
TYPESCRIPT = """
import { readFileSync as read } from "node:fs";
import { Client } from "./tidemark.mjs";
const [mesh, key, seconds, hash] = process.argv.slice(1);
const { genesis, ...urls } = JSON.parse(read(mesh));
const submitter = new Client({ genesis: read(genesis), ...urls }).submitter(read(key));
const vote = submitter.submit({ project: "0", hash, time: new Date(seconds * 1000) });
console.log(await vote.then(() => "it has a receipt", String));
process.exit();
"""


class Workers:
    def __init__(self, mesh: Mesh) -> None:
        self.mesh, self.homes = mesh, []
        shutil.copy(PROJECT / "crates/api/src/page/tidemark.js", mesh.dir / "tidemark.mjs")
        source = PROJECT / "tests/known/rigs/skew.c"
        subprocess.run(["cc", "-shared", "-fPIC", "-o", mesh.dir / "skew.so", source], check=True)

    def clock(self, ahead_s: int) -> dict[str, str]:
        """The environment of a process whose clock is so far ahead."""
        preload = f"{os.environ.get('LD_PRELOAD', '')} {self.mesh.dir / 'skew.so'}"
        return os.environ | {"LD_PRELOAD": preload, "SKEW_S": str(ahead_s)}

    def with_founding_key(self, name: str, number: int) -> None:
        (self.mesh.dir / name).mkdir()
        (self.mesh.dir / f"keys/{number}.key").rename(self.mesh.dir / name / "0.key")

    def with_new_key(self, name: str) -> str:
        """Gives the registrar's order that brings the key in."""
        (self.mesh.dir / name).mkdir()
        return f"add {self.mesh.run('keygen', f'{name}/0.key').stdout.strip()}"

    def vote(
        self, name: str, client: str, block_epoch: int, ahead_s: int = 0, urls: str = "mesh.json"
    ) -> None:
        """Starts a worker, with a vote on the first block of an epoch."""
        home, key, time = self.mesh.dir / name, f"{name}/0.key", self.mesh.time(block_epoch)
        submit, vote = [TIDEMARK, "submit", "--mesh", urls], digest(1)
        words = {
            "command": [
                *submit,
                "--key",
                key,
                "--project",
                0,
                "--block-time",
                time,
                "--hash",
                vote,
            ],
            "fleet": [*submit, "--keys", name],
            "typescript": ["node", "--input-type=module", "-e", TYPESCRIPT, urls, key, time, vote],
        }[client]
        lines = home.with_suffix(".txt")
        lines.write_text(self.mesh.line(block_epoch, 0, 0, vote))
        env = self.clock(ahead_s) | {"XDG_DATA_HOME": f"{home}.data"}
        with lines.open() as given, home.with_suffix(".log").open("w") as log:
            child = subprocess.Popen(
                map(str, words), cwd=self.mesh.dir, env=env, stdin=given, stdout=log, stderr=log
            )
        self.mesh.children.append(child)
        self.homes.append(home)

    def verdict(self, epoch: int, sign: str = "") -> tuple[object, str]:
        """Whether an epoch lacks some of the votes. If so, a worker must have said `sign`."""
        counted = [*self.mesh.entries(epoch, 1).values()].count("counted")
        said = {it.name: " ".join(it.with_suffix(".log").read_text().split()) for it in self.homes}
        for name, words in said.items():
            print(f"{name}: {words[:400]}")
        lost = len(said) - counted
        if lost and not any(sign in it for it in said.values()):
            raise CannotJudge("votes were lost for another cause")
        return lost, f"{lost} of {len(said)} votes were lost"
