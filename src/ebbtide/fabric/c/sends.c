/* Puts messages on the streams. Each is sent without waiting for its receive. */
#include "libfabric_abi.h"
#include "operations.h"
#include <string.h>

static struct queue outgoing[MAX_RANKS];
static int backlog[MAX_RANKS];

/* An old link comes first even if the rank is now a neighbour, since its bytes must arrive before any others. */
static int64_t stream_put(int to, const struct iovec parts[2], bool is_ordinary) {
    if (has_link(to)) return link_put(to, parts);
    if (!segment) return 0;
    if (segment->places[to].box >= 0) return inbox_put(segment->places[to].box, parts, is_ordinary);
    dial(to);
    return 0;
}

static bool is_ordinary(const struct transfer* send) {
    return bypasses_mpi(send->channel) || (send->channel == TAGGED && !(send->tag >> FIRST_PROTOCOL_BIT));
}

static bool push(int to) {
    struct queue* queue = &outgoing[to];
    bool has_moved = false;
    for (struct operation* send; (send = queue->first); has_moved = true) {
        int64_t head = smaller(send->done_bytes, sizeof send->envelope), body = send->done_bytes - head;
        struct iovec parts[2] = {{(char*)&send->envelope + head, sizeof send->envelope - head},
                                 {send->asked.buffer + body, send->asked.size - body}};
        int64_t taken = stream_put(to, parts, is_ordinary(&send->asked));
        if (!taken) break;
        send->done_bytes += taken;
        if (send->done_bytes < (int64_t)sizeof send->envelope + send->asked.size) continue;
        take_out(queue, &queue->first);
        if (send->asked.flags & FI_COMPLETION) append(&completed, send);
        else release(send);
    }
    return has_moved;
}

static void copy_the_rest(struct operation* send) {
    const char* given = send->asked.buffer;
    int64_t gone = larger(send->done_bytes - (int64_t)sizeof send->envelope, 0);
    if (send->asked.size) memcpy(own_buffer(send) + gone, given + gone, send->asked.size - gone);
    send->asked.flags |= FI_INJECT;
}

void post_send(struct transfer asked) {
    int to = asked.peer;
    struct operation* send = new_operation(asked);
    send->asked.flags |= FI_SEND;
    send->envelope = (struct envelope){asked.tag, asked.data, asked.size, clock_send(to, asked.size), asked.channel};
    struct box* box = own;
    box->counters.messages_sent++;
    box->counters.bytes_sent += asked.size;
    if (!collective_depth) box->partners[to / 64] |= 1UL << to % 64;
    end_wait();
    end_loop();
    bool is_backlogged = has_outgoing(to);
    append(&outgoing[to], send);
    if (!is_backlogged) push(to);
    if (!has_outgoing(to)) return;
    if (asked.flags & FI_INJECT) copy_the_rest(send);
    if (is_backlogged) return;
    backlog[backlog_count++] = to;
    call_keeper();
}

bool has_backlog(void) { return backlog_count; }
bool has_outgoing(int to) { return outgoing[to].first; }

int64_t outgoing_bytes(int to) {
    int64_t bytes = 0;
    for (struct operation* send = outgoing[to].first; send; send = send->next)
        bytes += sizeof send->envelope + send->asked.size - send->done_bytes;
    return bytes;
}

void copy_direct_sends(int to) {
    for (struct operation* send = outgoing[to].first; send; send = send->next)
        if (send->asked.channel == DIRECT && !(send->asked.flags & FI_INJECT)) copy_the_rest(send);
}

bool push_backlog(void) {
    bool has_moved = false;
    for (int i = backlog_count; i--;) {
        has_moved |= push(backlog[i]);
        if (!has_outgoing(backlog[i])) backlog[i] = backlog[--backlog_count];
    }
    return has_moved;
}
