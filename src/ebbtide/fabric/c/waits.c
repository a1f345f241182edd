/* `ebbtide estimate` preloads this library under an ordinary launcher, to time each rank's waits. It is no part of the
 * message library. Every argument of MPI's calls is an integer or a pointer, so one build serves MPICH and Open MPI.
 *
 * Each rank appends lines of running totals to a file of its own in the folder $EBBTIDE_WAITS. `lab/estimate/watch.py`
 * reads them. The rank holds no descriptor between two lines, and leaves most of its lines even if it is killed.
 */
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <link.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <time.h>
#include <unistd.h>

/* A call that returns sooner has not waited. A rank that calls again sooner is waiting in a loop of tests. */
static const double INSTANT_S = 2e-6;
static const double LEAST_LINE_GAP_S = 0.25, LINE_GAP_PART = 0.002; /* of the rank's age, so that files stay small */

static char path[PATH_MAX];
static long launched_ranks = 1;
static pid_t rank_pid;
static atomic_int callers; /* threads that have called MPI. Only the first is timed. */
static _Thread_local int caller, depth;
static double began_s, line_due_s, changed_s, waited_s, stretch_s; /* a stretch is calls with no work between them */
static long waits;

static double age_s(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec * 1e-9 - began_s;
}

static void write_line(double now_s) {
    int their_errno = errno, file = open(path, O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0600);
    struct rusage use;
    getrusage(RUSAGE_SELF, &use);
    long cpu_us = (use.ru_utime.tv_sec + use.ru_stime.tv_sec) * 1000000 + use.ru_utime.tv_usec + use.ru_stime.tv_usec;
    if (file >= 0) {
        dprintf(file, "%ld %ld %ld %ld %ld %ld %d\n", (long)(now_s * 1e6), (long)(waited_s * 1e6), cpu_us, waits,
                use.ru_maxrss, launched_ranks, (int)callers);
        close(file);
    }
    line_due_s = now_s + LEAST_LINE_GAP_S + LINE_GAP_PART * now_s;
    errno = their_errno;
}

/* Accounts for the time since the rank last entered or left MPI. */
static void account(bool was_in_mpi) {
    double now_s = age_s(), passed_s = now_s - changed_s;
    if (was_in_mpi || passed_s < INSTANT_S) {
        waits += stretch_s < INSTANT_S && stretch_s + passed_s >= INSTANT_S;
        waited_s += passed_s;
        stretch_s += passed_s;
    } else {
        stretch_s = 0;
    }
    changed_s = now_s;
    if (now_s >= line_due_s) write_line(now_s);
}

static struct link_map* own_object(void) {
    Dl_info info;
    struct link_map* object;
    dladdr1(path, &info, (void**)&object, RTLD_DL_LINKMAP);
    return object;
}

/* Python loads an extension's MPI with RTLD_LOCAL, where RTLD_NEXT does not look. */
static void* find(const char* name) {
    void* found = dlsym(RTLD_NEXT, name);
    for (struct link_map* object = own_object()->l_next; object && !found; object = object->l_next) {
        void* handle = dlopen(object->l_name, RTLD_LAZY | RTLD_NOLOAD);
        if (handle) found = dlsym(handle, name), dlclose(handle);
    }
    return found;
}

static void become_a_rank(void);

static void enter(void) {
    if (!caller && (caller = ++callers) == 1) become_a_rank();
    if (caller == 1 && !depth++) account(false);
}

static void leave(void) {
    if (caller == 1 && !--depth) account(true);
}

#define WORDS long a, long b, long c, long d, long e, long f, long g, long h, long i, long j, long k, long l
#define WRAP(name)                                            \
    int name(WORDS) {                                         \
        static int (*call)(WORDS);                            \
        if (!call) call = find(#name);                        \
        enter();                                              \
        int error = call(a, b, c, d, e, f, g, h, i, j, k, l); \
        leave();                                              \
        return error;                                         \
    }

/* The calls of MPI 3 that can wait. For those of the second list, MPI 4 adds a form with large counts. */
#define PLAIN_CALLS(X)                                                                                               \
    X(Init) X(Init_thread) X(Finalize) X(Barrier) X(Wait) X(Waitall) X(Waitany) X(Waitsome) X(Test) X(Testall)       \
    X(Testany) X(Testsome) X(Request_get_status) X(Probe) X(Iprobe) X(Mprobe) X(Improbe) X(Comm_dup) X(Comm_split)   \
    X(Comm_create) X(Win_fence) X(Win_start) X(Win_complete) X(Win_wait) X(Win_test) X(Win_lock) X(Win_unlock)       \
    X(Win_unlock_all) X(Win_flush) X(Win_flush_all) X(Win_sync) X(Win_free)
#define COUNTED_CALLS(X)                                                                                             \
    X(Send) X(Ssend) X(Rsend) X(Recv) X(Mrecv) X(Sendrecv) X(Sendrecv_replace) X(Bcast) X(Reduce) X(Allreduce)       \
    X(Scan) X(Exscan) X(Reduce_scatter) X(Reduce_scatter_block) X(Gather) X(Gatherv) X(Allgather) X(Allgatherv)      \
    X(Scatter) X(Scatterv) X(Alltoall) X(Alltoallv) X(Alltoallw) X(Neighbor_allgather) X(Neighbor_allgatherv)        \
    X(Neighbor_alltoall) X(Neighbor_alltoallv) X(Neighbor_alltoallw)

#define EXPORTED __attribute__((visibility("default")))
#define EXPORT(name) EXPORTED WRAP(MPI_##name) EXPORTED WRAP(PMPI_##name) /* Fortran's bindings call the second */
PLAIN_CALLS(EXPORT)
COUNTED_CALLS(EXPORT)

/* mpi4py calls a form with large counts if its symbol exists, so exporting one would break an MPI that lacks it.
 * Instead, the references to those that the rank's MPI does have are pointed at their wrappers. */
#define HIDE(name) static WRAP(MPI_##name##_c) static WRAP(PMPI_##name##_c)
COUNTED_CALLS(HIDE)
#define ENTRY(name) {"MPI_" #name "_c", MPI_##name##_c}, {"PMPI_" #name "_c", PMPI_##name##_c},
static const struct { const char* name; void* wrapper; } LARGE_CALLS[] = {COUNTED_CALLS(ENTRY)};

static size_t dynamic_value(const struct link_map* object, int tag) {
    for (const ElfW(Dyn)* entry = object->l_ld; entry && entry->d_tag; entry++)
        if (entry->d_tag == tag) return entry->d_un.d_val;
    return 0;
}

static void redirect(const struct link_map* object, int table_tag, int size_tag) {
    const ElfW(Rela)* table = (void*)dynamic_value(object, table_tag); /* glibc has made these addresses absolute */
    const ElfW(Sym)* symbols = (void*)dynamic_value(object, DT_SYMTAB);
    const char* names = (void*)dynamic_value(object, DT_STRTAB);
    for (size_t at = 0, count = dynamic_value(object, size_tag) / sizeof *table; at < count; at++) {
        const char* name = names + symbols[ELF64_R_SYM(table[at].r_info)].st_name;
        if (!strstr(name, "MPI_")) continue;
        for (size_t call = 0; call < sizeof LARGE_CALLS / sizeof *LARGE_CALLS; call++) {
            if (strcmp(name, LARGE_CALLS[call].name) || !find(name)) continue;
            size_t slot = object->l_addr + table[at].r_offset, page = getpagesize();
            if (!mprotect((void*)(slot / page * page), page, PROT_READ | PROT_WRITE))
                *(void**)slot = LARGE_CALLS[call].wrapper;
        }
    }
}

static void become_a_rank(void) {
    const char* sizes[] = {"SLURM_STEP_NUM_TASKS", "PMI_SIZE", "OMPI_COMM_WORLD_SIZE"}; /* the last that is set counts */
    for (size_t at = 0; at < sizeof sizes / sizeof *sizes; at++)
        if (getenv(sizes[at])) launched_ranks = atol(getenv(sizes[at]));
    /* Open MPI does not know MPICH's launcher, so under that each process is a job of one rank. */
    if (find("ompi_mpi_comm_world") && !getenv(sizes[0]) && !getenv(sizes[2])) launched_ranks = 1;
    char host[HOST_NAME_MAX + 1] = "";
    gethostname(host, HOST_NAME_MAX);
    rank_pid = getpid();
    if (getenv("EBBTIDE_WAITS")) snprintf(path, sizeof path, "%s/%s.%d", getenv("EBBTIDE_WAITS"), host, rank_pid);
    struct link_map* object = own_object();
    while (object->l_prev) object = object->l_prev;
    for (; object; object = object->l_next) {
        redirect(object, DT_RELA, DT_RELASZ);
        redirect(object, DT_JMPREL, DT_PLTRELSZ);
    }
}

__attribute__((constructor)) static void begin(void) { began_s = age_s(); }

__attribute__((destructor)) static void end(void) {
    if (rank_pid != getpid()) return; /* a shell, a launcher, or a rank's child */
    line_due_s = 0;
    account(depth);
}
