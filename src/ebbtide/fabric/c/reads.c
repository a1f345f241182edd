/* Reads of another rank's memory, by which MPICH moves the data of its long one-sided calls. A read is a request and a
 * reply over the streams. A rank answers in order, and only from memory that its MPI has registered for that. */
#include "fabric.h"
#include "libfabric_abi.h"
#include <stdlib.h>

/* A key is a slot's number, and above that a serial number. So a closed region's key opens no later one. */
static struct slot {
    uint64_t key, start, size;
    uint32_t next_free;
}* slots;
static uint32_t slot_count, slot_room, first_free;

uint64_t open_region(const void* start, uint64_t size) {
    static uint32_t serial;
    if (first_free == slot_count) {
        if (slot_count == slot_room) slots = realloc(slots, (slot_room = 2 * slot_room + 64) * sizeof *slots);
        if (!slots) die(errno, "has no room for a message");
        slots[first_free].next_free = ++slot_count;
    }
    struct slot* slot = &slots[first_free];
    *slot = (struct slot){(uint64_t)(++serial | 1U << 31) << 32 | first_free, (uintptr_t)start, size, slot->next_free};
    first_free = slot->next_free;
    return slot->key;
}

void close_region(uint64_t key) {
    slots[(uint32_t)key] = (struct slot){.next_free = first_free};
    first_free = key;
}

void post_read(struct transfer room, const struct fi_rma_iov* wanted) {
    room.channel = READ_REPLY;
    post_receive(room);
    post_send((struct transfer){READ_REQUEST, room.peer, (char*)wanted, sizeof *wanted, FI_INJECT});
}

static bool is_registered(const struct fi_rma_iov* wanted) {
    if (!wanted->key || (uint32_t)wanted->key >= slot_count) return false;
    struct slot* slot = &slots[(uint32_t)wanted->key];
    uint64_t offset = wanted->addr - slot->start;
    return slot->key == wanted->key && offset <= slot->size && wanted->len <= slot->size - offset;
}

void serve_read(int reader, const struct fi_rma_iov* wanted) {
    if (!is_registered(wanted)) die(EFAULT, "was asked for memory that its MPI has not offered");
    post_send((struct transfer){READ_REPLY, reader, (char*)wanted->addr, wanted->len});
}
