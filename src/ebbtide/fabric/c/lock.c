/* One lock guards all of this library's private memory. */
#include "fabric.h"
#include <pthread.h>

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER, turnstile = PTHREAD_MUTEX_INITIALIZER;
static _Atomic int lock_waiters;
static PER_THREAD volatile bool is_in_library, forks_in_library; /* the thread holds the lock, or waits for it */

/* A thread that polls would take the mutex again before a waiter has woken. The turnstile puts it behind the waiter. */
void wait_for_lock(bool wakes_sleeper) {
    lock_waiters++;
    if (wakes_sleeper) wake(own); /* only the keeper can be sure that the box stays mapped */
    pthread_mutex_lock(&turnstile);
    pthread_mutex_lock(&mutex);
    pthread_mutex_unlock(&turnstile);
    lock_waiters--;
}

void lock(void) {
    if (is_in_library) die(EDEADLK, "a signal handler has called MPI while its thread was within MPI");
    is_in_library = true;
    if (lock_waiters || pthread_mutex_trylock(&mutex)) wait_for_lock(false);
}

void unlock(void) {
    pthread_mutex_unlock(&mutex);
    is_in_library = false;
}

bool is_lock_wanted(void) { return lock_waiters; }

/* A signal handler may fork while its own thread holds the lock. */
void lock_before_fork(void) {
    if (!(forks_in_library = is_in_library)) lock();
}

void unlock_after_fork(void) {
    if (!forks_in_library) unlock();
}

void forget_lock_waiters(void) {
    lock_waiters = 0;
    pthread_mutex_init(&turnstile, NULL);
}
