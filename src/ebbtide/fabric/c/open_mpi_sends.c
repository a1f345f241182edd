/* At the second start of a long persistent buffered send, Open MPI sends what its buffer pool happens to hold.
 * So each start is an MPI_Bsend, which completes at once, and the program's request is a send to no rank. */
#include "fabric.h"
#include <stdlib.h>

enum { PROC_NULL = -2 };
#define CALL(name, ...) ((int (*)())bind_call(#name, NULL, mpi->call)->call)(__VA_ARGS__)

static struct send {
    struct send* _Atomic next;
    void* request;
    intptr_t cells, count, type, peer, tag, communicator;
}* _Atomic sends;

int make_buffered_send(const struct binding* mpi, const intptr_t given[6], void** request) {
    int error = CALL(PMPI_Send_init, given[0], given[1], given[2], PROC_NULL, given[4], given[5], request);
    if (error) return error;
    struct send* send = allocate(sizeof *send);
    *send = (struct send){NULL, *request, given[0], given[1], 0, given[3], given[4], given[5]};
    if ((error = CALL(PMPI_Type_dup, given[2], &send->type))) return free(send), error; /* the program may free its own */
    lock();
    send->next = sends;
    sends = send;
    unlock();
    return 0;
}

static struct send* find_send(void* request, bool removes) {
    lock();
    struct send *_Atomic *at = &sends, *send;
    while ((send = *at) && send->request != request) at = &send->next;
    if (send && removes) *at = send->next;
    unlock();
    return send;
}

int start_buffered_sends(const struct binding* mpi, int count, void** requests) {
    int error = 0;
    for (int i = 0; sends && requests && !error && i < count; i++) {
        struct send* send = find_send(requests[i], false);
        if (send) error = CALL(PMPI_Bsend, send->cells, send->count, send->type, send->peer, send->tag, send->communicator);
    }
    return error;
}

void forget_buffered_send(const struct binding* mpi, void** request) {
    struct send* send = sends && request ? find_send(*request, true) : NULL;
    if (send) CALL(PMPI_Type_free, &send->type);
    free(send);
}
