/* In a process that loads this library with LD_PRELOAD, a read of a file named `contents` fails like that of a bad sector
 * if the bytes contain UNREADABLE_TEXT. Overwriting them repairs it. With an empty text, every read of the file fails.
 * Reads succeed again after FAILED_READ_COUNT failures. */
#define _GNU_SOURCE
#include <errno.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_content_file(int descriptor) {
    char link[64], path[PATH_MAX] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    return readlink(link, path, sizeof path - 1) > 0 && strcmp(basename(path), "contents") == 0;
}

ssize_t pread64(int descriptor, void *buffer, size_t count, off64_t offset) {
    static long failure_count;
    const char *text = getenv("UNREADABLE_TEXT");
    ssize_t length = syscall(SYS_pread64, descriptor, buffer, count, offset);
    if (length > 0 && is_content_file(descriptor) && memmem(buffer, length, text, strlen(text))
        && failure_count++ < atol(getenv("FAILED_READ_COUNT"))) {
        errno = EIO;
        return -1;
    }
    return length;
}
