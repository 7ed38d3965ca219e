/* Shifts the wall clock by CLOCK_OFFSET_S seconds in a process that loads this library with LD_PRELOAD. */
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock_id, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock_id, time);
    const char *offset = getenv("CLOCK_OFFSET_S");
    if (result == 0 && clock_id == CLOCK_REALTIME && offset != NULL) {
        time->tv_sec += atol(offset);
    }
    return result;
}
