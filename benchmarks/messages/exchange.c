/* exchange pingpong: one way, in microseconds for 8 bytes, and in GB/s for 64 KiB and for 4 MiB.
 * exchange allreduce: microseconds for the sum of one double. Each figure is the median of many short batches. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { BATCHES = 31, LARGE = 4 << 20 };
static int rank, ranks;
static char buffer[LARGE];

static void ping_pong(int size) {
    char sent = ++buffer[size - 1];
    if (rank == 0) MPI_Send(buffer, size, MPI_BYTE, 1, 0, MPI_COMM_WORLD);
    buffer[size - 1] = ~sent;
    MPI_Recv(buffer, size, MPI_BYTE, !rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    if (rank == 1) MPI_Send(buffer, size, MPI_BYTE, 0, 0, MPI_COMM_WORLD);
    if (buffer[size - 1] != sent) MPI_Abort(MPI_COMM_WORLD, 1);
}

static void allreduce(int unused) {
    double one = 1, sum;
    MPI_Allreduce(&one, &sum, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
    if (sum != ranks) MPI_Abort(MPI_COMM_WORLD, 1);
}

static int ascending(const void* a, const void* b) { return *(const double*)a < *(const double*)b ? -1 : 1; }

static double seconds(void (*action)(int), int size, int rounds) {
    double times[BATCHES];
    for (int batch = 0; batch < BATCHES; batch++) {
        double start = MPI_Wtime();
        for (int i = 0; i < rounds; i++) action(size);
        times[batch] = (MPI_Wtime() - start) / rounds;
    }
    qsort(times, BATCHES, sizeof *times, ascending);
    return times[BATCHES / 2];
}

int main(int count, char** words) {
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    if (!strcmp(words[1], "pingpong")) {
        double small = seconds(ping_pong, 8, 1000) / 2, medium = seconds(ping_pong, 65536, 100) / 2;
        double large = seconds(ping_pong, LARGE, 4) / 2;
        if (rank == 0) printf("%g %g %g\n", small * 1e6, 65536 / medium / 1e9, LARGE / large / 1e9);
    } else {
        double each = seconds(allreduce, 0, 200);
        if (rank == 0) printf("%g\n", each * 1e6);
    }
    MPI_Finalize();
}
