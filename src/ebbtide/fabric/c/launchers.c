/* `ebbtide batch` preloads this library into its script, and `ebbtide launchers` into a workflow. A command that is
 * started by the bare name mpirun, mpiexec or srun then becomes `cli/batch/launcher.py`, whatever PATH has come to
 * hold. It is no part of the message library.
 *
 * These functions may run after vfork, so only the constructor allocates. `cli/batch/wrappers.py` sets the variables.
 */
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <spawn.h>
#include <stdarg.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

#define EXPORT __attribute__((visibility("default")))
#define REAL(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))

typedef char *const *words;
struct spawn { pid_t *pid; const posix_spawn_file_actions_t *actions; const posix_spawnattr_t *attributes; };

static const char *const LAUNCHERS[] = {"mpirun", "mpiexec", "srun", NULL};
/* What these start is no part of the script: a container, or a job of a real Slurm. */
static const char *const LEAVING[] = {"apptainer", "singularity", "ch-run", "enroot", "shifter", "bwrap", "chroot",
                                      "sbatch", "salloc", NULL};
enum { BATCH, PYTHON, LOADER, VARIABLES };
static const char *const NAMES[VARIABLES] = {"EBBTIDE_BATCH", "EBBTIDE_BATCH_PYTHON", "EBBTIDE_BATCH_LOADER"};

static char *entries[VARIABLES]; /* as NAME=VALUE. They are copies, since a process may empty its environment. */
static const char *self;         /* this library's path, or NULL outside a batch */
static __typeof__(&execve) real_execve, real_execvpe;
static __typeof__(&posix_spawn) real_spawn, real_spawnp;
static __typeof__(&faccessat) real_faccessat;

__attribute__((constructor)) static void begin(void) {
    if (real_faccessat) return; /* another library's constructor has needed it first */
    real_execve = REAL(execve), real_execvpe = REAL(execvpe);
    real_spawn = REAL(posix_spawn), real_spawnp = REAL(posix_spawnp), real_faccessat = REAL(faccessat);
    for (int one = 0; one < VARIABLES; one++)
        if (!getenv(NAMES[one]) || asprintf(&entries[one], "%s=%s", NAMES[one], getenv(NAMES[one])) < 0) return;
    Dl_info found;
    if (dladdr(begin, &found)) self = found.dli_fname;
}

static char *value_of(char *entry) { return strchr(entry, '=') + 1; }
static bool begins(const char *text, const char *start) { return !strncmp(text, start, strlen(start)); }

static bool is_among(const char *name, const char *const *names) {
    while (*names && strcmp(name, *names)) names++;
    return *names;
}

static size_t count(words list) {
    size_t length = 0;
    while (list && list[length]) length++;
    return length;
}

/* Ebbtide's own commands empty this variable, since a cluster or a rank that they start is no part of the script. */
static bool is_on(void) {
    begin();
    const char *python = getenv(NAMES[PYTHON]);
    return self && (!python || *python);
}

/* As on a host of Slurm, each launcher seems to be in /usr/bin, so that a shell finds it after PATH has been reset. */
static const char *looked_at(const char *path) {
    char unused;
    if (!is_on() || !path || !begins(path, "/usr/bin/") || !is_among(path + strlen("/usr/bin/"), LAUNCHERS)) return path;
    return readlink(path, &unused, 1) < 0 && errno == ENOENT ? value_of(entries[PYTHON]) : path;
}

/* Tells the batch's error file of a real launcher, such as /opt/mpi/bin/mpirun or mpiexec.hydra. */
static void remark_if_real(const char *path, bool searches) {
    const char *name = basename(path);
    if (!is_among(name, LAUNCHERS) && !begins(name, "mpirun.") && !begins(name, "mpiexec.")) return;
    char other[PATH_MAX];
    snprintf(other, sizeof other, "%.*s.ebbtide-launchers", (int)(name - path), path);
    if (!access(other, F_OK) || (!searches && access(path, X_OK))) return; /* it is a wrapper, or will not start */
    snprintf(other, sizeof other, "/proc/%d/fd/2", atoi(value_of(entries[BATCH])));
    int errors = open(other, O_WRONLY | O_APPEND | O_CLOEXEC | O_NONBLOCK);
    const char *remark = "ebbtide: %s runs on this host, since only a bare mpirun, mpiexec or srun becomes a job\n";
    dprintf(errors < 0 ? STDERR_FILENO : errors, remark, path);
    if (errors >= 0) close(errors);
}

/* Writes the entry for LD_PRELOAD: the other libraries of `given`, and this one last if it `stays`. */
static char *preload_entry(char *entry, const char *given, bool stays) {
    char *first = stpcpy(entry, "LD_PRELOAD="), *end = first;
    for (size_t length; *(given += strspn(given, ": ")); given += length) {
        length = strcspn(given, ": ");
        if (length != strlen(self) || !begins(given, self)) end = stpcpy(mempcpy(end, given, length), ":");
    }
    if (stays) strcpy(end, self);
    else if (end > first) end[-1] = '\0';
    return *first ? entry : NULL;
}

static int really_start(const char *path, bool searches, words argv, words envp, const struct spawn *spawn) {
    if (!spawn) return (searches ? real_execvpe : real_execve)(path, argv, envp);
    return (searches ? real_spawnp : real_spawn)(spawn->pid, path, spawn->actions, spawn->attributes, argv, envp);
}

/* A module's libraries could keep Python from starting. So it gets the loader's variables as arguments, for the job. */
static int start_launcher(const char *name, words argv, words envp, const struct spawn *spawn) {
    char *arguments[count(argv) + count(envp) + 4], **argument = arguments;
    char *variables[count(envp) + 2], **variable = variables;
    *argument++ = value_of(entries[PYTHON]), *argument++ = "-EPm", *argument++ = "ebbtide.cli.batch.launcher";
    for (words one = envp; *one; one++) *(begins(*one, "LD_") && strchr(*one, '=') ? argument++ : variable++) = *one;
    *argument++ = (char *)name;
    memcpy(argument, argv + 1, count(argv) * sizeof *argv);
    *variable++ = value_of(entries[LOADER]), *variable = NULL;
    return really_start(arguments[0], false, arguments, variables, spawn);
}

/* Neither `env -i` nor a new LD_PRELOAD takes a command out of its batch. */
static int start(const char *path, bool searches, words argv, words envp, const struct spawn *spawn) {
    bool is_shown = looked_at(path) != path;
    if (!is_on() || !count(argv)) return really_start(path, searches, argv, envp, spawn);
    const char *launcher = is_shown ? basename(path) : is_among(argv[0], LAUNCHERS) ? argv[0] : NULL;
    const char *given = "";
    char *variables[count(envp) + VARIABLES + 2], **variable = variables;
    bool names_batch = false;
    for (words one = envp; one && *one; one++) {
        names_batch |= begins(*one, "EBBTIDE_BATCH=");
        if (begins(*one, "LD_PRELOAD=")) given = value_of(*one);
        else *variable++ = *one;
    }
    if (!names_batch) variable = mempcpy(variable, entries, sizeof entries);
    char preload[sizeof "LD_PRELOAD=:" + strlen(given) + strlen(self)];
    *variable++ = preload_entry(preload, given, !launcher && !is_among(basename(path), LEAVING)), *variable = NULL;
    if (launcher) return start_launcher(launcher, argv, variables, spawn);
    remark_if_real(path, searches);
    return really_start(path, searches, argv, variables, spawn);
}

/* A static program loads no library, so the real launcher that it has started gives way here instead. */
__attribute__((constructor)) static void give_way(int length, words argv) {
    if (length && is_on() && is_among(argv[0], LAUNCHERS)) start(argv[0], true, argv, environ, NULL);
}

EXPORT int execve(const char *path, words argv, words envp) { return start(path, false, argv, envp, NULL); }
EXPORT int execv(const char *path, words argv) { return start(path, false, argv, environ, NULL); }
EXPORT int execvp(const char *path, words argv) { return start(path, true, argv, environ, NULL); }
EXPORT int execvpe(const char *path, words argv, words envp) { return start(path, true, argv, envp, NULL); }

#define LISTING(name, searches)                                                                                       \
    EXPORT int name(const char *path, const char *first, ...) {                                                       \
        va_list rest;                                                                                                 \
        size_t length = 1;                                                                                            \
        for (va_start(rest, first); va_arg(rest, char *);) length++;                                                  \
        va_end(rest);                                                                                                 \
        char *argv[length + 1];                                                                                       \
        va_start(rest, first);                                                                                        \
        for (size_t at = 0; at <= length; at++) argv[at] = at ? va_arg(rest, char *) : (char *)first;                 \
        va_end(rest);                                                                                                 \
        return start(path, searches, argv, environ, NULL);                                                            \
    }
LISTING(execl, false)
LISTING(execlp, true)

#define SPAWNING(name, searches)                                                                                      \
    EXPORT int name(pid_t *pid, const char *path, const posix_spawn_file_actions_t *actions,                          \
                    const posix_spawnattr_t *attributes, words argv, words envp) {                                    \
        return start(path, searches, argv, envp, &(struct spawn){pid, actions, attributes});                          \
    }
SPAWNING(posix_spawn, false)
SPAWNING(posix_spawnp, true)

/* The calls by which shells look for a command. Programs that were built for glibc 2.32 or older call __xstat. */
#define LOOKING(name, parameters, call)                                                                               \
    EXPORT int own_##name parameters __asm__(#name);                                                                  \
    int own_##name parameters { path = looked_at(path); return call; }
LOOKING(stat, (const char *path, struct stat *found), fstatat(AT_FDCWD, path, found, 0))
LOOKING(stat64, (const char *path, struct stat *found), fstatat(AT_FDCWD, path, found, 0))
LOOKING(__xstat, (int version, const char *path, struct stat *found), fstatat(AT_FDCWD, path, found, 0))
LOOKING(__xstat64, (int version, const char *path, struct stat *found), fstatat(AT_FDCWD, path, found, 0))
LOOKING(access, (const char *path, int mode), real_faccessat(AT_FDCWD, path, mode, 0))
LOOKING(eaccess, (const char *path, int mode), real_faccessat(AT_FDCWD, path, mode, AT_EACCESS))
LOOKING(faccessat, (int folder, const char *path, int mode, int flags), real_faccessat(folder, path, mode, flags))

/* Or a program with AddressSanitizer refuses to start behind a preloaded library. */
EXPORT const char *__asan_default_options(void) __attribute__((no_sanitize("address")));
const char *__asan_default_options(void) { return "verify_asan_link_order=0"; }
