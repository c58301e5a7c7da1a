// A preloaded library. Once the file READ_DELAY_PATH exists, the next read of a block file deletes it, and takes READ_DELAY_MS longer.
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int descriptor, void *bytes, size_t size, off64_t offset) {
    char link[32], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/blocks/") && !unlink(getenv("READ_DELAY_PATH")))
        usleep(1000 * atoi(getenv("READ_DELAY_MS")));
    return syscall(SYS_pread64, descriptor, bytes, size, offset);
}
