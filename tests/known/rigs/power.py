"""A real file system on a loop device, whose power can be cut. It needs root."""

import fcntl
import os
import struct
import subprocess
import sys

# The file system stops at once, and writes nothing more.
SHUTDOWN, WITHOUT_FLUSHING = 0x8004587D, struct.pack("I", 2)


def shell(*words: str) -> None:
    subprocess.run(words, check=True)


def own_mounts() -> None:
    """Runs the script again with mounts of its own, and without `eatmydata`, which drops every sync."""
    if not os.environ.get("OWN_MOUNTS"):
        os.environ["OWN_MOUNTS"] = "1"
        os.environ.pop("LD_PRELOAD", None)
        os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv])


class Disk:
    def __init__(self, path: str, kind: str = "ext4") -> None:
        self.path, self.image = path, f"{path}.image"
        os.mkdir(path)
        shell("truncate", "--size=1G", self.image)
        shell(f"mkfs.{kind}", "-q", self.image)
        shell("mount", "-o", "loop", self.image, path)

    def __enter__(self) -> "Disk":
        return self

    def __exit__(self, *_: object) -> None:
        subprocess.run(["umount", "--lazy", self.path])

    def sync(self) -> None:
        shell("sync", "--file-system", self.path)

    def power_off(self) -> None:
        folder = os.open(self.path, os.O_RDONLY)
        fcntl.ioctl(folder, SHUTDOWN, WITHOUT_FLUSHING)
        os.close(folder)

    def power_on(self) -> None:
        """Whoever had files open must have ended."""
        shell("umount", self.path)
        shell("mount", "-o", "loop", self.image, self.path)
