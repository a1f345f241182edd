/* Open MPI 4 serves windows here by its component `pt2pt`, which its `mpiexec` seldom chooses. It has several faults. */
#include "fabric.h"
#include <stdlib.h>

enum { SUCCESS = 0, FRAGMENT_BYTES = 8192, HEAD_BYTES = 64, LARGEST_PAIR_BYTES = 32, COPIED_PIECE_BYTES = 64 << 10 };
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

/* The datatype's cell, if that is a pair with padding, such as MPI_DOUBLE_INT. Open MPI takes its size for its extent. */
static void* padded_pair(void* type, void* caller) {
    void* cell = NULL;
    int64_t size, extent;
    if (CALL(ompi_osc_base_get_primitive_type_info, type, &cell, &(uint32_t){0}) || !cell) return NULL;
    CALL(PMPI_Type_size_x, cell, &size);
    CALL(PMPI_Type_get_extent, cell, &(int64_t){0}, &extent);
    return size == extent ? NULL : cell;
}

/* A target unpacks such pairs on some of its paths and not on others. Told that they are bytes, it never does. */
EXPORT int ompi_osc_base_get_primitive_type_info(void* type, void** cell, uint32_t* cells) {
    void* caller = __builtin_return_address(0);
    if (!bind_call(__func__, NULL, caller)->is_from_pt2pt || !padded_pair(type, caller))
        return CALL(ompi_osc_base_get_primitive_type_info, type, cell, cells);
    *cell = mpi_object("ompi_mpi_byte", caller);
    return CALL(PMPI_Type_size, type, cells);
}

static void* new_convertor(void* caller) {
    void* (*create)(int architecture, int mode) = bind_call("opal_convertor_create", NULL, caller)->call;
    return create(*(int*)mpi_object("opal_local_arch", caller), 0);
}

/* Open MPI copies between unlike datatypes in pieces of 64 KiB, and can lose the last. With one piece, it cannot. */
static int copy_cells(void* from, int from_count, void* from_type, void* to, int to_count, void* to_type, void* caller) {
    int64_t bytes, room;
    CALL(PMPI_Type_size_x, from_type, &bytes), CALL(PMPI_Type_size_x, to_type, &room);
    bytes *= from_count, room *= to_count;
    if (bytes <= COPIED_PIECE_BYTES || bytes > room || from_type == to_type)
        return CALL(ompi_datatype_sndrcv, from, from_count, from_type, to, to_count, to_type);
    void *packer = new_convertor(caller), *unpacker = new_convertor(caller), *packed = allocate(bytes);
    CALL(opal_convertor_prepare_for_send, packer, from_type, (size_t)from_count, from);
    CALL(opal_convertor_prepare_for_recv, unpacker, to_type, (size_t)to_count, to);
    CALL(opal_convertor_pack, packer, &(struct iovec){packed, bytes}, &(uint32_t){1}, &(size_t){bytes});
    CALL(opal_convertor_unpack, unpacker, &(struct iovec){packed, bytes}, &(uint32_t){1}, &(size_t){bytes});
    free(packer), free(unpacker), free(packed);
    return SUCCESS;
}

/* This serves a Put or a Get of a rank's own window. */
EXPORT int ompi_datatype_sndrcv(void* from, int from_count, void* from_type, void* to, int to_count, void* to_type) {
    void* caller = __builtin_return_address(0);
    const struct binding* copy = bind_call(__func__, NULL, caller);
    if (copy->is_from_pt2pt) return copy_cells(from, from_count, from_type, to, to_count, to_type, caller);
    return ((int (*)())copy->call)(from, from_count, from_type, to, to_count, to_type);
}

static int reduce_pairs(void* origin, int origin_count, void* origin_type, void* target, int count, void* type,
                        void* operation, void* caller) {
    void* pair;
    uint32_t pairs;
    CALL(ompi_osc_base_get_primitive_type_info, type, &pair, &pairs);
    size_t room = (size_t)(pairs *= count) * LARGEST_PAIR_BYTES;
    char *given = allocate(2 * room + 1), *held = given + room;
    int error = copy_cells(origin, origin_count, origin_type, given, pairs, pair, caller)
                    ?: copy_cells(target, count, type, held, pairs, pair, caller)
                    ?: CALL(PMPI_Reduce_local, given, held, pairs, pair, operation)
                    ?: copy_cells(held, pairs, pair, target, count, type, caller);
    free(given);
    return error;
}

/* This serves a rank's own window. */
EXPORT int ompi_osc_base_sndrcv_op(void* origin, int origin_count, void* origin_type, void* target, int count, void* type,
                                   void* operation) {
    void* caller = __builtin_return_address(0);
    if (padded_pair(type, caller)) return reduce_pairs(origin, origin_count, origin_type, target, count, type, operation, caller);
    return CALL(ompi_osc_base_sndrcv_op, origin, origin_count, origin_type, target, count, type, operation);
}

/* Its own version applies an operation at a contiguous datatype's lower bound, even if the cells begin further on. */
EXPORT int ompi_osc_base_process_op(void* target, void* packed, size_t size, void* type, int count, void* operation) {
    void *caller = __builtin_return_address(0), *cell_type;
    intptr_t lower_bound, first_cell, extent;
    uint32_t cells;
    if (size && padded_pair(type, caller) && !CALL(PMPI_Type_size, type, &cells))
        return reduce_pairs(packed, cells * count, mpi_object("ompi_mpi_byte", caller), target, count, type, operation, caller);
    CALL(PMPI_Type_get_extent, type, &lower_bound, &extent);
    CALL(PMPI_Type_get_true_extent, type, &first_cell, &extent);
    if (!size || first_cell == lower_bound || CALL(ompi_osc_base_get_primitive_type_info, type, &cell_type, &cells))
        return CALL(ompi_osc_base_process_op, target, packed, size, type, count, operation);
    return CALL(ompi_osc_base_sndrcv_op, packed, cells * count, cell_type, target, count, type, operation);
}

enum { ORIGIN, RESULT, TARGET, BUFFERS, MOST_RUNS = 128 };

/* Where the next bytes of a buffer lie. */
struct walk {
    void* convertor;
    struct iovec left;
};

static struct walk start_walk(intptr_t buffer, int count, intptr_t type, void* caller) {
    struct walk walk = {new_convertor(caller)};
    CALL(opal_convertor_prepare_for_send, walk.convertor, type, (size_t)count, buffer);
    return walk;
}

static size_t run_bytes(struct walk* walk, void* caller) {
    if (!walk->left.iov_len) CALL(opal_convertor_raw, walk->convertor, &walk->left, &(uint32_t){1}, &(size_t){0});
    return walk->left.iov_len;
}

static void pass(struct walk* walk, int64_t bytes, void* caller) {
    for (size_t step; bytes && (step = smaller(bytes, run_bytes(walk, caller))); bytes -= step)
        walk->left = (struct iovec){(char*)walk->left.iov_base + step, walk->left.iov_len - step};
}

/* Whether the cells lie as they would when packed. Sizes and extents cannot tell, since a shuffle leaves them alone. */
static bool is_one_run(int count, void* type, int64_t bytes, void* caller) {
    struct walk walk = start_walk(0, count, (intptr_t)type, caller);
    bool is_one = (int64_t)run_bytes(&walk, caller) == bytes && !walk.left.iov_base;
    free(walk.convertor);
    return is_one;
}

/* Each part has runs of cells that are contiguous in all three buffers, and fits one fragment with their description.
 * A pair with padding is a run of its own. */
static int make_parts(const intptr_t given[12], void* cell, int64_t cell_bytes, bool is_padded, bool has_origin, void* caller) {
    void *types[BUFFERS], *places[BUFFERS][MOST_RUNS];
    const intptr_t *origin = given + (has_origin ? 0 : 3), *result = given[5] ? given + 3 : origin;
    const intptr_t* whole[BUFFERS] = {origin, result, (intptr_t[]){0, given[8], given[9]}};
    struct walk walks[BUFFERS] = {0};
    int lengths[MOST_RUNS], runs, error = SUCCESS;
    for (int i = 0; i < BUFFERS; i++) walks[i] = start_walk(whole[i][0], whole[i][1], whole[i][2], caller);
    do {
        int64_t room = FRAGMENT_BYTES / 2;
        for (runs = 0; runs < MOST_RUNS && room >= cell_bytes; runs++) {
            int64_t size = room;
            for (int i = 0; i < BUFFERS; i++) {
                size = smaller(size, run_bytes(&walks[i], caller));
                places[i][runs] = walks[i].left.iov_base;
            }
            if (!size) break;
            lengths[runs] = is_padded ? 1 : larger(size / cell_bytes, 1);
            for (int i = 0; i < BUFFERS; i++) pass(&walks[i], lengths[runs] * cell_bytes, caller);
            room -= lengths[runs] * cell_bytes;
        }
        for (int i = 0; i < BUFFERS; i++) {
            CALL(PMPI_Type_create_hindexed, runs, lengths, places[i], cell, &types[i]);
            CALL(PMPI_Type_commit, &types[i]);
        }
        if (runs && given[5]) error = CALL(PMPI_Get_accumulate, NULL, 1, types[ORIGIN], NULL, 1, types[RESULT], given[6], given[7],
                                           1, types[TARGET], given[10], given[11]);
        else if (runs) error = CALL(PMPI_Accumulate, NULL, 1, types[ORIGIN], given[6], given[7], 1, types[TARGET], given[10], given[11]);
        for (int i = 0; i < BUFFERS; i++) CALL(PMPI_Type_free, &types[i]);
    } while (runs && !error);
    for (int i = 0; i < BUFFERS; i++) free(walks[i].convertor);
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
 * If the datatype's description does not fit, any accumulation can be overtaken or lost.
 * These calls are atomic only for each cell, so short ones can take their place. Returns whether they have.
 * An Accumulate has no datatype for a result. */
bool accumulate_in_parts(const struct binding* mpi, const intptr_t given[12], bool must_complete) {
    void *caller = mpi->call, *type = (void*)given[9], *operation = (void*)given[10], *cell = NULL;
    int64_t size, cell_bytes, extent;
    int rank = given[6], count = given[8];
    if (!mpi->open_mpi_world || rank < 0 || count <= 0 || !type || CALL(PMPI_Type_size_x, type, &size) || !size) return false;
    if (CALL(ompi_osc_base_get_primitive_type_info, type, &cell, &(uint32_t){0}) || !cell) return false;
    CALL(PMPI_Type_size_x, cell, &cell_bytes);
    CALL(PMPI_Type_get_extent, cell, &(int64_t){0}, &extent);
    bool is_padded = cell_bytes != extent;
    if (type == cell && !is_padded) return false;
    bool has_origin = operation != mpi_object("ompi_mpi_op_no_op", caller);
    int64_t bytes = HEAD_BYTES + CALL(ompi_datatype_pack_description_length, type);
    if (bytes + size * count <= FRAGMENT_BYTES) return false;
    bool mixes_cells = has_origin && (is_padded || (given[5] && !is_one_run(count, type, size * count, caller)));
    if ((bytes <= FRAGMENT_BYTES && !mixes_cells) || is_own_rank(rank, (void*)given[11], caller)) return false;
    if (make_parts(given, cell, cell_bytes, is_padded, has_origin, caller) || (must_complete && CALL(PMPI_Win_flush, rank, given[11])))
        die(EINVAL, "a part of an accumulation has failed");
    return true;
}
