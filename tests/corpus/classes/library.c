/* Compiled code that keeps things between calls, in each of the usual ways. */
#include <stdlib.h>

static long calls;
static double *history, *late;

typedef struct {
    long calls;
    double *sums;
} Solver;

static __thread long threads_calls = 5, spare;

long count(void) { return ++calls + ++threads_calls + (spare += 2); }

void allocate(int size) { history = calloc(size, sizeof(double)); }

double accumulate(int at, double x) { return history[at] += x; }

Solver *create(void) {
    Solver *solver = calloc(1, sizeof(Solver));
    solver->sums = calloc(100, sizeof(double));
    return solver;
}

double advance(Solver *solver, double x) { return solver->sums[++solver->calls % 3] += x; }

double lazy_table(int at) {
    if (!late) {
        late = malloc(100 * sizeof(double));
        for (int i = 0; i < 100; i++) late[i] = i * 0.5;
    }
    return late[at];
}

void seed(int value) { srand(value), srand48(value); }

double draw(void) { return rand() % 100 + drand48(); }
