/* The shared file pointers of Open MPI's MPI-IO. Its component `lockedfile` makes files beside each file that it opens,
 * even to read, and even if the pointer is never used. So the component gets a file of the rank's own, to which only
 * its seeks write. The bytes taken since the last seek are counted in a common file, made when a rank first asks. */
#include "fabric.h"
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/random.h>
#include <unistd.h>

enum { SUCCESS = 0, FAILURE = -1 };

struct pointer {
    int own_file; /* these two are the component's own record, which this extends */
    char* own_name;
    void *file, *communicator;
    struct pointer* next;
    int common_file, folder; /* the second is held, since it may be renamed; or -1 if this rank would choose another */
    unsigned seeks;
    int64_t start; /* where the last seek has put it */
    char stem[PATH_MAX];
};
struct holder { int64_t unused; struct pointer* pointer; };

static void* component; /* any address in it */
static struct pointer* pointers;
static PER_THREAD struct holder** wanted_holder;

#define THEIRS(name) bind_call("mca_sharedfp_lockedfile_" #name, NULL, component)->call
#define CALL(name, ...) ((int (*)())THEIRS(name))(__VA_ARGS__)

static int broadcast(struct pointer* pointer, void* bytes, int size) {
    int (*call)() = bind_call("PMPI_Bcast", NULL, component)->call;
    return call(bytes, size, mpi_object("ompi_mpi_byte", component), 0, pointer->communicator);
}

static uint64_t random_number(void) {
    uint64_t number;
    if (getrandom(&number, sizeof number, 0) != sizeof number) die(errno, "cannot draw a name");
    return number;
}

#define COMMON_NAME(pointer) common_name(pointer, (char[2 * PATH_MAX]){0})
static char* common_name(struct pointer* pointer, char* name) {
    sprintf(name, "%s-%u.lock", pointer->folder < 0 ? pointer->stem : strrchr(pointer->stem, '/') + 1, pointer->seeks);
    return name;
}

/* The common file goes beside the opened one, which all ranks see; or else into the working directory. */
static int choose_stem(struct pointer* pointer, const char* path) {
    char folder[PATH_MAX] = "", whole[PATH_MAX];
    const char* slash = strrchr(path, '/');
    if (slash) snprintf(folder, sizeof folder, "%.*s/", (int)(slash - path), path);
    if ((!slash || access(folder, W_OK) || !realpath(folder, whole)) && !getcwd(whole, sizeof whole)) strcpy(whole, "/proc/self/cwd");
    int length = snprintf(pointer->stem, sizeof pointer->stem, "%.4000s/.pointer-%016lx", whole, random_number());
    if (broadcast(pointer, pointer->stem, sizeof pointer->stem) != SUCCESS) return FAILURE;
    if ((int)strlen(pointer->stem) == length && !strncmp(pointer->stem, whole, strlen(whole)))
        pointer->folder = open(whole, O_PATH | O_CLOEXEC);
    return ((int (*)())bind_call("PMPI_Barrier", NULL, component)->call)(pointer->communicator);
}

/* Every rank is past its last use. */
static void remove_common_file(struct pointer* pointer) {
    if (pointer->common_file < 0) return;
    close(pointer->common_file);
    pointer->common_file = -1;
    unlinkat(pointer->folder, COMMON_NAME(pointer), 0);
}

/* Where Open MPI keeps a file's holder differs between its versions, so the component is made to pass it to us. */
static struct holder* holder_of(void* file) {
    struct holder* holder = NULL;
    wanted_holder = &holder;
    CALL(get_position, file, &(int64_t){0});
    wanted_holder = NULL;
    if (!holder) die(ENOTSUP, "cannot serve this Open MPI's shared file pointers");
    return holder;
}

static int open_file(void* communicator, const char* path, int mode, void* info, void* file) {
    char own_path[64];
    sprintf(own_path, "/dev/shm/pointer-%016lx", random_number());
    if (CALL(file_open, mpi_object("ompi_mpi_comm_self", component), own_path, mode, info, file) != SUCCESS)
        die(errno, "cannot make a file in /dev/shm");
    struct holder* holder = holder_of(file);
    struct pointer* pointer = holder->pointer = realloc(holder->pointer, sizeof *pointer);
    if (!pointer) die(errno, "has no room for a file pointer");
    close(pointer->own_file);
    unlink(pointer->own_name);
    lock();
    *pointer = (struct pointer){memfd_create("pointer", MFD_CLOEXEC), pointer->own_name, file, communicator, pointers, -1, -1};
    pointers = pointer;
    unlock();
    return choose_stem(pointer, path);
}

static int seek(void* file, int64_t offset, int whence) {
    struct pointer* pointer = holder_of(file)->pointer;
    if (CALL(seek, file, offset, whence) != SUCCESS) return FAILURE; /* rank 0 writes, and then all meet */
    remove_common_file(pointer);
    pointer->seeks++;
    if (pread(pointer->own_file, &pointer->start, sizeof pointer->start, 0) < 0) return FAILURE;
    return broadcast(pointer, &pointer->start, sizeof pointer->start);
}

/* Open MPI also closes a file that it has failed to open. */
static int close_file(void* file) {
    lock();
    struct pointer** at = &pointers;
    while (*at && (*at)->file != file) at = &(*at)->next;
    struct pointer* pointer = *at;
    if (pointer) *at = pointer->next;
    unlock();
    if (pointer) remove_common_file(pointer), close(pointer->folder);
    return CALL(file_close, file);
}

EXPORT int mca_sharedfp_lockedfile_request_position(struct holder* holder, int bytes, int64_t* position) {
    if (!is_on_ob1()) return CALL(request_position, holder, bytes, position);
    if (wanted_holder) return *wanted_holder = holder, SUCCESS;
    struct pointer* pointer = holder->pointer;
    if (pointer->common_file < 0) pointer->common_file = openat(pointer->folder, COMMON_NAME(pointer), O_RDWR | O_CREAT | O_CLOEXEC, 0644);
    int file = pointer->common_file;
    int64_t taken = 0;
    if (TEMP_FAILURE_RETRY(fcntl(file, F_SETLKW, &(struct flock){F_WRLCK}))) return FAILURE;
    bool has_worked = pread(file, &taken, sizeof taken, 0) >= 0 &&
                      pwrite(file, &(int64_t){taken + bytes}, sizeof taken, 0) == sizeof taken;
    *position = pointer->start + taken;
    return fcntl(file, F_SETLK, &(struct flock){F_UNLCK}) || !has_worked ? FAILURE : SUCCESS;
}

/* Returns the component's table of calls. A job that began on `cm` may have ranks that use the component unchanged. */
EXPORT void* mca_sharedfp_lockedfile_component_file_query(void* file, int* priority) {
    static void* table[16];
    component = bind_call(__func__, NULL, __builtin_return_address(0))->call;
    if (!is_on_ob1()) return ((void* (*)(void*, int*))component)(file, priority);
    void* calls[] = {THEIRS(module_init), THEIRS(module_finalize), seek, THEIRS(get_position),
                     THEIRS(read), THEIRS(read_ordered), THEIRS(read_ordered_begin), THEIRS(read_ordered_end),
                     THEIRS(iread), THEIRS(write), THEIRS(write_ordered), THEIRS(write_ordered_begin),
                     THEIRS(write_ordered_end), THEIRS(iwrite), open_file, close_file};
    *priority = 1;
    return memcpy(table, calls, sizeof table);
}
