/* Open MPI 4 serves windows here by its component `pt2pt`, which its `mpiexec` seldom chooses. It has four faults. */
#include "fabric.h"
#include <stdlib.h>

enum { SUCCESS = 0, FRAGMENT_BYTES = 8192, HEAD_BYTES = 32, COMBINER_NAMED = 0 };
#define CALL(name, ...) ((int (*)())bind_call(#name, NULL, caller)->call)(__VA_ARGS__)

/* It answers a compare-and-swap with a blocking send, from within a poll and while it holds the window's lock. That
 * send's own polls would then wait for ever. A message of one cell is copied as it starts, so nothing need wait. */
EXPORT int mca_pml_ob1_send(void* cells, size_t count, void* type, int peer, int tag, int mode, void* communicator) {
    void *caller = __builtin_return_address(0), *request;
    const struct binding* send = bind_call(__func__, NULL, caller);
    if (!send->is_from_pt2pt) return ((int (*)())send->call)(cells, count, type, peer, tag, mode, communicator);
    return CALL(mca_pml_ob1_isend, cells, count, type, peer, tag, mode, communicator, &request)
               ?: CALL(PMPI_Request_free, &request);
}

/* It polls while it serves a fragment, and would then serve later ones first. MPI promises accumulations their order,
 * and the answers' tags repeat after 16,384 calls. So its part in polls is kept from nesting. */
static int (*serve_fragments)(void);

static int serve_in_order(void) {
    static _Atomic bool is_serving;
    if (atomic_exchange(&is_serving, true)) return 0;
    int served = serve_fragments();
    is_serving = false;
    return served;
}

#define IN_ORDER(name)                                                                                  \
    EXPORT int name(int (*serve)(void)) {                                                               \
        const struct binding* opal = bind_call(#name, NULL, serve);                                     \
        if (opal->is_from_pt2pt) serve_fragments = serve;                                               \
        return ((int (*)())opal->call)(opal->is_from_pt2pt ? serve_in_order : serve);                   \
    }
IN_ORDER(opal_progress_register) IN_ORDER(opal_progress_unregister)

/* Its own version applies an operation at a contiguous datatype's lower bound, even if the cells begin further on. */
EXPORT int ompi_osc_base_process_op(void* target, void* packed, size_t size, void* type, int count, void* operation) {
    void *caller = __builtin_return_address(0), *cell_type;
    intptr_t lower_bound, first_cell, extent;
    uint32_t cells;
    CALL(PMPI_Type_get_extent, type, &lower_bound, &extent);
    CALL(PMPI_Type_get_true_extent, type, &first_cell, &extent);
    if (!size || first_cell == lower_bound || CALL(ompi_osc_base_get_primitive_type_info, type, &cell_type, &cells))
        return CALL(ompi_osc_base_process_op, target, packed, size, type, count, operation);
    return CALL(ompi_osc_base_sndrcv_op, packed, cells * count, cell_type, target, count, type, operation);
}

enum { ORIGIN, RESULT, TARGET, BUFFERS, MOST_RUNS = 128 };

/* Each part has runs of cells that are contiguous in all three buffers, and fits one fragment with their description. */
static int make_parts(const intptr_t given[12], void* cell, int64_t cell_bytes, void* caller) {
    void *walkers[BUFFERS], *types[BUFFERS], *places[BUFFERS][MOST_RUNS];
    void* (*make_walker)(int architecture, int mode) = bind_call("opal_convertor_create", NULL, caller)->call;
    intptr_t whole[BUFFERS][3] = {{given[0], given[1], given[2]}, {given[3], given[4], given[5]}, {0, given[8], given[9]}};
    struct iovec left[BUFFERS] = {0};
    int lengths[MOST_RUNS], runs, error = SUCCESS;
    for (int i = 0; i < BUFFERS; i++) {
        walkers[i] = make_walker(*(int*)mpi_object("opal_local_arch", caller), 0);
        CALL(opal_convertor_prepare_for_send, walkers[i], whole[i][2], (size_t)(int)whole[i][1], whole[i][0]);
    }
    do {
        int64_t room = FRAGMENT_BYTES / 2;
        for (runs = 0; runs < MOST_RUNS; runs++) {
            int64_t size = room;
            for (int i = 0; i < BUFFERS; i++) {
                if (!left[i].iov_len) CALL(opal_convertor_raw, walkers[i], &left[i], &(uint32_t){1}, &(size_t){0});
                size = smaller(size, left[i].iov_len);
                places[i][runs] = left[i].iov_base;
            }
            if (!(lengths[runs] = size / cell_bytes)) break;
            for (int i = 0; i < BUFFERS; i++) left[i] = (struct iovec){(char*)left[i].iov_base + size, left[i].iov_len - size};
            room -= size;
        }
        for (int i = 0; i < BUFFERS; i++) {
            CALL(PMPI_Type_create_hindexed, runs, lengths, places[i], cell, &types[i]);
            CALL(PMPI_Type_commit, &types[i]);
        }
        if (runs) error = CALL(PMPI_Get_accumulate, NULL, 1, types[ORIGIN], NULL, 1, types[RESULT], given[6], given[7], 1,
                               types[TARGET], given[10], given[11]);
        for (int i = 0; i < BUFFERS; i++) CALL(PMPI_Type_free, &types[i]);
    } while (runs && !error);
    for (int i = 0; i < BUFFERS; i++) free(walkers[i]);
    return error;
}

static bool is_own_rank(int rank, void* window, void* caller) {
    void* group;
    int own_rank;
    if (CALL(PMPI_Win_get_group, window, &group) != SUCCESS) return false;
    CALL(PMPI_Group_rank, group, &own_rank);
    CALL(PMPI_Group_free, &group);
    return rank == own_rank;
}

/* If a Get_accumulate does not fit one fragment, its target mixes up the packed cells with those of the window.
 * The call is atomic only for each cell, so short ones can take its place. Returns whether they have. */
bool get_accumulate_in_parts(const struct binding* mpi, const intptr_t given[12], bool must_complete) {
    void *caller = mpi->call, *type = (void*)given[9], *operation = (void*)given[10], *cell;
    int64_t size, first_cell, extent, true_extent;
    int rank = given[6], count = given[8], combiner;
    if (!mpi->open_mpi_world || rank < 0) return false;
    if (CALL(PMPI_Type_get_envelope, type, &(int){0}, &(int){0}, &(int){0}, &combiner) || combiner == COMBINER_NAMED) return false;
    CALL(PMPI_Type_size_x, type, &size);
    CALL(PMPI_Type_get_extent, type, &(int64_t){0}, &extent);
    CALL(PMPI_Type_get_true_extent, type, &first_cell, &true_extent);
    if (!size || !count || (!first_cell && true_extent == size && (count == 1 || extent == size))) return false;
    if (HEAD_BYTES + CALL(ompi_datatype_pack_description_length, type) + size * count <= FRAGMENT_BYTES) return false;
    if (CALL(ompi_osc_base_get_primitive_type_info, type, &cell, &(uint32_t){0}) != SUCCESS) return false;
    if (is_own_rank(rank, (void*)given[11], caller) || operation == mpi_object("ompi_mpi_op_no_op", caller)) return false;
    CALL(PMPI_Type_size_x, cell, &size);
    CALL(PMPI_Type_get_extent, cell, &(int64_t){0}, &extent);
    if (size != extent) die(ENOTSUP, "under Open MPI, an MPI_Get_accumulate of over 8 KB of pairs needs a target without gaps");
    if (make_parts(given, cell, size, caller) || (must_complete && CALL(PMPI_Win_flush, rank, given[11])))
        die(EINVAL, "a part of an MPI_Get_accumulate has failed");
    return true;
}
