// A preloaded library. Each fsync and fdatasync takes SYNC_DELAY_MS longer while the file SYNC_DELAY_PATH exists.
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static int sync_after_delay(long number, int descriptor) {
    if (!access(getenv("SYNC_DELAY_PATH"), F_OK)) usleep(1000 * atoi(getenv("SYNC_DELAY_MS")));
    return syscall(number, descriptor);
}
int fsync(int descriptor) { return sync_after_delay(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { return sync_after_delay(SYS_fdatasync, descriptor); }
