/* rare_calls NAME: does one rare thing and prints "done". */
#define _GNU_SOURCE
#include <assert.h>
#include <errno.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <sys/stat.h>
#include <unistd.h>

enum { CELLS = 100000 };
static long cells[2 * CELLS], results[CELLS];
static int rank;

/* The sender is outside MPI when the receive is cancelled. */
static void cancel(void) {
    MPI_Request request;
    MPI_Status status;
    int flag;
    if (rank == 0) {
        cells[CELLS - 1] = 5;
        MPI_Isend(cells, CELLS, MPI_LONG, 1, 0, MPI_COMM_WORLD, &request);
        usleep(300000);
    } else {
        MPI_Probe(0, 0, MPI_COMM_WORLD, &status);
        MPI_Irecv(cells, CELLS, MPI_LONG, 0, 0, MPI_COMM_WORLD, &request);
        MPI_Request_get_status(request, &flag, &status);
        MPI_Cancel(&request);
    }
    MPI_Wait(&request, &status);
    assert(cells[CELLS - 1] == 5);
    MPI_Irecv(cells, CELLS, MPI_LONG, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, &request);
    MPI_Cancel(&request);
    MPI_Wait(&request, &status);
    MPI_Test_cancelled(&status, &flag);
    assert(flag);
}

static void run_a_child(int number) {
    if (!fork()) _exit(0);
    wait(NULL);
}

static void fork_in_handler(void) {
    signal(SIGALRM, run_a_child);
    if (rank) ualarm(100000, 100000);
    else usleep(600000);
    MPI_Barrier(MPI_COMM_WORLD);
    ualarm(0, 0);
}

static void end_now(int number) { _exit(MPI_Finalize()); }

static void finalize_in_handler(void) {
    signal(SIGALRM, end_now);
    alarm(1);
    MPI_Recv(NULL, 0, MPI_INT, !rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
}

static void end_if_asleep(int number, siginfo_t* about, void* context) {
    if (gettid() == getpid() && ((ucontext_t*)context)->uc_mcontext.gregs[REG_RAX] == -EINTR) _exit(MPI_Finalize());
    ualarm(50000, 0);
}

static void finalize_in_a_nap(void) {
    sigaction(SIGALRM, &(struct sigaction){.sa_sigaction = end_if_asleep, .sa_flags = SA_SIGINFO}, NULL);
    ualarm(200000, 0);
    MPI_Recv(NULL, 0, MPI_INT, !rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
}

static void get_accumulate(void) {
    MPI_Win window;
    MPI_Datatype strided;
    MPI_Type_vector(CELLS, 1, 2, MPI_LONG, &strided);
    MPI_Type_commit(&strided);
    static long exposed[2 * CELLS];
    for (int i = 0; i < 2 * CELLS; i++) cells[i] = exposed[i] = i;
    MPI_Win_create(exposed, sizeof exposed, sizeof(long), MPI_INFO_NULL, MPI_COMM_WORLD, &window);
    MPI_Win_fence(0, window);
    MPI_Get_accumulate(cells, CELLS, MPI_LONG, results, CELLS, MPI_LONG, !rank, 1, 1, strided, MPI_SUM, window);
    MPI_Win_fence(MPI_MODE_NOSUCCEED, window);
    for (int i = 0; i < CELLS; i++) assert(results[i] == 2 * i + 1);
    MPI_Request request;
    MPI_Win_lock_all(0, window);
    MPI_Rget_accumulate(cells, CELLS, MPI_LONG, results, CELLS, MPI_LONG, !rank, 1, 1, strided, MPI_SUM, window, &request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    for (int i = 0; i < CELLS; i++) assert(results[i] == 3 * i + 1);
    MPI_Win_unlock_all(window);
    MPI_Win_free(&window);
    for (int i = 0; i < CELLS; i++) assert(exposed[2 * i] == 2 * i && exposed[2 * i + 1] == 4 * i + 1);
}

/* The description of the target's datatype is longer than a fragment of Open MPI's. */
static void scattered(void) {
    enum { SOME = 10000 };
    static int places[SOME];
    static long exposed[3 * SOME];
    MPI_Win window;
    MPI_Datatype type;
    MPI_Request request;
    for (int i = 0; i < SOME; i++) places[i] = 3 * i + i * i / 7 % 2, cells[i] = i;
    MPI_Type_create_indexed_block(SOME, 1, places, MPI_LONG, &type);
    MPI_Type_commit(&type);
    MPI_Win_create(exposed, sizeof exposed, sizeof(long), MPI_INFO_NULL, MPI_COMM_WORLD, &window);
    for (long last = 1; last < 4; last++) {
        MPI_Win_fence(0, window);
        MPI_Accumulate(cells, SOME, MPI_LONG, !rank, 0, 1, type, MPI_REPLACE, window);
        MPI_Accumulate(&last, 1, MPI_LONG, !rank, 0, 1, MPI_LONG, MPI_REPLACE, window);
        MPI_Win_fence(MPI_MODE_NOSUCCEED, window);
        assert(exposed[0] == last);
    }
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Win_lock_all(0, window);
    MPI_Raccumulate(cells, SOME, MPI_LONG, !rank, 0, 1, type, MPI_SUM, window, &request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    MPI_Get_accumulate(NULL, 0, MPI_LONG, results, SOME, MPI_LONG, !rank, 0, 1, type, MPI_NO_OP, window);
    MPI_Win_unlock_all(window);
    for (int i = 0; i < SOME; i++) assert(results[i] == (i ? 2 * i : 3));
    MPI_Win_free(&window);
}

#define PAIRS(kind, pair, peer)                                                                                  \
    {                                                                                                            \
        static struct { kind value; int place; } exposed[6000], given[3000], got[3000];                          \
        MPI_Win window;                                                                                          \
        MPI_Datatype strided;                                                                                    \
        MPI_Type_vector(1500, 2, 4, pair, &strided), MPI_Type_commit(&strided);                                  \
        for (int i = 0; i < 6000; i++) exposed[i].value = 1, exposed[i].place = i;                               \
        for (int i = 0; i < 3000; i++) given[i].value = i % 3 ? 2 : 0, given[i].place = -i;                      \
        MPI_Win_create(exposed, sizeof exposed, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &window);                      \
        MPI_Win_fence(0, window);                                                                                \
        MPI_Get_accumulate(given, 3000, pair, got, 3000, pair, peer, 0, 1, strided, MPI_MAXLOC, window);         \
        MPI_Win_fence(0, window);                                                                                \
        for (int i = 0, at; at = i / 2 * 4 + i % 2, i < 3000; i++) {                                             \
            assert(got[i].value == 1 && got[i].place == at && exposed[at + 2].place == at + 2);                  \
            assert(exposed[at].value == (i % 3 ? 2 : 1) && exposed[at].place == (i % 3 ? -i : at));              \
            given[i].value = 3;                                                                                  \
        }                                                                                                        \
        MPI_Win_fence(0, window);                                                                                \
        MPI_Accumulate(given, 3000, pair, peer, 0, 3000, pair, MPI_MAXLOC, window);                              \
        MPI_Fetch_and_op(given, got, pair, peer, 3002 * sizeof *got, MPI_MAXLOC, window);                        \
        MPI_Win_fence(0, window), MPI_Win_free(&window);                                                         \
        for (int i = 0; i < 3000; i++) assert(exposed[i].value == 3 && exposed[i].place == -i);                  \
        assert(got->place == 3002 && exposed[3002].value == 3);                                                  \
    }

static void padded_pairs(void) {
    for (int peer = 0; peer < 2; peer++) { /* each rank's own window, and then the other's */
        PAIRS(double, MPI_DOUBLE_INT, rank ^ peer) PAIRS(long, MPI_LONG_INT, rank ^ peer) PAIRS(int, MPI_2INT, rank ^ peer)
        PAIRS(long double, MPI_LONG_DOUBLE_INT, rank ^ peer) PAIRS(short, MPI_SHORT_INT, rank ^ peer)
    }
}

/* MPICH's pieces of these transfers end within a mass. */
static void long_records(void) {
    enum { RECORDS = 20000 };
    static struct record { double mass; int kind; } exposed[2 * RECORDS], given[RECORDS], got[2 * RECORDS];
    MPI_Win window;
    MPI_Datatype record, strided;
    MPI_Type_create_struct(2, (int[]){1, 1}, (MPI_Aint[]){0, 8}, (MPI_Datatype[]){MPI_DOUBLE, MPI_INT}, &record);
    MPI_Type_vector(RECORDS, 1, 2, record, &strided), MPI_Type_commit(&record), MPI_Type_commit(&strided);
    for (int i = 0; i < RECORDS; i++) given[i] = (struct record){i / 3.0, i};
    MPI_Win_create(exposed, sizeof exposed, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
    MPI_Win_fence(0, window);
    MPI_Put(given, RECORDS, record, !rank, 0, RECORDS, record, window);
    MPI_Win_fence(0, window);
    for (int i = 0; i < RECORDS; i++) assert(exposed[i].mass == i / 3.0 && exposed[i].kind == i);
    MPI_Get(got, 1, strided, !rank, 0, RECORDS, record, window);
    MPI_Win_fence(0, window), MPI_Win_free(&window);
    for (int i = 0; i < RECORDS; i++) assert(got[2 * i].mass == i / 3.0 && got[2 * i].kind == i && !got[2 * i + 1].kind);
}

static void long_complex(void) {
    static long double _Complex given[4000], got[8000];
    MPI_Datatype strided;
    MPI_Type_vector(4000, 1, 2, MPI_C_LONG_DOUBLE_COMPLEX, &strided), MPI_Type_commit(&strided);
    for (int i = 0; i < 4000; i++) given[i] = i / 3.0L;
    MPI_Sendrecv(given, 4000, MPI_C_LONG_DOUBLE_COMPLEX, !rank, 0, got, 1, strided, !rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    for (int i = 0; i < 4000; i++) assert(got[2 * i] == given[i]);
}

/* MPICH serves these one at a time, in polls that bring nothing from any other rank. */
static void to_itself(void) {
    MPI_Win window;
    long one = 1;
    MPI_Win_create(cells, sizeof cells, sizeof(long), MPI_INFO_NULL, MPI_COMM_WORLD, &window);
    MPI_Win_fence(0, window);
    for (int i = 0; i < 50000; i++) MPI_Accumulate(&one, 1, MPI_LONG, rank, 0, 1, MPI_LONG, MPI_SUM, window);
    MPI_Win_fence(0, window);
    assert(cells[0] == 50000);
    MPI_Win_free(&window);
}

/* Open MPI polls until a thread has written each record. */
static void split_writes(void) {
    MPI_File file;
    char name[] = "records-XXXXXX";
    assert(!chdir(getenv("TMPDIR") ?: "/tmp") && !close(mkstemp(name)));
    MPI_File_open(MPI_COMM_SELF, name, MPI_MODE_RDWR | MPI_MODE_DELETE_ON_CLOSE, MPI_INFO_NULL, &file);
    for (long i = 0; i < 3000; i++) {
        MPI_File_write_at_all_begin(file, i * sizeof i, &i, 1, MPI_LONG);
        MPI_File_write_at_all_end(file, &i, MPI_STATUS_IGNORE);
    }
    MPI_File_read_at(file, 0, results, 3000, MPI_LONG, MPI_STATUS_IGNORE);
    for (long i = 0; i < 3000; i++) assert(results[i] == i);
    MPI_File_close(&file);
}

static void rotate(void) {
    MPI_File file;
    assert(!chdir(getenv("FOLDER")));
    assert(!MPI_File_open(MPI_COMM_WORLD, "out/records", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file));
    MPI_File_write_ordered(file, "head", 4, MPI_CHAR, MPI_STATUS_IGNORE), MPI_Barrier(MPI_COMM_WORLD);
    if (!rank) assert(!rename("out", "old") && !mkdir("out", 0777));
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank) MPI_File_write_shared(file, "note", 4, MPI_CHAR, MPI_STATUS_IGNORE);
    MPI_File_close(&file);
}

static void fetch_in_order(void) {
    MPI_Win window;
    long one = 1;
    MPI_Win_create(cells, sizeof cells, sizeof(long), MPI_INFO_NULL, MPI_COMM_WORLD, &window);
    MPI_Win_fence(0, window);
    for (int i = 0; i < 20000; i++) MPI_Fetch_and_op(&one, results + i, MPI_LONG, !rank, 0, MPI_SUM, window);
    MPI_Win_fence(0, window);
    for (int i = 0; i < 20000; i++) assert(results[i] == i);
    MPI_Win_free(&window);
}

/* All ranks count on rank 0's window, in two ways at once. */
static void contend(void) {
    MPI_Win window;
    int ranks;
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    MPI_Win_create(cells, sizeof cells, sizeof(long), MPI_INFO_NULL, MPI_COMM_WORLD, &window);
    MPI_Win_lock_all(0, window);
    for (long wins = 0, guess = 0, seen, next, one = 1; wins < 200; wins += seen == guess, guess = seen) {
        next = guess + 1;
        MPI_Fetch_and_op(&one, results, MPI_LONG, 0, 1, MPI_SUM, window);
        MPI_Compare_and_swap(&next, &guess, &seen, MPI_LONG, 0, 0, window);
        MPI_Win_flush(0, window);
    }
    MPI_Win_unlock_all(window);
    MPI_Win_free(&window);
    assert(rank || cells[0] == 200 * ranks);
}

/* The standard calls this unsafe, but it works between machines under each `mpiexec`. */
static void send_first(void) {
    cells[7999] = rank;
    MPI_Send(cells, 8000, MPI_LONG, !rank, 0, MPI_COMM_WORLD);
    MPI_Recv(results, 8000, MPI_LONG, !rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    assert(results[7999] == !rank);
}

/* The sends start in order, though their communicator has been freed. */
static void start_all(void) {
    MPI_Comm pair;
    MPI_Request requests[4];
    long sent[] = {1, 2};
    MPI_Buffer_attach(cells, sizeof cells);
    MPI_Comm_dup(MPI_COMM_WORLD, &pair);
    for (int i = 0; i < 2; i++) {
        MPI_Recv_init(&results[i], 1, MPI_LONG, !rank, 0, pair, &requests[i]);
        (i ? MPI_Bsend_init : MPI_Send_init)(&sent[i], 1, MPI_LONG, !rank, 0, pair, &requests[2 + i]);
    }
    MPI_Comm_free(&pair);
    MPI_Startall(4, requests);
    MPI_Waitall(4, requests, (MPI_Status[4]){0});
    for (int i = 0; i < 4; i++) MPI_Request_free(&requests[i]);
    assert(results[0] == 1 && results[1] == 2);
}

static int meet(MPI_Comm all, int key, void* value, void* state) { return MPI_Barrier(all); }

static void meet_in_finalize(void) {
    int key;
    MPI_Request request;
    MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, meet, &key, NULL);
    MPI_Comm_set_attr(MPI_COMM_WORLD, key, NULL);
    if (rank) usleep(200000), MPI_Recv(cells, CELLS, MPI_LONG, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    else MPI_Isend(cells, CELLS, MPI_LONG, 1, 0, MPI_COMM_WORLD, &request), MPI_Request_free(&request);
}

/* The last pair straddles 64 KiB. */
static void own_pairs(void) {
    enum { PAIRS = 5462 };
    static struct { double value; int index; } held[2 * PAIRS], offered[PAIRS];
    MPI_Datatype column;
    MPI_Win window;
    for (int i = 0; i < PAIRS; i++) offered[i].value = i + 1.1, offered[i].index = i + 7;
    MPI_Type_vector(PAIRS, 1, 2, MPI_DOUBLE_INT, &column);
    MPI_Type_commit(&column);
    MPI_Win_create(held, sizeof held, sizeof *held, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
    MPI_Win_fence(0, window);
    MPI_Accumulate(offered, PAIRS, MPI_DOUBLE_INT, rank, 0, 1, column, MPI_MAXLOC, window);
    MPI_Win_fence(0, window);
    for (int i = 0; i < PAIRS; i++) assert(held[2 * i].value == offered[i].value && held[2 * i].index == offered[i].index);
    MPI_Win_free(&window);
}

/* The target's rows leave no gaps. */
static void shuffled_rows(void) {
    enum { ROWS = 4, WIDTH = 1000, ALL = ROWS * WIDTH };
    int starts[ROWS] = {2 * WIDTH, 0, 3 * WIDTH, WIDTH};
    MPI_Datatype shuffled;
    MPI_Win window;
    for (int i = 0; i < ALL; i++) cells[i] = i, cells[ALL + i] = 10000L * i;
    MPI_Type_create_indexed_block(ROWS, WIDTH, starts, MPI_LONG, &shuffled);
    MPI_Type_commit(&shuffled);
    MPI_Win_create(cells, ALL * sizeof *cells, sizeof *cells, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
    MPI_Win_fence(0, window);
    MPI_Get_accumulate(cells + ALL, ALL, MPI_LONG, results, ALL, MPI_LONG, 1 - rank, 0, 1, shuffled, MPI_SUM, window);
    MPI_Win_fence(0, window);
    for (int i = 0, at; i < ALL; i++) assert(results[i] == (at = starts[i / WIDTH] + i % WIDTH) && cells[at] == at + 10000L * i);
    MPI_Win_free(&window);
}

static int sum_on_another(MPI_Comm freed, int key, void* other, void* unused) {
    int sum;
    MPI_Allreduce(&(int){1}, &sum, 1, MPI_INT, MPI_SUM, *(MPI_Comm*)other);
    assert(sum == 2);
    return MPI_SUCCESS;
}

/* Only rank 0 makes its call from within MPI_Comm_free. */
static void sum_in_a_callback(void) {
    MPI_Comm users, librarys;
    int key;
    MPI_Comm_dup(MPI_COMM_WORLD, &users), MPI_Comm_dup(MPI_COMM_WORLD, &librarys);
    MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, sum_on_another, &key, NULL);
    if (rank == 0) MPI_Comm_set_attr(users, key, &librarys);
    MPI_Comm_free(&users);
    if (rank != 0) sum_on_another(users, key, &librarys, NULL);
}

static void sessions(void) {
#if MPI_VERSION >= 4
    for (int stage = 1, sum; stage <= 3; stage++) {
        MPI_Session session;
        MPI_Group group;
        MPI_Comm all;
        MPI_Session_init(MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, &session);
        MPI_Group_from_session_pset(session, "mpi://WORLD", &group);
        MPI_Comm_create_from_group(group, "all", MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, &all);
        MPI_Allreduce(&stage, &sum, 1, MPI_INT, MPI_SUM, all);
        assert(sum == 2 * stage);
        MPI_Comm_free(&all);
        MPI_Group_free(&group);
        MPI_Session_finalize(&session);
    }
#endif
}

int main(int count, char** arguments) {
#define DO(name) (!strcmp(arguments[1], #name) && (name(), 1))
    if (!DO(sessions)) {
        MPI_Init(NULL, NULL);
        MPI_Comm_rank(MPI_COMM_WORLD, &rank);
        assert(DO(cancel) || DO(contend) || DO(fork_in_handler) || DO(get_accumulate) || DO(send_first) ||
               DO(start_all) || DO(meet_in_finalize) || DO(finalize_in_handler) || DO(fetch_in_order) ||
               DO(finalize_in_a_nap) || DO(scattered) || DO(padded_pairs) || DO(to_itself) || DO(split_writes) ||
               DO(long_records) || DO(long_complex) || DO(rotate) || DO(own_pairs) || DO(shuffled_rows) ||
               DO(sum_in_a_callback));
        MPI_Finalize();
    }
    puts("done");
}
