/* Tells whether the user has changed one of MPICH's settings that bear on the order of a reduction. */
#include "fabric.h"
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { NAME_BYTES = 256, LARGEST_VALUE_BYTES = 8 };
#define CALL(name, ...) ((int (*)())bind_call(#name, NULL, mpi->call)->call)(__VA_ARGS__)

static bool bears_on_order(const char* setting) { return strstr(setting, "ALLREDUCE") || strstr(setting, "_COLL"); }

bool environment_sets_order(void) {
    for (char** variable = environ; *variable; variable++) {
        bool is_mpichs = !strncmp(*variable, "MPIR_", strlen("MPIR_")) || !strncmp(*variable, "MPICH_", strlen("MPICH_"));
        if (is_mpichs && bears_on_order(*variable)) return true;
    }
    return false;
}

static uint64_t hash_of_settings(const struct binding* mpi) {
    uint64_t hash = 1;
    int settings_count = 0, count;
    CALL(PMPI_T_cvar_get_num, &settings_count);
    for (int index = 0; index < settings_count; index++) {
        char name[NAME_BYTES] = "";
        void* handle;
        if (CALL(PMPI_T_cvar_get_info, index, name, &(int){sizeof name}, NULL, NULL, NULL, NULL, NULL, NULL, NULL)) continue;
        if (!bears_on_order(name) || CALL(PMPI_T_cvar_handle_alloc, index, NULL, &handle, &count)) continue;
        size_t bytes = (size_t)count * LARGEST_VALUE_BYTES + 1;
        unsigned char* value = memset(allocate(bytes), 0, bytes);
        CALL(PMPI_T_cvar_read, handle, value), CALL(PMPI_T_cvar_handle_free, &handle);
        for (size_t i = 0; i < bytes; i++) hash = (hash ^ value[i]) * 1099511628211;
        free(value);
    }
    return hash;
}

/* The values are compared, and not the writes counted, since MPI asks only that all ranks have the same values. */
static _Atomic uint64_t first_hash;
_Atomic bool program_sets_order;

void before_setting(const struct binding* mpi) {
    if (mpi->get_status && !first_hash) first_hash = hash_of_settings(mpi);
}

void after_setting(const struct binding* mpi) {
    if (mpi->get_status) program_sets_order = hash_of_settings(mpi) != first_hash;
}
