/* A program keeps the Fortran and C++ libraries of the MPICH that it was built with, and gets only our MPICH's C
 * library. Those of MPICH 4.0 use private names that the latter no longer has. */
#include "fabric.h"
#include <dlfcn.h>
#include <stdlib.h>

#define CALL(name, ...) ((int (*)())bind_call(#name, NULL, __builtin_return_address(0))->call)(__VA_ARGS__)

static void fill_in(const char* fortrans_name, const char* name) {
    void **copy = dlsym(RTLD_DEFAULT, fortrans_name), **constant = dlsym(RTLD_DEFAULT, name);
    if (copy && constant && !*copy) *copy = *constant;
    dlerror();
}

void serve_older_bindings(void) {
    fill_in("MPIR_C_MPI_UNWEIGHTED", "MPI_UNWEIGHTED");
    fill_in("MPIR_C_MPI_WEIGHTS_EMPTY", "MPI_WEIGHTS_EMPTY");
}

static PER_THREAD struct operation {
    void* function;
    int commutes, *handle;
    void (*call)(void* in, void* in_out, int count, int type, void* function);
} newest;

void note_operation(void* function, int commutes, int* handle) { newest = (struct operation){function, commutes, handle}; }

static void apply(void* in, void* in_out, int64_t count, int type, struct operation* operation) {
    operation->call(in, in_out, count, type, operation->function);
}

/* The C++ library has just made an operation as if its function were one of C, so the operation is made again. */
EXPORT void MPII_Op_set_cxx(int handle, void* call) {
    if (mpi_defines(__func__, __builtin_return_address(0))) return (void)CALL(MPII_Op_set_cxx, handle, call);
    struct operation* operation = allocate(sizeof *operation);
    *operation = newest;
    operation->call = call;
    CALL(PMPI_Op_free, newest.handle);
    CALL(MPIX_Op_create_x, apply, free, newest.commutes, operation, newest.handle);
}

static PER_THREAD struct handler {
    void* function;
    int kind, *handle;
    void (*call)(int kind, int* object, int* error, void* function);
} newest_handler;

void note_handler(void* function, int kind, int* handle) { newest_handler = (struct handler){function, kind, handle}; }

/* A file's handle is a pointer, and the others are integers. */
static void handle_error(intptr_t object, int error, struct handler* handler) {
    handler->call(handler->kind, (int*)&object, &error, handler->function);
}

/* Likewise for an error handler. */
EXPORT void MPII_Errhandler_set_cxx(int handle, void* call) {
    if (mpi_defines(__func__, __builtin_return_address(0))) return (void)CALL(MPII_Errhandler_set_cxx, handle, call);
    struct handler* handler = allocate(sizeof *handler);
    *handler = newest_handler;
    handler->call = call;
    CALL(PMPI_Errhandler_free, handler->handle);
    if (handler->kind == OF_A_COMMUNICATOR) CALL(MPIX_Comm_create_errhandler_x, handle_error, free, handler, handler->handle);
    else if (handler->kind == OF_A_FILE) CALL(MPIX_File_create_errhandler_x, handle_error, free, handler, handler->handle);
    else CALL(MPIX_Win_create_errhandler_x, handle_error, free, handler, handler->handle);
}

#define RENAMED(prefix, what) \
    EXPORT int prefix##X_Delete_error_##what(int error) { return CALL(prefix##_Remove_error_##what, error); }
RENAMED(MPI, class) RENAMED(MPI, code) RENAMED(MPI, string) RENAMED(PMPI, class) RENAMED(PMPI, code) RENAMED(PMPI, string)

/* MPICH 4.0 goes beyond the standard, and reduces Fortran's characters and integers just as it does those of C. */
int reducible_type(int type, int operation) {
    enum { MAX = 0x58000001, LAND = MAX + 4, LOR = MAX + 6, LXOR = MAX + 8, BXOR, CHARACTER = 0x4c00011a, INT8 = 0x4c000137 };
    static const int integers[][2] = {{0x4c00041b, 0x4c000439}, {0x4c00012d, INT8}, {0x4c00022f, 0x4c000238},
                                      {0x4c000430, 0x4c000439}, {0x4c000831, 0x4c00083a}}; /* INTEGER, INTEGER1 to 8 */
    for (size_t i = 0; i < sizeof integers / sizeof *integers; i++)
        if (type == integers[i][0] && (operation == LAND || operation == LOR || operation == LXOR)) return integers[i][1];
    return type == CHARACTER && operation >= MAX && operation <= BXOR ? INT8 : type;
}
