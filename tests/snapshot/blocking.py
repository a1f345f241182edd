"""`blocking.py NAME` makes each call that blocks on each kind of descriptor, and prints what became of it.

All wait at once, in threads. What it prints must not depend on stops, saves and moves.
"""

import ctypes
import errno
import os
import pty
import select
import socket
import struct
import sys
import tempfile
import termios
import time
import tty
import zlib
from concurrent.futures import ThreadPoolExecutor

SIZE, TIMEOUT_S = 1 << 20, 4
DATA = bytes(range(251)) * (SIZE // 251) + bytes(SIZE % 251)
libc, pool = ctypes.CDLL(None, use_errno=True), ThreadPoolExecutor(300)


def gate():
    while not os.access(os.environ["GATE"], os.F_OK):
        time.sleep(0.05)
    return time.monotonic()


opening = pool.submit(gate)


def checked(result):
    if result < 0:
        raise OSError(ctypes.get_errno(), "")
    return result


# Each kind of descriptor, as an end to read and an end to write.


def pipe():
    return os.pipe()


def named_pipe():
    os.mkfifo(path := tempfile.mktemp())
    out, into = os.open(path, os.O_RDONLY | os.O_NONBLOCK), os.open(path, os.O_WRONLY)
    os.set_blocking(out, True)
    return out, into


def stream():
    return [end.detach() for end in socket.socketpair()]


def datagrams():
    return [end.detach() for end in socket.socketpair(type=socket.SOCK_DGRAM)]


def tcp():
    with socket.create_server(("127.0.0.1", 0)) as server, socket.socket() as into:
        server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
        into.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 16)
        into.connect(server.getsockname())
        return server.accept()[0].detach(), into.detach()


def terminal():
    out, into = pty.openpty()
    tty.setraw(into)
    return out, into


def set_option(descriptor, option, value):
    checked(libc.setsockopt(descriptor, socket.SOL_SOCKET, option, value, len(value)))
    return descriptor


def call(name, descriptor, buffer, flags=0):
    """Without Python's own retries. The buffer is passed in two halves where the call allows."""
    at, size = ctypes.addressof(buffer), len(buffer)
    halves = (ctypes.c_long * 4)(at, size // 2, at + size // 2, size // 2)
    messages = (ctypes.c_long * 16)()
    messages[2:4], messages[10:12] = (ctypes.addressof(halves), 1), (ctypes.addressof(halves) + 16, 1)
    if name in ("sendmmsg", "recvmmsg"):
        return checked(libc[name](descriptor, messages, 2, flags, None)), messages[7], messages[15]
    if name in ("sendmsg", "recvmsg"):
        messages[3] = 2
        return checked(libc[name](descriptor, messages, flags))
    if name == "sendfile":
        with tempfile.TemporaryFile() as file:
            os.pwrite(file.fileno(), buffer, 0)
            return checked(libc.sendfile(descriptor, file.fileno(), None, size))
    if name == "splice":
        out, into = os.pipe()
        checked(libc.fcntl(into, 1031, SIZE))  # F_SETPIPE_SZ
        os.write(into, buffer)
        return checked(libc.splice(out, None, descriptor, None, 2 * size, 0))
    if name.endswith(("dv", "ev", "v2")):
        return checked(libc[name](descriptor, halves, 2, ctypes.c_long(-1), 0))
    return checked(libc[name](descriptor, buffer, size, flags))


WRITES, SENDS = ["write", "writev", "pwritev2", "sendfile", "splice"], ["send", "sendmsg", "sendmmsg"]
READS, RECEIVES = ["read", "readv", "preadv2"], ["recv", "recvmsg", "recvmmsg"]


def long_write(kind, name):
    def ready():
        return select.select([out], [], [], 0)[0]

    def drain():
        opening.result()
        found = b""
        # TCP may hold the end back for a while after the call has returned.
        while select.select([out], [], [], 0.2)[0] or not written or len(found) < written[0] or ready():
            found += os.read(out, SIZE) if ready() else b""
        return zlib.crc32(found)

    (out, into), written = kind(), []
    drained = pool.submit(drain)
    count = 0
    try:
        count = call(name, into, ctypes.create_string_buffer(DATA, SIZE))
    finally:
        written.append(sum(count[1:]) if name == "sendmmsg" and count else count)
    return count, drained.result()


def long_read(kind, name, how):
    out, into = kind()
    if how == "low water":
        set_option(out, socket.SO_RCVLOWAT, struct.pack("i", 100))
    pool.submit(lambda: (time.sleep(0.1), os.write(into, DATA[:10]), opening.result(), os.write(into, DATA[10:100])))
    return call(name, out, buffer := ctypes.create_string_buffer(100), socket.MSG_WAITALL * (how == "all")), buffer.raw


def timed(wait):
    began = time.monotonic()
    try:
        result = wait()
    except OSError as error:
        result = errno.errorcode[error.errno]
    ended = time.monotonic()  # a save may hold it up, but none comes once the gate is open
    return result, began + TIMEOUT_S * 0.99 < ended < max(began + TIMEOUT_S, opening.result()) + TIMEOUT_S * 0.45


def with_timeout(descriptor, option=socket.SO_RCVTIMEO):
    return set_option(descriptor, option, struct.pack("2q", TIMEOUT_S, 0))


def read_times_out(kind, name, sent=0):
    out, into = kind()
    if sent:
        os.write(into, bytes(sent))
    return timed(lambda: call(name, with_timeout(out), ctypes.create_string_buffer(100), socket.MSG_WAITALL))


def write_times_out(kind, name):
    _, into = kind()
    while libc.send(into, DATA, 4096, socket.MSG_DONTWAIT) > 0:
        continue
    set_option(into, socket.SO_SNDBUF, struct.pack("i", 4096))
    return timed(lambda: call(name, with_timeout(into, socket.SO_SNDTIMEO), ctypes.create_string_buffer(100)))


def accept_times_out():
    (server := socket.socket(socket.AF_UNIX)).bind(tempfile.mktemp())
    server.listen()
    return timed(lambda: checked(libc.accept(with_timeout(server.fileno()), None, None)))


def connect_times_out(family):
    server, first, second = (socket.socket(family) for _ in range(3))
    server.bind("" if family == socket.AF_UNIX else ("127.0.0.1", 0))
    server.listen(0)
    first.connect(server.getsockname())
    libc.getsockname(server.fileno(), address := ctypes.create_string_buffer(99), size := (ctypes.c_int * 1)(99))
    return timed(lambda: checked(libc.connect(with_timeout(second.fileno(), socket.SO_SNDTIMEO), address, size[0])))


def wait_times_out(name):
    room = ctypes.create_string_buffer(128)
    arguments = {
        "epoll_wait": (libc.epoll_create1(0), room, 1, 1000 * TIMEOUT_S),
        "poll": (None, 0, 1000 * TIMEOUT_S),
        "sigtimedwait": (room, None, struct.pack("2q", TIMEOUT_S, 0)),
        "select": (0, None, None, None, (ctypes.c_long * 2)(TIMEOUT_S, 0)),
        "sleep": (TIMEOUT_S,),
    }
    return timed(lambda: checked(libc[name](*arguments[name])))


def terminal_read(least, tenths):
    into, out = terminal()
    (settings := termios.tcgetattr(out))[6][termios.VTIME : termios.VMIN + 1] = tenths, least
    termios.tcsetattr(out, termios.TCSANOW, settings)
    if least:
        return long_read(lambda: (out, into), "read", "")[0] >= least
    return os.read(out, 9)


def busy(name):
    """These never wait, but look for signals as they go."""
    buffer, counts = ctypes.create_string_buffer(8 * SIZE), set()
    with open("/dev/zero", "rb") if name in READS else tempfile.TemporaryFile() as file:
        while not counts or not os.access(os.environ["GATE"], os.F_OK):
            os.lseek(file.fileno(), 0, os.SEEK_SET)
            counts.add(call(name, file.fileno(), buffer))
    return counts


def on_streams(kind):
    yield from ((long_write, kind, name) for name in WRITES + SENDS)
    yield from ((long_read, kind, name, "all") for name in RECEIVES)
    yield from ((read_times_out, kind, name) for name in READS + RECEIVES)
    yield read_times_out, kind, "recv", 10


def savable():
    yield from ((long_write, kind, name) for kind in (pipe, named_pipe) for name in WRITES)
    yield from on_streams(stream)
    yield from ((long_read, stream, name, "low water") for name in [*READS, "recv", "recvmsg"])
    yield from ((write_times_out, stream, name) for name in WRITES + SENDS)
    yield from ((read_times_out, datagrams, name) for name in READS + RECEIVES)
    yield from ((wait_times_out, name) for name in ("epoll_wait", "poll", "sigtimedwait", "select", "sleep"))
    yield from [(long_read, datagrams, "recvmmsg", "each"), (accept_times_out,)]


def unsavable():
    yield from on_streams(tcp)
    yield from ((long_write, terminal, name) for name in ("write", "writev"))
    yield from ((connect_times_out, family) for family in (socket.AF_UNIX, socket.AF_INET))
    yield from [(terminal_read, 60, 0), (terminal_read, 0, 22)]
    yield from ((busy, name) for name in ("readv", "sendfile"))


if __name__ == "__main__":
    tempfile.gettempdir()
    outcomes = {case: pool.submit(*case) for case in globals()[sys.argv[1]]()}
    print("ready", flush=True)
    for case, outcome in outcomes.items():
        print(*(getattr(each, "__name__", each) for each in case), outcome.exception() or outcome.result())
