// habit: several threads exchange long messages at once, each on a communicator of its own
#include "habit.h"
#include <pthread.h>

enum { THREADS = 3, LONGS = 50000 };
static MPI_Comm communicators[THREADS];
static pthread_barrier_t barrier;
static long sums[THREADS];

static void* exchange(void* number) {
    static __thread long message[LONGS];
    long thread = (long)number;
    for (int step = 0; step < steps; step++) {
        message[LONGS - 1] += value + thread;
        MPI_Sendrecv_replace(message, LONGS, MPI_LONG, right, 0, left, 0, communicators[thread], MPI_STATUS_IGNORE);
        sums[thread] = message[LONGS - 1];
        if (pthread_barrier_wait(&barrier)) mix(sums[0] + 2 * sums[1] + 3 * sums[2]);
        pthread_barrier_wait(&barrier);
    }
    return NULL;
}

int main(int count, char** arguments) {
    pthread_t threads[THREADS];
    thread_level = MPI_THREAD_MULTIPLE;
    begin(arguments);
    pthread_barrier_init(&barrier, NULL, THREADS);
    for (long i = 0; i < THREADS; i++) MPI_Comm_dup(MPI_COMM_WORLD, &communicators[i]);
    for (long i = 0; i < THREADS; i++) pthread_create(&threads[i], NULL, exchange, (void*)i);
    for (long i = 0; i < THREADS; i++) pthread_join(threads[i], NULL);
    return end();
}
