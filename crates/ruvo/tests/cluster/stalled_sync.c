// Blocks every sync while the file at STALL_PATH exists.
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int sync_after_stall(long number, int descriptor) {
    while (access(getenv("STALL_PATH"), F_OK) == 0) usleep(20000);
    return syscall(number, descriptor);
}

int fsync(int descriptor) { return sync_after_stall(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { return sync_after_stall(SYS_fdatasync, descriptor); }
