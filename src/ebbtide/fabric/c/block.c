/* In a Python job's block, MPI runs from before the job's first line until after its last exit handler. So its start
 * disturbs nothing that the job has set up, and all ranks end it alike. The job's own calls to start or end it come
 * here, and do nothing. This is a library of its own, because a program's calls must reach its MPI. */
#include "direct.h"
#include <dlfcn.h>
#include <pthread.h>
#include <signal.h>
#include <stdlib.h>
#include <unistd.h>

enum { SUCCESS = 0, THREAD_MULTIPLE = 3 };

static int thread_level;
static int (*finalize)(void);
static int (*probe)(int source, int tag, intptr_t communicator, int* is_found, void* status);
static intptr_t quiet_communicator;
static int any_source;
static pid_t finished_process;
static pthread_t exiting_thread;

/* A plain process would be gone by now. Daemon threads run on, and crash if they call the ended Python. */
static void park(int number) {
    while (!pthread_equal(pthread_self(), exiting_thread)) pause();
    signal(number, SIG_DFL);
}

/* MPI_Finalize waits for all ranks. So neither a forked child calls it, nor a rank that exits within a hook. */
static void end_mpi(void) {
    if (getpid() != finished_process) return;
    exiting_thread = pthread_self();
    signal(SIGSEGV, park);
    finalize();
}

/* `library` is the handle of any library that links to the MPI. A failure aborts the process. */
EXPORT void ebbtide_start_mpi(void* library) {
    int (*init_thread)(int*, char***, int, int*) = dlsym(library, "MPI_Init_thread");
    init_thread(NULL, NULL, THREAD_MULTIPLE, &thread_level);
    finalize = dlsym(library, "MPI_Finalize");
    probe = dlsym(library, "MPI_Iprobe"); /* MPI's own, which unlike our wrapper may count as a turn of a wait */
    atexit(end_mpi);
}

static void serve_mpi(void) {
    int64_t status[8];
    probe(any_source, 0, quiet_communicator, &(int){0}, status);
}

/* No rank sends on this communicator, so a probe of it finds nothing, and makes MPI do all that it can. */
EXPORT void ebbtide_serve_mpi_by(intptr_t communicator, int mpi_any_source) {
    any_source = mpi_any_source;
    quiet_communicator = communicator;
    ebbtide_serve_mpi = serve_mpi;
}

EXPORT void ebbtide_end_mpi_at_exit(void) { finished_process = getpid(); }

#define STAND_INS(prefix)                                                               \
    EXPORT int prefix##_Init(int* argc, char*** argv) { return SUCCESS; }               \
    EXPORT int prefix##_Finalize(void) { return SUCCESS; }                              \
    EXPORT int prefix##_Init_thread(int* argc, char*** argv, int wanted, int* level) {  \
        if (level) *level = thread_level;                                               \
        return SUCCESS;                                                                 \
    }
STAND_INS(MPI)
STAND_INS(PMPI) /* which Fortran's bindings call */
