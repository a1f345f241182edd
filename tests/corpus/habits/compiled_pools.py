"""Pools of threads in a compiled library."""

from tests.corpus.writing import CALLS, LOADS, build, cases, habit, write_probe

# Each thread has a part of the work, and remembers the last round that it has done.
POOL = """
#include <condition_variable>
#include <mutex>
#include <thread>
#include <unistd.h>
struct Pool {
    std::mutex mutex;
    std::condition_variable begun, done;
    long round = 0, left = 0, x = 0, u[2] = {};
    void start() {
        for (int own = 0; own < 2; own++) std::thread([this, own] {
            std::unique_lock<std::mutex> lock(mutex);
            for (long seen = 0;; seen = round) {
                begun.wait(lock, [&] { return round != seen && left; });
                u[own] += x, left--, done.notify_all();
            }
        }).detach();
    }
    double go(int y) {
        std::unique_lock<std::mutex> lock(mutex);
        for (x = 1; x <= y; x++) round++, left = 2, begun.notify_all(), done.wait(lock, [&] { return !left; });
        return u[0] + 1000 * u[1];
    }
} *pool;
static char room[sizeof(Pool)] __attribute__((aligned(16)));
extern "C" double go(int x) { return pool->go(x + !pool->round); }
"""


def write_pool(folder, load="", init=""):
    source = f'{POOL} static int loaded = ({load or 0}, 0); extern "C" void init() {{ {init}; }}'
    build(folder, source, language="c++")
    write_probe(folder, CALLS, LOADS)


@habit
@cases("place", ["(room)", ""], ids=["static", "allocated"])
def started_by_the_constructor(folder, place):
    write_pool(folder, init=f"(pool = new {place} Pool)->start()")


@habit
def started_as_the_library_loads(folder):
    write_pool(folder, load="(pool = new (room) Pool)->start()")
