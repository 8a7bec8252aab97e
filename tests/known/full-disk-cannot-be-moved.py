"""Shows that a validator which stopped on a full disk cannot be moved to a larger one.

Its data folder is moved to a small disk, which then fills. The operator copies the folder, and runs the
three steps of `tidemark move`. With --control room is first made on the small disk.
"""

import json
import os
import subprocess
import sys

if not os.environ.get("OWN_MOUNTS"):
    os.environ["OWN_MOUNTS"] = "1"
    os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv])

from rigs.drill import CONTROL, Mesh, main, need


def move(m: Mesh, old: str, new: str) -> str | None:
    """Moves validator 0 to a copy of its data folder, or gives the reason why `--seal` failed."""
    ticket = json.loads(m.run(["move", "--json", "--data-dir", new], 0).stdout)["ticket"]
    sealed = m.run(["move", "--json", "--seal", ticket, "--data-dir", old], 0, must=False)
    if sealed.returncode:
        return " ".join(sealed.stdout.split())
    m.run(["move", "--take-over", json.loads(sealed.stdout)["grant"], "--data-dir", new], 0)
    m.flags[0] = ["--data-dir", new]
    m.start(0)
    need(m.all_ready([0]) and "lost disk" not in m.log(0), "the moved validator is not ready")
    return None


def play() -> tuple[object, str]:
    m = Mesh()
    first, disk, large = m.home(0, "data"), m.file("disk"), m.file("large")
    small, ballast = f"{disk}/data", f"{disk}/ballast"
    m.up()
    m.kill(0, sig=15)
    os.mkdir(disk)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=40m", "small", disk], check=True)
    try:
        subprocess.run(["cp", "-a", first, small], check=True)
        need(move(m, first, small) is None, "the move to the small disk failed")
        m.traffic()
        subprocess.run(["cp", "/dev/zero", ballast], stderr=subprocess.DEVNULL)
        need(m.within(20, lambda: m.procs[0].poll() is not None), "the validator did not stop")
        m.kill(0)
        # Takes any room that the validator gave back as it stopped.
        subprocess.run(["cp", "/dev/zero", f"{ballast}-2"], stderr=subprocess.DEVNULL)
        subprocess.run(["cp", "-a", small, large], check=True)
        if CONTROL:
            os.remove(ballast)
        refusal = move(m, small, large)
    finally:
        subprocess.run(["umount", "--lazy", disk])
    return refusal, f"the seal failed: {refusal}" if refusal else "the validator moved"


main(play)
