// While the file QUOTA_MARKER_PATH exists, each write to a table of the store fails with EDQUOT, and appends a byte to that file.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

ssize_t write(int file, const void *bytes, size_t length) {
    ssize_t (*write_bytes)(int, const void *, size_t) = dlsym(RTLD_NEXT, "write");
    char link_path[32], path[4096] = {0};
    snprintf(link_path, sizeof link_path, "/proc/self/fd/%d", file);
    int is_table = readlink(link_path, path, sizeof path - 1) > 0 && strstr(path, "/keyspaces/1/tables/");
    int marker = is_table ? open(getenv("QUOTA_MARKER_PATH"), O_WRONLY | O_APPEND) : -1;
    if (marker < 0) return write_bytes(file, bytes, length);
    write_bytes(marker, "x", 1);
    close(marker);
    errno = EDQUOT;
    return -1;
}
