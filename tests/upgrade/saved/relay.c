/* relay START END: calls MPI_Init once the path START exists. Until END does, it keeps messages of several lengths in
 * flight round a ring, and checks every word. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

enum { KINDS = 3, LONGEST = 100000 };
static const int lengths[KINDS] = {1, 5000, LONGEST};
static long out[KINDS][LONGEST], in[KINDS][LONGEST], exposed[LONGEST];

int main(int count, char** arguments) {
    while (access(arguments[1], F_OK)) usleep(50000);
    MPI_Init(NULL, NULL);
    int rank, ranks, is_over = 0;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    int left = (rank + ranks - 1) % ranks, right = (rank + 1) % ranks;
    long wrong = 0;
    MPI_Win window;
    MPI_Win_create(exposed, sizeof exposed, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
    for (long step = 0; !is_over; step++) {
        MPI_Request requests[2 * KINDS];
        for (int kind = 0; kind < KINDS; kind++) {
            for (int i = 0; i < lengths[kind]; i++) out[kind][i] = step * ranks + rank + i;
            MPI_Isend(out[kind], lengths[kind], MPI_LONG, right, kind, MPI_COMM_WORLD, &requests[kind]);
        }
        usleep(30000);
        for (int kind = 0; kind < KINDS; kind++)
            MPI_Irecv(in[kind], lengths[kind], MPI_LONG, left, kind, MPI_COMM_WORLD, &requests[KINDS + kind]);
        MPI_Waitall(2 * KINDS, requests, (MPI_Status[2 * KINDS]){0});
        MPI_Win_fence(0, window);
        MPI_Put(out[KINDS - 1], LONGEST, MPI_LONG, right, 0, LONGEST, MPI_LONG, window);
        MPI_Win_fence(0, window);
        for (int kind = 0; kind < KINDS; kind++)
            for (int i = 0; i < lengths[kind]; i++)
                wrong += in[kind][i] != step * ranks + left + i || exposed[i] != in[kind][i];
        is_over = !access(arguments[2], F_OK);
        MPI_Bcast(&is_over, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    printf("%ld wrong\n", wrong);
    MPI_Win_free(&window);
    return MPI_Finalize();
}
