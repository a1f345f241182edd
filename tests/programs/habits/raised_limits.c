// habit: it raises its limits, holds more files than the usual limit allows, and recurses ever deeper
#include "habit.h"
#include <fcntl.h>
#include <sys/resource.h>

static long descend(int depth) {
    volatile long frame[8192];
    frame[0] = depth;
    if (!depth) mix(0);
    return depth ? descend(depth - 1) + frame[0] : 0;
}

int main(int count, char** arguments) {
    struct rlimit limit;
    getrlimit(RLIMIT_STACK, &limit);
    limit.rlim_cur = limit.rlim_max;
    setrlimit(RLIMIT_STACK, &limit);
    setrlimit(RLIMIT_NOFILE, &(struct rlimit){3000, 3500});
    begin(arguments);
    int last = -1;
    for (int file = 0; file < 1200; file++) MUST((last = open(arguments[0], O_RDONLY)) >= 0);
    for (int step = 0; step < steps; step += 2) {
        getrlimit(RLIMIT_NOFILE, &limit);
        mix(descend(200 * step / steps) + limit.rlim_cur + limit.rlim_max + lseek(last, 1, SEEK_CUR));
    }
    return end();
}
