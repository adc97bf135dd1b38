/* Preloaded into a host's processes, it adds to the wall clock the seconds that the file HOST_CLOCK holds as an int64.
 * It costs one load for each reading, so it can stay in place while the clock is right. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

static int (*true_clock)(clockid_t, struct timespec *);
static const volatile int64_t *error_seconds;

__attribute__((constructor)) static void attach(void) {
    int file = open(getenv("HOST_CLOCK"), O_RDONLY);
    error_seconds = mmap(NULL, sizeof *error_seconds, PROT_READ, MAP_SHARED, file, 0);
    if (error_seconds == MAP_FAILED) abort();
    close(file);
    true_clock = dlsym(RTLD_NEXT, "clock_gettime");
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    if (!true_clock) attach();
    int result = true_clock(clock, time);
    if (result == 0 && clock == CLOCK_REALTIME) time->tv_sec += *error_seconds;
    return result;
}
