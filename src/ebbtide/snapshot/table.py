"""The closed table: what becomes of each system call, and of each kind of descriptor and mapping.

What the kernel holds for a process is a finite list. Whatever is not known here to be restored is refused, by name.
The seccomp filter is made from this file, and a test keeps docs/limits.md true to it.
"""

import enum
import signal


class Treatment(enum.Enum):
    HARMLESS = enum.auto()  # it leaves no state, or only state that a capture reads or refuses
    CHANGES_FILES = enum.auto()  # the rank's watcher is told first
    BY_OPTION = enum.auto()  # harmless, made again at a restore, or refused in the process, as its first argument says
    ABSENT = enum.auto()  # it could change files unseen, so it fails with ENOSYS, as does any call newer than the table
    UNSUPPORTED = enum.auto()  # a rollback could not undo it, so it fails with EOPNOTSUPP
    REFUSED_IN_PROCESS = enum.auto()  # as REFUSED, but only until the process and those that it then starts have ended
    REFUSED = enum.auto()  # it runs, and if it succeeds the rank can never be saved


# These are harmless if they change nothing.
SETS_CREDENTIALS = [*(f"set{which}{kind}id" for which in ("", "re", "res", "fs") for kind in "ug"), "setgroups"]
_CALLS = {
    Treatment.HARMLESS: """
        read readv pread64 preadv preadv2 close close_range lseek dup dup2 dup3 pipe pipe2 tee vmsplice fcntl flock
        fsync fdatasync sync syncfs sync_file_range fadvise64 readahead cachestat getdents getdents64 getcwd chdir
        fchdir readlink readlinkat access faccessat faccessat2 stat fstat lstat newfstatat statx statfs fstatfs getxattr
        lgetxattr fgetxattr listxattr llistxattr flistxattr umask

        brk mprotect munmap mremap msync mincore madvise mlock mlock2 munlock mlockall munlockall memfd_create mbind
        get_mempolicy set_mempolicy set_mempolicy_home_node move_pages migrate_pages

        poll ppoll select pselect6 epoll_create epoll_create1 epoll_ctl epoll_wait epoll_pwait epoll_pwait2 eventfd
        eventfd2 signalfd signalfd4 timerfd_create timerfd_settime timerfd_gettime inotify_init inotify_init1
        inotify_add_watch inotify_rm_watch pidfd_open

        socket socketpair connect accept accept4 listen shutdown sendto recvfrom sendmsg recvmsg sendmmsg recvmmsg
        getsockname getpeername getsockopt setsockopt

        rt_sigaction rt_sigprocmask rt_sigreturn rt_sigpending rt_sigtimedwait rt_sigsuspend sigaltstack pause
        restart_syscall kill tkill tgkill rt_sigqueueinfo rt_tgsigqueueinfo pidfd_send_signal

        nanosleep clock_nanosleep clock_gettime clock_getres gettimeofday time times getrusage alarm getitimer
        setitimer timer_create timer_settime timer_gettime timer_getoverrun timer_delete

        futex futex_waitv set_robust_list get_robust_list set_tid_address rseq clone clone3 fork vfork execve execveat
        exit exit_group wait4 waitid getpid gettid getppid getpgrp getpgid getsid setsid setpgid getuid geteuid getgid
        getegid getgroups getresuid getresgid capget uname sysinfo getcpu getrandom personality getrlimit setrlimit
        prlimit64 getpriority setpriority ioprio_get sched_yield sched_getaffinity sched_setaffinity sched_getparam
        sched_setparam sched_getscheduler sched_setscheduler sched_get_priority_max sched_get_priority_min
        sched_getattr sched_rr_get_interval process_vm_readv process_vm_writev
    """,
    Treatment.CHANGES_FILES: """
        open openat creat write writev pwrite64 pwritev pwritev2 truncate ftruncate fallocate sendfile splice
        copy_file_range ioctl mmap chmod fchmod fchmodat fchmodat2 chown lchown fchown fchownat utime utimes futimesat
        utimensat mkdir mkdirat mknod mknodat symlink symlinkat link linkat bind unlink unlinkat rmdir rename renameat
        renameat2
    """,
    Treatment.BY_OPTION: "prctl arch_prctl membarrier",
    Treatment.ABSENT: "io_uring_setup io_setup openat2 open_by_handle_at",
    Treatment.UNSUPPORTED: "setxattr lsetxattr fsetxattr removexattr lremovexattr fremovexattr",
    Treatment.REFUSED_IN_PROCESS: f"""
        {" ".join(SETS_CREDENTIALS)} capset chroot unshare setns
        seccomp landlock_create_ruleset landlock_add_rule landlock_restrict_self sched_setattr ioprio_set pkey_alloc
        pkey_free pkey_mprotect modify_ldt perf_event_open userfaultfd name_to_handle_at
    """,
}
KEYRING_CALLS = "add_key", "request_key", "keyctl"  # absent behind a wall, since the keys are the cluster's user's
_TREATMENTS = {name: treatment for treatment, names in _CALLS.items() for name in names.split()}


def treatment(call: str) -> Treatment:
    return _TREATMENTS.get(call, Treatment.REFUSED)


class Prctl(enum.IntEnum):
    """The harmless options of `prctl`."""

    SET_PDEATHSIG, GET_PDEATHSIG = 1, 2
    SET_NAME, GET_NAME = 15, 16
    SET_TIMERSLACK, GET_TIMERSLACK = 29, 30
    SET_CHILD_SUBREAPER, GET_CHILD_SUBREAPER = 36, 37
    SET_NO_NEW_PRIVS, GET_NO_NEW_PRIVS = 38, 39
    SET_THP_DISABLE, GET_THP_DISABLE = 41, 42
    GET_DUMPABLE, GET_KEEPCAPS, GET_SECCOMP, CAPBSET_READ, GET_SECUREBITS = 3, 7, 21, 23, 27
    GET_TID_ADDRESS, GET_SPECULATION_CTRL, GET_AUXV = 40, 52, 0x41555856
    SET_VMA, SET_PTRACER = 0x53564D41, 0x59616D61  # only debuggers see what these set


class Clone(enum.IntEnum):
    """Flags of `clone`."""

    VM, FS, FILES, SIGHAND, VFORK, PARENT, THREAD = 0x100, 0x200, 0x400, 0x800, 0x4000, 0x8000, 0x10000
    SYSVSEM, PARENT_SETTID, CHILD_SETTID = 0x40000, 0x100000, 0x1000000
    NEWTIME, NEWNS, NEWIPC, NEWUSER, NEWPID = 0x80, 0x20000, 0x8000000, 0x10000000, 0x20000000
    ANY_NAMESPACE = 0x7E020080
    PTHREAD = VM | FS | FILES | SIGHAND | THREAD


def is_usual_clone(flags: int, exit_signal: int) -> bool:
    """A restore makes threads that share everything, and processes that share nothing."""
    if flags & Clone.THREAD:
        return flags & (Clone.PTHREAD | Clone.ANY_NAMESPACE) == Clone.PTHREAD
    if flags & Clone.VFORK:  # it shares its parent's memory only until its exec, which a freeze waits for
        flags &= ~Clone.VM
    return not flags & (Clone.PTHREAD | Clone.PARENT | Clone.ANY_NAMESPACE) and exit_signal == signal.SIGCHLD


REPEATED_MEMBARRIER = {4, 16, 64, 256}  # the registrations; its other commands leave nothing
ABSENT_ADVICE = 102  # MADV_GUARD_INSTALL fails as before Linux 6.13, since some kernels do not show its guards


class DescriptorKind(enum.Enum):
    """Those that are restored. Each value is how the descriptor's link in /proc begins."""

    FILE = "/"
    PIPE = "pipe:"
    UNIX_SOCKET = "socket:"
    EPOLL = "anon_inode:[eventpoll]"
    EVENTFD = "anon_inode:[eventfd]"
    TIMERFD = "anon_inode:[timerfd]"
    SIGNALFD = "anon_inode:[signalfd]"


DEVICES = "/dev/null", "/dev/zero", "/dev/urandom", "/dev/random"  # they have no state

# Flags of a mapping, as /proc/PID/smaps spells them: those that come of how it was mapped or locked, and those that
# `madvise` sets, with the advice. "uw" is the tracer's own, since a process that calls `userfaultfd` is refused.
MAPPED_FLAGS = {"rd", "wr", "ex", "sh", "mr", "mw", "me", "ms", "gd", "dw", "ac", "nr", "sd", "lo", "lf", "dp", "uw"}
ADVISED_FLAGS = {"rr": 1, "sr": 2, "dc": 10, "mg": 12, "hg": 14, "nh": 15, "dd": 16, "wf": 18}
# Reading smaps is slow, so it is done only if one of these flags may be set. The others are hints, or follow from the
# permissions. Only the calls and advice below set these, and `mmap` with MAP_DROPPABLE, GROWSDOWN, LOCKED or HUGETLB.
RARE_FLAGS = {"gd", "lo", "dp", "dc", "wf"}
RARE_FLAG_CALLS = "mlock", "mlock2", "mlockall"
RARE_ADVICE = ADVISED_FLAGS["dc"], ADVISED_FLAGS["wf"]
RARE_MMAP_FLAGS = 0x8 | 0x100 | 0x2000 | 0x40000


class Refusal(enum.Enum):
    """Each reason for which a rank is not saved."""

    CALL = "it has used a system call whose effect cannot be saved"
    DESCRIPTOR = "it holds a kind of descriptor that cannot be saved"
    NETWORK = "it holds a network socket"
    FOREIGN_SOCKET = "it holds a Unix socket that is not connected within the rank"
    IN_FLIGHT = "a socket holds unread datagrams, descriptors or connections"
    STALE_EPOLL = "an epoll set watches a descriptor that has been closed, or whose one shot is spent"
    KERNEL_FILE = "it has a device or a file of the kernel's open"
    LISTING = "it is in the middle of listing a folder"
    DELETED_FOLDER = "it is in a folder that has been deleted, or has one open"
    SHARED_DELETED_FILE = "it shares a deleted file with another rank or program"
    OUTSIDE_LOCK = "it holds a lock outside its folders, which a move would free"
    MAPPING = "it has a kind of mapping that cannot be saved"
    TIMER = "it has a timer that cannot be saved"
    SCHEDULING = "a thread has a real-time scheduling policy"
    CLONE_FLAGS = "a thread or process was made with unusual clone flags"
    PROCESS_GROUP = "a process has joined another's process group"
    MAIN_THREAD_ENDED = "a process's main thread has ended before the others"
    STOPPED = "a process has been stopped by a signal"
    BUSY = "it does not come to rest"
    UNHASHED = "a large input is still being hashed"
    UNREADABLE = "reading it failed"
    UNRESTORABLE = "it could not be restored"
    PLAIN_MUTEX = "it uses a robust or priority-inheriting mutex, and this host allows no namespaces"
