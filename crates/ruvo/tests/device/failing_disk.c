/* In a process that loads this library with LD_PRELOAD, every sync from number FIRST_FAILING_SYNC on fails. No file is
 * removed either, which leaves SQLite's write-ahead log as a crash would. */
#define _GNU_SOURCE
#include <errno.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static atomic_int sync_count;

int fsync(int descriptor) {
    if (++sync_count < atoi(getenv("FIRST_FAILING_SYNC"))) {
        return (int)syscall(SYS_fsync, descriptor);
    }
    errno = EIO;
    return -1;
}

int fdatasync(int descriptor) { return fsync(descriptor); }

int unlink(const char *path) {
    (void)path;
    errno = EIO;
    return -1;
}
