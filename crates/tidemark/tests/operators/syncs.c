// Preloaded into the program. It names each file that is synced, and fails the sync numbered $FAIL.

#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>

int fsync(int fd) {
    static int count;
    struct stat about;
    fstat(fd, &about);
    if (++count == atoi(getenv("FAIL"))) return errno = EIO, -1;
    dprintf(2, "synced %lu %lu\n", (unsigned long)about.st_dev, (unsigned long)about.st_ino);
    return 0;
}
