/* An ordinary MPI program that sleeps for its costs: ring ITERATIONS SERIAL_S KEY COSTS.
 * COSTS holds a double for each rank and iteration, by rank. ring.py computes the answer without MPI. */
#include <inttypes.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

static void spend(double seconds) {
    struct timespec left = {(time_t)seconds, (long)((seconds - (time_t)seconds) * 1e9)};
    while (nanosleep(&left, &left)) continue;
}

static uint64_t mix(uint64_t word, uint64_t other) { return (word ^ word >> 29) * 0x9E3779B97F4A7C15u + other; }

int main(int argc, char **argv) {
    int rank, size;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    size_t iterations = strtoul(argv[1], NULL, 10);
    double costs_s[iterations], serial_s = atof(argv[2]);
    FILE *file = fopen(argv[4], "rb");
    if (!file || fseek(file, rank * sizeof costs_s, SEEK_SET) || !fread(costs_s, sizeof costs_s, 1, file))
        MPI_Abort(MPI_COMM_WORLD, 2);
    fclose(file);

    uint64_t word = strtoull(argv[3], NULL, 10) + rank, arrived, total = 0;
    for (size_t iteration = 0; iteration < iterations; iteration++) {
        spend(costs_s[iteration]);
        MPI_Sendrecv(&word, 1, MPI_UINT64_T, (rank + 1) % size, 0, &arrived, 1, MPI_UINT64_T, (rank + size - 1) % size,
                     0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        word = mix(word, arrived);
        MPI_Reduce(&word, &total, 1, MPI_UINT64_T, MPI_SUM, 0, MPI_COMM_WORLD);
        if (rank == 0) spend(serial_s);
        MPI_Bcast(&total, 1, MPI_UINT64_T, 0, MPI_COMM_WORLD);
        word = mix(word, total);
    }
    MPI_Reduce(&word, &total, 1, MPI_UINT64_T, MPI_SUM, 0, MPI_COMM_WORLD);
    if (rank == 0) printf("%" PRIu64 "\n", total);
    return MPI_Finalize();
}
