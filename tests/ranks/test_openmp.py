"""Each block has its own settings of OpenMP, and its own `threadprivate` variables in every thread."""

import pytest

from tests.ranks import moves
from tests.ranks.test_compiled import CALLS, LOADS, assert_right, build

SOURCE = """
#include <omp.h>
#include <stdlib.h>
static long own = 7, *volatile u;
#pragma omp threadprivate(own, u)
void init(void) {
    omp_set_num_threads(3);
    #pragma omp parallel
    own += omp_get_thread_num(), u = calloc(9, 8);
}
void start(int index) { %s; }
double go(int x) {
    long sum = 0;
    #pragma omp parallel reduction(+: sum)
    sum += (%s) * (1 + omp_get_thread_num());
    return sum;
}
"""


def write_probe(folder, start, step):
    build(folder, SOURCE % (start, step), "libk.so", "-fopenmp")
    moves.write_probe(folder, f"{CALLS}    def start(self, block): self.library.start(block.index)", LOADS)


@pytest.mark.parametrize(
    ("start", "step"),
    [("omp_set_num_threads(index + 1)", "1"), ("", "own += x"), ("", "u[3] += own + x")],
    ids=["number of threads", "variable", "memory"],
)
def test_they_are_each_blocks_own_and_move(tmp_path, start, step):
    write_probe(tmp_path, start, step)
    assert_right(tmp_path)


def test_an_address_that_a_thread_stores_in_a_step_counts_as_lost(tmp_path):
    write_probe(tmp_path, "", "omp_get_thread_num() && (u = malloc(8))")
    assert (outcome := moves.moved(tmp_path)).startswith("lost: ") and "threadprivate variable of libk.so" in outcome
