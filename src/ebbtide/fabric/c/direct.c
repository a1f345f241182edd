/* direct.h documents these. A rank that shares its core wakes with cold caches, and a call then costs by the memory
 * that it touches. So a block's messages go round mpi4py and MPI. See journal/cold-caches.md. */
#include "fabric.h"
#include "libfabric_abi.h"

void (*ebbtide_serve_mpi)(void);

bool ebbtide_send(int to, uint64_t tag, char* bytes, int64_t size, bool copies) {
    lock();
    clock_enter();
    post_send((struct transfer){DIRECT, to, bytes, size, copies ? FI_INJECT : 0, .tag = tag});
    bool is_left_over = has_outgoing(to);
    clock_leave(PLAIN_CALL);
    unlock();
    return is_left_over;
}

bool ebbtide_expect(int from, uint64_t tag, char* room, int64_t size, bool polls) {
    lock();
    clock_enter();
    open_direct_receives++;
    post_receive((struct transfer){DIRECT, from, room, size, .tag = tag});
    if (polls && open_direct_receives) progress();
    bool are_full = !open_direct_receives;
    clock_leave(PLAIN_CALL);
    unlock();
    return are_full;
}

static void wait_while(bool (*must_wait)(int peer), int peer) {
    lock();
    clock_enter();
    while (must_wait(peer)) {
        bool is_mpis_turn = poll_or_rest_without_mpi();
        unlock();
        if (is_mpis_turn) ebbtide_serve_mpi();
        lock();
    }
    clock_leave(PLAIN_CALL);
    unlock();
}

static bool has_open_receives(int unused) { return open_direct_receives; }

void ebbtide_await(void) { wait_while(has_open_receives, 0); }

static bool is_stalled[MAX_RANKS]; /* since the last flush, so further sends need not wait to find that out */

void ebbtide_flush(int to) {
    wait_while(has_outgoing, to);
    is_stalled[to] = false;
}

/* A receiver reads only within its calls. To copy at once would cost a message to a busy one twice its memory. */
enum { PATIENCE_NS = 200 * MILLISECOND };
static struct look { int64_t at_ns, bytes; } last_look;

static bool is_leaving(int to) {
    if (!has_outgoing(to)) return false;
    if (!is_stalled[to] && now_ns() - last_look.at_ns >= PATIENCE_NS) {
        is_stalled[to] = outgoing_bytes(to) == last_look.bytes;
        last_look = (struct look){now_ns(), outgoing_bytes(to)};
    }
    if (is_stalled[to]) copy_direct_sends(to);
    return !is_stalled[to];
}

int ebbtide_let_go(int to) {
    last_look = (struct look){now_ns(), -1};
    wait_while(is_leaving, to);
    if (!is_stalled[to]) return false;
    lock();
    end_wait();
    unlock();
    return true;
}

void ebbtide_put_back(int from, uint64_t tag, char* bytes, int64_t size) {
    lock();
    put_back((struct transfer){DIRECT, from, bytes, size, .tag = tag});
    unlock();
}

/* The sender of a message that has come, and whose tag has this upper half; or -1. Completes the tag. */
EXPORT int ebbtide_find(uint64_t* tag) {
    lock();
    progress();
    int from = find_early(&(struct transfer){DIRECT, -1, .tag = *tag, .ignored_bits = UINT32_MAX}, tag);
    unlock();
    return from;
}
