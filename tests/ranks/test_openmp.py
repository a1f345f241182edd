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


def test_so_are_those_of_a_library_that_is_called_from_the_regions_of_another(tmp_path):
    build(tmp_path, "static __thread long total; long add(int x) { return total += x; }", "libadd.so")
    source = "long add(int);" + SOURCE % ("omp_set_num_threads(index + 2)", "add(x) + (own += x)")
    build(tmp_path, source, "libk.so", "-fopenmp", "-L.", "-ladd", "-Wl,-rpath,$ORIGIN")
    moves.write_probe(tmp_path, f"{CALLS}    def start(self, block): self.library.start(block.index)", LOADS)
    assert_right(tmp_path)


DRAWS = """
subroutine init() bind(c)
call random_seed(put=[(17, i = 1, 64)])
end
real(8) function go(x) bind(c)
integer, value :: x
real(8) :: drawn(x, 3)
call random_number(go)
!$omp parallel do num_threads(3) ordered schedule(static)
do i = 1, 3
!$omp ordered
call random_number(drawn(:, i))
!$omp end ordered
end do
go = go + sum(drawn)
end
"""


def test_so_are_the_generators_of_fortrans_threads(tmp_path):
    build(tmp_path, DRAWS, "libk.so", "-fopenmp", language="f95")
    moves.write_probe(tmp_path, CALLS, LOADS)
    assert_right(tmp_path)


def test_so_is_the_depth_to_which_regions_nest(tmp_path):
    write_probe(tmp_path, "omp_set_max_active_levels(index + 1)", "omp_get_max_active_levels()")
    assert_right(tmp_path)
