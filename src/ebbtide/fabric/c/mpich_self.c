/* MPICH sends a rank's messages to itself through a file in /dev/shm, and serves one of them in each poll. */
#include "fabric.h"
#include <fcntl.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

enum { PAGE = 4096, QUEUE_WORDS = 64 }; /* the heads and tails of its queues begin the file's last page */
static int unmapped_file = -1;

/* It names the file after the job and the rank. That would outlive a kill, and another job would silently share it. */
EXPORT int shm_open(const char* name, int flags, mode_t mode) {
    if (strncmp(name, "/mpich_", strlen("/mpich_")))
        return ((typeof(shm_open)*)bind_call("shm_open", NULL, __builtin_return_address(0))->call)(name, flags, mode);
    int file = memfd_create("mpich", MFD_CLOEXEC);
    if (strstr(name, "_shm_") && unmapped_file < 0) unmapped_file = fcntl(file, F_DUPFD_CLOEXEC, 0);
    return file;
}

bool has_mpich_served_itself(void) {
    static uint64_t *queues, seen[QUEUE_WORDS];
    struct stat status;
    if (unmapped_file >= 0 && !fstat(unmapped_file, &status) && status.st_size) {
        if (queues) munmap(queues, PAGE); /* of an earlier session */
        queues = mmap(NULL, PAGE, PROT_READ | PROT_WRITE, MAP_SHARED, unmapped_file, (status.st_size - 1) & -PAGE);
        if (queues == MAP_FAILED) die(errno, "cannot map MPICH's queues");
        close(unmapped_file);
        unmapped_file = -1;
    }
    return queues && memcmp(seen, queues, sizeof seen) && memcpy(seen, queues, sizeof seen);
}
