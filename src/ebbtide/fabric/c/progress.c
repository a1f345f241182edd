/* Moves whatever bytes can move now, on every path. */
#include "fabric.h"
#include "libfabric_abi.h"

enum { SOCKET_TURNS = 16 }; /* while the inbox is busy, the sockets are polled once in so many turns */

static bool move_bytes(bool polls_sockets) {
    static unsigned turn;
    bool has_moved = push_backlog(), has_read = segment && inbox_poll();
    if (polls_sockets && (!has_read || ++turn % SOCKET_TURNS == 0)) has_moved |= links_poll();
    struct fi_rma_iov wanted;
    for (int reader; (reader = take_read_request(&wanted)) >= 0; has_moved = true) serve_read(reader, &wanted);
    return has_moved || has_read;
}

bool progress(void) { return move_bytes(link_poller >= 0); }
bool progress_within_machine(void) { return move_bytes(false); }
