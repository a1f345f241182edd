/* Repairs of Open MPI's sends under ob1. */
#include "fabric.h"
#include <stddef.h>
#include <stdlib.h>
#include <string.h>

enum { PROC_NULL = -2, BUFFERED = 2, ITS_FRAGMENT_BYTES = 4 << 10, FRAGMENT_BYTES = 64 << 10, FRAGMENTS_AT_ONCE = 16 };
#define NEXT bind_call(__func__, NULL, __builtin_return_address(0))->call
#define CALL(name, ...) ((int (*)())bind_call(#name, NULL, mpi->call)->call)(__VA_ARGS__)

/* A send that does not fit one fragment waits for its receive. Many programs rely on the 64 KiB that fit over TCP, but
 * the component for libfabric has its size compiled in. So its fragments and its limits are enlarged as it makes them. */
int64_t added_fragment_bytes;

#define REST void *a, void *b, int first, int d, int more, void *f, void *g, void *h, void *i, void *j
EXPORT int opal_free_list_init(void* list, size_t item_bytes, size_t alignment, const char** class_name, REST) {
    if (class_name && !strcmp(*class_name, "mca_btl_ofi_base_frag_t")) {
        item_bytes += added_fragment_bytes = FRAGMENT_BYTES - ITS_FRAGMENT_BYTES;
        first = more = FRAGMENTS_AT_ONCE;
    }
    typeof(opal_free_list_init)* next = NEXT;
    return next(list, item_bytes, alignment, class_name, a, b, first, d, more, f, g, h, i, j);
}

/* The second limit is for a long send's first fragment. The receiver would crash if that ended within a number of 32 bytes. */
EXPORT void* mca_btl_ofi_module_alloc(int mode) {
    const size_t enlarged[] = {FRAGMENT_BYTES, FRAGMENT_BYTES - 256, FRAGMENT_BYTES};
    struct { void* component; size_t limits[3]; }* module = ((void* (*)(int))NEXT)(mode);
    for (int i = 0; module && i < 3; i++)
        if (module->limits[i] == ITS_FRAGMENT_BYTES) module->limits[i] = enlarged[i];
    return module;
}

/* ob1 may fill less of a fragment than it has asked for, as when a buffered send's first one would end within a number.
 * The component for libfabric still sends all of it. This is the end of its `mca_btl_ofi_base_frag_t`. */
struct fragment {
    struct iovec segments[2];
    void* others[4];
    struct { uint8_t tag; size_t bytes; } head;
    char body[];
};

size_t true_fragment_bytes(void* buffer, size_t size) {
    if (!added_fragment_bytes) return size; /* the sender is not that component */
    struct fragment* fragment = (void*)((char*)buffer - offsetof(struct fragment, head));
    if (fragment->segments->iov_base != fragment->body) die(EPROTO, "this Open MPI's fragments have an unknown form");
    fragment->head.bytes = fragment->segments->iov_len;
    return sizeof fragment->head + fragment->head.bytes;
}

/* At the second start of a long persistent buffered send, ob1 sends what its buffer pool happens to hold.
 * So each start is a plain buffered send, which completes at once, and the program's request is a send to no rank. */
static struct send {
    struct send* _Atomic next;
    void *request, *unstarted; /* the second keeps the datatype and the communicator, which the program may free */
    intptr_t cells, count, type, peer, tag, communicator;
}* _Atomic sends;

void replace_buffered_send(const struct binding* mpi, const intptr_t given[6], void** request) {
    if (!mpi->open_mpi_world || (int)given[3] == PROC_NULL) return;
    if (!is_on_ob1() || !mpi_defines("mca_pml_ob1_send", mpi->call)) return;
    struct send* send = allocate(sizeof *send);
    *send = (struct send){NULL, NULL, *request, given[0], (int)given[1], given[2], given[3], given[4], given[5]};
    CALL(PMPI_Send_init, given[0], given[1], given[2], PROC_NULL, given[4], given[5], request);
    send->request = *request;
    lock();
    send->next = sends;
    sends = send;
    unlock();
}

static struct send* find_send(void* request, bool removes) {
    lock();
    struct send *_Atomic *at = &sends, *send;
    while ((send = *at) && send->request != request) at = &send->next;
    if (send && removes) *at = send->next;
    unlock();
    return send;
}

bool has_buffered_sends(void) { return sends; }

int start_in_order(const struct binding* mpi, int count, void** requests) {
    int error = 0;
    for (int i = 0; !error && i < count; i++) {
        struct send* send = find_send(requests[i], false);
#define MESSAGE send->cells, send->count, send->type, send->peer, send->tag
        if (send && CALL(mca_pml_ob1_send, MESSAGE, BUFFERED, send->communicator))
            error = CALL(PMPI_Bsend, MESSAGE, send->communicator); /* which reports the failure as MPI does */
        if (!error) error = CALL(PMPI_Start, &requests[i]);
    }
    return error;
}

void forget_buffered_send(const struct binding* mpi, void** request) {
    struct send* send = sends && request ? find_send(*request, true) : NULL;
    if (send) CALL(PMPI_Request_free, &send->unstarted);
    free(send);
}
