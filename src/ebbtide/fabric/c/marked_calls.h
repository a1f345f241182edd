/* For wrappers of the C library's calls that spare a rank its stops at the tracer. */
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

struct status { /* `struct stat` */
    uint64_t device, inode, links;
    uint32_t mode, owners[3];
    uint64_t special_device, others[7], changed_s, changed_ns, spare[3];
};

/* What the name would mean without this file, unless that is the C library's own. A profiler must see every call. */
static inline void* another_wrapper(const char* name) {
    Dl_info found;
    void* next = dlsym(RTLD_NEXT, name);
    dlerror();
    return next && dladdr(next, &found) && !strstr(found.dli_fname, "libc.so") ? next : NULL;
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
