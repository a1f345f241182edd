/* MPICH sends a long message only once its receiver has asked for it. Two calls take no account of that. */
#include "fabric.h"

enum { COMM_WORLD = 0x44000000, STREAM_NULL = 0x3c000000 };
static const struct binding* _Atomic mpich;
#define CALL(name, ...) ((int (*)())bind_call(#name, NULL, mpich->call)->call)(__VA_ARGS__)

/* MPICH crashes if it cancels a receive that a long message has matched. Which receive that is cannot be seen from
 * here, so this waits for all such messages, or for the request's own. A cancellation then has nothing left to do. */
bool is_too_late_to_cancel(const struct binding* mpi, const int* request) {
    bool is_safe = !request || !mpi->get_status || !has_had_long_message;
    while (!is_safe) {
        int is_complete = 0;
        int64_t status[8] = {0}; /* which begins with the count of bytes received */
        if (mpi->get_status(*request, &is_complete, status) || is_complete) return status[0];
        lock();
        is_safe = !awaits_long_message();
        unlock();
    }
    return false;
}

static bool has_unsent_message(void) {
    lock();
    bool has_one = is_joined && awaits_answer();
    unlock();
    return has_one;
}

static int serve_mpi(void) { return CALL(PMPIX_Stream_progress, STREAM_NULL); }

static int at_finalize(void) {
    if (has_unsent_message()) await_all_ranks(serve_mpi, true);
    return 0;
}

/* MPI_Finalize would drop a freed send whose receiver has yet to ask. The rank then waits for the others a little
 * earlier, when the attributes of MPI_COMM_WORLD are deleted, and while MPICH still works. */
static void set_attribute(const struct binding* mpi) {
    if (!mpi_object("PMPIX_Stream_progress", mpi->call) || atomic_exchange(&mpich, mpi)) return;
    int key, has_world;
    if (CALL(PMPI_Initialized, &has_world) || !has_world) return;
    CALL(PMPI_Comm_create_keyval, NULL, at_finalize, &key, NULL);
    CALL(PMPI_Comm_set_attr, COMM_WORLD, key, NULL);
    CALL(PMPI_Comm_free_keyval, &key);
}

void see_freed_request_through(const struct binding* mpi) {
    if (!mpich && mpi->get_status && has_unsent_message()) set_attribute(mpi);
}

/* Ours must be set first and so deleted last, since the program's callbacks may need all ranks. */
void before_attribute(const struct binding* mpi, int communicator) {
    if (!mpich && mpi->get_status && is_joined && communicator == COMM_WORLD) set_attribute(mpi);
}
