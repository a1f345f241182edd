/* Spares a `write` its stop at the tracer, if it goes to /dev/null or continues an append that the tracer has allowed.
 * See snapshot/appends.py, which is the other half. */
#include <pthread.h>
#include <sys/sysmacros.h>
#include <sys/uio.h>

#include "marked_calls.h"

enum { FILE_KIND = 0170000, CHARACTER_DEVICE = 0020000, LONGEST_WRITE = 1 << 30, FILE_SIZE_LIMIT = 1 };
enum { LEASES = 8, LONGEST_APPEND = 1 << 20 }; /* beside a longer one, a stop costs little */

/* The tracer fills in the leases and the length of `gate`, and only while this thread is stopped. */
static __thread __attribute__((tls_model("initial-exec"))) volatile struct {
    struct iovec bytes, gate; /* one vector; the kernel refuses all of it if the gate's length is negative */
    struct lease { int64_t thread, device, inode, position; } leases[LEASES]; /* by descriptor */
    bool is_in_use; /* by the call that a signal handler has interrupted */
} own;

ssize_t __write(int descriptor, const void* bytes, size_t size);

static bool find_status(int descriptor, struct status* status) {
    return !syscall(SYS_newfstatat, (uint64_t)PASSES << 32 | descriptor, "", status, AT_EMPTY_PATH);
}

/* Whether the descriptor is /dev/null, and open only to write. None of these calls stops, as `fcntl` would.
 * All of OpenFOAM's ranks but the first print their log there, and flush each line. */
static bool discards(int descriptor) {
    struct status status;
    return find_status(descriptor, &status) && (status.mode & FILE_KIND) == CHARACTER_DEVICE &&
           status.special_device == makedev(1, 3) && read(descriptor, &status, 0) && errno == EBADF;
}

/* A child inherits the leases, but they name its parent's thread. */
static bool covers(volatile struct lease* lease, int descriptor, int64_t position) {
    struct status status;
    return lease->position == position && lease->thread == syscall(SYS_gettid) && find_status(descriptor, &status) &&
           lease->device == status.device && lease->inode == status.inode;
}

/* The rest of a write that was cut short goes through the tracer, unless the process's own limit has cut it. */
static ssize_t write_the_rest(int descriptor, const char* bytes, size_t size, ssize_t written, int64_t position) {
    uint64_t limits[2];
    if (!syscall(SYS_getrlimit, FILE_SIZE_LIMIT, limits) && limits[0] <= (uint64_t)(position + written)) return written;
    ssize_t more = __write(descriptor, bytes + written, size - written);
    return more > 0 ? written + more : written;
}

/* A write that fails is made again through the tracer, which must hear of a full disk. EFBIG has sent a signal. */
static ssize_t append(int descriptor, const void* bytes, size_t size, int64_t position) {
    volatile struct lease* lease = &own.leases[descriptor % LEASES];
    if (covers(lease, descriptor, position)) {
        own.bytes.iov_base = (void*)bytes, own.bytes.iov_len = size;
        ssize_t written = syscall(SYS_pwritev2, (uint64_t)PASSES << 32 | descriptor, &own, 2L, -1L, 0L, 0L);
        if (written > 0) lease->position = position + written;
        if (written > 0 && (size_t)written < size) return write_the_rest(descriptor, bytes, size, written, position);
        if (written >= 0 || errno == EFBIG) return written;
    }
    return syscall(SYS_write, (uint64_t)ASKS << 32 | descriptor, bytes, size, &own);
}

static ssize_t write_sparingly(int descriptor, const void* bytes, size_t size) {
    pthread_testcancel(); /* as `write` does */
    int error = errno;
    int64_t position = syscall(SYS_lseek, descriptor, 0L, SEEK_CUR); /* which fails for a pipe or a socket */
    ssize_t written;
    if (!position && size <= LONGEST_WRITE && discards(descriptor)) {
        written = size;
    } else if (position > 0 && size && size <= LONGEST_APPEND && !__sync_lock_test_and_set(&own.is_in_use, true)) {
        written = append(descriptor, bytes, size, position);
        own.is_in_use = false;
    } else {
        written = __write(descriptor, bytes, size);
    }
    if (written >= 0) errno = error;
    return written;
}

WRAP(ssize_t, write, (int descriptor, const void* bytes, size_t size), (descriptor, bytes, size),
     write_sparingly(descriptor, bytes, size))
