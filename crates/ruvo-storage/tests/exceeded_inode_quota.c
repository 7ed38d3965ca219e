// While the file QUOTA_MARKER_PATH exists, the creation of a journal fails with EDQUOT, and appends a byte to that file.
// So does that of an unnamed file, unless QUOTA_SPARES_PROBES is set.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int open64(const char *path, int flags, ...) {
    int (*open_file)(const char *, int, ...) = dlsym(RTLD_NEXT, "open64");
    int is_unnamed = (flags & O_TMPFILE) == O_TMPFILE;
    va_list arguments;
    va_start(arguments, flags);
    mode_t mode = is_unnamed || (flags & O_CREAT) ? va_arg(arguments, mode_t) : 0;
    va_end(arguments);
    int is_refused = is_unnamed ? !getenv("QUOTA_SPARES_PROBES") : (flags & O_CREAT) && strstr(path, ".jnl");
    int marker = is_refused ? open_file(getenv("QUOTA_MARKER_PATH"), O_WRONLY | O_APPEND) : -1;
    if (marker < 0) return open_file(path, flags, mode);
    int is_counted = write(marker, "x", 1) == 1;
    close(marker);
    errno = is_counted ? EDQUOT : EIO;
    return -1;
}
