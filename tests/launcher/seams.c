/* Habits that meet a rank's worker: `seams CASE [STEPS]`. Each prints the same lines however it is disturbed. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <mpi.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/file.h>
#include <sys/inotify.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

#define WORLD MPI_COMM_WORLD
#define THREADS 3

static int rank;
static long hash;
static volatile long disturbed; /* calls that a program under mpiexec would never have seen fail */
static char big[1 << 20];

static long mix(MPI_Comm ranks, long mine) {
    long sum;
    MPI_Allreduce(&mine, &sum, 1, MPI_LONG, MPI_SUM, ranks);
    return (mine * 31 + sum + rank) % 1000003;
}

static void count_signal(int number) { disturbed++; }

static void plain(int step) { usleep(10000); }

static void sleeps(int step) {
    for (int number = 1; !step && number < NSIG; number++)
        sigaction(number, &(struct sigaction){.sa_handler = count_signal}, NULL);
    double began = MPI_Wtime();
    disturbed += usleep(4000) || poll(NULL, 0, 3) || select(0, NULL, NULL, NULL, &(struct timeval){0, 3000});
    disturbed += MPI_Wtime() - began < 0.01;
}

static void waits(int step) {
    static int events;
    if (!step) events = epoll_create1(0);
    disturbed += epoll_wait(events, &(struct epoll_event){0}, 1, 5) != 0;
    disturbed += sigtimedwait(&(sigset_t){0}, NULL, &(struct timespec){0, 5000000}) < 0 && errno == EINTR;
}

static void *talk(void *ranks) {
    long value = 1;
    for (int turn = 0; turn < 10; turn++) {
        value = mix(*(MPI_Comm *)ranks, value);
        usleep(700);
    }
    return (void *)value;
}

static void threads(int step) {
    static MPI_Comm copies[THREADS];
    pthread_t talkers[THREADS];
    for (int i = 0; !step && i < THREADS; i++) MPI_Comm_dup(WORLD, &copies[i]);
    for (int i = 0; i < THREADS; i++) pthread_create(&talkers[i], NULL, talk, &copies[i]);
    for (int i = 0; i < THREADS; i++) {
        void *value;
        pthread_join(talkers[i], &value);
        hash += (long)value;
    }
}

static void forks(int step) {
    if (!fork()) {
        usleep(10000);
        _exit(step);
    }
    int status;
    hash = mix(WORLD, hash);
    wait(&status);
    hash += status;
}

/* A blocking write to a pipe is whole, unless a signal is caught. */
static void long_write(int step) {
    for (size_t at = 0; !step && at < sizeof big; at++) big[at] = at % 1024 == 1023 ? '\n' : 'a' + at / 1024 % 26;
    disturbed += !rank && step % 10 == 0 && write(1, big, sizeof big / 4) != sizeof big / 4;
    usleep(10000);
}

static void both_streams(int step) {
    fprintf(stderr, "[%d] error ", rank);
    printf("[%d] output ", rank);
    fflush(stdout);
    usleep(10000);
    fprintf(stderr, "%d\n", step);
    printf("%d\n", step);
}

static void input(int step) {
    for (long left = 1000, got; left && (got = read(0, big, left)) > 0; left -= got)
        for (long at = 0; at < got; at++) hash = (hash * 31 + big[at]) % 1000003;
    usleep(10000);
}

static void async_io(int step) {
    static MPI_File file;
    MPI_Request request;
    long before = 0, now = hash;
    if (!step) MPI_File_open(WORLD, "data", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
    if (step) {
        MPI_File_iread_at(file, 8 * rank, &before, 1, MPI_LONG, &request);
        MPI_Wait(&request, MPI_STATUS_IGNORE);
    }
    MPI_File_iwrite_at(file, 8 * rank, &now, 1, MPI_LONG, &request);
    usleep(10000);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    hash += before;
}

/* All ranks add to one number in a file, under a lock that some rank holds nearly all the time. */
static void file_lock(int step) {
    long total = 0;
    int file = open("total", O_RDWR | O_CREAT, 0644);
    disturbed += flock(file, LOCK_EX) || pread(file, &total, sizeof total, 0) < 0;
    usleep(2500);
    total += rank + 1;
    disturbed += pwrite(file, &total, sizeof total, 0) != sizeof total;
    close(file);
}

/* Rank 0 replaces a file that the other ranks have open. */
static void renamed(int step) {
    int file = open("newest", O_RDWR | O_CREAT, 0644);
    MPI_Barrier(WORLD);
    usleep(rank ? 10000 : 5000);
    if (!rank) {
        FILE *next = fopen("next", "w");
        fwrite(&step, sizeof step, 1, next);
        disturbed += fclose(next) || rename("next", "newest");
    }
    int found = -1;
    disturbed += pread(file, &found, sizeof found, 0) < 0 || found != step - 1;
    close(file);
}

/* Enough memory that a copy or a restore takes tens of milliseconds. */
static void large(int step) {
    enum { WORDS = 8 << 20, STRIDE = 512 };
    static long *words;
    if (!step) words = calloc(WORDS, sizeof *words);
    for (long at = 0; at < WORDS; at += STRIDE) hash = (hash + (words[at] += at == step * STRIDE ? hash : !step)) % 1000003;
}

static void unsavable(int step) {
    if (!step) inotify_init();
    usleep(10000);
}

static const struct {
    const char *name;
    void (*step)(int);
} HABITS[] = {
    {"sleeps", sleeps},         {"waits", waits},   {"threads", threads},   {"forks", forks},
    {"long_write", long_write}, {"input", input},   {"async_io", async_io}, {"both_streams", both_streams},
    {"file_lock", file_lock},   {"plain", plain},   {"renamed", renamed},   {"unsavable", unsavable},
    {"large", large},
};

/* Without a number of steps, it goes on until the file that SEAMS_STOP names exists. */
static int goes_on(int step, const char *steps) {
    int more = steps ? step < atoi(steps) : access(getenv("SEAMS_STOP"), F_OK);
    MPI_Bcast(&more, 1, MPI_INT, 0, WORLD);
    return more;
}

int main(int count, char **words) {
    const char *cases = words[1];
    int level, step;
    sigset_t all;
    sigfillset(&all);
    if (strstr(cases, "late")) usleep(atoi(getenv("PMI_RANK")) * 400000);
    if (strstr(cases, "blocked")) sigprocmask(SIG_BLOCK, &all, NULL);
    MPI_Init_thread(&count, &words, MPI_THREAD_MULTIPLE, &level);
    MPI_Comm_rank(WORLD, &rank);
    for (step = 0; goes_on(step, words[2]); step++) {
        for (size_t i = 0; i < sizeof HABITS / sizeof *HABITS; i++)
            if (strstr(cases, HABITS[i].name)) HABITS[i].step(step);
        hash = mix(WORLD, hash);
    }
    printf("[%d] %ld after %d steps, %ld disturbed\n", rank, hash, step, disturbed);
    fflush(stdout);
    MPI_Barrier(WORLD);
    if (rank == 1 && strstr(cases, "abort")) MPI_Abort(WORLD, 7);
    if (rank == 1 && strstr(cases, "exit")) exit(5);
    if (rank == 1 && strstr(cases, "crash")) raise(SIGSEGV);
    MPI_Finalize();
    if (!strstr(cases, "statuses")) return 0;
    usleep(rank * 300000);
    printf("[%d] last", rank);
    return rank == 1 ? 1 : rank == 2 ? 6 : 0;
}
