// A wall clock that can be stepped from outside, preloaded into the unmodified program. See clock.rs.
//
// The file named by $CLOCK_OFFSET holds how many milliseconds to add, as one 64-bit integer. It is
// mapped into memory, so a step takes effect at the next reading. The steady clocks are untouched.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

#define BILLION 1000000000L

static int (*real_clock_gettime)(clockid_t, struct timespec *);
static const volatile int64_t *offset_ms;

__attribute__((constructor)) static void map_offset(void) {
    int file = open(getenv("CLOCK_OFFSET"), O_RDONLY | O_CLOEXEC);
    void *mapped = mmap(NULL, sizeof *offset_ms, PROT_READ, MAP_SHARED, file, 0);
    if (mapped == MAP_FAILED) perror("clock"), abort();
    close(file);
    offset_ms = mapped;
    real_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
}

int clock_gettime(clockid_t clock, struct timespec *now) {
    // Another library's constructor may ask the time before ours has run.
    if (!real_clock_gettime) return syscall(SYS_clock_gettime, clock, now);
    int failed = real_clock_gettime(clock, now);
    if (failed || (clock != CLOCK_REALTIME && clock != CLOCK_REALTIME_COARSE)) return failed;

    // A second is borrowed first, so that the nanoseconds are never negative.
    int64_t by_ms = *offset_ms;
    int64_t nanoseconds = now->tv_nsec + by_ms % 1000 * 1000000 + BILLION;
    now->tv_sec += by_ms / 1000 - 1 + nanoseconds / BILLION;
    now->tv_nsec = nanoseconds % BILLION;
    return 0;
}

int gettimeofday(struct timeval *restrict now, void *restrict zone) {
    struct timespec exact;
    clock_gettime(CLOCK_REALTIME, &exact);
    *now = (struct timeval){exact.tv_sec, exact.tv_nsec / 1000};
    return 0;
}

time_t time(time_t *now) {
    struct timespec exact;
    clock_gettime(CLOCK_REALTIME, &exact);
    return now ? *now = exact.tv_sec : exact.tv_sec;
}
