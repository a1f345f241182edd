/* Whether the rank is still in one wait. Messages and MPI's calls end it, and waiting.c carries it on. */
#include "fabric.h"
#include <aio.h>

enum { MPI_POLLS_DUE = 64 }; /* after MPI has done anything, since it may take several polls to do what follows from that */

int64_t wait_polls;
int mpi_polls_due;
_Atomic bool has_returned;

void end_wait(void) { wait_polls = 0; }

bool is_known_to_wait(void) { return blocking_depth && !test_depth && wait_polls && !has_returned; }

/* MPI also polls while it waits for a file, in calls that hooks.c does not wrap. Each transfer's end is that of a wait. */
EXPORT ssize_t aio_return(struct aiocb* transfer) {
    has_returned = true;
    return transfer->__return_value;
}
EXPORT ssize_t aio_return64(struct aiocb64* transfer) { return aio_return((struct aiocb*)transfer); }

void note_mpi_at_work(void) {
    end_wait();
    mpi_polls_due = MPI_POLLS_DUE;
}
