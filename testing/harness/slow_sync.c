// A preloaded library. Each fsync and fdatasync takes SYNC_DELAY_MS longer while the file SYNC_DELAY_PATH exists.
// With SYNC_DELAY_FILTER, only those of files whose path contains that text.
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int matches_filter(int descriptor) {
    char link[32], path[4096] = {0}, *filter = getenv("SYNC_DELAY_FILTER");
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    return !filter || (readlink(link, path, sizeof path - 1) > 0 && strstr(path, filter));
}
static int sync_after_delay(long number, int descriptor) {
    if (!access(getenv("SYNC_DELAY_PATH"), F_OK) && matches_filter(descriptor)) usleep(1000 * atoi(getenv("SYNC_DELAY_MS")));
    return syscall(number, descriptor);
}
int fsync(int descriptor) { return sync_after_delay(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { return sync_after_delay(SYS_fdatasync, descriptor); }
