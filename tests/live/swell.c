/* An ordinary MPI program: swell STEPS PACE. Its output depends on every rank, message and step.
 *
 * While PACE is a symbolic link, each step also burns processor time: on every rank if the link says "even", and
 * otherwise mostly on rank 0. If it says "waiting", each step sleeps instead. That changes no result.
 */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

enum { CELLS = 4096 };

static void burn(const char *pace, int rank) {
    char word;
    if (readlink(pace, &word, 1) != 1) return;
    if (word == 'w') return (void)usleep(400000);
    clock_t until = clock() + CLOCKS_PER_SEC / (word == 'e' || rank == 0 ? 25 : 500);
    while (clock() < until) continue;
}

int main(int argc, char **argv) {
    int rank, size, steps = atoi(argv[1]);
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    unsigned long *cells = calloc(CELLS, sizeof *cells), heard, total = rank;
    char name[32];
    sprintf(name, "rank-%d.txt", rank);
    FILE *file = fopen(name, "a");
    for (int step = 0; step < steps; step++) {
        burn(argv[2], rank);
        MPI_Sendrecv(&cells[CELLS - 1], 1, MPI_UNSIGNED_LONG, (rank + 1) % size, 0, &heard, 1, MPI_UNSIGNED_LONG,
                     (rank + size - 1) % size, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        for (int cell = 0; cell < CELLS; cell++) heard = cells[cell] = 31 * cells[cell] + (heard >> 7) + total + cell;
        MPI_Allreduce(&heard, &total, 1, MPI_UNSIGNED_LONG, MPI_SUM, MPI_COMM_WORLD);
        if (step % 10) continue;
        fprintf(file, "%d %lx\n", step, heard);
        if (rank == 0) printf("step %d: %lx\n", step, total);
        fflush(NULL);
    }
    MPI_Finalize();
}
