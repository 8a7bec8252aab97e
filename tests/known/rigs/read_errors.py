"""Makes a server's reads of some files give EIO, while a file exists."""

import subprocess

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


def failing_reads(fault: str, files: str) -> dict[str, str]:
    """The environment in which reads fail while `fault` exists, of each file with `files` in its path."""
    shim = f"{fault}.so"
    build = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim, "-ldl"]
    subprocess.run(build, input=SHIM, text=True, check=True)
    return {"LD_PRELOAD": shim, "WHILE_EXISTS": fault, "FILES": files}
