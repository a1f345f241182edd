/* Lets a repeated `stat` of an unchanged file pass the tracer. See snapshot/unchanged_files.py, which is the other half.
 * The answer is always the kernel's present one. Only the tracer's word that it needs no correction is remembered. */
#include "marked_calls.h"

enum { NEEDS_NO_TRACER = 1, NAMES = 2048, NEWEST_LAYOUT = 1 };

/* Each word stands alone, so threads and signal handlers need no lock. */
static volatile struct { uint64_t name, file; } seen[NAMES];

static uint64_t mixed(uint64_t hash, uint64_t word) {
    hash = (hash ^ word) * 0x9e3779b97f4a7c15;
    return hash ^ hash >> 32;
}

static uint64_t file_hash(uint64_t name, const struct status* status) {
    return mixed(mixed(mixed(mixed(name, status->device), status->inode), status->changed_s), status->changed_ns);
}

static long marked_stat(uint64_t mark, const char* path, struct status* status, long flags) {
    return syscall(SYS_newfstatat, mark << 32 | (uint32_t)AT_FDCWD, path, status, flags);
}

static int stat_again(const char* path, struct status* status, long flags) {
    uint64_t name = flags + 1;
    for (const char* at = path; *at; at++) name = mixed(name, *at);
    volatile typeof(*seen)* slot = &seen[name % NAMES];
    if (slot->name != name) { /* most names come only once, and asking takes a second stop */
        slot->name = name, slot->file = 0;
        return marked_stat(0, path, status, flags);
    }
    int error = errno;
    if (slot->file && !marked_stat(PASSES, path, status, flags) && slot->file == file_hash(name, status)) return 0;
    errno = error;
    long result = marked_stat(ASKS, path, status, flags);
    slot->file = result == NEEDS_NO_TRACER ? file_hash(name, status) : 0;
    return result < 0 ? -1 : 0;
}

#define STAT(flags) (path ? stat_again(path, status, flags) : marked_stat(0, path, status, flags))
#define PLAIN(name, flags) WRAP(int, name, (const char* path, struct status* status), (path, status), STAT(flags))
/* Programs that were built for a glibc before 2.33 call these. */
#define VERSIONED(name, flags)                                                                        \
    WRAP(int, name, (unsigned layout, const char* path, struct status* status), (layout, path, status), \
         layout <= NEWEST_LAYOUT ? STAT(flags) : (errno = EINVAL, -1))

PLAIN(stat, 0) PLAIN(stat64, 0) PLAIN(lstat, AT_SYMLINK_NOFOLLOW) PLAIN(lstat64, AT_SYMLINK_NOFOLLOW)
VERSIONED(__xstat, 0) VERSIONED(__xstat64, 0) VERSIONED(__lxstat, AT_SYMLINK_NOFOLLOW) VERSIONED(__lxstat64, AT_SYMLINK_NOFOLLOW)
