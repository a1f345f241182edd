/* Lets a repeated `stat` of an unchanged file pass the tracer. See snapshot/unchanged_files.py, which is the other half.
 * The answer is always the kernel's present one. Only the tracer's word that it needs no correction is remembered.
 * A `write` to /dev/null changes no file either, and is not made at all. */
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdbool.h>
#include <stdint.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

/* The kernel reads only the low half of a descriptor's register, so the high half is free for these. */
enum { PASSES = 0x65626274, ASKS = 0x6562623f };
enum { NEEDS_NO_TRACER = 1, NAMES = 2048, NEWEST_LAYOUT = 1 };
enum { FILE_KIND = 0170000, CHARACTER_DEVICE = 0020000, LONGEST_WRITE = 1 << 30 };

struct status { /* `struct stat` */
    uint64_t device, inode, links;
    uint32_t mode, owners[3];
    uint64_t special_device, others[7], changed_s, changed_ns, spare[3];
};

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

/* Whether the descriptor is /dev/null, and open only to write. None of these calls stops, as `fcntl` would. */
static bool discards(int descriptor) {
    struct status status;
    int error = errno;
    bool is_null = !syscall(SYS_lseek, descriptor, 0L, SEEK_CUR) && /* which spares most files the next call */
                   !syscall(SYS_newfstatat, (uint64_t)PASSES << 32 | descriptor, "", &status, AT_EMPTY_PATH) &&
                   (status.mode & FILE_KIND) == CHARACTER_DEVICE && status.special_device == makedev(1, 3) &&
                   read(descriptor, &status, 0) && errno == EBADF;
    errno = error;
    return is_null;
}

#define WRAP(type, name, PARAMETERS, ARGUMENTS, answer)                                       \
    static type (*name##_wrapper) PARAMETERS;                                                 \
    static bool name##_is_known;                                                              \
    __attribute__((constructor)) static void know_##name(void) {                              \
        name##_wrapper = another_wrapper(#name), name##_is_known = true;                      \
    }                                                                                         \
    __attribute__((visibility("default"))) type our_##name PARAMETERS __asm__(#name);         \
    type our_##name PARAMETERS {                                                              \
        if (!name##_is_known) know_##name(); /* another library's constructor has come first */ \
        return name##_wrapper ? name##_wrapper ARGUMENTS : (answer);                          \
    }
#define STAT(flags) (path ? stat_again(path, status, flags) : marked_stat(0, path, status, flags))
#define PLAIN(name, flags) WRAP(int, name, (const char* path, struct status* status), (path, status), STAT(flags))
/* Programs that were built for a glibc before 2.33 call these. */
#define VERSIONED(name, flags)                                                                        \
    WRAP(int, name, (unsigned layout, const char* path, struct status* status), (layout, path, status), \
         layout <= NEWEST_LAYOUT ? STAT(flags) : (errno = EINVAL, -1))

PLAIN(stat, 0) PLAIN(stat64, 0) PLAIN(lstat, AT_SYMLINK_NOFOLLOW) PLAIN(lstat64, AT_SYMLINK_NOFOLLOW)
VERSIONED(__xstat, 0) VERSIONED(__xstat64, 0) VERSIONED(__lxstat, AT_SYMLINK_NOFOLLOW) VERSIONED(__lxstat64, AT_SYMLINK_NOFOLLOW)

/* All of OpenFOAM's ranks but the first print their log to /dev/null, and flush each line. */
ssize_t __write(int descriptor, const void* bytes, size_t size);
WRAP(ssize_t, write, (int descriptor, const void* bytes, size_t size), (descriptor, bytes, size),
     size <= LONGEST_WRITE && discards(descriptor) ? (ssize_t)size : __write(descriptor, bytes, size))
