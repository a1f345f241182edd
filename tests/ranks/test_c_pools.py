"""Each block's pool of threads in a compiled library serves that block alone."""

import pytest

from tests.ranks import moves
from tests.ranks.test_compiled import CALLS, LOADS, assert_right, build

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
        alarm(100);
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
    moves.write_probe(folder, CALLS, LOADS)


@pytest.mark.parametrize("place", ["(room)", ""], ids=["static", "allocated"])
def test_a_pool_that_the_constructor_starts_is_its_blocks_own_and_works_after_a_move(tmp_path, place):
    write_pool(tmp_path, init=f"(pool = new {place} Pool)->start()")
    assert_right(tmp_path)


def test_a_static_pool_from_when_its_library_loads_stops_a_second_block_by_name(tmp_path):
    write_pool(tmp_path, load="(pool = new (room) Pool)->start()")
    assert (outcome := moves.moved(tmp_path)).startswith("failed: libk.so has started threads"), outcome
