/* The memory of sends and receives, and the copying of their bytes. */
#include "operations.h"
#include <stdlib.h>
#include <string.h>
#ifdef __SSE2__
#include <emmintrin.h>
#endif

struct queue completed;
int backlog_count;
static struct operation* spares;

void append(struct queue* queue, struct operation* operation) {
    operation->next = NULL;
    *(queue->first ? queue->end : &queue->first) = operation;
    queue->end = &operation->next;
}

struct operation* take_out(struct queue* queue, struct operation** at) {
    struct operation* operation = *at;
    *at = operation->next;
    if (!*at) queue->end = at;
    return operation;
}

struct operation* new_operation(struct transfer asked) {
    struct operation* operation = spares;
    if (operation) spares = operation->next;
    else operation = allocate(sizeof *operation);
    operation->asked = asked;
    operation->envelope = (struct envelope){0};
    operation->done_bytes = operation->error = operation->is_early = operation->owns_buffer = 0;
    operation->taker = NULL;
    return operation;
}

char* own_buffer(struct operation* operation) {
    operation->owns_buffer = operation->asked.size > INJECT_BYTES;
    return operation->asked.buffer = operation->owns_buffer ? allocate(operation->asked.size) : operation->small;
}

void release(struct operation* operation) {
    if (operation->owns_buffer) free(operation->asked.buffer);
    operation->next = spares;
    spares = operation;
}

/* In an exchange with many ranks, long messages are stored past the caches, which spares fetching each line before it
 * is written. A single message may fit in the caches, and would go at half the speed. See journal/slowest-cores.md. */
void copy_part(char* to, const char* from, int64_t size, int64_t bytes_to_come) {
    int64_t at = 0;
#ifdef __SSE2__
    if (bytes_to_come > RING_BYTES && backlog_count > 2) {
        memcpy(to, from, at = smaller(-(uintptr_t)to % CACHE_LINE, size));
        for (; at + 16 <= size; at += 16) _mm_stream_si128((void*)(to + at), _mm_loadu_si128((void*)(from + at)));
        _mm_sfence();
    }
#endif
    memcpy(to + at, from + at, size - at);
}
