"""`program.py SEED STEPS [FAMILY...]` is a deterministic MPI program that the seed draws. It knows nothing of Ebbtide.

Each rank does one drawn act in each step, and prints what the kernel answers, errors included. A seed uses only some
of the acts and places, since a rare state is reached more often when fewer acts compete to destroy it.
"""

import ctypes
import errno
import fcntl
import io
import mmap
import os
import random
import resource
import select
import signal
import socket
import stat
import subprocess
import sys
import tempfile
import threading
import time
import zlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SIGNALS = [signal.SIGUSR2, signal.SIGHUP, signal.SIGRTMIN + 3, signal.SIGRTMIN + 4]
NAMES = ["a", "b", "c", "a", "b", "d", "e", "d/a", "d/b", "e/a"]
SIZES = [0, 1, 100, 4096, 5000, 70_000, 1_100_000]
PAGE, MOST_HELD = mmap.PAGESIZE, 12
ACTS = {}

libc = ctypes.CDLL(None, use_errno=True)
libc.mmap.restype = libc.mremap.restype = ctypes.c_long
draw = random.Random()
places, kept_open, files, streams, maps, threads, children, said = {}, {}, [], [], [], [], [], []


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
    file = one_of(files, remove=True)
    if maps and "known" not in allowed:  # a lock that only a mapping holds is refused, or lost after a move
        fcntl.flock(file, fcntl.LOCK_UN)
    os.close(file)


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
    """Not elsewhere, where a rollback would stop the job by name."""
    old, new = two_paths()
    return "elsewhere" in said or os.link(old, new, follow_symlinks=False)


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
    match pick("pipe", "socket", "eventfd", "semaphore"):
        case "pipe":
            made = os.pipe()
        case "socket":
            made = [end.detach() for end in socket.socketpair()]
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
    os.close(one_of(streams, remove=True))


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
    maps.append((address := call("mmap", 0, pages * PAGE, pick(1, 3, 3), *source), pages))
    if source[0] == mmap.MAP_PRIVATE and "known" not in allowed:  # if the file goes, a move makes plain memory of it
        kept_open[address] = io.FileIO(os.dup(source[1]))


@act("maps")
def store():
    return copy_page("process_vm_writev", some_page(), ctypes.create_string_buffer(draw.randbytes(1), 1))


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
def unmap():
    address, pages = one_of(maps, remove=True)
    if file := kept_open.pop(address, None):
        file.close()
    return call("munmap", address, pages * PAGE)


# Signals, which stay blocked and queued until they are asked for, and the settings of a process.


@act("signals")
def send_signal():
    number = int(pick(*SIGNALS))
    os.kill(os.getpid(), number) if pick(True, False) else signal.pthread_kill(threading.get_ident(), number)


@act("signals")
def take_signal():
    info = signal.sigtimedwait([pick(*SIGNALS)], 0)
    return info and (info.si_signo, info.si_code), sorted(map(int, signal.sigpending() & set(SIGNALS)))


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
        theirs.sendall(b"\n")
        while (order := theirs.recv(1)[0]) > 3:
            draw.seed(order + draw.random())
            theirs.sendall(f"{simple_act()}\n".encode())
        os._exit(order)
    theirs.close()
    ours.recv(1)
    children.append((pid, ours))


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
    return os.waitid(os.P_PID, pid, os.WEXITED | os.WNOWAIT).si_status


@act("children")
def reap_child():
    pid, channel = one_of(children, remove=True)
    with channel:
        leads = os.getpgid(pid) == pid, os.getsid(pid) == pid
        os.kill(pid, signal.SIGKILL)
        return leads, os.waitpid(pid, 0)[1]


@act("commands")
def run_command():
    script = pick('cksum < "$0"', 'sleep 0.02; echo more >> "$0"', 'seq 30000 | sort -r | tee "$0" | cksum')
    done = subprocess.run(["sh", "-c", script, path()], capture_output=True)
    return done.returncode, done.stdout


@act("commands")
def name_by_process_id():
    """As scripts do that take `$$` to be unique."""
    subprocess.run(["sh", "-c", ': > "$0/$$"', by_id], check=True)
    return len(os.listdir(by_id))


def choose_acts(families):
    some = [family for family in families if family == "files" or draw.random() < 0.7]
    needed = open_file, open_stream, map_memory, load, start_thread, start_child, survey
    acts = [one for one, family in ACTS.items() if family in some and (one in needed or draw.random() < 0.75)]
    return [one for one in acts for _ in range(draw.choice([1, 1, 3]))]


def take_steps(world, steps):
    closers = (files, close_file), (streams, close_stream), (maps, unmap), (threads, end_thread)
    for step in range(steps):
        print(step, line := attempt(draw.choice(chosen)), flush=step % 7 == 0)
        for held, closer in (*closers, (children * 4, reap_child)):
            if len(held) > MOST_HELD:
                print(step, attempt(closer))
        time.sleep(float(os.environ["DRAWN_PACE_S"]))
        assert world.allgather((step, line))[world.rank - 1][0] == step
        while step == steps // 2 and not world.bcast(os.path.exists(os.environ["DRAWN_GATE"])):
            time.sleep(0.01)
    print(*map(survey, places), *map(described, files), load(), poll(), sep="\n")
    while children:
        print(attempt(reap_child))


if __name__ == "__main__":
    signal.pthread_sigmask(signal.SIG_BLOCK, [*SIGNALS, signal.SIGALRM])  # before MPI starts any thread
    from mpi4py.MPI import COMM_WORLD

    for number in SIGNALS:
        signal.signal(number, signal.SIG_DFL)
    os.umask(0o22)
    draw.seed(f"{sys.argv[1]} {COMM_WORLD.rank}")
    own, by_id, allowed = f"rank-{COMM_WORLD.rank}", tempfile.mkdtemp(), sys.argv[3:]
    folders = {"job": own, "tmp": f"{tempfile.gettempdir()}/{own}", "elsewhere": f"{os.environ['DRAWN_OUT']}/{own}"}
    for place in draw.choices([place for place in folders if place in allowed], k=draw.choice([1, 1, 2])):
        os.makedirs(places.setdefault(place, folders[place]), exist_ok=True)
    chosen = choose_acts(allowed)
    take_steps(COMM_WORLD, int(sys.argv[2]))
