"""Shows that one unreadable sector among the anchor log's last batches keeps a rescue from being signed.

Two of four disks are lost, and the log restarts. The two good disks have every batch. With --signer the sector
is among the last batches of one good disk instead. With --control no sector is bad.
"""

import os
import subprocess
import sys
import time

from rigs.drill import CONTROL, Mesh, main

SIGNER = "--signer" in sys.argv
SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>
ssize_t pread64(int fd, void *to, size_t n, off64_t at) {
  static __typeof__(pread64) *real;
  if (!real) real = dlsym(RTLD_NEXT, "pread64");
  struct stat file;
  long bad = atol(getenv("SECTOR")) * 512;
  if (!fstat(fd, &file) && file.st_ino == atol(getenv("INODE")) && at < bad + 512 && at + n > bad)
    return errno = EIO, -1;
  return real(fd, to, n, at);
}
"""


def play() -> tuple[bool, str]:
    m = Mesh(4, 1000)
    shim = m.file("shim.so")
    build = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim, "-ldl"]
    subprocess.run(build, input=SHIM, text=True, check=True)
    m.up()
    m.traffic(0.05)
    m.within(30, lambda: m.status("anchor").get("next", 0) >= 7)
    m.wait(0.3)
    m.kill(0, 1, 2, 3, "anchor")
    m.wipe(2, 3)
    if not CONTROL:
        file = os.stat(m.home(0 if SIGNER else "anchor", "data", "batches.records"))
        sector = (file.st_size - 600) // 512
        os.environ.update(LD_PRELOAD=shim, INODE=str(file.st_ino), SECTOR=str(sector))
    m.start("anchor")
    time.sleep(3)
    for _ in range(3):
        said = [
            m.run(["rescue", "sign", f"../{i}.json", "--accept-the-risk"], i, must=False)
            for i in range(4)
        ]
    refused = [it.stdout.strip().splitlines()[-1] for it in said if it.returncode]
    return bool(
        refused
    ), f"the log is {m.state('anchor')}, and {len(refused)} of 4 cannot sign: {refused[:1]}"


main(play)
