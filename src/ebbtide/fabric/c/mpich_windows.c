/* MPICH unpacks a long one-sided transfer in pieces, and silently drops the rest once a piece ends within a number. */
#include "fabric.h"
#include <stdlib.h>

enum { MPICH_BYTE = 0x4c00010d, STANDARD_ABIS_BYTE = 0x247, PIECE_MULTIPLE = 16 };
#define CALL(name, ...) ((int (*)())bind_call(#name, NULL, mpi->call)->call)(__VA_ARGS__)

/* Whether the datatype is made of one kind of number, which no piece splits. An inner datatype is freed. */
static bool is_even(const struct binding* mpi, intptr_t type, bool is_inner) {
    int64_t ints, addresses, counts, types, size;
    intptr_t inner = 0;
    CALL(PMPI_Type_get_envelope_c, type, &ints, &addresses, &counts, &types, &(int){0});
    if (!types) return !CALL(PMPI_Type_size_x, type, &size) && size && PIECE_MULTIPLE % size == 0;
    int64_t* room = allocate((ints + addresses + counts + 1) * sizeof *room);
    bool is_one = types == 1 && !CALL(PMPI_Type_get_contents_c, type, ints, addresses, counts, types, room, room, room, &inner);
    free(room);
    if (is_inner) CALL(PMPI_Type_free, &type);
    return is_one && is_even(mpi, inner, true);
}

/* If that could happen to the receiving buffer, returns a datatype of the same bytes, for the caller to free. Else 0. */
intptr_t as_bytes(const struct binding* mpi, int64_t count, intptr_t type, int rank, int piece_bytes) {
    int64_t size, runs, lower_bound, extent;
    intptr_t cell = 0, same = 0, byte = mpi->get_status ? MPICH_BYTE : STANDARD_ABIS_BYTE;
    if (!mpi->takes_large_counts) count = (int)count;
    if (mpi->open_mpi_world || rank < 0 || count <= 0 || CALL(PMPI_Type_size_x, type, &size)) return 0;
    if (size * count <= piece_bytes || !mpi_defines("MPIX_Type_iov", mpi->call) || is_even(mpi, type, false)) return 0;
    if (CALL(MPIX_Type_iov_len, type, size, &runs, &(int64_t){0})) return 0;
    struct iovec* spans = allocate(2 * runs * sizeof *spans);
    int64_t *lengths = (int64_t*)(spans + runs), *places = lengths + runs;
    CALL(MPIX_Type_iov, type, (int64_t)0, spans, runs, &runs), CALL(PMPI_Type_get_extent, type, &lower_bound, &extent);
    for (int64_t i = 0; i < runs; i++) lengths[i] = spans[i].iov_len, places[i] = (int64_t)spans[i].iov_base;
    CALL(PMPI_Type_create_hindexed_c, runs, lengths, places, byte, &cell);
    CALL(PMPI_Type_create_resized, cell, lower_bound, extent, &same);
    CALL(PMPI_Type_commit, &same), CALL(PMPI_Type_free, &cell), free(spans);
    return same;
}
