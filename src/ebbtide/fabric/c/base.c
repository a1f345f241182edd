/* What every part of the library needs. */
#include "fabric.h"
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>

enum { FAILURE_STATUS = 70 };

struct settings settings;
int job_rank, job_ranks;
uint32_t job_generation;
_Atomic bool is_joined;
struct box stand_in;
struct box* _Atomic own = &stand_in;
struct segment* segment;
PER_THREAD int test_depth, blocking_depth, collective_depth;

_Noreturn void die(int error, const char* what) {
    dprintf(STDERR_FILENO, "ebbtide: rank %d: %s: %s\n", settings.rank, what, strerror(error));
    _exit(FAILURE_STATUS);
}

void* allocate(size_t bytes) {
    void* memory = malloc(bytes);
    if (!memory) die(errno, "has no room for a message");
    return memory;
}

void report(enum report_kind kind, int64_t first, int64_t second, int64_t third) {
    struct report message = {VERSION, kind, {first, second, third}, own->counters};
    while (send(CONTROL_FD, &message, sizeof message, MSG_NOSIGNAL) < 0)
        if (errno != EINTR) die(errno, "cannot reach its worker");
}

int64_t now_ns(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * SECOND + time.tv_nsec;
}

/* The tracer stops a sleep at its start, unless the kernel has somewhere to note what is left of it. */
EXPORT int nanosleep(const struct timespec* time, struct timespec* left) {
    int error = clock_nanosleep(CLOCK_REALTIME, 0, time, left ?: &(struct timespec){0});
    return error ? (errno = error, -1) : 0;
}

EXPORT int usleep(useconds_t time) { return nanosleep(&(struct timespec){time / 1000000, time % 1000000 * 1000}, NULL); }
