"""Shows the hash that was meant to cancel a vote being counted, because TypeScript is holding that vote.

Node.js is holding a vote for each key, and `tidemark submit --allow-second-hash` on the same machine gives another hash.
With --control the command holds the first votes too.
"""

import os
import shutil
import subprocess
from pathlib import Path

from rigs.fleets import CONTROL, Mesh, digest, judge, until
from rigs.verdict import CannotJudge

KEYS, COMPUTE_EPOCHS, EPOCH_S = 8, 2, 8
HOLDER = """
import { readFileSync as read } from "node:fs";
import { Client } from "./tidemark.mjs";
const [keys, seconds, hash] = process.argv.slice(1);
const { genesis, ...urls } = JSON.parse(read("mesh.json"));
const client = new Client({ genesis: read(genesis), ...urls });
const vote = (_, project) =>
  client.submitter(read(`keys/${project}.key`)).submit({ project, hash, time: new Date(seconds * 1000) });
const ends = await Promise.allSettled(Array.from({ length: keys }, vote));
console.log(String(ends[0].reason ?? "it has a receipt"));
process.exit();
"""


def main() -> tuple[object, str]:
    compute_s = COMPUTE_EPOCHS * EPOCH_S
    with Mesh(epoch_s=EPOCH_S, keys=KEYS, projects=KEYS, compute_s=compute_s) as mesh:
        os.environ["XDG_DATA_HOME"] = str(mesh.dir / "home")
        bundle = Path(os.environ["PROJECT"]) / "crates/api/src/page/tidemark.js"
        shutil.copy(bundle, mesh.dir / "tidemark.mjs")
        block = mesh.next_epoch()
        epoch = block + COMPUTE_EPOCHS

        def command(hash: str, *flags: str) -> list[subprocess.Popen[bytes]]:
            words = ["submit", "--block-time", mesh.time(block), "--hash", hash, *flags]
            quiet = dict(stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            return [
                mesh.spawn(*words, "--key", f"keys/{it}.key", "--project", it, **quiet)
                for it in range(KEYS)
            ]

        if CONTROL:
            command(digest(1))
        else:
            words = ["node", "--input-type=module", "-e", HOLDER, KEYS, mesh.time(block), digest(1)]
            mesh.children.append(subprocess.Popen(map(str, words), cwd=mesh.dir))
        until(mesh.time(epoch - 1))
        if any(it.wait() for it in command(digest(2), "--allow-second-hash")):
            raise CannotJudge("a second hash got no receipt")
        listed = mesh.entries(epoch)
        counted = [it[3] for it, how in listed.items() if how == "counted"]
        if digest(1) in counted or not listed:
            raise CannotJudge("a second hash was late")
        return counted, f"{len(counted)} of {KEYS} cancelling hashes were counted"


judge(main)
