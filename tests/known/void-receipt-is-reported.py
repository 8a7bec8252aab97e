"""Shows that after a rescue a fleet answers a repeated line with a void receipt, exits with 0, and
sends nothing.

A vote gets its receipt while the anchor log is several epochs behind. Every disk is lost, and
the rescue replaces that epoch. Within the vote's late window the same line is given to a new
run of `tidemark submit --keys`. With --control that run has a new store.
"""

import json
import time

from rigs.fleets import CONTROL, Fleet, Mesh, digest, judge, until


def main():
    with Mesh(epoch_s=6) as mesh:
        until(mesh.time(1.3))
        mesh.kill("anchor")
        until(mesh.time(5.5))
        vote = (mesh.next_epoch(), 0, 0, digest("snapshot"))
        mesh.run("submit", "--keys", "keys", input=mesh.line(*vote))
        mesh.lose_disks_and_rescue()
        while mesh.run(
            "submit",
            "--key",
            "keys/1.key",
            "--project",
            1,
            "--hash",
            vote[3],
            "--epoch",
            vote[0],
            check=False,
        ).returncode:
            assert mesh.now() < vote[0] + 4, "the mesh did not take late votes again in time"
            time.sleep(0.5)
        fleet = Fleet(mesh, *(["--store", "new.redb"] if CONTROL else []))
        fleet.write(mesh.line(*vote))
        status, verdicts = fleet.end(), []
        for it in fleet.having("receipt"):
            (mesh.dir / "receipt.json").write_text(json.dumps(it["receipt"]))
            verdicts.append(
                json.loads(
                    mesh.run("verify", "receipt.json", "--wait", "--json", check=False).stdout
                )["verdict"]
            )
        is_listed = any(vote in mesh.entries(epoch) for epoch in range(vote[0], vote[0] + 5))
        shows = "replaced" in verdicts or status == 0 and not is_listed
        return (
            shows,
            f"exit status {status}; `verify` calls the reported receipt {verdicts}; a batch lists the vote: {is_listed}",
        )


judge(main)
