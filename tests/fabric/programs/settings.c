/* settings WHAT: makes short reductions under something that the program sets while it runs, and prints what they give. */
#define _GNU_SOURCE
#include <fenv.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <xmmintrin.h>

enum { CELLS = 8, FLUSHES_TINY_NUMBERS = 0x8040 };
#define WORLD MPI_COMM_WORLD
static int rank;

static void sum(double scale) {
    double own[CELLS], sums[CELLS];
    long double long_own[CELLS], long_sums[CELLS];
    for (int i = 0; i < CELLS; i++) own[i] = scale / (rank * 7 + 3 + i), long_own[i] = 1.0L / (rank * 7 + 3 + i);
    for (int count = 1; count <= CELLS; count *= CELLS) {
        MPI_Allreduce(own, sums, count, MPI_DOUBLE, MPI_SUM, WORLD);
        MPI_Allreduce(long_own, long_sums, count, MPI_LONG_DOUBLE, MPI_SUM, WORLD);
        for (int i = 0; i < count; i++) printf("%a %La\n", sums[i], long_sums[i]);
    }
}

static void write_setting(const char* name, int value) {
    MPI_T_cvar_handle setting;
    int index;
    MPI_T_cvar_get_index(name, &index);
    MPI_T_cvar_handle_alloc(index, NULL, &setting, &(int){0});
    MPI_T_cvar_write(setting, &value);
}

static void algorithms(void) {
    MPI_T_init_thread(MPI_THREAD_SINGLE, &(int){0});
    if (rank == 0) write_setting("MPIR_CVAR_ALLREDUCE_INTRA_ALGORITHM", 0); /* which it is already */
    sum(1);
    for (int algorithm = 3; algorithm < 9; algorithm++)
        write_setting("MPIR_CVAR_ALLREDUCE_INTRA_ALGORITHM", algorithm % 8), sum(1);
}

static void errors(void) {
    MPI_Comm forgiving;
    double own = 1, result;
    int class;
    MPI_Comm_dup(WORLD, &forgiving);
    MPI_Comm_set_errhandler(forgiving, MPI_ERRORS_RETURN);
    MPI_Error_class(MPI_Allreduce(&own, &result, 1, MPI_DOUBLE, MPI_BAND, forgiving), &class), printf("%d\n", class);
    MPI_Error_class(MPI_Allreduce(&own, &own, 1, MPI_DOUBLE, MPI_SUM, forgiving), &class), printf("%d\n", class);
    sum(1);
}

static void rounding(void) {
    fesetround((int[]){FE_UPWARD, FE_TONEAREST, FE_TOWARDZERO}[rank % 3]);
    sum(1);
    if (rank % 2) _mm_setcsr(_mm_getcsr() | FLUSHES_TINY_NUMBERS);
    sum(1e-308);
}

/* Under MPICH, rank 0 of five adds nothing, so it meets no overflow. */
static void traps(void) {
    double own = 1e308, result;
    feclearexcept(FE_ALL_EXCEPT);
    if (rank == 0) feenableexcept(FE_OVERFLOW);
    MPI_Allreduce(&own, &result, 1, MPI_DOUBLE, MPI_SUM, WORLD);
    printf("%a %d\n", result, fetestexcept(FE_OVERFLOW));
}

int main(int count, char** words) {
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(WORLD, &rank);
#define DO(name) if (!strcmp(words[1], #name)) name()
    DO(algorithms); DO(errors); DO(rounding); DO(traps);
    return MPI_Finalize();
}
