/* Lets a test stop the clocks of its whole process, the Rust client's too. test.sh preloads it. */

#define _GNU_SOURCE
#include <dlfcn.h>
#include <time.h>

/* Seconds since 1970. While it is zero, the clock runs. */
volatile long stopped_at;
/* The same for the clock of timers, in nanoseconds. */
volatile long timers_stopped_at;

int clock_gettime(clockid_t clock, struct timespec *time) {
    static int (*real)(clockid_t, struct timespec *);
    long seconds = stopped_at, nanoseconds = timers_stopped_at;
    if (clock == CLOCK_REALTIME && seconds) {
        *time = (struct timespec){seconds, 0};
        return 0;
    }
    if (clock == CLOCK_MONOTONIC && nanoseconds) {
        *time = (struct timespec){nanoseconds / 1000000000, nanoseconds % 1000000000};
        return 0;
    }
    if (!real)
        real = dlsym(RTLD_NEXT, "clock_gettime");
    return real(clock, time);
}
