/* Takes messages off the streams, matches them with receives, and hands MPI its completions.
 * One that arrives before its receive is "early", and is kept in private memory. Each MPI limits their size. */
#include "libfabric_abi.h"
#include "operations.h"
#include <string.h>

enum { MOST_OF_INTEREST = 128 }; /* with more open receives, looking through them would cost more than a waking */

static struct stream {
    struct envelope envelope; /* of the message that is coming in */
    int64_t envelope_bytes;
    struct operation* incoming;
} streams[MAX_RANKS];

static struct queue posted[CHANNELS], early[CHANNELS];
static int half_read_count; /* the streams that have stopped within a message */
int open_direct_receives, open_farewells;
static int open_long_receives, open_answers;
_Atomic bool has_had_long_message;
static PER_THREAD struct transfer last_asked = {.peer = -1}; /* in the thread's present call of MPI */
static PER_THREAD struct { const int* handles; int count; } awaited_requests;

/* Matching */

static bool matches(const struct transfer* receive, int from, uint64_t tag) {
    return (receive->peer < 0 || receive->peer == from) && !((receive->tag ^ tag) & ~receive->ignored_bits);
}

static void complete_receive(struct operation* receive) {
    if (receive->envelope.size > receive->asked.size) receive->error = FI_ETRUNC;
    enum channel channel = receive->asked.channel;
    if (!bypasses_mpi(channel) && channel != FAREWELL) return append(&completed, receive);
    clock_receive(receive->envelope.arrival_ns, receive->envelope.size);
    if (channel == SHORT_COLLECTIVE) --*(_Atomic int*)receive->asked.context;
    else --*(channel == DIRECT ? &open_direct_receives : &open_farewells);
    release(receive);
}

static void hand_over(struct operation* message, struct operation* receive) {
    if (message->done_bytes < message->envelope.size) {
        message->taker = receive;
        return;
    }
    int64_t size = smaller(receive->asked.size, message->envelope.size);
    if (size) memcpy(receive->asked.buffer, message->asked.buffer, size);
    receive->envelope = message->envelope;
    release(message);
    complete_receive(receive);
}

/* Where a message goes whose envelope has just come. */
static struct operation* destination(int from, const struct envelope* envelope) {
    struct operation *found, **at = &posted[envelope->channel].first;
    while (*at && !matches(&(*at)->asked, from, envelope->tag)) at = &(*at)->next;
    if (*at) {
        found = take_out(&posted[envelope->channel], at);
    } else {
        found = new_operation((struct transfer){.peer = from, .size = envelope->size});
        own_buffer(found);
        found->is_early = true;
        append(&early[envelope->channel], found);
    }
    found->envelope = *envelope;
    return found;
}

void stream_arrived(int from, const char* bytes, int64_t size) {
    struct stream* stream = &streams[from];
    end_wait(); /* also if it is the keeper that reads */
    note_loop_news();
    for (int64_t taken; size; size -= taken, bytes += taken) {
        struct operation* into = stream->incoming;
        if (into) {
            int64_t to_come = into->envelope.size - into->done_bytes;
            taken = smaller(size, to_come);
            int64_t fitting = smaller(taken, into->asked.size - into->done_bytes);
            if (fitting > 0) copy_part(into->asked.buffer + into->done_bytes, bytes, fitting, to_come);
            into->done_bytes += taken;
            own->counters.bytes_taken += taken;
        } else {
            taken = smaller(size, sizeof stream->envelope - stream->envelope_bytes);
            memcpy((char*)&stream->envelope + stream->envelope_bytes, bytes, taken);
            stream->envelope_bytes += taken;
            if (stream->envelope_bytes < (int64_t)sizeof stream->envelope) return;
            into = stream->incoming = destination(from, &stream->envelope);
            half_read_count++;
        }
        if (into->done_bytes < into->envelope.size) continue;
        stream->incoming = NULL;
        half_read_count--;
        stream->envelope_bytes = 0;
        own->counters.messages_taken++;
        if (!into->is_early) complete_receive(into);
        else if (into->taker) hand_over(into, into->taker);
    }
}

static struct operation** first_early(const struct transfer* receive) {
    struct operation** at = &early[receive->channel].first;
    while (*at && !matches(receive, (*at)->asked.peer, (*at)->envelope.tag)) at = &(*at)->next;
    return at;
}

int find_early(const struct transfer* receive, uint64_t* tag) {
    struct operation* message = *first_early(receive);
    if (message) *tag = message->envelope.tag;
    return message ? message->asked.peer : -1;
}

int take_read_request(struct fi_rma_iov* wanted) {
    struct operation** at = &early[READ_REQUEST].first;
    while (*at && (*at)->done_bytes < (*at)->envelope.size) at = &(*at)->next;
    if (!*at) return -1;
    struct operation* request = take_out(&early[READ_REQUEST], at);
    int reader = request->asked.peer;
    *wanted = (struct fi_rma_iov){0};
    memcpy(wanted, request->asked.buffer, smaller(sizeof *wanted, request->asked.size));
    release(request);
    return reader;
}

static void count_open(const struct transfer* asked, int change) {
    if (asked->channel != TAGGED || asked->flags & FI_SEND) return;
    if (asked->tag & BIT(ANSWER_BIT)) open_answers += change;
    if (asked->tag & BIT(LONG_MESSAGE_BIT)) open_long_receives += change, has_had_long_message = true;
}

bool awaits_long_message(void) { return open_long_receives; }
bool awaits_answer(void) { return open_answers; }

/* FI_PEEK only looks for an early message. With FI_CLAIM it also sets the message aside, in the caller's context,
 * for a later receive that has FI_CLAIM alone. */
void post_receive(struct transfer asked) {
    bool is_peek = asked.flags & FI_PEEK, is_claim = asked.flags & FI_CLAIM;
    if (!is_peek) end_wait(); /* a peek that finds nothing may be one turn of MPI_Probe's wait */
    if (asked.channel == TAGGED) last_asked = asked;
    count_open(&asked, 1);
    struct operation *receive = new_operation(asked), **claimed = asked.context;
    if (is_claim && !is_peek) return hand_over(*claimed, receive);
    struct queue* queue = &early[asked.channel];
    struct operation** at = first_early(&asked);
    if (!is_peek) {
        if (*at) hand_over(take_out(queue, at), receive);
        else append(&posted[asked.channel], receive);
        return;
    }
    if (*at) {
        receive->envelope = (*at)->envelope;
        receive->asked.size = receive->envelope.size;
        if (is_claim) *claimed = take_out(queue, at);
    } else {
        receive->error = ENOMSG;
    }
    complete_receive(receive);
}

void put_back(struct transfer asked) {
    struct queue* queue = &early[asked.channel];
    struct operation* message = new_operation(asked);
    message->envelope = (struct envelope){asked.tag, .size = asked.size};
    message->done_bytes = asked.size;
    memcpy(own_buffer(message), asked.buffer, asked.size);
    if (!(message->next = queue->first)) queue->end = &message->next;
    queue->first = message;
}

void cancel_receive(void* context) {
    struct operation** at = &posted[TAGGED].first;
    while (*at && (*at)->asked.context != context) at = &(*at)->next;
    if (!*at) return;
    (*at)->error = ECANCELED;
    append(&completed, take_out(&posted[TAGGED], at));
}

/* MPI has closed its endpoint and freed their buffers, but may open it again for another session. */
void forget_receives(void) {
    for (struct queue* queue = posted; queue < posted + CHANNELS; queue++)
        while (queue->first) release(take_out(queue, &queue->first));
    while (completed.first) release(take_out(&completed, &completed.first));
    open_long_receives = open_answers = 0;
}

/* What the rank waits for */

void name_awaited(int peer) {
    last_asked = (struct transfer){TAGGED, peer, .flags = FI_PEEK};
    awaited_requests.count = 0;
}

void name_awaited_requests(const int* requests, int count) {
    awaited_requests.handles = requests;
    awaited_requests.count = requests && count <= MOST_OF_INTEREST ? count : 0;
}

void name_request(int request) {
    struct operation* newest = posted[TAGGED].first ? (struct operation*)posted[TAGGED].end : NULL;
    if (newest && newest->asked.context == last_asked.context) newest->asked.request = request;
}

static bool is_awaited(int request) {
    for (int i = 0; i < awaited_requests.count; i++)
        if (awaited_requests.handles[i] == request) return true;
    return false;
}

/* An ordinary message that matches no receive is of use only to a probe. One for the program's own receive is of use
 * only to a call that waits for it, and then only with the rest of what that call waits for. MPI may act on any other. */
struct interest current_interest(void) {
    if (!segment || half_read_count || (last_asked.flags & FI_PEEK && last_asked.context)) return (struct interest){0};
    uint64_t any_of = HAS_INTEREST, all_of = 0;
    bool awaits_a_link = false;
    int count = 0;
    for (enum channel channel = 0; channel < CHANNELS; channel++) {
        if (channel != TAGGED && !bypasses_mpi(channel)) continue;
        for (struct operation* receive = posted[channel].first; receive; receive = receive->next) {
            const struct transfer* asked = &receive->asked;
            if (asked->peer < 0 || ++count > MOST_OF_INTEREST) return (struct interest){0};
            int box = segment->places[asked->peer].box;
            uint64_t bit = box < 0 ? 0 : sender_bit(box);
            if (channel != TAGGED || (asked->request && is_awaited(asked->request))) {
                all_of |= bit;
                awaits_a_link |= box < 0;
            } else if (!asked->request || !awaited_requests.count) {
                any_of |= bit;
            }
        }
    }
    return (struct interest){any_of, awaits_a_link ? 0 : all_of}; /* whatever comes over a link wakes the rank */
}

/* That is the receive which the thread's present call has made. Failing that, all open ones must name one sender. */
struct transfer awaited_receive(void) {
    if (posted[DIRECT].first) return posted[DIRECT].first->asked;
    if (posted[SHORT_COLLECTIVE].first) return posted[SHORT_COLLECTIVE].first->asked;
    if (last_asked.flags & FI_PEEK && (last_asked.peer >= 0 || last_asked.context)) return last_asked;
    struct operation* oldest = posted[TAGGED].first;
    bool is_unanimous = oldest;
    for (struct operation* receive = oldest; receive; receive = receive->next) {
        if (receive->asked.context == last_asked.context) return receive->asked;
        is_unanimous &= receive->asked.peer == oldest->asked.peer;
    }
    return is_unanimous ? oldest->asked : (struct transfer){.peer = -1};
}

/* Completions */

bool has_completion(void) { return completed.first; }

/* That a peek has found nothing is no news. */
bool has_news(void) { return completed.first && (completed.first->error != ENOMSG || completed.first->next); }

bool take_completion(bool failed, struct fi_cq_err_entry* entry) {
    if (!completed.first || (completed.first->error != 0) != failed) return false;
    struct operation* done = take_out(&completed, &completed.first);
    const struct envelope* envelope = &done->envelope;
    bool is_tagged = done->asked.channel == TAGGED;
    /* A buffer for many messages is given back after its first, which FI_MULTI_RECV in the completion says. */
    uint64_t flags = (is_tagged ? FI_TAGGED : FI_MSG) | (done->asked.flags & (FI_SEND | FI_MULTI_RECV));
    int64_t size = smaller(done->asked.size, envelope->size);
    if (!(flags & FI_SEND)) {
        flags |= is_tagged ? FI_RECV | FI_REMOTE_CQ_DATA : FI_RECV;
        if (!failed) clock_receive(envelope->arrival_ns, done->asked.flags & FI_PEEK ? 0 : size);
    }
    if (done->asked.channel == READ_REPLY) flags = FI_RMA | FI_READ;
    count_open(&done->asked, -1);
    if (done->error != ENOMSG) note_mpi_at_work();
    *entry = (struct fi_cq_err_entry){.op_context = done->asked.context, .flags = flags, .len = size,
                                      .buf = done->asked.buffer, .data = envelope->data, .tag = envelope->tag,
                                      .olen = envelope->size - size, .err = done->error};
    release(done);
    return true;
}
