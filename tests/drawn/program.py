"""`program.py SEED STEPS [FAMILY...]` is a deterministic program that the seed draws. It knows nothing of Ebbtide.

Each rank does one drawn act in each step, and prints what the kernel answers, errors included. A seed uses only some
of the acts and places, since a rare state is reached more often when fewer acts compete to destroy it.
With the word `mpi` among the families, it is an MPI program.
"""

import ctypes
import errno
import fcntl
import mmap
import os
import random
import resource
import select
import signal
import socket
import stat
import struct
import subprocess
import sys
import tempfile
import threading
import time
import zlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SIGNALS = [signal.SIGUSR2, signal.SIGHUP, signal.SIGRTMIN + 3, signal.SIGRTMIN + 4]
TIMER_SIGNAL = signal.SIGRTMIN + 5
NAMES = ["a", "b", "c", "a", "b", "d", "e", "d/a", "d/b", "e/a"]
SIZES = [0, 1, 100, 4096, 5000, 70_000, 1_100_000]
PAGE, MOST_HELD = mmap.PAGESIZE, 12
ACTS = {}

libc = ctypes.CDLL(None, use_errno=True)
libc.mmap.restype = libc.mremap.restype = ctypes.c_long
draw = random.Random()
places, files, folders, streams, maps, timers, threads, children, filters, said = {}, [], [], [], [], [], [], [], [], []
known_ids, readings, is_shared = [os.getppid(), os.getpid()], threading.local(), {}


def act(family):
    return lambda function: ACTS.setdefault(function, family) and function


def call(name, *arguments):
    result = getattr(libc, name)(*(ctypes.c_long(one) if isinstance(one, int) else one for one in arguments))
    if result == -1:
        raise OSError(ctypes.get_errno(), name)
    return result


def pick(*options):
    said.append(chosen := draw.choice(options))
    return chosen


def one_of(held, remove=False):
    index = pick(*range(len(held)))
    return held.pop(index) if remove else held[index]


def path(place=None):
    return f"{places[place or pick(*places)]}/{pick(*NAMES)}"


def two_paths():
    return path(place := pick(*places)), path(place)


def data(most=SIZES[-1]):
    return draw.randbytes(min(pick(*SIZES), most))


def who(pid):
    """Ids differ from run to run, but not whose they are."""
    return known_ids.index(pid) if pid in known_ids else min(pid, 0)


def buffer(contents=b"", size=0):
    return ctypes.create_string_buffer(contents, max(size, len(contents)))


def attempt(function):
    said.clear()
    try:
        result = function()
    except OSError as error:
        result = errno.errorcode[error.errno]
    except IndexError:
        result = "nothing to act on"
    return f"{function.__name__}{said} {result}"


def described(file):
    """A time is shown only if the program has set it."""
    status = os.fstat(file)
    contents = zlib.crc32(Path(f"/proc/self/fd/{file}").read_bytes())
    return oct(status.st_mode), status.st_size, contents, status.st_mtime < 10**6 and status.st_mtime


# Files and names.


@act("files")
def open_file():
    flags = pick(os.O_RDWR, os.O_RDWR, os.O_WRONLY, os.O_RDONLY) | pick(0, 0, os.O_APPEND, os.O_TRUNC, os.O_EXCL)
    files.append(os.open(path(), flags | os.O_CREAT, 0o666))


@act("files")
def open_nameless():
    in_memory = pick(True, False)
    files.append(os.memfd_create("x") if in_memory else os.open(places[pick(*places)], os.O_TMPFILE | os.O_RDWR))


@act("files")
def write_whole():
    with open(path(), pick("wb", "ab")) as file:
        return file.write(data())


@act("files")
def write():
    return os.write(one_of(files), data())


@act("files")
def write_at():
    return os.pwritev(one_of(files), [data(), data(100)], pick(*SIZES))


@act("files")
def read():
    return zlib.crc32(os.read(one_of(files), pick(*SIZES)))


@act("files")
def seek():
    return os.lseek(one_of(files), pick(*SIZES), pick(os.SEEK_SET, os.SEEK_CUR))


@act("files")
def resize():
    file, size = one_of(files), pick(*SIZES)
    return os.ftruncate(file, size) if pick(True, False) else os.posix_fallocate(file, 0, size)


@act("files")
def punch_hole():
    return call("fallocate", one_of(files), 3, pick(*SIZES), pick(*SIZES))


@act("files")
def send_file():
    into, source = one_of(files), one_of(files)
    return os.path.sameopenfile(into, source) or os.sendfile(into, source, 0, pick(*SIZES))


@act("files")
def inspect_file():
    file = one_of(files)
    flags = fcntl.fcntl(file, fcntl.F_GETFL) & (os.O_ACCMODE | os.O_APPEND | os.O_NONBLOCK)
    return described(file), flags, os.lseek(file, 0, os.SEEK_CUR), os.get_inheritable(file)


@act("files")
def duplicate():
    files.append(fcntl.fcntl(one_of(files), pick(fcntl.F_DUPFD, fcntl.F_DUPFD_CLOEXEC), pick(0, 300)))


@act("files")
def lock():
    fcntl.flock(one_of(files), pick(fcntl.LOCK_SH, fcntl.LOCK_EX, fcntl.LOCK_UN) | fcntl.LOCK_NB)


@act("files")
def close_file():
    os.close(one_of(files, remove=True))


@act("files")
def lock_range():
    file, layout = one_of(files), struct.Struct("hhqqi4x")
    wanted = layout.pack(pick(fcntl.F_RDLCK, fcntl.F_WRLCK, fcntl.F_UNLCK), 0, pick(0, 5, 100), pick(0, 10), 0)
    fcntl.fcntl(file, pick(fcntl.F_SETLK, fcntl.F_OFD_SETLK), wanted)


@act("files")
def ask_who_locks():
    """Of one byte, and only for a lock that excludes all others, so that there is one answer."""
    layout = struct.Struct("hhqqi4x")
    asked = layout.pack(fcntl.F_RDLCK, 0, pick(0, 7, 105), 1, 0)
    *lock, pid = layout.unpack(fcntl.fcntl(one_of(files), fcntl.F_OFD_GETLK, asked))
    return lock, who(pid)


@act("files")
def set_flags():
    fcntl.fcntl(one_of(files), fcntl.F_SETFL, pick(0, os.O_APPEND, os.O_NONBLOCK))


@act("files")
def compare_files():
    file = one_of(files)
    return [os.path.sameopenfile(file, other) for other in files], os.path.samestat(os.fstat(file), os.stat(path()))


@act("files")
def set_attributes():
    os.fchmod(one_of(files), pick(0o600, 0o755)), os.utime(one_of(files), (1, pick(3000, 4000)))


@act("links")
def name_open_file():
    """Some libraries write a file with no name, and give it one when it is whole."""
    file, name = one_of(files), path()
    if "mpi" in allowed or len(places) > 1:  # a rank's folders are separate file systems, and ours may not be
        return None
    return call("linkat", -100, b"/proc/self/fd/%d" % file, -100, os.fsencode(name), 0x400)


@act("names")
def exchange():
    old, new = map(os.fsencode, two_paths())
    return call("renameat2", -100, old, -100, new, 2)


@act("names")
def open_folder():
    folders.append(os.open(f"{places[pick(*places)]}/{pick('.', 'd', 'e')}", os.O_DIRECTORY | pick(0, os.O_PATH)))


@act("names")
def use_folder():
    folder = one_of(folders, remove=True)
    try:
        files.append(os.open(pick("a", "b"), os.O_RDWR | os.O_CREAT, 0o666, dir_fd=folder))
    finally:
        os.close(folder)


@act("names")
def remove():
    os.unlink(path())


@act("names")
def rename():
    os.rename(*two_paths())


@act("names")
def make_folder():
    os.mkdir(f"{places[pick(*places)]}/{pick('d', 'e')}")


@act("names")
def remove_folder():
    os.rmdir(path())


@act("names")
def set_mode():
    os.chmod(path(), pick(0o700, 0o755, 0o777))


@act("names")
def set_time():
    os.utime(path(), (1, pick(1000, 2000)))


@act("links")
def hard_link():
    old, new = two_paths()
    return os.link(old, new, follow_symlinks=False)


@act("links")
def symbolic_link():
    os.symlink(pick(*NAMES), path())


@act("names")
def survey(place=None):
    found, top = [], places[place or pick(*places)]
    for name in sorted(f"{parent}/{name}" for parent, *names in os.walk(top) for name in names[0] + names[1]):
        if stat.S_ISREG(mode := os.lstat(name).st_mode):
            with open(name, "rb") as file:
                found.append((name[len(top) :], *described(file.fileno()), os.stat(name).st_nlink))
        else:
            found.append((name[len(top) :], os.readlink(name) if stat.S_ISLNK(mode) else oct(mode)))
    return found


# Pipes, sockets and the like. None blocks, and none is filled, since its room depends on how the bytes were cut up.


@act("streams")
def open_stream():
    match pick("pipe", "socket", "accepted", "eventfd", "semaphore", "timerfd"):
        case "pipe":
            made = os.pipe()
        case "socket":
            made = [end.detach() for end in socket.socketpair()]
        case "accepted":
            with socket.socket(socket.AF_UNIX) as caller:
                caller.connect(listener.getsockname())
                made = [listener.accept()[0].detach(), caller.detach()]
        case "timerfd":
            made = [call("timerfd_create", time.CLOCK_MONOTONIC, 0)]
            call("timerfd_settime", made[0], 1, buffer(struct.pack("16x2q", *divmod(time.monotonic_ns(), 10**9))), 0)
            select.select(made, [], [])
        case kind:
            made = [os.eventfd(pick(0, 3), os.EFD_SEMAPHORE * (kind == "semaphore"))]
    for stream in made:
        os.set_blocking(stream, False)
        streams.append(stream)


@act("streams")
def send():
    return os.write(one_of(streams), pick(1, 2, 77).to_bytes(8, "little"))


@act("streams")
def receive():
    return os.read(one_of(streams), pick(3, 8, 100)).hex()


@act("streams")
def poll():
    with select.epoll() as watcher:
        for stream in streams:
            watcher.register(stream, select.EPOLLIN | select.EPOLLOUT | select.EPOLLRDHUP)
        return sorted((streams.index(stream), events) for stream, events in watcher.poll(0))


@act("streams")
def watch():
    stream, events = one_of(streams), pick(select.EPOLLIN, select.EPOLLOUT) | pick(0, select.EPOLLONESHOT)
    event = buffer(struct.pack("<IQ", events, draw.randrange(1000)))
    return call("epoll_ctl", kept_set.fileno(), pick(1, 1, 2, 3), stream, event)


@act("streams")
def poll_kept_set():
    return sorted(kept_set.poll(0))


@act("streams")
def size_pipe():
    if "mpi" in allowed:  # the pretended user shares root's allowance for pipes, which other tests may use up
        return None
    stream = one_of(streams)
    return fcntl.fcntl(stream, fcntl.F_GETPIPE_SZ), fcntl.fcntl(stream, fcntl.F_SETPIPE_SZ, pick(1 << 16, 1 << 17))


@act("streams")
def pass_file():
    first, second = socket.socketpair()
    with first, second:
        socket.send_fds(first, [b"x"], [one_of(files)])
        files.extend(socket.recv_fds(second, 1, 1)[1])


@act("streams")
def shut_down():
    return call("shutdown", one_of(streams), pick(0, 1, 2))


@act("streams")
def socket_option():
    stream, option = one_of(streams), pick(socket.SO_SNDBUF, socket.SO_RCVBUF, socket.SO_KEEPALIVE)
    old, size, new = ctypes.c_int(), ctypes.c_int(4), ctypes.c_int(pick(50_000, 90_000))
    call("getsockopt", stream, socket.SOL_SOCKET, option, ctypes.byref(old), ctypes.byref(size))
    call("setsockopt", stream, socket.SOL_SOCKET, option, ctypes.byref(new), 4)
    return old.value


@act("streams")
def duplicate_stream():
    streams.append(os.dup(one_of(streams)))


@act("streams")
def close_stream():
    libc.epoll_ctl(kept_set.fileno(), 2, stream := one_of(streams, remove=True), None)
    os.close(stream)


# Mappings. They are read and written through the kernel, so that a page that cannot be reached gives an error.


def copy_page(name, address, contents):
    here, there = (ctypes.c_long * 2)(ctypes.addressof(contents), len(contents)), (ctypes.c_long * 2)(address, PAGE)
    try:
        call(name, os.getpid(), here, 1, there, 1, 0)
    except OSError as error:
        return errno.errorcode[error.errno]
    return zlib.crc32(contents)


def some_page():
    address, pages = one_of(maps)
    return address + PAGE * pick(*range(pages))


@act("maps")
def map_memory():
    pages, how = pick(1, 2, 5, 20), pick(mmap.MAP_SHARED, mmap.MAP_SHARED, mmap.MAP_PRIVATE)
    source = (how, one_of(files), PAGE * pick(0, 0, 1)) if pick(True, True, False) else (how | mmap.MAP_ANON, -1, 0)
    maps.append((call("mmap", 0, pages * PAGE, pick(1, 3, 3), *source), pages))
    is_shared[maps[-1][0]] = how == mmap.MAP_SHARED


@act("maps")
def store():
    """The kernel stamps a file only if the store faults, which depends on its writing back. So each is made to."""
    page = some_page()
    if is_shared[maps[said[-2]][0]]:
        libc.madvise(ctypes.c_long(page), PAGE, 24)  # MADV_DONTNEED_LOCKED, which keeps a shared page's bytes
    return copy_page("process_vm_writev", page, ctypes.create_string_buffer(draw.randbytes(1), 1))


@act("maps")
def load():
    page = ctypes.create_string_buffer(PAGE)
    found = [[copy_page("process_vm_readv", at + PAGE * index, page) for index in range(pages)] for at, pages in maps]
    return [(sums.count("EFAULT"), zlib.crc32(repr(sums).encode())) for sums in found]


@act("maps")
def protect():
    return call("mprotect", some_page(), PAGE, pick(0, 1, 3, 3))


@act("maps")
def discard():
    return call("madvise", some_page(), PAGE, mmap.MADV_DONTNEED)


@act("maps")
def advise():
    return call("madvise", some_page(), PAGE, pick(18, 19))  # to wipe it at a fork, or keep it


@act("maps")
def lock_page():
    return call(pick("mlock", "munlock"), some_page(), PAGE)


@act("maps")
def remap():
    """Only one page, since the kernel joins neighbouring mappings in ways that a program cannot rely on."""
    address, pages = one_of(maps)
    if pages == 1:
        moved = call("mremap", address, PAGE, 3 * PAGE, 1)
        maps[maps.index((address, 1))], is_shared[moved] = (moved, 3), is_shared[address]


@act("maps")
def unmap():
    address, pages = one_of(maps, remove=True)
    return call("munmap", address, pages * PAGE)


# Signals, which stay blocked and queued until they are asked for, and the settings of a process.


@act("signals")
def send_signal():
    number = int(pick(*SIGNALS))
    os.kill(os.getpid(), number) if pick(True, False) else signal.pthread_kill(threading.get_ident(), number)


@act("signals")
def take_signal():
    info = signal.sigtimedwait([pick(*SIGNALS)], 0)
    return info and (info.si_signo, info.si_code, who(info.si_pid)), sorted(
        map(int, signal.sigpending() & set(SIGNALS))
    )


@act("signals")
def signal_first_process():
    number = int(pick(*SIGNALS))
    return os.kill(known_ids[1], number) if pick(True, False) else call("sigqueue", known_ids[1], number, pick(1, 2))


@act("signals")
def read_signal():
    number, _, code, sender, value = struct.unpack_from("4i28xi", os.read(signal_reader, 128))
    return number, code, who(sender), value


@act("signals")
def make_timer():
    event, timer = struct.pack("Qii48x", pick(1, 2), TIMER_SIGNAL, 0), ctypes.c_int()
    call("syscall", 222, pick(time.CLOCK_REALTIME, time.CLOCK_MONOTONIC), buffer(event), ctypes.byref(timer))
    timers.append(timer.value)


@act("signals")
def set_posix_timer():
    timer, old = one_of(timers), buffer(size=32)
    left = pick((0, 0), (5000, 0), (0, 5_000_000))
    call("syscall", 223, timer, 0, buffer(struct.pack("4q", pick(0, 7000), 0, *left)), old)
    interval, _, seconds, _ = struct.unpack("4q", old)
    return seconds and interval, round(seconds, -3), left[1] and signal.sigwaitinfo([TIMER_SIGNAL]).si_code


@act("signals")
def delete_timer():
    return call("syscall", 226, one_of(timers, remove=True))


@act("signals")
def set_handler():
    return libc.signal(int(pick(*SIGNALS)), ctypes.c_long(pick(0, 0, 1)))


@act("signals")
def set_timer():
    left, interval = signal.setitimer(pick(0, 1, 2), pick(0, 5000, 9000), pick(0, 7000))
    return round(left, -3), left and interval


@act("signals")
def await_alarm():
    signal.setitimer(signal.ITIMER_REAL, 0.01)
    return int(signal.sigwait([signal.SIGALRM]))


@act("settings")
def set_umask():
    return os.umask(pick(0o22, 0o77, 0o27))


@act("settings")
def set_limit():
    old, hard = resource.getrlimit(resource.RLIMIT_MSGQUEUE)
    resource.setrlimit(resource.RLIMIT_MSGQUEUE, (pick(100, 200), hard))
    return old


@act("settings")
def set_slack():
    return call("prctl", 30), call("prctl", 29, pick(40_000, 60_000))


@act("settings")
def set_name():
    call("prctl", 16, old := buffer(size=16)), call("prctl", 15, pick(b"one", b"two) 3"))
    return old.value


@act("settings")
def tell_ids():
    own, _, rest = Path("/proc/self/stat").read_text().partition(" ")
    shown = int(own), int(rest.rpartition(")")[2].split()[1]), int(os.readlink("/proc/self"))
    is_listed = str(threading.get_native_id()) in os.listdir(f"/proc/{os.getpid()}/task")
    is_as_it_began = threading.get_native_id() == threading.current_thread().native_id or os.getpid() != known_ids[1]
    return list(map(who, (os.getpid(), os.getppid(), *shown))), is_listed, is_as_it_began


@act("settings")
def read_clocks():
    """Whether any has gone back. They are read often enough to count as polled."""
    for _ in range(pick(1, 150)):
        usage = (resource.getrusage(which) for which in (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN))
        now = [time.monotonic(), time.process_time(), time.thread_time(), *(round(sum(one[:2]), 6) for one in usage)]
        now += [os.times().elapsed, time.clock_gettime(time.pthread_getcpuclockid(threading.get_ident()))]
        before, vars(readings)[os.getpid()] = vars(readings).get(os.getpid(), now), now
        if back := [index for index, then in enumerate(before) if now[index] < then - 2e-6]:
            return back


# Threads and children, which do the acts above when they are asked to.


def simple_act():
    return attempt(draw.choice([one for one in chosen if ACTS[one] not in ("threads", "children", "commands")]))


def digest_slowly(contents):
    total = 0
    for _ in range(20):
        total = zlib.crc32(zlib.compress(contents, 1), total)
        time.sleep(0.002)
    return total


@act("threads")
def start_thread():
    (thread := ThreadPoolExecutor(1)).submit(int).result()
    threads.append((thread, thread.submit(digest_slowly, data(70_000))))


@act("threads")
def ask_thread():
    return one_of(threads)[0].submit(simple_act).result()


@act("threads")
def end_thread():
    thread, digest = one_of(threads, remove=True)
    thread.shutdown()
    return digest.result()


@act("children")
def start_child():
    ours, theirs = socket.socketpair()
    leads = pick(int, os.setsid, os.setpgrp)
    said.clear()
    if not (pid := os.fork()):
        leads()
        known_ids.append(os.getpid()), timers.clear()
        os.dup2(call("epoll_create1", 0), kept_set.fileno())
        theirs.sendall(b"\n")
        while (order := theirs.recv(1)[0]) > 3:
            draw.seed(order + draw.random())
            theirs.sendall(f"{simple_act()}\n".encode())
        os._exit(order)
    theirs.close()
    ours.recv(1)
    children.append((pid, ours)), known_ids.append(pid)


@act("children")
def ask_child():
    (channel := one_of(children)[1]).send(bytes([draw.randrange(4, 256)]))
    with channel.makefile() as answers:
        return answers.readline().strip()


@act("children")
def end_child():
    """It is not waited for."""
    pid, channel = one_of(children)
    channel.send(bytes([pick(0, 3)])) if pick(True, False) else os.kill(pid, signal.SIGTERM)
    ended = os.waitid(os.P_PID, pid, os.WEXITED | os.WNOWAIT)
    return ended.si_status, who(ended.si_pid)


@act("children")
def reap_child():
    pid, channel = one_of(children, remove=True)
    with channel:
        leads = os.getpgid(pid) == pid, os.getsid(pid) == pid
        os.kill(pid, signal.SIGKILL)
        ended, status = os.waitpid(-pid if leads[0] else pid, 0)
        return leads, who(ended), status


@act("commands")
def run_command():
    script = pick('cksum < "$0"', 'sleep 0.02; echo more >> "$0"', 'seq 30000 | sort -r | tee "$0" | cksum')
    done = subprocess.run(["sh", "-c", script, path()], capture_output=True)
    return done.returncode, done.stdout


@act("commands")
def start_filter():
    script = pick("exec cat", "cat | cat", 'while read -r line; do echo "$line" | cat; done', "timeout 900 cat; exit 4")
    filters.append(subprocess.Popen(["sh", "-c", script], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0))


@act("commands")
def use_filter():
    (running := one_of(filters)).stdin.write(b"%d\n" % pick(1, 22))
    return running.stdout.readline(), running.poll()


@act("commands")
def end_filter():
    with one_of(filters, remove=True) as running:
        running.kill()
    return running.returncode


@act("commands")
def name_by_process_id():
    """As scripts do that take `$$` to be unique."""
    subprocess.run(["sh", "-c", ': > "$0/$$"', by_id], check=True)
    return len(os.listdir(by_id))


def choose_acts(families):
    some = [family for family in families if family == "files" or draw.random() < 0.6]
    needed = open_file, write, store, open_stream, map_memory, load, start_thread, start_child, survey, ask_child
    acts = [one for one, family in ACTS.items() if family in some and (one in needed or draw.random() < 0.75)]
    return [one for one in acts for _ in range(4 if one in needed else draw.choice([1, 1, 3]))]


def take_steps(world, steps):
    closers = (files, close_file), (streams, close_stream), (maps, unmap), (threads, end_thread)
    for step in range(steps):
        print(step, line := attempt(draw.choice(chosen)), flush=step % 7 == 0)
        for held, closer in (
            *closers,
            (children * 4, reap_child),
            (filters * 6, end_filter),
            (folders * 6, use_folder),
        ):
            if len(held) > MOST_HELD:
                print(step, attempt(closer))
        if not world:
            continue
        time.sleep(float(os.environ["DRAWN_PACE_S"]))
        assert world.allgather((step, line))[world.rank - 1][0] == step
        while step == steps // 2 and not world.bcast(os.path.exists(os.environ["DRAWN_GATE"])):
            time.sleep(0.01)
    print(*map(survey, places), *map(described, files), load(), poll(), sep="\n")
    while children:
        print(attempt(reap_child))


if __name__ == "__main__":
    signal.pthread_sigmask(signal.SIG_BLOCK, [*SIGNALS, signal.SIGALRM, TIMER_SIGNAL])  # before MPI starts any thread
    allowed, world = sys.argv[3:], None
    if "mpi" in allowed:
        from mpi4py.MPI import COMM_WORLD as world

    for number in SIGNALS:
        signal.signal(number, signal.SIG_DFL)
    os.umask(0o22)
    own, by_id = f"rank-{world.rank if world else 0}", tempfile.mkdtemp()
    draw.seed(f"{sys.argv[1]} {own}")
    tops = {"job": own, "tmp": f"{tempfile.gettempdir()}/{own}", "elsewhere": f"{os.environ['DRAWN_OUT']}/{own}"}
    for place in draw.choices([place for place in tops if place in allowed], k=draw.choice([1, 1, 2])):
        os.makedirs(places.setdefault(place, tops[place]), exist_ok=True)
    kept_set, listener = select.epoll(), socket.create_server(f"{by_id}.socket", family=socket.AF_UNIX)
    mask = struct.pack("Q120x", sum(1 << number - 1 for number in SIGNALS))
    signal_reader = call("signalfd", -1, buffer(mask), os.O_NONBLOCK) if draw.random() < 0.5 else -1
    chosen = choose_acts(allowed)
    print("ready", flush=True)
    take_steps(world, int(sys.argv[2]))
