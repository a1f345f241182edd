/* libpmi for Open MPI 4.1, whose component for Flux loads it. It speaks to the worker as MPICH does. */
#include "formats.h"
#include <errno.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { SUCCESS = 0, FAILURE = -1, LONGEST_VALUE = 1024 };
static char reply[2 * LONGEST_VALUE + 100];

static int ask(const char* format, ...) {
    va_list arguments;
    va_start(arguments, format);
    vdprintf(PMI_FD, format, arguments);
    va_end(arguments);
    size_t size = 0;
    while (!size || reply[size - 1] != '\n') {
        ssize_t got = read(PMI_FD, reply + size, sizeof reply - size);
        if (got > 0) size += got;
        else if (got == 0 || errno != EINTR) return FAILURE;
    }
    reply[size - 1] = '\0';
    return strstr(reply, " rc=0") ? SUCCESS : FAILURE;
}

#pragma GCC visibility push(default)

#define GETTER(name, value)       \
    int PMI_##name(int* result) { \
        *result = value;          \
        return SUCCESS;           \
    }
GETTER(Initialized, 1) GETTER(Get_appnum, 0)
GETTER(Get_rank, atoi(getenv("PMI_RANK"))) GETTER(Get_size, atoi(getenv("PMI_SIZE")))
GETTER(Get_universe_size, atoi(getenv("PMI_SIZE")))
GETTER(Get_clique_size, 1) GETTER(Get_clique_ranks, atoi(getenv("PMI_RANK"))) /* each rank is a node of its own */
GETTER(KVS_Get_name_length_max, 256) GETTER(KVS_Get_key_length_max, 64) GETTER(KVS_Get_value_length_max, LONGEST_VALUE)

int PMI_Init(int* is_spawned) {
    *is_spawned = 0;
    return ask("cmd=init\n");
}

int PMI_KVS_Get_my_name(char* name, int room) { return snprintf(name, room, "job") < room ? SUCCESS : FAILURE; }

/* Open MPI's values hold spaces, so they travel in hexadecimal. */
int PMI_KVS_Put(const char* job, const char* key, const unsigned char* value) {
    char digits[2 * LONGEST_VALUE + 1] = "";
    for (int i = 0; value[i] && i < LONGEST_VALUE; i++) sprintf(digits + 2 * i, "%02x", value[i]);
    return ask("cmd=put key=%s value=%s\n", key, digits);
}

int PMI_KVS_Get(const char* job, const char* key, unsigned char* value, int room) {
    if (ask("cmd=get key=%s\n", key) != SUCCESS) return FAILURE;
    const char* digits = strstr(reply, "value=") + strlen("value=");
    for (; *digits && --room > 0; digits += 2) sscanf(digits, "%2hhx", value++);
    *value = '\0';
    return SUCCESS;
}

/* Only the first barrier shares values. The message library, which is preloaded, does the later ones. */
void ebbtide_fence(const void* within_mpi) __attribute__((weak));
int PMI_Barrier(void) {
    static int barriers;
    if (!barriers++) return ask("cmd=barrier_in\n");
    if (ebbtide_fence) ebbtide_fence(__builtin_return_address(0));
    return SUCCESS;
}

int PMI_KVS_Commit(const char* job) { return SUCCESS; }
int PMI_Finalize(void) { return ask("cmd=finalize\n"); }

int PMI_Abort(int status, const char* why) {
    ask("cmd=abort exitcode=%d\n", status);
    _exit(status);
}
