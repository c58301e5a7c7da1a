// Preloaded into a node: adds the offset in $CLOCK_OFFSET_FILE to CLOCK_REALTIME. Monotonic clocks are unchanged.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static struct {
    _Atomic int64_t offset_seconds;
    _Atomic int64_t shifted_read_count;
} *shared;
static int (*read_clock)(clockid_t, struct timespec *);

__attribute__((constructor)) static void map_offset_file(void) {
    int descriptor = open(getenv("CLOCK_OFFSET_FILE"), O_RDWR);
    shared = mmap(NULL, sizeof *shared, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
    if (shared == MAP_FAILED) abort();
    close(descriptor);
    // Executors read no clock, and cannot open the file.
    unsetenv("LD_PRELOAD");
    read_clock = dlsym(RTLD_NEXT, "clock_gettime");
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    // An allocator may read the clock before the constructor runs.
    if (!read_clock) return syscall(SYS_clock_gettime, clock, time);
    int status = read_clock(clock, time);
    if (status == 0 && clock == CLOCK_REALTIME && shared->offset_seconds != 0) {
        time->tv_sec += shared->offset_seconds;
        shared->shifted_read_count++;
    }
    return status;
}
