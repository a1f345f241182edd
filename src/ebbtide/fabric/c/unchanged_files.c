/* Lets a repeated `stat` of an unchanged file pass the tracer. See snapshot/unchanged_files.py, which is the other half.
 * The answer is always the kernel's present one. Only the tracer's word that it needs no correction is remembered. */
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdbool.h>
#include <stdint.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

/* The kernel reads only the low half of a descriptor's register, so the high half is free for these. */
enum { PASSES = 0x65626274, ASKS = 0x6562623f };
enum { NEEDS_NO_TRACER = 1, NAMES = 2048, NEWEST_LAYOUT = 1 };

struct status { uint64_t device, inode, others[11], changed_s, changed_ns; }; /* the start of `struct stat` */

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

/* What the name would mean without this file, unless that is the C library's own. A profiler must see every call. */
static void* another_wrapper(const char* name) {
    Dl_info found;
    void* next = dlsym(RTLD_NEXT, name);
    dlerror();
    return next && dladdr(next, &found) && !strstr(found.dli_fname, "libc.so") ? next : NULL;
}

#define WRAP(name, flags, PARAMETERS, ARGUMENTS, is_valid)                                    \
    static int (*name##_wrapper) PARAMETERS;                                                  \
    static bool name##_is_known;                                                              \
    __attribute__((constructor)) static void know_##name(void) {                              \
        name##_wrapper = another_wrapper(#name), name##_is_known = true;                      \
    }                                                                                         \
    __attribute__((visibility("default"))) int our_##name PARAMETERS __asm__(#name);          \
    int our_##name PARAMETERS {                                                               \
        if (!name##_is_known) know_##name(); /* another library's constructor has come first */ \
        if (name##_wrapper) return name##_wrapper ARGUMENTS;                                  \
        if (!(is_valid)) return errno = EINVAL, -1;                                           \
        return path ? stat_again(path, status, flags) : marked_stat(0, path, status, flags);  \
    }
#define PLAIN(name, flags) WRAP(name, flags, (const char* path, struct status* status), (path, status), true)
/* Programs that were built for a glibc before 2.33 call these. */
#define VERSIONED(name, flags) \
    WRAP(name, flags, (unsigned layout, const char* path, struct status* status), (layout, path, status), layout <= NEWEST_LAYOUT)

PLAIN(stat, 0) PLAIN(stat64, 0) PLAIN(lstat, AT_SYMLINK_NOFOLLOW) PLAIN(lstat64, AT_SYMLINK_NOFOLLOW)
VERSIONED(__xstat, 0) VERSIONED(__xstat64, 0) VERSIONED(__lxstat, AT_SYMLINK_NOFOLLOW) VERSIONED(__lxstat64, AT_SYMLINK_NOFOLLOW)
