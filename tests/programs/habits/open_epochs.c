// habit: a dynamic window stays locked for the whole run, and another is always between post and wait
#include "habit.h"

int main(int count, char** arguments) {
    begin(arguments);
    MPI_Win dynamic, exposed;
    MPI_Group all;
    MPI_Aint address;
    long counter = 0, before, *inbox;
    MPI_Comm_group(MPI_COMM_WORLD, &all);
    MPI_Win_allocate(sizeof(long), 1, MPI_INFO_NULL, MPI_COMM_WORLD, &inbox, &exposed);
    MPI_Win_create_dynamic(MPI_INFO_NULL, MPI_COMM_WORLD, &dynamic);
    MPI_Win_attach(dynamic, &counter, sizeof counter);
    MPI_Get_address(&counter, &address);
    MPI_Sendrecv_replace(&address, 1, MPI_AINT, left, 0, right, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Win_lock_all(0, dynamic);
    for (int step = 0; step < steps; step++) {
        long sent = value;
        MPI_Win_post(all, 0, exposed);
        MPI_Win_start(all, 0, exposed);
        MPI_Put(&sent, 1, MPI_LONG, left, 0, 1, MPI_LONG, exposed);
        MPI_Fetch_and_op(&sent, &before, MPI_LONG, right, address, MPI_SUM, dynamic);
        MPI_Win_flush(right, dynamic);
        mix(before);
        MPI_Win_complete(exposed);
        MPI_Win_wait(exposed);
        value += *inbox;
    }
    MPI_Win_unlock_all(dynamic);
    MPI_Win_free(&dynamic);
    MPI_Win_free(&exposed);
    return end();
}
