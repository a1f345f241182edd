/* The only MPI names that we define. Each passes the call on, and needs no MPI header: every argument is
 * an integer or a pointer, so it can be passed on as one machine word. Fortran's bindings call the PMPI_ names. */
#include "fabric.h"
#include <dlfcn.h>
#include <errno.h>
#include <string.h>
#include <sys/mman.h>

typedef intptr_t word;
typedef int mpi_call(word, word, word, word, word, word, word, word, word);
#define PARAMETERS word a, word b, word c, word d, word e, word f, word g, word h, word i
enum { HELD_NAP = 20 * MILLISECOND, RARE_TAG = 32749 }; /* a probe that finds a message serves nobody */
enum { MPICH_COMM_NULL = 0x04000000, MPICH_WORLD = 0x44000000, ABI_WORLD = 0x101 };

PER_THREAD int test_depth, collective_depth;

/* mpi4py loads its MPI privately, where RTLD_NEXT does not look. */
static void* find_in_mpi(const char* name) {
    static const char* const libraries[] = {"libmpi.so.12", "libmpi.so.40", "libmpi_abi.so.1"};
    void* found = dlsym(RTLD_NEXT, name);
    for (size_t i = 0; !found && i < sizeof libraries / sizeof *libraries; i++) {
        void* library = dlopen(libraries[i], RTLD_LAZY | RTLD_NOLOAD);
        if (library) found = dlsym(library, name);
    }
    return found;
}

static void* find_once(void* _Atomic* cache, const char* name) {
    if (*cache || (*cache = find_in_mpi(name))) return *cache;
    errno = ENOSYS;
    die(name);
}

#define HOOK(name, real_name, before, after)                                              \
    EXPORT int name(PARAMETERS) {                                                         \
        static void* _Atomic real;                                                        \
        before;                                                                           \
        int result = ((mpi_call*)find_once(&real, real_name))(a, b, c, d, e, f, g, h, i); \
        after;                                                                            \
        return result;                                                                    \
    }
#define BOTH_HOOKS(name, ...) HOOK(MPI_##name, "MPI_" #name, __VA_ARGS__) HOOK(PMPI_##name, "PMPI_" #name, __VA_ARGS__)

/* A provider cannot tell a test from a wait, and these calls must never sleep. */
#define TEST(name) BOTH_HOOKS(name, test_depth++, test_depth--)
TEST(Test) TEST(Testall) TEST(Testany) TEST(Testsome) TEST(Iprobe) TEST(Improbe) TEST(Win_test) TEST(Win_sync)
TEST(Request_get_status) TEST(Parrived)

static word comm_world(void) {
    if (dlopen("libmpi_abi.so.1", RTLD_LAZY | RTLD_NOLOAD)) return ABI_WORLD;
    void* open_mpi = dlsym(RTLD_DEFAULT, "ompi_mpi_comm_world"); /* the program may hold the copy that is in use */
    if (!open_mpi) open_mpi = find_in_mpi("ompi_mpi_comm_world");
    return open_mpi ? (word)open_mpi : MPICH_WORLD;
}

/* To its peers, a held rank is like one that is slow within the collective, provided that its MPI serves them. */
static void hold(enum door_kind kind, int64_t number) {
    static void* _Atomic real;
    int rank = settings.rank;
    unlock();
    mpi_call* probe = find_once(&real, "PMPI_Iprobe");
    word world = comm_world(), found, status[8];
    for (lock(); number >= settings.hold_at[kind];) {
        clock_enter();
        end_wait();
        nap(is_threaded ? MILLISECOND : HELD_NAP);
        clock_leave(true);
        unlock();
        test_depth++;
        probe(rank, RARE_TAG, world, (word)&found, (word)status, 0, 0, 0, 0);
        test_depth--;
        lock();
    }
}

static void pass_door(enum door_kind kind) {
    static int64_t reported[DOOR_KINDS];
    lock();
    int64_t number = ++own->counters.doors[kind];
    bool is_held = number >= settings.hold_at[kind];
    bool is_due = number >= settings.report_at[kind] && reported[kind] != settings.report_at[kind];
    if (is_due) reported[kind] = settings.report_at[kind];
    if (is_due || is_held) {
        clock_enter();
        report(AT_DOOR, number, kind, is_held);
        clock_leave(false);
    }
    if (is_held) hold(kind, number);
    unlock();
}

/* Any communicator of all ranks counts, since libraries work on their own duplicates of MPI_COMM_WORLD. */
static bool enter_collective(word communicator) {
    static void* _Atomic real;
    if (collective_depth || !is_joined || (int)communicator == MPICH_COMM_NULL) return false;
    int size = 0;
    ((int (*)(word, int*))find_once(&real, "PMPI_Comm_size"))(communicator, &size);
    if (size != job_ranks) return false;
    pass_door(COLLECTIVE);
    collective_depth++;
    return true;
}

#define ENTER(communicator) bool has_entered = enter_collective(communicator)
#define LEAVE collective_depth -= has_entered
#define DOOR(name, communicator) BOTH_HOOKS(name, ENTER(communicator), LEAVE)
DOOR(Barrier, a) DOOR(Bcast, e) DOOR(Reduce, g) DOOR(Allreduce, f) DOOR(Reduce_scatter, f) DOOR(Reduce_scatter_block, f)
DOOR(Gather, h) DOOR(Gatherv, i) DOOR(Scatter, h) DOOR(Scatterv, i) DOOR(Allgather, g) DOOR(Allgatherv, h)
DOOR(Alltoall, g) DOOR(Alltoallv, i) DOOR(Alltoallw, i)

/* mpi4py uses MPI 4's forms for large counts if it finds their names, and it finds ours even under Open MPI 4.1. So
 * only those forms are wrapped that can be passed on to the older ones. */
static bool has_large_forms(word counts) {
    static _Atomic enum { UNKNOWN, YES, NO } answer;
    if (answer == UNKNOWN) answer = find_in_mpi("PMPI_Bcast_c") ? YES : NO;
    if (answer == YES || counts <= INT32_MAX) return answer == YES;
    errno = EOVERFLOW;
    die("a count is too large for this MPI");
}

#define LARGE_DOOR(name, communicator, counts) \
    HOOK(MPI_##name##_c, has_large_forms(counts) ? "MPI_" #name "_c" : "MPI_" #name, ENTER(communicator), LEAVE)
LARGE_DOOR(Bcast, e, b) LARGE_DOOR(Reduce, g, c) LARGE_DOOR(Allreduce, f, c) LARGE_DOOR(Reduce_scatter_block, f, c)
LARGE_DOOR(Gather, h, b | e) LARGE_DOOR(Scatter, h, b | e)
LARGE_DOOR(Allgather, g, b | e) LARGE_DOOR(Alltoall, g, b | e)

/* The depth keeps a profiler's MPI_Pcontrol, which calls PMPI_Pcontrol, from counting twice. */
BOTH_HOOKS(Pcontrol, if (!collective_depth++ && is_joined) pass_door(PCONTROL), collective_depth--)

/* MPICH sends a rank's messages to itself through a file in /dev/shm, which it names after the job and the rank.
 * That file would outlive a kill, and the same rank of another job would silently share it. */
EXPORT int shm_open(const char* name, int flags, mode_t mode) {
    static void* _Atomic real;
    if (!strncmp(name, "/mpich_", strlen("/mpich_"))) return memfd_create("mpich", MFD_CLOEXEC);
    return ((typeof(shm_open)*)find_once(&real, "shm_open"))(name, flags, mode);
}
