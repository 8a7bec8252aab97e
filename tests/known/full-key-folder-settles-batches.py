"""Shows readers being given batches as settled that no key folder has room for.

Each key folder is on a disk of 72 KiB, and the anchor log goes down. The validators must stop before they
make a batch that their key folders lack, say why, and go on by themselves once the log is back. They are
restarted meanwhile, and must not take that for room. One also loses its data folder.
With --control each disk has 20 MiB, and nothing may stop.
"""

import glob
import os
import shutil
import subprocess
import sys

if not os.environ.get("OWN_MOUNTS"):
    os.environ["OWN_MOUNTS"] = "1"
    os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv])

from rigs.drill import CONTROL, Mesh, main, need

ALL = range(4)


class SmallDisks(Mesh):
    SETTINGS = 'key = "keys/validator.key"\ncoin_share = "keys/coin.share"'

    def configure(self, i: int, peers: str) -> None:
        disk, size = self.home(i, "keys"), "size=20m" if CONTROL else "size=72k"
        os.mkdir(disk)
        subprocess.run(["mount", "-t", "tmpfs", "-o", size, "keys", disk], check=True)
        for name in ("validator.key", "coin.share"):
            shutil.move(self.home(i, name), disk)
        super().configure(i, peers)

    def close(self) -> None:
        self.kill(*list(self.procs))
        for i in ALL:
            subprocess.run(["umount", self.home(i, "keys")])
        super().close()

    def has_no_room(self, i: int) -> bool:
        return "no room" in (self.status(i).get("obstacle") or "")

    def holds(self, i: int, batch_hash: str) -> bool:
        """Whether a key folder has a header that names this hash as its predecessor's."""
        with open(glob.glob(self.home(i, "keys", "*.batches"))[0], "rb") as file:
            return bytes.fromhex(batch_hash) in file.read()


def play() -> tuple[bool, str]:
    m = SmallDisks(4, 500)
    m.up()
    need(m.within(60, lambda: m.status("anchor").get("next", 0) > 2), "nothing was anchored")
    m.kill("anchor")
    start = m.status(0)["next"]

    def is_over() -> bool:
        return sum(map(m.has_no_room, ALL)) > 1 or m.status(0).get("next", 0) > start + 60

    need(m.within(240, is_over), "the mesh neither went on, nor said that it has no room")
    m.kill(*ALL)
    m.start(*ALL)
    need(m.within(60, lambda: all(m.status(i) for i in ALL)), "they did not start again")
    m.wait(10)
    shown = max(ALL, key=lambda i: m.status(i)["next"])
    settled = m.status(shown)["next"] - 2
    need(m.within(60, lambda: m.get(shown, f"/v1/batches/{settled}")[0] == 200), "no batch")
    before = m.get(shown, f"/v1/batches/{settled}")[1]["batch"]["header"]["previous"]
    holders = [i for i in ALL if m.holds(i, before)]
    if len(holders) < 3:
        return True, f"epoch {settled} has a successor, and only the key folders {holders} hold it"
    m.say("with no room:", [i for i in ALL if m.has_no_room(i)])
    lost = next(i for i in ALL if i != shown)
    m.kill(lost)
    m.wipe(lost)
    m.start(lost, "anchor")
    resumes = m.all_ready(ALL, 120) and m.within(60, lambda: m.vote(0))
    return not resumes, f"with the log back, the validators are {[m.state(i) for i in ALL]}"


main(play)
