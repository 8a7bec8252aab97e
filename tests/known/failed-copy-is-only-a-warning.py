"""Shows that one failed fsync of the program's copy neither stops a validator nor is tried again.
It then has no copy, so installing a package and restarting upgrades it with nothing scheduled,
and raises its folder's format, which installing the old one does not undo. With --control no
fsync fails.
"""

import subprocess

from rigs.drill import CONTROL, Mesh, main, need

SHIM = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int fd) {
    static int done; char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/programs/") && !done++) { errno = EIO; return -1; }
    return syscall(SYS_fsync, fd);
}"""


def play():
    m, unit = Mesh(4, 2000, strip=True), {"TIDEMARK_KEEP_PROGRAM": "true"}
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-xc", "-", "-o", m.file("shim.so")],
        input=SHIM,
        text=True,
        check=True,
    )
    m.up()
    new = m.next_release()
    m.kill(3)
    m.env[3] = unit if CONTROL else unit | {"LD_PRELOAD": m.file("shim.so")}
    m.start(3)
    m.wait(3)
    for line in m.log(3).splitlines():
        if "Input/output" in line:
            print("   its log:", line)
    m.say("its first run under the unit:", m.brief(3))
    m.env[3] = unit
    if m.procs[3].poll() is not None:
        m.start(3)
        m.wait(3)  # Restart=always
    m.programs[3] = new
    m.kill(3)
    m.start(3)
    m.say("the next release is installed, nothing is scheduled, and validator 3 restarts")
    m.wait(4)
    m.say(m.brief(3))
    switched = m.is_new(3)
    need(switched or m.state(3) == "ready", "it runs neither program")
    if switched:
        m.programs[3] = m.program
        m.kill(3)
        m.start(3)
        m.wait(1)
        m.say("with the old release installed again:", m.brief(3))
    return (
        switched,
        f"validator 3 {'switched with no upgrade scheduled' if switched else 'kept its old program'}; its label is {open(m.home(3, 'data', 'LABEL')).readline().strip()!r}",
    )


main(play)
