/* waiters CALL WHO SECONDS: each rank waits in CALL for its neighbour, which sends only once WHO has spent that time.
 * If WHO is `nobody`, two threads wait for ever. If it is `itself`, the rank repeats CALL alone, with next to no work. */
#include <mpi.h>
#include <poll.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

static char *call, *who;
static int rank, ranks, seconds;
#define IS(word, text) !strcmp(word, text)

static void wait_for(int peer, MPI_Comm communicator) {
    MPI_Request request;
    if (IS(call, "probe")) MPI_Probe(peer, 0, communicator, MPI_STATUS_IGNORE);
    if (IS(call, "wait")) MPI_Irecv(NULL, 0, MPI_INT, peer, 0, communicator, &request), MPI_Wait(&request, MPI_STATUS_IGNORE);
    else MPI_Recv(NULL, 0, MPI_INT, peer, 0, communicator, MPI_STATUS_IGNORE);
}

static void* listen(void* unused) {
    wait_for((rank + 1) % ranks, MPI_COMM_WORLD);
    return NULL;
}

static void* pause_in_poll(void* unused) { return poll(NULL, 0, 1000 * seconds), NULL; }

static void compute(void) {
    for (time_t end = time(NULL) + seconds; time(NULL) < end;) {}
}

static void repeat_alone(void) {
    MPI_Win window;
    MPI_Win_allocate(8, 1, MPI_INFO_NULL, MPI_COMM_SELF, &(void*){0}, &window);
    for (int turn = 0; turn < 300000; turn++) {
        if (IS(call, "fence")) MPI_Win_fence(0, window);
        else MPI_Win_lock_all(0, window), MPI_Win_flush_all(window), MPI_Win_unlock_all(window);
    }
    MPI_Win_free(&window);
}

int main(int count, char** arguments) {
    call = arguments[1], who = arguments[2], seconds = atoi(arguments[3]);
    pthread_t elder;
    if (IS(who, "elder")) pthread_create(&elder, NULL, pause_in_poll, NULL);
    MPI_Init_thread(NULL, NULL, IS(who, "itself") ? MPI_THREAD_SINGLE : MPI_THREAD_MULTIPLE, &(int){0});
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    if (IS(who, "itself")) return repeat_alone(), MPI_Finalize();
    if (IS(who, "nobody")) MPI_Irecv(NULL, 0, MPI_INT, (rank + 2) % ranks, 9, MPI_COMM_WORLD, &(MPI_Request){0});
    pthread_t listener;
    pthread_create(&listener, NULL, listen, NULL);
    if (IS(who, "nobody")) listen(NULL);
    if (IS(who, "thread")) compute();
    if (IS(who, "elder")) pthread_join(elder, NULL);
    if (IS(who, "sleeper")) sleep(seconds);
    if (IS(who, "child") && !fork()) compute(), _exit(0);
    wait(NULL);
    MPI_Send(NULL, 0, MPI_INT, (rank + ranks - 1) % ranks, 0, MPI_COMM_WORLD);
    pthread_join(listener, NULL);
    return MPI_Finalize();
}
