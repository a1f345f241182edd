/* polling_loops HOW: rank 0 waits for rank 1 again and again, by a loop of that kind, and prints how often it has slept.
 * With "work", its loops end by themselves, and it prints that for each. With "sweep", it computes between runs of polls. */
#define _GNU_SOURCE
#include <mpi.h>
#include <sched.h>
#include <stdbool.h>
#include <stdio.h>
#include <string.h>
#include <sys/resource.h>
#include <time.h>
#include <unistd.h>

#define WORLD MPI_COMM_WORLD
#define IS(name) !strcmp(how, name)
enum { ROUNDS = 20 };
static const char* how;
static MPI_Win window;
static volatile long* count;

static long sleeps(void) {
    struct rusage usage;
    getrusage(RUSAGE_THREAD, &usage);
    return usage.ru_nvcsw;
}

static void await_message(void) {
    MPI_Request request;
    int is_done = 0;
    while (IS("probe") && !is_done) MPI_Iprobe(MPI_ANY_SOURCE, 0, WORLD, &is_done, MPI_STATUS_IGNORE);
    MPI_Irecv(NULL, 0, MPI_BYTE, 1, 0, WORLD, &request);
    for (is_done = 0; !is_done; IS("yield") && sched_yield())
        if (IS("testany")) MPI_Testany(1, &request, &(int){0}, &is_done, MPI_STATUS_IGNORE);
        else MPI_Test(&request, &is_done, MPI_STATUS_IGNORE);
}

static void compute(double seconds) {
    for (clock_t end = clock() + CLOCKS_PER_SEC * seconds; clock() < end;) continue;
}

/* As if by a long interrupt, well into the first wait. */
static void await_with_an_interruption(void) {
    double due = MPI_Wtime() + 0.25;
    for (int is_there = 0; !is_there; MPI_Iprobe(1, 0, WORLD, &is_there, MPI_STATUS_IGNORE))
        if (MPI_Wtime() > due) compute(0.0008), due += 1000;
    MPI_Recv(NULL, 0, MPI_BYTE, 1, 0, WORLD, MPI_STATUS_IGNORE);
}

static void await_count(long wanted) {
    for (long seen = 0; seen < wanted;) {
        if (IS("fetch")) MPI_Fetch_and_op(NULL, &seen, MPI_LONG, 0, 0, MPI_NO_OP, window);
        if (IS("sync")) MPI_Win_sync(window);
        else MPI_Win_flush(0, window);
        if (!IS("fetch")) seen = *count;
    }
}

static void work(void) {
    long before = sleeps();
    for (double end = MPI_Wtime() + 0.4; MPI_Wtime() < end;) MPI_Iprobe(1, 0, WORLD, &(int){0}, MPI_STATUS_IGNORE);
    printf("%ld\n", sleeps() - before);
}

static void sweep(void) {
    for (int piece = 0; piece < 20; piece++) {
        for (int poll = 0; poll < 40; poll++) MPI_Iprobe(1, 1, WORLD, &(int){0}, MPI_STATUS_IGNORE), MPI_Win_flush(0, window);
        compute(0.0005);
    }
}

int main(int words, char** word) {
    int rank;
    how = word[1];
    bool uses_window = IS("sync") || IS("flush") || IS("fetch");
    MPI_Init(0, 0);
    MPI_Comm_rank(WORLD, &rank);
    MPI_Win_allocate(sizeof *count, sizeof *count, MPI_INFO_NULL, WORLD, &count, &window);
    *count = 0;
    MPI_Barrier(WORLD);
    MPI_Win_lock_all(0, window);
    long slept = 0;
    for (int round = 1; round <= (IS("work") ? 3 : ROUNDS); round++) {
        MPI_Barrier(WORLD); /* or rank 1 might get ahead, and leave nothing to wait for */
        long before = sleeps();
        if (IS("work")) {
            if (rank) MPI_Recv(NULL, 0, MPI_BYTE, 0, 1, WORLD, MPI_STATUS_IGNORE);
            else work();
        } else if (IS("sweep")) {
            if (!rank) sweep();
        } else if (!rank && IS("interrupted") && round == 1) {
            await_with_an_interruption();
            before = sleeps();
        } else if (!rank) {
            uses_window ? await_count(round) : await_message();
        } else {
            usleep(IS("interrupted") && round == 1 ? 500000 : 20000);
            if (uses_window) MPI_Accumulate(&(long){1}, 1, MPI_LONG, 0, 0, 1, MPI_LONG, MPI_SUM, window), MPI_Win_flush(0, window);
            else MPI_Send(NULL, 0, MPI_BYTE, 0, 0, WORLD);
        }
        slept += sleeps() - before;
        if (IS("work") && !rank) MPI_Send(NULL, 0, MPI_BYTE, 1, 1, WORLD);
    }
    if (!IS("work")) printf("%ld\n", slept);
    MPI_Barrier(WORLD);
    MPI_Win_unlock_all(window);
    MPI_Win_free(&window);
    return MPI_Finalize();
}
