// Of the syncs whose path matches FAILED_SYNC_PATTERN, fails the one with the index FAILED_SYNC_INDEX. Logs each write
// and sync of a file to SYNC_LOG_PATH.
//
// The page cache keeps the data of a failed sync, as in Linux. The test removes it later, like a reboot.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { WRITE_EVENT, SYNC_EVENT, FAILURE_EVENT };

// The data of a write is what it overwrites, and that of a failure is the path.
static void log_event(uint64_t kind, int descriptor, uint64_t offset, uint64_t length) {
    struct stat status;
    if (fstat(descriptor, &status) != 0 || !(S_ISREG(status.st_mode) || S_ISDIR(status.st_mode))) return;
    char link_path[32];
    sprintf(link_path, "/proc/self/fd/%d", descriptor);
    uint64_t *event = calloc(1, 32 + length);
    if (kind == FAILURE_EVENT) length = readlink(link_path, (char *)(event + 4), length);
    if (kind == WRITE_EVENT) {
        int reader = open(link_path, O_RDONLY);
        if (pread(reader, event + 4, length, offset) < 0) abort();
        close(reader);
    }
    memcpy(event, (uint64_t[]){kind, status.st_ino, offset, length}, 32);
    int log = open(getenv("SYNC_LOG_PATH"), O_WRONLY | O_APPEND | O_CREAT, 0600);
    syscall(SYS_write, log, event, 32 + length);
    close(log);
    free(event);
}

ssize_t pwrite64(int descriptor, const void *bytes, size_t length, off64_t offset) {
    log_event(WRITE_EVENT, descriptor, offset, length);
    return syscall(SYS_pwrite64, descriptor, bytes, length, offset);
}

ssize_t write(int descriptor, const void *bytes, size_t length) {
    int origin = fcntl(descriptor, F_GETFL) & O_APPEND ? SEEK_END : SEEK_CUR;
    log_event(WRITE_EVENT, descriptor, lseek(descriptor, 0, origin), length);
    return syscall(SYS_write, descriptor, bytes, length);
}

static int matches_pattern(int descriptor) {
    char link_path[32], path[4096] = {0};
    sprintf(link_path, "/proc/self/fd/%d", descriptor);
    return readlink(link_path, path, sizeof path - 1) > 0 && fnmatch(getenv("FAILED_SYNC_PATTERN"), path, 0) == 0;
}

int fsync(int descriptor) {
    static _Atomic int sync_count;
    if (!matches_pattern(descriptor) || sync_count++ != atoi(getenv("FAILED_SYNC_INDEX"))) {
        log_event(SYNC_EVENT, descriptor, 0, 0);
        return 0;
    }
    log_event(FAILURE_EVENT, descriptor, 0, 4096);
    errno = EIO;
    return -1;
}

int fdatasync(int descriptor) { return fsync(descriptor); }
