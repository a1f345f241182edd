/* What the C and C++ programs here share. Each takes a number of steps and a sleep, on which no output depends. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

#define MUST(condition) ((condition) ? (void)0 : (perror(#condition), (void)MPI_Abort(MPI_COMM_WORLD, 9)))

static int rank, ranks, left, right, steps, nap_us, thread_level = MPI_THREAD_FUNNELED;
static long value;

static void begin(char** arguments) {
    int level;
    MPI_Init_thread(NULL, NULL, thread_level, &level);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    left = (rank + ranks - 1) % ranks;
    right = (rank + 1) % ranks;
    steps = atoi(arguments[1]);
    nap_us = 1e6 * atof(arguments[2]);
    value = rank + 1;
}

/* Mixes every rank's number into every rank's value, so that one wrong number changes all that follows. */
static void mix(long number) {
    usleep(nap_us);
    number = (number % 1000003 + value) * (rank + 1);
    MPI_Allreduce(MPI_IN_PLACE, &number, 1, MPI_LONG, MPI_SUM, MPI_COMM_WORLD);
    value = (31 * value + number) % 1000003;
}

static int end(void) {
    printf("[%d] end: %ld\n", rank, value);
    return MPI_Finalize();
}
