// Fails the call of the C library that has the index FAILED_CALL_INDEX with EIO, and prints "injected" and its name.
// With FAILS_FIRST_RENAME, the first rename of a manifest fails with ENOSPC instead.
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/types.h>
#include <unistd.h>

static int inject_failure(const char *name) {
    static int call_count;
    const char *index = getenv("FAILED_CALL_INDEX");
    if (index == NULL || __atomic_fetch_add(&call_count, 1, __ATOMIC_RELAXED) != atoi(index)) return 0;
    dprintf(STDOUT_FILENO, "injected %s\n", name);
    errno = EIO;
    return 1;
}

// The assembler name avoids a conflict with the declarations of the C library.
#define INTERCEPT(type, name, failure, parameters, arguments) \
    type intercept_##name parameters __asm__(#name);          \
    type intercept_##name parameters {                        \
        if (inject_failure(#name)) return failure;            \
        return ((type(*) parameters)dlsym(RTLD_NEXT, #name)) arguments; \
    }

INTERCEPT(int, open64, -1, (const char *path, int flags, int mode), (path, flags, mode))
INTERCEPT(DIR *, opendir, NULL, (const char *path), (path))
INTERCEPT(void *, readdir64, NULL, (DIR *directory), (directory))
INTERCEPT(int, statx, -1, (int file, const char *path, int flags, unsigned mask, void *output), (file, path, flags, mask, output))
INTERCEPT(ssize_t, read, -1, (int file, void *bytes, size_t length), (file, bytes, length))
INTERCEPT(ssize_t, pread64, -1, (int file, void *bytes, size_t length, off64_t offset), (file, bytes, length, offset))
INTERCEPT(ssize_t, pwrite64, -1, (int file, void *bytes, size_t length, off64_t offset), (file, bytes, length, offset))
INTERCEPT(int, ftruncate64, -1, (int file, off64_t length), (file, length))
INTERCEPT(int, fsync, -1, (int file), (file))
INTERCEPT(int, fdatasync, -1, (int file), (file))
INTERCEPT(int, unlink, -1, (const char *path), (path))
INTERCEPT(int, mkdir, -1, (const char *path, mode_t mode), (path, mode))
INTERCEPT(int, flock, -1, (int file, int operation), (file, operation))

int rename(const char *path, const char *new_path) {
    static int has_failed;
    if (getenv("FAILS_FIRST_RENAME") && strstr(path, "manifest") && !has_failed++) {
        dprintf(STDOUT_FILENO, "injected ENOSPC\n");
        errno = ENOSPC;
        return -1;
    }
    if (inject_failure("rename")) return -1;
    return ((int (*)(const char *, const char *))dlsym(RTLD_NEXT, "rename"))(path, new_path);
}
