/* reader OFFSET LENGTH IS_CLOSED: asks reads.c for a part of a region of 100 bytes, and prints what it does. */
#include "fabric.h"
#include "libfabric_abi.h"
#include <stdio.h>
#include <stdlib.h>

void post_receive(struct transfer receive) {}
void post_send(struct transfer send) { puts("sent"); }
void die(int error, const char* what) { exit(!puts("refused")); }

int main(int count, char** arguments) {
    static char memory[300];
    uint64_t key = open_region(memory + 100, 100);
    if (atoi(arguments[3])) close_region(key);
    for (int others = 0; others < 1000; others++) open_region(memory, sizeof memory);
    serve_read(0, &(struct fi_rma_iov){(uintptr_t)memory + 100 + atol(arguments[1]), atol(arguments[2]), key});
}
