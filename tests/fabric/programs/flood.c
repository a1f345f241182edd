/* Every rank floods every rank with messages of many sizes, until rank 0 has input. Bytes and order are checked. */
#include <assert.h>
#include <mpi.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { BURST = 3, LARGEST = 700000, SHIFTS = 4099 };
static unsigned char pattern[LARGEST + SHIFTS], received[LARGEST];

static unsigned mix(int a, int b, int number) {
    return (a * 7919UL + b * 104729UL + number + 1) * 0x9e3779b97f4a7c15UL >> 32;
}
static int size_of(int from, int to, int number) {
    return mix(from, to, number) % LARGEST >> mix(to, from, number) % 5 * 5;
}
static unsigned char* bytes_of(int from, int to, int number) { return pattern + mix(from, to, number) % SHIFTS; }

int main(int count, char** words) {
    int rank, ranks, round = 0;
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    for (size_t i = 0; i < sizeof pattern; i++) pattern[i] = mix(i % 251, 0, i);
    int* taken = calloc(ranks, sizeof *taken);
    MPI_Request* requests = calloc(ranks * BURST, sizeof *requests);
    for (int stop = 0; !stop; round++) {
        for (int i = 0; i < ranks * BURST; i++) {
            int to = (rank + i) % ranks, number = round * BURST + i / ranks;
            (number % 5 ? MPI_Isend : MPI_Issend)(bytes_of(rank, to, number), size_of(rank, to, number), MPI_BYTE, to,
                                                  round % 1000, MPI_COMM_WORLD, &requests[i]);
        }
        for (int i = 0; i < ranks * BURST; i++) {
            MPI_Status status;
            MPI_Message message;
            if (i % 3) {
                MPI_Recv(received, LARGEST, MPI_BYTE, MPI_ANY_SOURCE, round % 1000, MPI_COMM_WORLD, &status);
            } else {
                MPI_Mprobe(MPI_ANY_SOURCE, round % 1000, MPI_COMM_WORLD, &message, &status);
                MPI_Mrecv(received, LARGEST, MPI_BYTE, &message, &status);
            }
            int size, from = status.MPI_SOURCE, number = taken[from]++;
            MPI_Get_count(&status, MPI_BYTE, &size);
            assert(size == size_of(from, rank, number) && !memcmp(received, bytes_of(from, rank, number), size));
        }
        MPI_Waitall(ranks * BURST, requests, MPI_STATUSES_IGNORE);
        int has_input = rank == 0 && poll(&(struct pollfd){0, POLLIN}, 1, 0) > 0;
        if (round % 4 == 3) MPI_Allreduce(&has_input, &stop, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    }
    MPI_Finalize();
    printf("%d rounds were right\n", round);
}
