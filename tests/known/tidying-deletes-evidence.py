"""Shows that a fleet deletes a receipt on the word of a batch that is not anchored, and whose
deadline is then missed.

A fleet with --keep-votes 0 votes while the anchor log is down. Five epochs later every disk is
lost, and a rescue gives up the batches that the log lacks. `verify` calls the receipt redeemable,
so the store should still have it, and give it for the repeated line. With --control the store
has its default size.
"""

import json
import time

from rigs.fleets import CONTROL, Fleet, Mesh, digest, judge, until


def main():
    with Mesh(epoch_s=4) as mesh:
        fleet = Fleet(mesh, *([] if CONTROL else ["--keep-votes", 0]))
        until(mesh.time(1.5))
        mesh.kill("anchor")
        line = mesh.line(mesh.next_epoch(), 0, 0, digest(0))
        fleet.write(line)
        for _ in range(6):
            fleet.write(mesh.line(mesh.next_epoch(), 1, 0, digest(0)))
        time.sleep(3)
        fleet.end()
        (mesh.dir / "receipt.json").write_text(json.dumps(fleet.having("receipt")[0]["receipt"]))
        mesh.lose_disks_and_rescue()
        # With --wait, `verify` would hand the receipt in, and a batch would list its vote.
        verdict, end = "pending", time.time() + 60
        while verdict == "pending" and time.time() < end:
            time.sleep(0.2)
            answer = mesh.run("verify", "receipt.json", "--json", check=False).stdout
            verdict = json.loads(answer or "{}").get("verdict", "pending")
        assert verdict == "redeemable", verdict
        said = mesh.run("submit", "--keys", "keys", "--json", input=line, check=False).stdout
        is_gone = '"receipt"' not in said and "forgotten" in said
        return (
            is_gone,
            f"`verify` says {verdict}, and the store has {'deleted' if is_gone else 'kept'} that receipt",
        )


judge(main)
