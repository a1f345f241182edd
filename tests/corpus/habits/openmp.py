"""OpenMP's settings, and the `threadprivate` variables of its threads."""

from tests.corpus.writing import CALLS, LOADS, build, cases, habit, write_probe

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


def write(folder, start, step):
    build(folder, SOURCE % (start, step), "libk.so", "-fopenmp")
    write_probe(folder, f"{CALLS}    def start(self, block): self.library.start(block.index)", LOADS)


@habit
@cases(
    ("start", "step"),
    [("omp_set_num_threads(index + 1)", "1"), ("", "own += x"), ("", "u[3] += own + x")],
    ids=["number of threads", "variable", "memory"],
)
def settings_and_variables(folder, start, step):
    write(folder, start, step)


@habit
def address_stored_by_a_thread(folder):
    write(folder, "", "omp_get_thread_num() && (u = malloc(8))")


@habit
def library_called_from_a_region(folder):
    build(folder, "static __thread long total; long add(int x) { return total += x; }", "libadd.so")
    source = "long add(int);" + SOURCE % ("omp_set_num_threads(index + 2)", "add(x) + (own += x)")
    build(folder, source, "libk.so", "-fopenmp", "-L.", "-ladd", "-Wl,-rpath,$ORIGIN")
    write_probe(folder, f"{CALLS}    def start(self, block): self.library.start(block.index)", LOADS)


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


@habit
def generators_of_fortran_threads(folder):
    build(folder, DRAWS, "libk.so", "-fopenmp", language="f95")
    write_probe(folder, CALLS, LOADS)


@habit
def depth_of_nesting(folder):
    write(folder, "omp_set_max_active_levels(index + 1)", "omp_get_max_active_levels()")
