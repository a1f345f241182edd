"""All that depends on the processor: the numbers of system calls, the registers, and a little machine code.

The code is given as bytes, so that no compiler is needed.
"""

import ctypes
import os
import re
import struct
from collections.abc import Callable, Mapping

MACHINE = "x86_64"
AUDIT_ARCH = 0xC000003E

_FROM_0 = """
read write open close stat fstat lstat poll lseek mmap mprotect munmap brk rt_sigaction rt_sigprocmask rt_sigreturn
ioctl pread64 pwrite64 readv writev access pipe select sched_yield mremap msync mincore madvise shmget shmat shmctl dup
dup2 pause nanosleep getitimer alarm setitimer getpid sendfile socket connect accept sendto recvfrom sendmsg recvmsg
shutdown bind listen getsockname getpeername socketpair setsockopt getsockopt clone fork vfork execve exit wait4 kill
uname semget semop semctl shmdt msgget msgsnd msgrcv msgctl fcntl flock fsync fdatasync truncate ftruncate getdents
getcwd chdir fchdir rename mkdir rmdir creat link unlink symlink readlink chmod fchmod chown fchown lchown umask
gettimeofday getrlimit getrusage sysinfo times ptrace getuid syslog getgid setuid setgid geteuid getegid setpgid getppid
getpgrp setsid setreuid setregid getgroups setgroups setresuid getresuid setresgid getresgid getpgid setfsuid setfsgid
getsid capget capset rt_sigpending rt_sigtimedwait rt_sigqueueinfo rt_sigsuspend sigaltstack utime mknod uselib
personality ustat statfs fstatfs sysfs getpriority setpriority sched_setparam sched_getparam sched_setscheduler
sched_getscheduler sched_get_priority_max sched_get_priority_min sched_rr_get_interval mlock munlock mlockall munlockall
vhangup modify_ldt pivot_root _sysctl prctl arch_prctl adjtimex setrlimit chroot sync acct settimeofday mount umount2
swapon swapoff reboot sethostname setdomainname iopl ioperm create_module init_module delete_module get_kernel_syms
query_module quotactl nfsservctl getpmsg putpmsg afs_syscall tuxcall security gettid readahead setxattr lsetxattr
fsetxattr getxattr lgetxattr fgetxattr listxattr llistxattr flistxattr removexattr lremovexattr fremovexattr tkill time
futex sched_setaffinity sched_getaffinity set_thread_area io_setup io_destroy io_getevents io_submit io_cancel
get_thread_area lookup_dcookie epoll_create epoll_ctl_old epoll_wait_old remap_file_pages getdents64 set_tid_address
restart_syscall semtimedop fadvise64 timer_create timer_settime timer_gettime timer_getoverrun timer_delete
clock_settime clock_gettime clock_getres clock_nanosleep exit_group epoll_wait epoll_ctl tgkill utimes vserver mbind
set_mempolicy get_mempolicy mq_open mq_unlink mq_timedsend mq_timedreceive mq_notify mq_getsetattr kexec_load waitid
add_key request_key keyctl ioprio_set ioprio_get inotify_init inotify_add_watch inotify_rm_watch migrate_pages openat
mkdirat mknodat fchownat futimesat newfstatat unlinkat renameat linkat symlinkat readlinkat fchmodat faccessat pselect6
ppoll unshare set_robust_list get_robust_list splice tee sync_file_range vmsplice move_pages utimensat epoll_pwait
signalfd timerfd_create eventfd fallocate timerfd_settime timerfd_gettime accept4 signalfd4 eventfd2 epoll_create1 dup3
pipe2 inotify_init1 preadv pwritev rt_tgsigqueueinfo perf_event_open recvmmsg fanotify_init fanotify_mark prlimit64
name_to_handle_at open_by_handle_at clock_adjtime syncfs sendmmsg setns getcpu process_vm_readv process_vm_writev kcmp
finit_module sched_setattr sched_getattr renameat2 seccomp getrandom memfd_create kexec_file_load bpf execveat
userfaultfd membarrier mlock2 copy_file_range preadv2 pwritev2 pkey_mprotect pkey_alloc pkey_free statx io_pgetevents
rseq
"""
_FROM_424 = """
pidfd_send_signal io_uring_setup io_uring_enter io_uring_register open_tree move_mount fsopen fsconfig fsmount fspick
pidfd_open clone3 close_range openat2 pidfd_getfd faccessat2 process_madvise epoll_pwait2 mount_setattr quotactl_fd
landlock_create_ruleset landlock_add_rule landlock_restrict_self memfd_secret process_mrelease futex_waitv
set_mempolicy_home_node cachestat fchmodat2
"""
CALL_NAMES = dict(enumerate(_FROM_0.split())) | dict(enumerate(_FROM_424.split(), 424))
CALL_NUMBERS = {name: number for number, name in CALL_NAMES.items()}

# Options of arch_prctl: those that touch only the registers or read a setting, and the request for AMX.
HARMLESS_ARCH_PRCTL = {0x1001, 0x1002, 0x1003, 0x1004, 0x1011, 0x1021, 0x1022, 0x3001, 0x5005}
REPEATED_ARCH_PRCTL = {0x1023}
VECTOR_REGISTER_SET = 0x202  # NT_X86_XSTATE
VECTOR_REGISTER_BYTES = 16384  # at most
EPOLL_EVENT = struct.Struct("<IQ")

_REGISTERS = """r15 r14 r13 r12 rbp batch_at r11 r10 r9 r8 result rcx rdx rsi rdi number ip cs eflags sp ss fs_base
gs_base ds es fs gs"""
_ARGUMENTS = "rdi", "rsi", "rdx", "r10", "r8", "r9"
_RED_ZONE_BYTES = 128


class Registers(ctypes.Structure):
    """The kernel's `user_regs_struct`. Other files use only the fields that are declared here."""

    _fields_ = [(name, ctypes.c_long) for name in _REGISTERS.split()]
    ip: int
    sp: int
    number: int  # of the system call under way, or -1
    result: int  # also the number of a call that is about to be made
    batch_at: int  # the stub's place in its list

    @property
    def arguments(self) -> tuple[int, ...]:
        return self.rdi, self.rsi, self.rdx, self.r10, self.r8, self.r9

    def set_arguments(self, values: Mapping[int, int]) -> None:
        for index, value in values.items():
            setattr(self, _ARGUMENTS[index], value)

    def wind_back(self, number: int) -> None:
        """After a system call, has the same instruction make this one."""
        self.ip, self.result, self.number = self.ip - len(SYSCALL), number, -1

    def below_stack(self, size: int) -> int:
        """An address for a few bytes that the program cannot be using, since a signal could overwrite them."""
        return self.sp - _RED_ZONE_BYTES - size


SYSCALL, BREAKPOINT = bytes.fromhex("0f05"), bytes.fromhex("cc")

# The stub is copied to this address, which the kernel does not give out unasked. Room for its lists follows it.
STUB_AT = 0x2000_0000_0000
STUB_BYTES = 32 << 20
STUB_CALL_AT = STUB_AT + 5
STUB_BATCH_AT = STUB_AT + 9
STUB_GETRUSAGE_AT = STUB_AT + 222  # older images call the function at 62, which adds only the times
STUB_CLOCK_AT = STUB_AT + 79
STUB_MARK = 0x65626274  # as the third argument of a call that takes fewer, it tells the filter to let the call pass
SHIFTS_AT = STUB_AT + (31 << 20)  # see `shift_table`
COUNTS_AT, _MOST_COUNTS = SHIFTS_AT + (1 << 19), 4000  # see `count_table`
# A saved thread may be within the last three functions, so they are part of the image's format.
STUB = bytes.fromhex(
    # Pauses for ever. A rank's process 1 stays here.
    "b822000000"  # 1: mov eax, pause
    "0f05"  # syscall
    "ebf7"  # jmp 1b
    # Runs a list of calls of 8 words each: the number, six arguments and the result. Stops at -1, or at an error.
    "488b03"  # 2: mov rax, [rbx]
    "4885c0"  # test rax, rax
    "782c"  # js 3f
    "488b7b08"  # mov rdi, [rbx + 8]
    "488b7310"  # mov rsi, [rbx + 16]
    "488b5318"  # mov rdx, [rbx + 24]
    "4c8b5320"  # mov r10, [rbx + 32]
    "4c8b4328"  # mov r8, [rbx + 40]
    "4c8b4b30"  # mov r9, [rbx + 48]
    "0f05"  # syscall
    "48894338"  # mov [rbx + 56], rax
    "483d00f0ffff"  # cmp rax, -4096
    "7706"  # ja 3f
    "4883c340"  # add rbx, 64
    "ebcc"  # jmp 2b
    "cc"  # 3: int3
    # getrusage
    "41b862000000"  # mov r8d, getrusage
    "41b940420f00"  # mov r9d, 1000000 (units in a second)
    "4189fa"  # mov r10d, edi (0 for the process's time, and 1 for the thread's)
    "eb10"  # jmp 4f
    # clock_gettime
    "41b8e4000000"  # mov r8d, clock_gettime
    "41b900ca9a3b"  # mov r9d, 1000000000
    "448d57fe"  # lea r10d, [rdi - 2]
    # Both note the table's stamp, and make a key of the first argument and the id of the process or thread.
    "48a10000f00100200000"  # 4: mov rax, [SHIFTS_AT]
    "50"  # push rax
    "ba74626265"  # mov edx, STUB_MARK
    "31c0"  # xor eax, eax
    "4183fa01 7708"  # cmp r10d, 1; ja 6f
    "b027 7202"  # mov al, getpid; jb 5f
    "b0ba"  # mov al, gettid
    "0f05"  # 5: syscall
    "89f9 48c1e120 4809c1"  # 6: mov ecx, edi; shl rcx, 32; or rcx, rax
    # They look the key up, and make the call.
    "49bbf8ffef0100200000"  # mov r11, SHIFTS_AT - 8
    "4983c310"  # 7: add r11, 16
    "49390b 7406"  # cmp [r11], rcx; je 8f
    "49833b00 75f1"  # cmp qword [r11], 0; jne 7b
    "41ff7308"  # 8: push [r11 + 8]
    "4489c0 0f05"  # mov eax, r8d; syscall
    "5a 59"  # pop rdx; pop rcx
    # If the rank has been restored meanwhile, they start again. Otherwise they add what they found.
    "49bb0000f00100200000"  # mov r11, SHIFTS_AT
    "493b0b 75a4"  # cmp rcx, [r11]; jne 4b
    "85c0 751c"  # test eax, eax; jnz 9f
    "488b06 490fafc1"  # mov rax, [rsi]; imul rax, r9
    "48034608 4801d0"  # add rax, [rsi + 8]; add rax, rdx
    "4899 49f7f9"  # cqo; idiv r9
    "488906 48895608"  # mov [rsi], rax; mov [rsi + 8], rdx
    "31c0"  # xor eax, eax
    "31d2 c3"  # 9: xor edx, edx; ret
    # getrusage with the counters too. It notes the stamp, makes the same key, and looks that up in the other table.
    "48a10000f00100200000 50 e850ffffff"  # 1: mov rax, [SHIFTS_AT]; push rax; call getrusage
    "85c0 7555 ba74626265 83ff01 774b"  # test eax, eax; jnz 6f; mov edx, STUB_MARK; cmp edi, 1; ja 6f
    "b027 7202 b0ba 0f05"  # mov al, getpid; jb 2f; mov al, gettid; 2: syscall
    "89f9 48c1e120 4809c1 49bb88fff70100200000"  # mov ecx, edi; shl rcx, 32; or rcx, rax; mov r11, COUNTS_AT - 120
    "4983c378 49833b00 7424 49390b 75f1"  # 3: add r11, 120; cmp qword [r11], 0; je 5f; cmp [r11], rcx; jne 3b
    "b90d000000 498b44cb08"  # mov ecx, 13; 4: mov rax, [r11 + 8 * rcx + 8]
    "480144ce20 e2f4"  # add [rsi + 8 * rcx + 32], rax; loop 4b
    "498b4308 483b4620 7e04 48894620"  # mov rax, [r11 + 8]; cmp rax, [rsi + 32]; jle 5f; mov [rsi + 32], rax (the peak)
    "31c0 59 49bb0000f00100200000"  # 5: xor eax, eax; 6: pop rcx; mov r11, SHIFTS_AT
    "493b0b 7587 c3"  # cmp rcx, [r11]; jne 1b; ret
)
ADDRESS_SPACE_END = 0x7FFF_FFFF_F000  # unless a program asks for more
SPARE_VDSO_AT = 0x2100_0000_0000  # where the vdso goes if the image came from another kernel

_WAIT_FOR_INPUT = bytes.fromhex(
    "31c0"  # xor eax, eax (read)
    "31ff"  # xor edi, edi
    "4889e6"  # mov rsi, rsp
    "ba01000000"  # mov edx, 1
    "0f05"  # syscall
    "b83c000000"  # mov eax, exit
    "0f05"  # syscall
)


def empty_program() -> bytes:
    """An executable that reads its input and exits. A rank grows out of it, and so has nothing of the worker's."""
    at, headers = 0x400000, 64 + 56
    size = headers + len(_WAIT_FOR_INPUT)
    file_header = struct.pack("<16sHHIQQQIHHH6x", b"\x7fELF\2\1\1", 2, 62, 1, at + headers, 64, 0, 0, 64, 56, 1)
    return file_header + struct.pack("<II6Q", 1, 5, 0, at, at, size, size, 4096) + _WAIT_FOR_INPUT


def shift_table(shifts: Mapping[tuple[int, int], int]) -> bytes:
    """A new stamp, and what the stub is to add: by the call's first argument, and the process's or thread's id."""
    entries = (struct.pack("IIq", owner, which, shift) for (which, owner), shift in shifts.items())
    return os.urandom(8) + b"".join(entries) + bytes(16)


def count_table(counts: Mapping[tuple[int, int], tuple[int, ...]]) -> bytes:
    """The 14 words that follow the times in a `rusage`, by the same keys."""
    entries = [struct.pack("II14q", owner, which, *words) for (which, owner), words in counts.items()]
    return b"".join(entries[:_MOST_COUNTS]) + bytes(8)


GETRUSAGE_CALL = bytes.fromhex("b862000000") + SYSCALL  # mov eax, getrusage
NEAR_BYTES = 1 << 30  # well within the reach of a near jump
_ENDBR64 = bytes.fromhex("f30f1efa")


def begins_getrusage(at: int, read: Callable[[int, int], bytes]) -> bool:
    """Whether GETRUSAGE_CALL is at this address, at the start of a function, as it is in glibc."""
    return read(at - at % 16, at % 16 + len(GETRUSAGE_CALL)).removeprefix(_ENDBR64) == GETRUSAGE_CALL


def getrusage_detour(at: int, site: int) -> bytes:
    """Code for the address `at` that takes the place of the GETRUSAGE_CALL at `site`, and keeps the same registers."""
    code = bytes.fromhex("488d642480 52 4150 4151 4152")  # lea rsp, [rsp - 128]; push rdx, r8, r9 and r10
    code += b"\x48\xb8" + struct.pack("Q", STUB_GETRUSAGE_AT) + b"\xff\xd0"  # mov rax, that; call rax
    code += bytes.fromhex("415a 4159 4158 5a 488da42480000000")  # pop them; lea rsp, [rsp + 128]
    return code + near_jump(at + len(code), site + len(GETRUSAGE_CALL))


def near_jump(at: int, goal: int) -> bytes:
    return b"\xe9" + struct.pack("i", goal - at - 5)


def far_jump(goal: int) -> bytes:
    return b"\x48\xb8" + struct.pack("Q", goal) + b"\xff\xe0"  # mov rax, goal; jmp rax


def function_that_calls(number: int) -> bytes:
    return b"\xb8" + struct.pack("i", number) + SYSCALL + b"\xc3"  # mov eax, number; syscall; ret


_INSTRUCTIONS = re.compile(
    r"s+e\d|avx|amx|fma|f16c|bmi|xsave|v?aes|sha|v?pclmul|gfni|adx|abm|movbe|rtm$|rd[rsp]|pku|apx"
)


def processor_class(cpuinfo: Mapping[str, str]) -> str:
    """Libraries choose their code once, so a rank stays among processors of one vendor with the same instructions."""
    flags = filter(_INSTRUCTIONS.match, cpuinfo.get("flags", "").split())
    return " ".join([cpuinfo.get("vendor_id", "other"), *sorted(flags)])


def call_code(name: str) -> bytes:
    """The two instructions with which a C library usually makes a system call."""
    return b"\xb8" + struct.pack("I", CALL_NUMBERS[name]) + SYSCALL
