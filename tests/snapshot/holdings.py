"""`holdings.py NAME [ARGUMENT...]` takes hold of things, waits at a gate while it is saved and moved, and checks them.

Each way to hold a file is a generator. It takes hold, yields while the file meets its fate, and is then sent the name
that the file has, if any.
"""

import ctypes
import mmap
import os
import resource
import shutil
import socket
import stat
import sys
import time
from pathlib import Path

PAGE, PAGES = 4096, 64
libc = ctypes.CDLL(None)
libc.mmap.restype, libc.mmap.argtypes = ctypes.c_long, [ctypes.c_long] * 6


def gate(word="ready", suffix=""):
    print(word, flush=True)
    while not os.access(os.environ["GATE"] + suffix, os.F_OK):
        time.sleep(0.005)


def map_and_close(file, how, size=PAGES * PAGE):
    address = libc.mmap(0, size, 3, how, file, 0)
    assert address > 0
    if file >= 0:
        os.close(file)
    return (ctypes.c_char * size).from_address(address)


def new_file(path, flags):
    path.write_bytes(b"a" * PAGES * PAGE)
    return os.open(path, flags)


def reading(path):
    os.read(file := new_file(path, os.O_RDONLY), 5)
    yield
    assert (os.read(file, 1), os.lseek(file, 0, os.SEEK_CUR)) == (b"a", 6)


def writing(path):
    os.write(file := new_file(path, os.O_RDWR), b"b")
    name = yield
    assert os.write(file, b"c") and os.pread(file, 3, 0) == b"bca"
    assert not name or name.read_bytes()[:3] == b"bca"


def shared_map(path):
    (memory := map_and_close(new_file(path, os.O_RDWR), mmap.MAP_SHARED))[0] = b"b"
    name = yield
    memory[1] = b"c"
    assert memory[:3] == b"bca" and (not name or name.read_bytes()[:3] == b"bca")


def private_map(path):
    (memory := map_and_close(new_file(path, os.O_RDONLY), mmap.MAP_PRIVATE))[::PAGE] = b"b" * PAGES
    yield
    assert memory[:2] == b"ba"


def named_pipe(path):
    os.mkfifo(path)
    os.write(file := os.open(path, os.O_RDWR), b"b")
    yield
    assert os.read(file, 9) == b"b"


def listener(path):
    (server := socket.socket(socket.AF_UNIX)).bind(str(path))
    server.listen()
    if name := (yield):
        socket.socket(socket.AF_UNIX).connect(str(name))
        server.settimeout(10)
        server.accept()


def meet(fate, path, hold, cases):
    """Returns the name that the file then has."""
    other = path.with_name("other")
    if fate == "renamed":
        return path.rename(other)
    if fate == "linked":
        os.link(path, other)
        return other
    if fate == "shortened" and path.is_file():
        os.truncate(path, 100)
    elif fate == "read-only":
        path.chmod(0o400)
    elif fate == "folder-read-only":
        path.parent.chmod(0o500)
    elif fate == "folder-removed":
        return shutil.rmtree(path.parent)
    elif fate in ("removed", "replaced"):
        path.unlink()
        if fate == "replaced":
            next(successor := hold(path))
            cases.append((successor, path, path, path.stat().st_mode))
        return None
    return path


def every_fate(place):
    top = Path(os.environ.get(place, "."))
    holds = [reading, writing, shared_map, private_map]
    holds += {"TMPDIR": [named_pipe, listener], "JOB": [named_pipe]}.get(place, [])
    held, cases, _ballast = [], [], bytearray(b"x" * (4 << 20))  # so that its writes are watched
    for hold in holds:
        for fate in [
            "kept",
            "renamed",
            "linked",
            "shortened",
            "read-only",
            "folder-read-only",
            "folder-removed",
            "removed",
            "replaced",
        ]:
            (path := top / f"{hold.__name__}-{fate}" / "file").parent.mkdir()
            next(case := hold(path))
            held.append((case, fate, path, hold))
    gate("holding", "-first")
    for case, fate, path, hold in held:
        cases.append((case, path, name := meet(fate, path, hold, cases), name and name.stat().st_mode))
    names = sorted(top.rglob("*"))
    gate()
    assert place == "MACHINE" or sorted(top.rglob("*")) == names
    for case, path, name, mode in cases:
        if name := place != "MACHINE" and name:
            assert name.stat().st_mode == mode, path
            name.chmod(stat.S_IRWXU)
        try:
            case.send(name)
        except StopIteration:
            continue
        except Exception as error:
            raise AssertionError(path) from error


def pair_of(kind, number):
    """A descriptor to write, and one that reads the same."""
    if kind == "pipes":
        return os.pipe()[::-1]
    if kind == "sockets":
        return [end.detach() for end in socket.socketpair()]
    name = f"{os.getpid()}-{number}"
    pair = os.open(name, os.O_WRONLY | os.O_CREAT), os.open(name, os.O_RDONLY)
    if kind == "removed":
        os.unlink(name)
    return pair


def descriptors(kind, free):
    """Two processes each use all the numbers that their limit allows, but for a few."""
    limit = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
    maps = [map_and_close(-1, mmap.MAP_SHARED | mmap.MAP_ANONYMOUS, PAGE) for _ in range(limit)]
    child = os.fork()
    pairs = [pair_of(kind, number) for number in range((limit - 3 - int(free)) // 2)]
    for number, (into, _) in enumerate(pairs):
        os.write(into, b"%d" % number)
    if not child:
        maps[-1][0] = b"b"
    while maps[-1][0] != b"b":
        time.sleep(0.005)
    gate("ready" if child else "")
    for number, (into, out) in enumerate(pairs):
        assert os.write(into, b"!") and os.read(out, 9) == b"%d!" % number
    if not child:
        os._exit(0)
    assert not os.wait()[1]


def roomy_arrays():
    """Together they exceed the host's memory and swap."""
    lines = Path("/proc/meminfo").read_text().splitlines()
    total = sum(int(line.split()[1]) << 10 for line in lines if line.startswith(("MemTotal", "SwapTotal")))
    arrays = [map_and_close(-1, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS, total // 4 >> 21 << 21) for _ in range(5)]
    for array in arrays:
        array[0] = b"b"
    gate()
    assert all(array[:2] == b"b\0" for array in arrays)


def remapped():
    """Each arena has an old half, and gets a new one above or below it. The two are then moved by one call."""
    libc.mremap.restype, libc.mremap.argtypes = ctypes.c_long, [ctypes.c_long] * 5
    half, private, fixed, cases = 1 << 19, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS, 0x10, []
    for flags, size in (3, 2 * half), (3, half + PAGE), (5, 2 * half), (7, 2 * half), (1, 9 * half), (3, 3 * half):
        for old in 0, half:
            arena = libc.mmap(0, 4 * half, 0, private, -1, 0) + half
            ctypes.memset(libc.mmap(arena + old, half, 3, private | fixed, -1, 0), 1, half)
            cases.append((arena, half - old, flags, size))
    gate()
    for arena, new, flags, size in cases:
        ctypes.memset(libc.mmap(arena + new, half, 3, private | fixed, -1, 0), 2, half)
        before = ctypes.string_at(arena, min(size, 2 * half))
        goal = libc.mremap(arena, 2 * half, size, flags, libc.mmap(0, size, 0, private, -1, 0))
        assert goal > 0 and ctypes.string_at(goal, len(before)) == before, (new, flags, size)
        assert (libc.msync(ctypes.c_long(arena + 2 * half - PAGE), PAGE, 1) == 0) == bool(flags & 4)


def identity(path):
    return (status := os.lstat(path)).st_dev, status.st_ino


def looked_at():
    """Files that are closed keep their identities, new files get others, and listings agree with both."""
    tops, known = [Path("."), Path(os.environ["TMPDIR"])], {}
    for word, suffix in ("holding", "-first"), ("ready", ""):
        for top in tops:
            (top / "draft").mkdir()
            for number in range(1200):
                (top / "draft" / str(number)).touch()
            known |= {top / word / path.name: identity(path) for path in (top / "draft").iterdir()}
            known[top / word] = identity(top / "draft")
            os.rename(top / "draft", top / word)
            (top / f"only-listed-{word}").touch()
        order = [os.listdir(top / word) for top in tops]
        known |= {Path(entry): (identity(top)[0], entry.inode()) for top in tops for entry in os.scandir(top)}
        gate(word, suffix)
        assert [os.listdir(top / word) for top in tops] == order and len(order[0]) == 1200
        assert {path: identity(path) for path in known} == known and len(set(known.values())) == len(known)
    for top in tops:
        assert all(entry.inode() == known[Path(entry)][1] for entry in os.scandir(top / "holding"))
        assert identity(top / "holding")[0] == identity(top / "ready")[0]
        for entry in os.scandir(top / "ready"):
            os.unlink(entry)
        os.rmdir(top / "ready")


def libraries(place, library):
    """Each copy of the library counts its own calls, so a copy that is taken for another or loaded twice shows."""
    top, loaded = Path(os.environ.get(place, ".")).absolute(), []
    for word, suffix in ("holding", "-first"), ("ready", ""), ("", ""):
        for number in range(20):
            assert ctypes.CDLL(shutil.copy(library, top / f"{word}{number}.so")).count() == 1
            if number % 2:
                os.unlink(top / f"{word}{number}.so")
            else:
                loaded.append(f"{top}/./{word}{number}.so")
        gate(word, suffix)
    assert {ctypes.CDLL(second_name).count() for second_name in loaded} == {2}


def forked_pool(parent):
    """Eight children share a table, which their parent keeps or rewrites. Each changes and discards a page of it."""
    size, children, main = 64 << 20, [], os.getpid()
    ctypes.memset(table := map_and_close(-1, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS, size), 1, size)
    (started, start), (ended, end) = os.pipe(), os.pipe()
    for number in range(8):
        if not (child := os.fork()):
            table[number * PAGE] = 2
            libc.madvise(ctypes.c_long(ctypes.addressof(table) + (8 + number) * PAGE), PAGE, mmap.MADV_DONTNEED)
            os.write(start, b"x")
            os.read(ended, 1)
            expected = bytes({number: 2, 8 + number: 0}.get(page, 1) for page in range(size // PAGE))
            os._exit(table[::PAGE] != expected or os.getppid() != main)
        children.append(child)
        os.read(started, 1)
    ctypes.memset(table, 3, size if parent == "rewrites" else 1)
    gate()
    used = sum(int(Path(f"/proc/{each}/smaps_rollup").read_text().split("Pss:")[1].split()[0]) for each in children)
    os.write(end, bytes(8))
    assert not any(os.wait()[1] for _ in children) and table[0] == b"\3"
    assert used << 10 < 2 * size, used


def sparse_files():
    size, maps = 128 << 20, []
    for fate in "named", "removed", "removed and closed", "memfd":
        path = f"/dev/shm/{fate}"
        os.ftruncate(file := os.memfd_create(fate) if fate == "memfd" else os.open(path, os.O_RDWR | os.O_CREAT), size)
        maps.append(memory := map_and_close(file if "closed" in fate else os.dup(file), mmap.MAP_SHARED, size))
        memory[size // 2] = b"b"
        if "removed" in fate:
            os.unlink(path)
    gate()
    assert all(memory[0] + memory[size // 2] + memory[size - 1] == b"\0b\0" for memory in maps)


if __name__ == "__main__":
    globals()[sys.argv[1]](*sys.argv[2:])
    print("right")
