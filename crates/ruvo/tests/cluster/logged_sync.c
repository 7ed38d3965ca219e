/* A process that loads this library with LD_PRELOAD prints "synced PATH" to its standard error for each fsync. */
#define _GNU_SOURCE
#include <limits.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int descriptor) {
    char link[32], path[PATH_MAX] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, path, sizeof path - 1) > 0) {
        dprintf(STDERR_FILENO, "synced %s\n", path);
    }
    return (int)syscall(SYS_fsync, descriptor);
}
