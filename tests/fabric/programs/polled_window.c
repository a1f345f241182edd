/* Two ranks take turns. One adds to the other's window, and that one waits for it by each loop that is named. */
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static MPI_Win window;
static volatile long* count;
static int rank;

static long look(const char* how) {
    long seen = -1, none = 0;
    MPI_Request request = MPI_REQUEST_NULL;
    if (!strcmp(how, "sync")) MPI_Win_sync(window);
    if (!strcmp(how, "flush")) MPI_Win_flush(rank, window);
    if (!strcmp(how, "flush_all")) MPI_Win_flush_all(window);
    if (!strcmp(how, "flush_local_all")) MPI_Win_flush_local_all(window);
    if (!strcmp(how, "lock")) MPI_Win_unlock_all(window), MPI_Win_lock_all(0, window);
    if (!strcmp(how, "get")) MPI_Get(&seen, 1, MPI_LONG, rank, 0, 1, MPI_LONG, window);
    if (!strcmp(how, "fetch")) MPI_Fetch_and_op(&none, &seen, MPI_LONG, rank, 0, MPI_NO_OP, window);
    if (!strcmp(how, "swap")) MPI_Compare_and_swap(&none, &none, &seen, MPI_LONG, rank, 0, window);
    if (strstr("get fetch swap", how)) MPI_Win_flush_local(rank, window);
    if (strstr(how, "rget")) MPI_Rget(&seen, 1, MPI_LONG, rank, 0, 1, MPI_LONG, window, &request);
    if (strstr(how, "rfetch"))
        MPI_Rget_accumulate(&none, 1, MPI_LONG, &seen, 1, MPI_LONG, rank, 0, 1, MPI_LONG, MPI_NO_OP, window, &request);
    for (int is_done = 0; strstr(how, "test") && !is_done;) MPI_Test(&request, &is_done, MPI_STATUS_IGNORE);
    if (request != MPI_REQUEST_NULL) MPI_Wait(&request, MPI_STATUS_IGNORE);
    return seen < 0 ? *count : seen;
}

int main(int words, char** word) {
    long one = 1;
    MPI_Init(0, 0);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Win_allocate(sizeof one, sizeof one, MPI_INFO_NULL, MPI_COMM_WORLD, &count, &window);
    *count = 0;
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Win_lock_all(0, window);
    for (int turn = 0; turn < 4 * (words - 1); turn++)
        if (rank == turn % 2) {
            usleep(5000);
            MPI_Accumulate(&one, 1, MPI_LONG, !rank, 0, 1, MPI_LONG, MPI_SUM, window);
            MPI_Win_flush(!rank, window);
        } else
            while (look(word[1 + turn / 4]) <= turn / 2) continue;
    MPI_Win_unlock_all(window);
    MPI_Barrier(MPI_COMM_WORLD);
    printf("%ld\n", *count);
    MPI_Win_free(&window);
    return MPI_Finalize();
}
