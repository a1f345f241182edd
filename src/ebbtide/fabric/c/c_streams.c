/* Flushes the C library's streams for a Python job, after each hook. `fflush(NULL)` would wait for every stream's lock,
 * which a thread holds for as long as it waits in `fgets`. */
#include "fabric.h"
#include <stdio.h>
#include <stdio_ext.h>
#include <sys/stat.h>
#include <unistd.h>

/* glibc exports these, but no header declares them. */
extern void _IO_list_lock(void), _IO_list_unlock(void);
extern void *_IO_iter_begin(void), *_IO_iter_end(void), *_IO_iter_next(void* place);
extern FILE* _IO_iter_file(void* place);

/* The worker always reads a rank's output. The flush of any other pipe could wait for ever. */
static bool never_blocks(int descriptor) {
    struct stat status;
    return descriptor == STDOUT_FILENO || descriptor == STDERR_FILENO || (!fstat(descriptor, &status) && S_ISREG(status.st_mode));
}

/* A stream that another thread is using just now is left for the next time. */
EXPORT void ebbtide_flush_c_streams(void) {
    _IO_list_lock();
    for (void* place = _IO_iter_begin(); place != _IO_iter_end(); place = _IO_iter_next(place)) {
        FILE* stream = _IO_iter_file(place);
        if (ftrylockfile(stream)) continue;
        if (__fwriting(stream) && __fpending(stream) && never_blocks(fileno_unlocked(stream))) fflush_unlocked(stream);
        funlockfile(stream);
    }
    _IO_list_unlock();
}
