/* Puts a process's time of day SKEW_S seconds ahead, when it is preloaded. From the true time STEP_AT on,
   if that is set, it is STEP_S seconds further ahead. */

#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <sys/time.h>
#include <time.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
    static int (*real)(clockid_t, struct timespec *);
    if (!real)
        real = dlsym(RTLD_NEXT, "clock_gettime");
    int code = real(clock, time);
    if (clock == CLOCK_REALTIME) {
        int has_stepped = getenv("STEP_AT") && time->tv_sec >= atol(getenv("STEP_AT"));
        time->tv_sec += atol(getenv("SKEW_S")) + (has_stepped ? atol(getenv("STEP_S")) : 0);
    }
    return code;
}

int gettimeofday(struct timeval *value, void *zone) {
    struct timespec time;
    clock_gettime(CLOCK_REALTIME, &time);
    *value = (struct timeval){time.tv_sec, time.tv_nsec / 1000};
    return 0;
}
