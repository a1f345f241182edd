/* What sends.c and receives.c share. A message is an envelope and then its bytes. */
#pragma once
#include "fabric.h"

/* In MPICH's tags: a receiver's answer to a long or synchronous send, and the bytes of a long one that follow. */
enum { FIRST_PROTOCOL_BIT = 51, ANSWER_BIT = 51, LONG_MESSAGE_BIT = 53 };

struct envelope {
    uint64_t tag, data;
    int64_t size;
    int64_t arrival_ns;
    uint32_t channel;
};

/* A send, a receive or an early message. */
struct operation {
    struct operation* next;
    struct transfer asked;
    struct envelope envelope;
    int64_t done_bytes; /* in a send, this counts the envelope too */
    int error;
    bool is_early, owns_buffer;
    struct operation* taker; /* the receive that waits for this early message's last byte */
    char small[INJECT_BYTES];
};

struct queue {
    struct operation *first, **end;
};

static inline bool bypasses_mpi(enum channel channel) { return channel == DIRECT || channel == SHORT_COLLECTIVE; }

extern struct queue completed;
extern int backlog_count; /* of the ranks for which there are outgoing bytes */

void append(struct queue* queue, struct operation* operation);
struct operation* take_out(struct queue* queue, struct operation** at);
struct operation* new_operation(struct transfer asked);
char* own_buffer(struct operation* operation);
void release(struct operation* operation);
