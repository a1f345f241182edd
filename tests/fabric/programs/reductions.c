/* Prints what each predefined operation makes of each type of cell, if it is allowed. */
#include <mpi.h>
#include <stdio.h>

int main(void) {
    MPI_Datatype types[] = {MPI_CHAR,     MPI_INT,      MPI_LONG,     MPI_BYTE,    MPI_CHARACTER, MPI_INTEGER, MPI_INTEGER1,
                            MPI_INTEGER2, MPI_INTEGER4, MPI_INTEGER8, MPI_AINT,    MPI_OFFSET,    MPI_COUNT,   MPI_LOGICAL,
                            MPI_C_BOOL};
    MPI_Op operations[] = {MPI_MAX, MPI_MIN, MPI_SUM, MPI_PROD, MPI_LAND, MPI_BAND, MPI_LOR, MPI_BOR, MPI_LXOR, MPI_BXOR};
    int rank;
    MPI_Init(0, 0);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    for (int t = 0; t < sizeof types / sizeof *types; t++)
        for (int turn = 0; turn < 2 * sizeof operations / sizeof *operations; turn++) {
            long given[4] = {rank ? 0x05000300 : 0x83f00701, rank, 1}, got[4] = {given[0], given[1]};
            int size, o = turn / 2;
            MPI_Request request;
            MPI_Type_size(types[t], &size);
            int error = turn % 2 ? MPI_Allreduce(MPI_IN_PLACE, got, 16 / size, types[t], operations[o], MPI_COMM_WORLD)
                                 : MPI_Iallreduce(given, got, 16 / size, types[t], operations[o], MPI_COMM_WORLD, &request)
                                       ?: MPI_Wait(&request, MPI_STATUS_IGNORE);
            if (!error && !rank) printf("%d %d %lx %lx\n", t, turn, got[0], got[1]);
        }
    MPI_Finalize();
}
