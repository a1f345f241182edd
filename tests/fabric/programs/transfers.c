/* Every way to move data to a neighbour, with every shape of datatype on each side, at several lengths, with one or
 * several transfers in flight. Each cell is checked, also those between a datatype's. It prints each case that is wrong.
 * With the argument `two-sided`, it makes no windows. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#define WAYS(X) X(ISEND) X(ISSEND) X(SEND_INIT) X(SSEND_INIT) X(BSEND_INIT) X(MRECV) X(IMRECV) X(SENDRECV) X(ALLTOALLW) \
    X(PUT) X(GET) X(ACCUMULATE) X(GET_ACCUMULATE) X(LOCKED_PUT) X(LOCKED_GET)
#define VALUE(name) name,
#define NAME(name) #name,
enum way { WAYS(VALUE) WAY_COUNT };
static const char* const names[] = {WAYS(NAME)};
enum shape { WHOLE, SECOND_ROW, STRIDED, HALVES_SWAPPED, SHAPES };
enum { MOST_IN_FLIGHT = 3, LONGEST = 34000, ROOM = 2 * LONGEST };
static const int lengths[] = {4, 2500, LONGEST}; /* on each side of the limits at which the MPIs change protocol */

static long memory[2][MOST_IN_FLIGHT][ROOM], expected[ROOM], (*const out)[ROOM] = memory[0], (*const in)[ROOM] = memory[1];
static int rank, ranks, left, right;
static MPI_Win window;
#define WORLD MPI_COMM_WORLD

static int place(enum shape shape, int cell, int length) {
    if (shape == HALVES_SWAPPED) return cell < length / 2 ? length + cell : cell - length / 2;
    return shape == WHOLE ? cell : shape == SECOND_ROW ? length + cell : 2 * cell;
}

static MPI_Datatype datatype(enum shape shape, int length) {
    MPI_Datatype type;
    if (shape == WHOLE) MPI_Type_contiguous(length, MPI_LONG, &type);
    if (shape == SECOND_ROW)
        MPI_Type_create_subarray(2, (int[]){2, length}, (int[]){1, length}, (int[]){1, 0}, MPI_ORDER_C, MPI_LONG, &type);
    if (shape == STRIDED) MPI_Type_vector(length, 1, 2, MPI_LONG, &type);
    if (shape == HALVES_SWAPPED) MPI_Type_create_indexed_block(2, length / 2, (int[]){length, 0}, MPI_LONG, &type);
    MPI_Type_commit(&type);
    return type;
}

static void all_to_all(int i, MPI_Datatype sent, MPI_Datatype taken) {
    int sent_counts[ranks], taken_counts[ranks], offsets[ranks];
    MPI_Datatype sent_types[ranks], taken_types[ranks];
    for (int peer = 0; peer < ranks; peer++) {
        sent_counts[peer] = peer == right, taken_counts[peer] = peer == left, offsets[peer] = 0;
        sent_types[peer] = sent, taken_types[peer] = taken;
    }
    MPI_Alltoallw(out[i], sent_counts, offsets, sent_types, in[i], taken_counts, offsets, taken_types, WORLD);
}

static void two_sided(enum way way, int count, MPI_Datatype sent, MPI_Datatype taken) {
    MPI_Request requests[2 * MOST_IN_FLIGHT], *receives = requests + count;
    MPI_Status statuses[2 * MOST_IN_FLIGHT];
    MPI_Message message;
    int is_persistent = way == SEND_INIT || way == SSEND_INIT || way == BSEND_INIT;
    typeof(MPI_Isend)* send[WAY_COUNT] = {MPI_Isend,      MPI_Issend, MPI_Send_init, MPI_Ssend_init,
                                          MPI_Bsend_init, MPI_Issend, MPI_Isend};
    for (int i = 0; i < count; i++) {
        if (way == SENDRECV) MPI_Sendrecv(out[i], 1, sent, right, i, in[i], 1, taken, left, i, WORLD, statuses);
        else if (way == ALLTOALLW) all_to_all(i, sent, taken);
        else send[way](out[i], 1, sent, right, i, WORLD, &requests[i]);
    }
    for (int turn = 0; send[way] && turn < 1 + is_persistent; turn++) {
        if (is_persistent) MPI_Startall(count, requests);
        for (int i = count; i--;) {
            receives[i] = MPI_REQUEST_NULL;
            if (way == MRECV || way == IMRECV) MPI_Mprobe(left, i, WORLD, &message, statuses);
            if (way == MRECV) MPI_Mrecv(in[i], 1, taken, &message, statuses);
            else if (way == IMRECV) MPI_Imrecv(in[i], 1, taken, &message, &receives[i]);
            else MPI_Irecv(in[i], 1, taken, left, i, WORLD, &receives[i]);
        }
        MPI_Waitall(2 * count, requests, statuses);
    }
    for (int i = 0; is_persistent && i < count; i++) MPI_Request_free(&requests[i]);
}

static void one_sided(enum way way, int count, MPI_Datatype sent, MPI_Datatype taken) {
    if (way >= LOCKED_PUT) MPI_Win_lock_all(count == 1 ? MPI_MODE_NOCHECK : 0, window);
    else MPI_Win_fence(MPI_MODE_NOPRECEDE, window);
    for (int i = 0; i < count; i++) {
        MPI_Aint from = i * ROOM, to = (MOST_IN_FLIGHT + i) * ROOM;
        if (way == PUT || way == LOCKED_PUT) MPI_Put(out[i], 1, sent, right, to, 1, taken, window);
        if (way == GET || way == LOCKED_GET) MPI_Get(in[i], 1, taken, left, from, 1, sent, window);
        if (way == ACCUMULATE) MPI_Accumulate(out[i], 1, sent, right, to, 1, taken, MPI_SUM, window);
        if (way == GET_ACCUMULATE)
            MPI_Get_accumulate(expected, 1, sent, in[i], 1, taken, left, from, 1, sent, MPI_REPLACE, window);
    }
    if (way >= LOCKED_PUT) MPI_Win_flush_local(right, window), MPI_Win_flush_local(left, window);
    if (way >= LOCKED_PUT) MPI_Win_unlock_all(window);
    else MPI_Win_fence(MPI_MODE_NOSUCCEED, window);
}

static void check(enum way way, enum shape from, enum shape to, int length, int count) {
    static long serial;
#define CELL(owner, i, at) (((serial * ranks + owner) * MOST_IN_FLIGHT + i) * ROOM + at)
    serial++;
    for (int i = 0; i < count; i++)
        for (int at = 0; at < 2 * length; at++) out[i][at] = CELL(rank, i, at), in[i][at] = 0;
    MPI_Datatype sent = datatype(from, length), taken = datatype(to, length);
    MPI_Barrier(WORLD);
    (way < PUT ? two_sided : one_sided)(way, count, sent, taken);
    MPI_Barrier(WORLD);
    MPI_Type_free(&sent);
    MPI_Type_free(&taken);
    for (int i = 0; i < count; i++) {
        memset(expected, 0, 2 * length * sizeof(long));
        for (int cell = 0; cell < length; cell++)
            expected[place(to, cell, length)] = CELL(left, i, place(from, cell, length));
        if (memcmp(expected, in[i], 2 * length * sizeof(long)))
            printf("wrong: %s from shape %d to %d, %d cells, %d of %d\n", names[way], from, to, length, i + 1, count);
    }
}

/* Its sender is in MPI_Finalize before the message is received. */
static void end_with_a_freed_send(void) {
    MPI_Request request;
    out[0][ROOM - 1] = 77;
    if (rank == 0) MPI_Isend(out[0], ROOM, MPI_LONG, 1, 0, WORLD, &request), MPI_Request_free(&request);
    if (rank != 1) return;
    usleep(200000);
    MPI_Recv(in[0], ROOM, MPI_LONG, 0, 0, WORLD, MPI_STATUS_IGNORE);
    if (in[0][ROOM - 1] != 77) puts("wrong: a freed send");
}

int main(int argument_count, char** arguments) {
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(WORLD, &rank);
    MPI_Comm_size(WORLD, &ranks);
    left = (rank + ranks - 1) % ranks, right = (rank + 1) % ranks;
    int ways = argument_count > 1 ? PUT : WAY_COUNT, cases = 0;
    MPI_Buffer_attach(malloc(2 * sizeof memory), 2 * sizeof memory);
    MPI_Comm node;
    MPI_Comm_split_type(WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &node);
    MPI_Win_allocate_shared(8, 8, MPI_INFO_NULL, node, &(void*){0}, &window);
    MPI_Win_free(&window);
    if (ways > PUT) MPI_Win_create(memory, sizeof memory, sizeof(long), MPI_INFO_NULL, WORLD, &window);
    for (int way = 0; way < ways; way++)
        for (int shapes = 0; shapes < SHAPES * SHAPES; shapes++)
            for (int i = 0; i < 6; i++, cases++)
                check(way, shapes / SHAPES, shapes % SHAPES, lengths[i / 2], i % 2 ? MOST_IN_FLIGHT : 1);
    if (ways > PUT) MPI_Win_free(&window);
    end_with_a_freed_send();
    printf("%d cases\n", cases);
    return MPI_Finalize();
}
