// habit: buffered messages pile up unreceived across an intercommunicator, and a persistent pair is always started
#include "habit.h"

int main(int count, char** arguments) {
    static char room[1 << 20];
    static long out[100000], in[100000];
    begin(arguments);
    MPI_Comm half, across;
    MPI_Request pair[2];
    MPI_Comm_split(MPI_COMM_WORLD, rank % 2, rank, &half);
    MPI_Intercomm_create(half, 0, MPI_COMM_WORLD, !(rank % 2), 7, &across);
    MPI_Buffer_attach(room, sizeof room);
    MPI_Ssend_init(out, 100000, MPI_LONG, right, 0, MPI_COMM_WORLD, &pair[0]);
    MPI_Recv_init(in, 100000, MPI_LONG, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, &pair[1]);
    for (int step = 0; step < steps; step++) {
        out[99999] = value;
        MPI_Bsend(&value, 1, MPI_LONG, rank / 2, step, across);
        MPI_Startall(2, pair);
        mix(0);
        MPI_Waitall(2, pair, (MPI_Status[2]){0});
        value += in[99999];
    }
    for (int step = steps; step--; value = (3 * value + in[0]) % 1000003)
        MPI_Recv(in, 1, MPI_LONG, rank / 2, step, across, MPI_STATUS_IGNORE);
    MPI_Request_free(&pair[0]);
    MPI_Request_free(&pair[1]);
    return end();
}
