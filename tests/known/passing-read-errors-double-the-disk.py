"""Shows that read errors which pass in seconds make a running validator fetch and store its whole history again.

For four seconds, one validator's reads of its old batches give EIO, and a reader asks for one of them. No byte
is bad. With --pruned it has `keep_epochs`, and its outlines fail. With --control nothing fails.
"""

import glob
import os
import subprocess
import sys
import time

from rigs.drill import CONTROL, Mesh, main, need

PRUNED = "--pruned" in sys.argv
SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>
ssize_t pread64(int fd, void *to, size_t n, off64_t at) {
  static __typeof__(pread64) *real;
  if (!real) real = dlsym(RTLD_NEXT, "pread64");
  struct stat fault; /* As many bytes fail as this file is long. */
  char link[40], path[999] = "";
  sprintf(link, "/proc/self/fd/%d", fd);
  if (!stat(getenv("WHILE_EXISTS"), &fault) && at < fault.st_size && readlink(link, path, 998) > 0 && strstr(path, getenv("FILES")))
    return errno = EIO, -1;
  return real(fd, to, n, at);
}
"""


def play() -> tuple[bool, str]:
    m = Mesh(4, 400)
    shim, fault = m.file("shim.so"), m.file("fault")
    build = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim, "-ldl"]
    subprocess.run(build, input=SHIM, text=True, check=True)
    store, copies = ("outlines", "outline_patches") if PRUNED else ("batches", "patches")
    m.env = {0: {"LD_PRELOAD": shim, "WHILE_EXISTS": fault, "FILES": f"/data/{store}"}}
    m.flags = {0: ["--keep-epochs", 20] * PRUNED}
    m.up()
    m.traffic(0.02)
    need(m.within(200, lambda: m.status(0).get("next", 0) >= 100), "the mesh is too slow")

    def size(name: str) -> int:
        return sum(map(os.path.getsize, glob.glob(m.home(0, "data", f"{name}*.records"))))

    history = size(store)
    with open(fault, "w") as file:
        file.truncate(0 if CONTROL else 1 << 30)
    m.say("the reader got", m.get(0, f"/v1/{store}/5")[0])
    time.sleep(4)
    os.remove(fault)
    m.say(m.state(0), m.status(0).get("history"))
    m.wait(10)
    need(m.all_ready([0], 80), "it did not get ready again")
    m.say(m.log(0).count("ERROR"), "errors were logged")
    return size(copies) > history / 2, (
        f"{size(copies)} bytes were stored again in {copies}, beside {history} sound bytes of {store}"
    )


main(play)
