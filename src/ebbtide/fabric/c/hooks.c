/* The only MPI names that we define. Each passes the call on, and needs no MPI header: every argument is
 * an integer or a pointer, so it can be passed on as one machine word. Fortran's bindings call the PMPI_ names. */
#include "fabric.h"
#include <dlfcn.h>
#include <string.h>
#include <sys/mman.h>

typedef intptr_t word;
typedef int mpi_call(word, word, word, word, word, word, word, word, word);
#define PARAMETERS word a, word b, word c, word d, word e, word f, word g, word h, word i
enum { MPICH_COMM_NULL = 0x04000000 };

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
    if (!*cache && !(*cache = find_in_mpi(name))) die(ENOSYS, name);
    return *cache;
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

/* The messages of a collective over all ranks say nothing of which ranks belong together.
 * Any communicator of all ranks counts, since libraries work on their own duplicates of MPI_COMM_WORLD. */
static bool enter_collective(word communicator) {
    static void* _Atomic real;
    if (collective_depth || !is_joined || (int)communicator == MPICH_COMM_NULL) return false;
    int size = 0;
    ((int (*)(word, int*))find_once(&real, "PMPI_Comm_size"))(communicator, &size);
    if (size != job_ranks) return false;
    lock();
    own->counters.collectives++;
    unlock();
    collective_depth++;
    return true;
}

#define ENTER(communicator) bool has_entered = enter_collective(communicator)
#define LEAVE collective_depth -= has_entered
#define ALL(name, communicator) BOTH_HOOKS(name, ENTER(communicator), LEAVE)
ALL(Barrier, a) ALL(Bcast, e) ALL(Reduce, g) ALL(Allreduce, f) ALL(Reduce_scatter, f) ALL(Reduce_scatter_block, f)
ALL(Gather, h) ALL(Gatherv, i) ALL(Scatter, h) ALL(Scatterv, i) ALL(Allgather, g) ALL(Allgatherv, h)
ALL(Alltoall, g) ALL(Alltoallv, i) ALL(Alltoallw, i)

/* mpi4py uses MPI 4's forms for large counts if it finds their names, and it finds ours even under Open MPI 4.1. So
 * only those forms are wrapped that can be passed on to the older ones. */
static bool has_large_forms(word counts) {
    static _Atomic enum { UNKNOWN, YES, NO } answer;
    if (answer == UNKNOWN) answer = find_in_mpi("PMPI_Bcast_c") ? YES : NO;
    if (answer == NO && counts > INT32_MAX) die(EOVERFLOW, "a count is too large for this MPI");
    return answer == YES;
}

#define LARGE(name, communicator, counts) \
    HOOK(MPI_##name##_c, has_large_forms(counts) ? "MPI_" #name "_c" : "MPI_" #name, ENTER(communicator), LEAVE)
LARGE(Bcast, e, b) LARGE(Reduce, g, c) LARGE(Allreduce, f, c) LARGE(Reduce_scatter_block, f, c)
LARGE(Gather, h, b | e) LARGE(Scatter, h, b | e)
LARGE(Allgather, g, b | e) LARGE(Alltoall, g, b | e)

/* MPICH sends a rank's messages to itself through a file in /dev/shm, which it names after the job and the rank.
 * That file would outlive a kill, and the same rank of another job would silently share it. */
EXPORT int shm_open(const char* name, int flags, mode_t mode) {
    static void* _Atomic real;
    if (!strncmp(name, "/mpich_", strlen("/mpich_"))) return memfd_create("mpich", MFD_CLOEXEC);
    return ((typeof(shm_open)*)find_once(&real, "shm_open"))(name, flags, mode);
}
