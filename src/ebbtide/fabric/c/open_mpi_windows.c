/* Open MPI 4 serves windows here by its component `pt2pt`, which its `mpiexec` seldom chooses. It has three faults. */
#include "fabric.h"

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

/* If a Get_accumulate does not fit one fragment, its target mixes up the packed cells with those of the window. */
void check_get_accumulate(const struct binding* mpi, int rank, int count, void* type, void* operation, void* window) {
    void *caller = mpi->call, *group;
    int64_t size, first_cell, extent, true_extent;
    int own_rank, combiner;
    if (!mpi->open_mpi_world) return;
    if (CALL(PMPI_Type_get_envelope, type, &(int){0}, &(int){0}, &(int){0}, &combiner) || combiner == COMBINER_NAMED) return;
    CALL(PMPI_Type_size_x, type, &size);
    CALL(PMPI_Type_get_extent, type, &(int64_t){0}, &extent);
    CALL(PMPI_Type_get_true_extent, type, &first_cell, &true_extent);
    if (!size || !count || (!first_cell && true_extent == size && (count == 1 || extent == size))) return;
    if (HEAD_BYTES + CALL(ompi_datatype_pack_description_length, type) + size * count <= FRAGMENT_BYTES) return;
    if (CALL(PMPI_Win_get_group, window, &group) != SUCCESS) return;
    CALL(PMPI_Group_rank, group, &own_rank);
    CALL(PMPI_Group_free, &group);
    if (rank != own_rank && operation != mpi_object("ompi_mpi_op_no_op", caller))
        die(ENOTSUP, "under Open MPI, an MPI_Get_accumulate of over 8 KB needs a target without gaps. Use MPICH");
}
