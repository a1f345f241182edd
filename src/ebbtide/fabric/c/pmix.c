/* The calls with which Open MPI 5 asks its launcher who it is. They stand before those of its libpmix, which would need
 * a server. Nothing is exchanged: an address is a rank number, and all else that ranks publish is alike. */
#include "fabric.h"
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <unistd.h>

enum { SUCCESS = 0, NOT_FOUND = -46 };
enum { STRING = 3, UINT16 = 13, UINT32 = 14, BYTES = 27 };
struct process { char job[256]; uint32_t rank; };
struct value { uint16_t type; uint64_t number_or_address, size, unused; };
static int users;

/* Speaks to the worker as MPICH does. */
static int say(const char* line) {
    char reply[200];
    dprintf(PMI_FD, "%s\n", line);
    if (TEMP_FAILURE_RETRY(read(PMI_FD, reply, sizeof reply)) <= 0) die(errno, "cannot reach its worker");
    return SUCCESS;
}

static int give(struct value** found, int type, uint64_t number, const void* bytes, size_t size) {
    *found = allocate(sizeof **found);
    **found = (struct value){type, bytes ? (uintptr_t)memcpy(allocate(size), bytes, size) : number, size};
    return SUCCESS;
}

static const char* message_layer(void) { return getenv("OMPI_MCA_pml") ?: "ob1"; }
bool is_on_ob1(void) { return !strcmp(message_layer(), "ob1"); }

/* Threads that the statement starts inherit this name, by which ../waiting_threads.py knows them for MPI's own. */
#define AS_MPI(statement) do { \
    char own_name[16];                  \
    prctl(PR_GET_NAME, own_name);       \
    prctl(PR_SET_NAME, "ebbtide-mpi");  \
    statement;                          \
    prctl(PR_SET_NAME, own_name);       \
} while (0)

#pragma GCC visibility push(default)

void* opal_progress_thread_init(const char* name) { /* Open MPI 4's own event loop */
    void *(*start)(const char*) = bind_call(__func__, NULL, __builtin_return_address(0))->call, *events;
    AS_MPI(events = start(name));
    return events;
}

int PMIx_Initialized(void) { return users > 0; }

int PMIx_Init(struct process* self) {
    if (self) *self = (struct process){.rank = atoi(getenv("PMI_RANK"))};
    if (self) snprintf(self->job, sizeof self->job, "ebbtide%s@1", is_on_ob1() ? getenv("FLUX_JOB_ID") : "");
    if (users++) return SUCCESS;
    /* Open MPI packs data with libpmix, which must be set up for that, though it then finds no server. */
    int (*set_up)(void*, void*, size_t) = dlsym(dlopen("libpmix.so.2", RTLD_LAZY | RTLD_NOLOAD), "PMIx_Init");
    if (set_up != (void*)PMIx_Init) AS_MPI(set_up(NULL, NULL, 0));
    return say("cmd=init");
}

int PMIx_Get(const struct process* whose, const char* key, void* options, size_t count, struct value** found) {
    const char* rank = getenv("PMI_RANK");
#define IS(name) !strncmp(key, name, strlen(name))
    if (IS("pmix.job.size") || IS("pmix.univ.size")) return give(found, UINT32, atoi(getenv("PMI_SIZE")), NULL, 0);
    if (IS("pmix.local.size")) return give(found, UINT32, 1, NULL, 0); /* each rank is a node of its own */
    if (IS("pmix.lrank") || IS("pmix.nrank")) return give(found, UINT16, 0, NULL, 0);
    if (IS("pmix.lpeers")) return give(found, STRING, 0, rank, strlen(rank) + 1);
    if (IS("pml.base")) return give(found, BYTES, 0, message_layer(), strlen(message_layer()) + 1);
    if (IS("btl.ofi") || IS("mtl.ofi")) return give(found, BYTES, 0, &whose->rank, sizeof whose->rank);
    return NOT_FOUND;
}

/* For the fence in MPI_Finalize, also Open MPI 4's. Under ob1, a long send that was freed needs its sender until then. */
void ebbtide_fence(const void* within_mpi) {
    if (is_joined && is_on_ob1()) await_all_ranks(bind_call("opal_progress", NULL, within_mpi)->call, false);
}

/* A message waits for its receiver to start, so the fences of MPI_Init, which come with options, are not needed. */
int PMIx_Fence_nb(void* ranks, size_t rank_count, void* options, size_t count, void (*done)(int, void*), void* data) {
    if (!ranks && !options) ebbtide_fence(__builtin_return_address(0));
    done(SUCCESS, data);
    return SUCCESS;
}

int PMIx_Register_event_handler(void* codes, size_t code_count, void* options, size_t count, void* handler,
                                void (*done)(int, size_t, void*), void* data) {
    if (done) done(SUCCESS, 0, data);
    return SUCCESS;
}

int PMIx_Deregister_event_handler(size_t handler, void (*done)(int, void*), void* data) {
    if (done) done(SUCCESS, data);
    return SUCCESS;
}

int PMIx_Abort(int status) {
    dprintf(PMI_FD, "cmd=abort exitcode=%d\n", status);
    _exit(status);
}

int PMIx_Fence(void) { return SUCCESS; }
int PMIx_Put(void) { return SUCCESS; }
int PMIx_Store_internal(void) { return SUCCESS; }
int PMIx_Commit(void) { return SUCCESS; }
int PMIx_Spawn(void) { return say("mcmd=spawn"); }
int PMIx_Finalize(void) { return --users ? SUCCESS : say("cmd=finalize"); }
