/* Preloaded under mpiexec. Each rank appends to $COMPUTED_FILE the seconds that it has spent outside MPI's calls that
 * can wait. Every argument of those calls is an integer or a pointer, so one build serves MPICH and Open MPI. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

static double began_s, waited_s;
static int depth;

static double now_s(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec * 1e-9;
}

#define WORDS long a, long b, long c, long d, long e, long f, long g, long h, long i, long j, long k, long l
#define WRAP(name)                                              \
    int name(WORDS) {                                           \
        static int (*call)(WORDS);                              \
        if (!call) call = dlsym(RTLD_NEXT, #name);              \
        if (!depth++) waited_s -= now_s();                      \
        int error = call(a, b, c, d, e, f, g, h, i, j, k, l);   \
        if (!--depth) waited_s += now_s();                      \
        return error;                                           \
    }
#define TIME(name) WRAP(MPI_##name) WRAP(PMPI_##name) /* Fortran's bindings call the second */

TIME(Init) TIME(Init_thread) TIME(Finalize) TIME(Wait) TIME(Waitall) TIME(Waitany) TIME(Waitsome) TIME(Probe)
TIME(Send) TIME(Ssend) TIME(Recv) TIME(Sendrecv) TIME(Barrier) TIME(Bcast) TIME(Reduce) TIME(Allreduce) TIME(Scan)
TIME(Gather) TIME(Gatherv) TIME(Allgather) TIME(Allgatherv) TIME(Scatter) TIME(Scatterv) TIME(Alltoall) TIME(Alltoallv)

__attribute__((constructor)) static void begin(void) { began_s = now_s(); }

__attribute__((destructor)) static void end(void) {
    if (!waited_s) return; /* a shell, or another helper */
    FILE* file = fopen(getenv("COMPUTED_FILE"), "a");
    fprintf(file, "%f\n", now_s() - began_s - waited_s);
    fclose(file);
}
