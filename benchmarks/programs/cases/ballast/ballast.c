/* `ballast MIB STEPS`: each rank rewrites all of its memory in every step, with a number that its neighbour has sent.
 *
 * A step maps each word x to A x + c, so the weighted sum of a rank's words follows the same rule. With a third
 * argument, the number of ranks, the program uses that to print the right answer with no MPI and no memory. */
#include <inttypes.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

static const uint64_t A = 6364136223846793005u;

static uint64_t scrambled(uint64_t x) {
    x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9u;
    x = (x ^ x >> 27) * 0x94d049bb133111ebu;
    return x ^ x >> 31;
}

static void predict(uint64_t words, int steps, int ranks) {
    uint64_t* sums = calloc(ranks, sizeof *sums);
    for (int rank = 0; rank < ranks; rank++)
        for (uint64_t i = 0; i < words; i++) sums[rank] += (2 * i + 1) * scrambled(rank * words + i);
    for (int step = 0; step < steps; step++) {
        uint64_t total = 0, received = sums[ranks - 1];
        for (int rank = 0; rank < ranks; rank++) {
            uint64_t sent = sums[rank];
            total += sums[rank] = A * sent + scrambled(received) * words * words;
            received = sent;
        }
        printf("%d %" PRIx64 "\n", step, total);
    }
}

static void compute(uint64_t words, int steps) {
    int rank, ranks;
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    FILE* log = rank ? NULL : fopen("sums.txt", "w");
    uint64_t *memory = malloc(words * sizeof *memory), sum = 0, received, total;
    for (uint64_t i = 0; i < words; i++) sum += (2 * i + 1) * (memory[i] = scrambled(rank * words + i));
    for (int step = 0; step < steps; step++) {
        MPI_Sendrecv(&sum, 1, MPI_UINT64_T, (rank + 1) % ranks, 0, &received, 1, MPI_UINT64_T,
                     (rank + ranks - 1) % ranks, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        uint64_t added = scrambled(received);
        sum = 0;
        for (uint64_t i = 0; i < words; i++) sum += (2 * i + 1) * (memory[i] = A * memory[i] + added);
        MPI_Allreduce(&sum, &total, 1, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
        if (!log) continue;
        printf("%d %" PRIx64 "\n", step, total);
        fprintf(log, "%d %" PRIx64 "\n", step, total);
        fflush(NULL);
    }
    MPI_Finalize();
}

int main(int count, char** arguments) {
    uint64_t words = (atol(arguments[1]) << 17) + 1; /* odd, so that no bit of c drops out of a sum */
    if (count > 3) predict(words, atoi(arguments[2]), atoi(arguments[3]));
    else compute(words, atoi(arguments[2]));
}
