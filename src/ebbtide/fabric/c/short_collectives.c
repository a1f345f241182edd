/* MPICH's MPI_Barrier and short MPI_Allreduce make each rank wait in each of log2(n) rounds. Here most ranks wait once.
 *
 * Members send their operands to their group's leader, the leaders tell each other, and each leader tells its members.
 * Every rank then combines all the operands by itself, with MPI's own operation and in the order in which MPICH would
 * have, and rounds each step as the rank would that MPICH gives it to. So the bits are MPICH's.
 * The groups depend only on the number of ranks. See journal/short-collectives.md.
 */
#include "fabric.h"
#include "libfabric_abi.h"
#include "rounding.h"
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { WORLD = 0x44000000, COMM_NULL = 0x04000000, STREAM_NULL = 0x3c000000, INT = 0x4c000405, IN_PLACE = -1 };
enum { PREDEFINED_TYPE = 0x4c, FIRST_OPERATION = 0x58000001, LAST_OPERATION = 0x5800000c }; /* MPI_MAX to MPI_MAXLOC */
enum { MOST_RANKS = 256, MOST_BYTES = 4096 }; /* of all operands together */
enum { MOST_ALIGNMENT = 16 };
#define CALL(name, ...) ((int (*)())bind_call(#name, NULL, mpi->call)->call)(__VA_ARGS__)

struct team { /* a communicator's ranks */
    int rank, size; /* a size of 0 leaves the communicator to MPI */
    uint64_t tag;
    struct member { int job_rank, serial; } members[]; /* none for MPI_COMM_WORLD */
};

PER_THREAD const struct freeing* freeing;
static bool is_allowed;
static bool is_of_0_6_0; /* whose ranks send no rounding, and leave every call in a callback to MPICH */

/* Every rank must decide alike, also in a job that an earlier release began. Our variable is 1 in those of 0.6.0. */
void choose_collectives(void) {
    const char* version = getenv("EBBTIDE_SHORT_COLLECTIVES");
    is_allowed = version && !environment_sets_order();
    is_of_0_6_0 = version && !strcmp(version, "1");
}

static bool is_order_known(const struct binding* mpi) {
    char version[8192] = "";
    int major, minor;
    CALL(PMPI_Get_library_version, version, &(int){0});
    return sscanf(version, "MPICH Version: %d.%d", &major, &minor) == 2 && (major == 4 ? minor >= 1 : major == 5 && !minor);
}

static int forget_team(int communicator, int key, void* team, void* unused) {
    free(team);
    return 0;
}

/* Keys end with MPI, which a process that uses sessions may start again. */
static int attribute_key(const struct binding* mpi) {
    static _Atomic uint64_t latest; /* a generation, and its key below it */
    uint64_t seen = latest;
    if (seen >> 32 != job_generation) {
        int key;
        CALL(PMPI_Comm_create_keyval, NULL, forget_team, &key, NULL);
        atomic_compare_exchange_strong(&latest, &seen, (uint64_t)job_generation << 32 | (uint32_t)key);
    }
    return latest;
}

/* The tag is unique among communicators, which different threads may use at once. */
static struct team* meet(const struct binding* mpi, int communicator) {
    static _Atomic int serial;
    int size, is_inter;
    CALL(PMPI_Comm_size, communicator, &size), CALL(PMPI_Comm_test_inter, communicator, &is_inter);
    if (is_inter || size < 2 || size > MOST_RANKS) size = 0;
    struct team* team = allocate(sizeof *team + size * sizeof *team->members);
    *team = (struct team){0};
    struct member self = {job_rank, ++serial};
    if (!size || CALL(PMPI_Allgather, &self, 2, INT, team->members, 2, INT, communicator)) return team;
    for (int member = 0; member < size; member++) /* in MPICH's communicators of threads, a process has several ranks */
        for (int other = 0; other < member; other++)
            if (team->members[member].job_rank == team->members[other].job_rank) return team;
    CALL(PMPI_Comm_rank, communicator, &team->rank);
    team->tag = (uint64_t)team->members->job_rank << 48 | (uint64_t)(uint32_t)team->members->serial << 16;
    team->size = size;
    return team;
}

/* A communicator's list of attributes cannot be used while MPICH runs their callbacks, which may make collective calls. */
static bool is_being_freed(int communicator) {
    const struct freeing* one = freeing;
    while (one && one->communicator != communicator) one = one->outer;
    return one;
}

static const struct team* find_team(const struct binding* mpi, int communicator, struct team* world) {
    static _Atomic enum { UNASKED, KNOWN, UNKNOWN } order;
    if (!mpi->get_status || !is_joined || !is_allowed || communicator == COMM_NULL) return NULL;
    if (order == UNASKED) order = is_order_known(mpi) ? KNOWN : UNKNOWN;
    if (order == UNKNOWN) return NULL;
    *world = (struct team){job_rank, job_ranks};
    if (communicator == WORLD) return job_ranks > 1 && job_ranks <= MOST_RANKS ? world : NULL;
    struct team* team;
    int key = attribute_key(mpi), is_found;
    if (is_being_freed(communicator) || (freeing && is_of_0_6_0) || CALL(PMPI_Comm_get_attr, communicator, key, &team, &is_found)) return NULL;
    if (!is_found) CALL(PMPI_Comm_set_attr, communicator, key, team = meet(mpi, communicator));
    return team->size ? team : NULL;
}

/* Gathering */

struct gathering {
    const struct team* team;
    char* operands;
    int bytes; /* of each. It is a part of the tag, so ranks that disagree on it are found deadlocked */
    _Atomic int open_receives;
};

static struct transfer transfer_of(struct gathering* gathering, int peer, int first, int end) {
    const struct team* team = gathering->team;
    return (struct transfer){SHORT_COLLECTIVE, team->tag ? team->members[peer].job_rank : peer,
                             gathering->operands + first * gathering->bytes, (end - first) * gathering->bytes,
                             FI_INJECT, &gathering->open_receives, team->tag | gathering->bytes};
}

static void expect(struct gathering* gathering, int peer, int first, int end) {
    gathering->open_receives++;
    post_receive(transfer_of(gathering, peer, first, end));
}

/* The wait goes through MPI, whose other requests must move meanwhile. MPI also sees all that has come before ours. */
static void await(const struct binding* mpi, struct gathering* gathering) {
    while (gathering->open_receives || has_news()) {
        clock_leave(PLAIN_CALL);
        unlock();
        while (CALL(PMPIX_Stream_progress, STREAM_NULL), gathering->open_receives) sched_yield();
        lock();
        clock_enter();
    }
}

/* A leader's messages are about twice the root of the number of ranks. Two or three ranks all tell each other. */
static int group_size(int ranks) {
    int largest = ranks < 4 ? 1 : ranks <= 16 ? 4 : ranks <= 64 ? 8 : 16, groups = (ranks + largest - 1) / largest;
    return (ranks + groups - 1) / groups;
}

/* Each rank has put its own operand in its place. */
static void gather(const struct binding* mpi, struct gathering* gathering) {
    int rank = gathering->team->rank, ranks = gathering->team->size, width = group_size(ranks);
    int leader = rank - rank % width, end = smaller(leader + width, ranks);
    lock();
    clock_enter();
    if (ranks == 4) { /* two rounds in pairs are then faster */
        for (int gap = 1; gap < ranks; gap *= 2) {
            int ours = rank & -gap, theirs = ours ^ gap;
            post_send(transfer_of(gathering, rank ^ gap, ours, ours + gap));
            expect(gathering, rank ^ gap, theirs, theirs + gap);
            await(mpi, gathering);
        }
    } else if (rank != leader) {
        post_send(transfer_of(gathering, leader, rank, rank + 1));
        expect(gathering, leader, 0, ranks);
        await(mpi, gathering);
    } else {
        for (int member = leader + 1; member < end; member++) expect(gathering, member, member, member + 1);
        await(mpi, gathering);
        for (int other = 0; other < ranks; other += width) {
            if (other == leader) continue;
            post_send(transfer_of(gathering, other, leader, end));
            expect(gathering, other, other, smaller(other + width, ranks));
        }
        await(mpi, gathering);
        for (int member = leader + 1; member < end; member++) post_send(transfer_of(gathering, member, 0, ranks));
    }
    clock_leave(PLAIN_CALL);
    unlock();
}

bool short_barrier(const struct binding* mpi, int communicator) {
    struct team world;
    const struct team* team = find_team(mpi, communicator, &world);
    if (team) gather(mpi, &(struct gathering){team, &(char){0}});
    return team;
}

/* Combining. MPICH first folds pairs of ranks, to leave a power of two of places. Places then combine in pairs, in
 * fours and so on. Its own side is a place's second operand, which shows in a maximum of zeros or of NaNs. */

struct reduction {
    int (*apply)(const void* in, void* in_out, int count, int type, int operation);
    char* operands; /* each is followed by its rank's rounding */
    int stride, bytes, cell_bytes, type, operation;
    int rank, places, folded;
    int error;
};

/* Under MPICH, the rank `into` takes this step. */
static void apply(struct reduction* reduction, int from, int into, int first_cell, int cells) {
    char* start = reduction->operands + first_cell * reduction->cell_bytes;
    char *given = start + from * reduction->stride, *held = start + into * reduction->stride;
    if (reduction->error) return;
#define APPLY reduction->error = reduction->apply(given, held, cells, reduction->type, reduction->operation)
    if (into == reduction->rank || is_of_0_6_0) {
        APPLY;
        return;
    }
    struct rounding theirs;
    memcpy(&theirs, reduction->operands + into * reduction->stride + reduction->bytes, sizeof theirs);
    AS_ROUNDED_BY(theirs, APPLY);
}

static int rank_at(const struct reduction* reduction, int place) { return place + smaller(place + 1, reduction->folded); }

/* Gives those cells of the result the values that this place would compute. */
static void combine(struct reduction* reduction, int place, int first_cell, int cells, char* result) {
    for (int gap = 1; gap < reduction->places; gap *= 2)
        for (int into = place % (2 * gap); into < reduction->places; into += 2 * gap)
            apply(reduction, rank_at(reduction, into ^ gap), rank_at(reduction, into), first_cell, cells);
    int offset = first_cell * reduction->cell_bytes;
    const char* combined = reduction->operands + rank_at(reduction, place) * reduction->stride;
    memcpy(result + offset, combined + offset, cells * reduction->cell_bytes);
}

/* With a cell or more for each place, MPICH has each compute one block: the one of its number, with the bits reversed. */
static void combine_by_blocks(struct reduction* reduction, int count, char* result) {
    for (int block = 0, first_cell = 0, places = reduction->places; block < places; block++) {
        int place = 0, cells = count / places + (block < count % places);
        for (int bit = 1; bit < places; bit *= 2) place = 2 * place + !!(block & bit);
        combine(reduction, place, first_cell, cells, result);
        first_cell += cells;
    }
}

/* A scan of no cells sends nothing. MPICH checks that the operation suits the type, and tells the communicator's handler. */
static int check_operation(const struct binding* mpi, int type, int operation, int communicator) {
    static _Atomic int suitable[256][LAST_OPERATION - FIRST_OPERATION + 1];
    _Atomic int* known = &suitable[type & 0xff][operation - FIRST_OPERATION];
    int error = *known == type ? 0 : CALL(PMPI_Scan, &(char){0}, &(char){0}, 0, type, operation, communicator);
    if (!error && *known != type) *known = type;
    return error;
}

bool short_allreduce(const struct binding* mpi, const void* sent, void* result, int64_t count, int type, int operation,
                     int communicator, int* error) {
    int cell_bytes = type >> 8 & 0xff;
    bool is_predefined = type >> 24 == PREDEFINED_TYPE && operation >= FIRST_OPERATION && operation <= LAST_OPERATION;
    if (!is_predefined || !cell_bytes || program_sets_order) return false;
    if (!sent || !result || sent == result || (intptr_t)result == IN_PLACE) return false; /* which MPICH reports */
    if (count <= 0 || count > MOST_BYTES / cell_bytes / 2) return false;
    struct team world;
    const struct team* team = find_team(mpi, communicator, &world);
    int bytes = count * cell_bytes;
    if (!team || bytes * team->size > MOST_BYTES) return false;
    if ((*error = check_operation(mpi, type, operation, communicator))) return true;

    _Alignas(CACHE_LINE) char operands[MOST_BYTES + MOST_RANKS * MOST_ALIGNMENT];
    struct rounding rounding = own_rounding();
    int stride = bytes + (is_of_0_6_0 ? 0 : clamp(cell_bytes, sizeof rounding, MOST_ALIGNMENT));
    char* operand = memset(operands + team->rank * stride, 0, stride);
    memcpy(operand, (intptr_t)sent == IN_PLACE ? result : sent, bytes);
    if (!is_of_0_6_0) memcpy(operand + bytes, &rounding, sizeof rounding);
    gather(mpi, &(struct gathering){team, operands, stride});

    int places = 1 << (31 - __builtin_clz(team->size)), folded = team->size - places;
    struct reduction reduction = {bind_call("PMPI_Reduce_local", NULL, mpi->call)->call, operands, stride, bytes, cell_bytes,
                                  type, operation, team->rank, places, folded};
    for (int pair = 0; pair < folded; pair++) apply(&reduction, 2 * pair, 2 * pair + 1, 0, count);
    if (bytes > 8 && count >= places) combine_by_blocks(&reduction, count, result);
    else combine(&reduction, team->rank < 2 * folded ? team->rank / 2 : team->rank - folded, 0, count, result);
    *error = reduction.error;
    return true;
}
