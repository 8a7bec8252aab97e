// A disk that fails to order, preloaded into the unmodified program. See platter.rs.
//
// The files in the data folder stand for the page cache. Each has a twin in $PLATTER, named for its
// inode, that stands for the disk. A sync copies over what was written since the last one. As in
// Linux, a failed sync forgets what was dirty: it can still be read, and no later sync writes it.

#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

// As long as it takes for anything that was released too early to arrive.
#define FAILURE_US 100000
#define MOST_DIRTY 65536

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static const char *home, *platter;
static struct { char call[16], suffix[64]; int left, error, kept, lasting; } fault;
static bool broken;
static struct { ino_t inode; off64_t offset; size_t length; } dirty[MOST_DIRTY];
static size_t dirty_count;

__attribute__((constructor)) static void read_orders(void) {
    home = getenv("PLATTER_HOME"), platter = getenv("PLATTER");
    sscanf(getenv("PLATTER_FAULT"), "%15s %63s %d %d %d %d", fault.call, fault.suffix, &fault.left,
           &fault.error, &fault.kept, &fault.lasting);
}

static void must(bool holds) {
    if (!holds) perror("platter"), abort();
}

static bool ends_with(const char *text, const char *suffix) {
    size_t length = strlen(text), end = strlen(suffix);
    return length >= end && !strcmp(text + length - end, suffix);
}

enum verdict { WORKS, FAILS_NOW, FAILED_BEFORE };

// Takes the lock, and decides what becomes of one call.
static enum verdict begin(const char *call, const char *path) {
    pthread_mutex_lock(&lock);
    if (broken) return FAILED_BEFORE;
    bool matches = !strcmp(call, fault.call) && (*fault.suffix == '*' || ends_with(path, fault.suffix));
    if (!matches || --fault.left != 0) return WORKS;
    dprintf(STDERR_FILENO, "platter: failing %s of %s\n", call, path);
    usleep(FAILURE_US);
    broken = fault.lasting;
    return FAILS_NOW;
}

static long end(enum verdict verdict, long result) {
    pthread_mutex_unlock(&lock);
    return verdict == WORKS ? result : (errno = fault.error, -1);
}

// Whether a descriptor is of the folder that holds the data folder, or of anything below that.
static bool is_ours(int fd, char path[PATH_MAX], struct stat *about) {
    char link[32];
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    ssize_t length = readlink(link, path, PATH_MAX - 1);
    path[length < 0 ? 0 : length] = 0;
    return !strncmp(path, home, strlen(home)) && !fstat(fd, about);
}

static int open_twin(ino_t inode, int flags) {
    char path[PATH_MAX];
    snprintf(path, sizeof path, "%s/%lu", platter, (unsigned long)inode);
    int twin = open(path, O_WRONLY | O_CREAT | flags, 0600);
    must(twin >= 0);
    return twin;
}

// Forgets that a file is dirty, with or without writing it first.
static void clean(int fd, ino_t inode, bool write) {
    int twin = open_twin(inode, 0);
    size_t others = 0;
    for (size_t i = 0; i < dirty_count; i++) {
        if (dirty[i].inode != inode) {
            dirty[others++] = dirty[i];
        } else if (write) {
            char *bytes = malloc(dirty[i].length);
            ssize_t length = pread(fd, bytes, dirty[i].length, dirty[i].offset);
            must(length >= 0 && syscall(SYS_pwrite64, twin, bytes, length, dirty[i].offset) == length);
            free(bytes);
        }
    }
    dirty_count = others;
    close(twin);
}

ssize_t pwrite64(int fd, const void *bytes, size_t length, off64_t offset) {
    char path[PATH_MAX];
    struct stat about;
    if (!is_ours(fd, path, &about)) return syscall(SYS_pwrite64, fd, bytes, length, offset);
    enum verdict verdict = begin("write", path);
    if (verdict == FAILED_BEFORE) return end(verdict, 0);
    bool torn = verdict == FAILS_NOW && !fault.kept;
    ssize_t written = syscall(SYS_pwrite64, fd, bytes, torn ? length / 2 : length, offset);
    must(written >= 0 && dirty_count < MOST_DIRTY);
    dirty[dirty_count].inode = about.st_ino;
    dirty[dirty_count].offset = offset;
    dirty[dirty_count++].length = written;
    if (verdict == FAILS_NOW && fault.kept) clean(fd, about.st_ino, true);
    return end(verdict, written);
}

int fsync(int fd) {
    char path[PATH_MAX];
    struct stat about;
    if (!is_ours(fd, path, &about)) return syscall(SYS_fsync, fd);
    enum verdict verdict = begin("sync", path);
    if (verdict != FAILED_BEFORE && S_ISREG(about.st_mode))
        clean(fd, about.st_ino, verdict == WORKS || fault.kept);
    return end(verdict, 0);
}

int fdatasync(int fd) { return fsync(fd); }

int ftruncate64(int fd, off64_t size) {
    char path[PATH_MAX];
    struct stat about;
    if (!is_ours(fd, path, &about)) return syscall(SYS_ftruncate, fd, size);
    enum verdict verdict = begin("cut", path);
    if (verdict == WORKS || (verdict == FAILS_NOW && fault.kept)) {
        int twin = open_twin(about.st_ino, 0);
        must(!syscall(SYS_ftruncate, fd, size) && !syscall(SYS_ftruncate, twin, size));
        close(twin);
    }
    return end(verdict, 0);
}

int rename(const char *from, const char *to) {
    enum verdict verdict = begin("rename", to);
    bool done = verdict == WORKS || (verdict == FAILS_NOW && fault.kept);
    return end(verdict, done ? renameat(AT_FDCWD, from, AT_FDCWD, to) : 0);
}

// The inode may be used again, for a file that has to start empty.
int unlink(const char *path) {
    struct stat about;
    if (!stat(path, &about)) close(open_twin(about.st_ino, O_TRUNC));
    return unlinkat(AT_FDCWD, path, 0);
}
