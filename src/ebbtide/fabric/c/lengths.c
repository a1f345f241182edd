/* Lets the tracer hear when a program asks for the length of a file that it has opened only to write.
 *
 * In private mode that may be a common log, of which the rank has only a part. The system calls do not show who asks,
 * since libc makes the same ones for every stream that it opens. But libc's own calls never come through here.
 * It is a library of its own, since a block's children keep it when they lose the message library.
 * A question is repeated as a lookup of the file's name. See journal/a-common-logs-length.md.
 */
#include "fabric.h"
#include <dlfcn.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

typedef long libc_call(long, long, long);
enum question { NONE, POSITION, LENGTH };

extern int Py_IsInitialized(void) __attribute__((weak, visibility("default")));
static PER_THREAD int is_opening;
static libc_call *next_fstat, *next_lseek;
static bool heeds_its_output;

/* Python's `open` calls this before and after its work. */
EXPORT void ebbtide_opening(int is_so) { is_opening = is_so; }

/* These tools ask what kind of file their standard output is, and have no use for its length. So does the runtime of
 * Fortran, which starts before this does, and that of Python while it starts. */
__attribute__((constructor)) static void start(void) {
    static const char* const tools[] = {"cat", "grep", "tail", "cmp", "diff", "awk", "gawk"};
    heeds_its_output = true;
    for (size_t i = 0; i < sizeof tools / sizeof *tools; i++)
        if (!strcmp(program_invocation_short_name, tools[i])) heeds_its_output = false;
    /* A signal handler may call these two, and must not call `dlsym`. */
    next_fstat = (libc_call*)dlsym(RTLD_NEXT, "fstat");
    next_lseek = (libc_call*)dlsym(RTLD_NEXT, "lseek");
}

static void ask_aloud(int descriptor, enum question question) {
    bool is_output = descriptor == STDOUT_FILENO || descriptor == STDERR_FILENO;
    if (question == NONE || is_opening) return;
    if (is_output && (!heeds_its_output || (Py_IsInitialized && !Py_IsInitialized()))) return;
    int error = errno, flags = fcntl(descriptor, F_GETFL);
    if ((flags & O_ACCMODE) == O_WRONLY && (question == LENGTH || flags & O_APPEND)) {
        char name[32];
        snprintf(name, sizeof name, "/proc/self/fd/%d", descriptor);
        (void)!access(name, F_OK);
    }
    errno = error;
}

static enum question of_seek(int whence) { return whence == SEEK_SET ? NONE : whence == SEEK_CUR ? POSITION : LENGTH; }

static long heard_fstat(long descriptor, long status) {
    int result = next_fstat ? next_fstat(descriptor, status, 0) : syscall(SYS_fstat, descriptor, status);
    if (!result && S_ISREG(((struct stat*)status)->st_mode)) ask_aloud(descriptor, LENGTH);
    return result;
}

static long heard_lseek(long descriptor, long offset, long whence) {
    long result = next_lseek ? next_lseek(descriptor, offset, whence) : syscall(SYS_lseek, descriptor, offset, whence);
    if (result >= 0) ask_aloud(descriptor, of_seek(whence));
    return result;
}

/* As in hooks.c, each argument is one machine word. The label keeps the headers' own declarations out of the way. */
#define REPLACE(name)                                              \
    EXPORT long our_##name(long a, long b, long c) __asm__(#name); \
    long our_##name(long a, long b, long c)

REPLACE(fstat) { return heard_fstat(a, b); }
REPLACE(fstat64) { return heard_fstat(a, b); }
REPLACE(__fxstat) { return heard_fstat(b, c); } /* programs that were built for a glibc before 2.33 call these two */
REPLACE(__fxstat64) { return heard_fstat(b, c); }
REPLACE(lseek) { return heard_lseek(a, b, c); }
REPLACE(lseek64) { return heard_lseek(a, b, c); }

#ifdef __x86_64__ /* no other processor has a tracer */
/* The same questions, by libc's other doors. An allocator may call `syscall` as it starts, when `dlsym` cannot run. */
static long heard_call(long number, long a, long b, long c, long d, long e, long f) {
    register long fourth __asm__("r10") = d, fifth __asm__("r8") = e, sixth __asm__("r9") = f;
    long result = number;
    __asm__ volatile("syscall" : "+a"(result) : "D"(a), "S"(b), "d"(c), "r"(fourth), "r"(fifth), "r"(sixth)
                     : "rcx", "r11", "memory");
    if (result < 0 && result > -4096) return errno = -result, -1;
    if (number == SYS_fstat || (number == SYS_newfstatat && !(b && *(char*)b))) ask_aloud(a, LENGTH);
    if (number == SYS_lseek) ask_aloud(a, of_seek(c));
    return result;
}

#define WITH_ALL_ARGUMENTS(name, ...)                                                             \
    EXPORT long our_##name(long a, long b, long c, long d, long e, long f, long g) __asm__(#name); \
    long our_##name(long a, long b, long c, long d, long e, long f, long g) { return heard_call(__VA_ARGS__); }
WITH_ALL_ARGUMENTS(syscall, a, b, c, d, e, f, g)
WITH_ALL_ARGUMENTS(fstatat, SYS_newfstatat, a, b, c, d, 0, 0)
WITH_ALL_ARGUMENTS(fstatat64, SYS_newfstatat, a, b, c, d, 0, 0)
WITH_ALL_ARGUMENTS(__fxstatat, SYS_newfstatat, b, c, d, e, 0, 0)
WITH_ALL_ARGUMENTS(__fxstatat64, SYS_newfstatat, b, c, d, e, 0, 0)
#endif

#define OF_A_STREAM(name, question)                            \
    REPLACE(name) {                                            \
        static libc_call* _Atomic next;                        \
        if (!next) next = (libc_call*)dlsym(RTLD_NEXT, #name); \
        int error = errno, descriptor = fileno((FILE*)a);      \
        errno = error;                                         \
        ask_aloud(descriptor, question);                       \
        return next(a, b, c);                                  \
    }
OF_A_STREAM(ftell, POSITION) OF_A_STREAM(ftello, POSITION) OF_A_STREAM(ftello64, POSITION)
OF_A_STREAM(fgetpos, POSITION) OF_A_STREAM(fgetpos64, POSITION)
OF_A_STREAM(fseek, of_seek(c)) OF_A_STREAM(fseeko, of_seek(c)) OF_A_STREAM(fseeko64, of_seek(c))
