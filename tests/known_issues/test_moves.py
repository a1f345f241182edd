"""What a rank still finds changed after a move, with no refusal."""

import os
import sys

import pytest

from ebbtide.snapshot.errors import Unfit
from ebbtide.snapshot.sources import LARGEST_HASHED_INPUT_BYTES
from tests.corpus.writing import build
from tests.known_issues.shown import Shown, expect
from tests.snapshot.rig import Run

PROGRAM = """
import ctypes, mmap, os, resource, socket, time
libc = ctypes.CDLL(None)
{before}
print("ready", flush=True)
while not os.path.exists(os.environ["GATE"]): time.sleep(0.02)
{after}
"""


def known(reason):
    return pytest.mark.xfail(strict=True, raises=Shown, reason=reason)


async def printed(before, after, on_the_way, **setup):
    """Moves the rank between the two parts, unless `on_the_way` is None."""
    async with Run(sys.executable, "-c", PROGRAM.format(before=before, after=after), **setup) as run:
        await run.until_printed()
        if on_the_way:
            saved = await run.save()
            on_the_way()
            await run.restore(*saved)
        return await run.finish()


async def expect_no_difference(before, after, on_the_way=lambda: None, **setup):
    unmoved = await printed(before, after, None, **setup)
    try:
        moved = await printed(before, after, on_the_way, **setup)
    except Unfit:  # the host has refused the rank by name
        return
    expect(moved == unmoved, f"{moved} after a move, and {unmoved} with none")


@known("a large input is known only by its size and time")
async def test_a_rank_does_not_read_on_in_another_large_input_of_the_same_size_and_time(tmp_path):
    def write(first):
        with mesh.open("wb") as file:
            file.write(first)
            file.truncate(LARGEST_HASHED_INPUT_BYTES + 1)
        os.utime(mesh, (1, 1))

    mesh = tmp_path / "mesh"
    write(b"old")
    await expect_no_difference(f"file = open('{mesh}', 'rb')", "print(file.read(3))", lambda: write(b"new"))


@known("nothing compares the libraries that a rank has yet to load")
async def test_a_rank_does_not_load_another_hosts_version_of_a_library(tmp_path):
    def install(version):
        build(tmp_path, f"int version(void) {{ return {version}; }}")

    install(1)
    await expect_no_difference("", f"print(ctypes.CDLL('{tmp_path}/libk.so').version())", lambda: install(2))


@known("only the last 256 listed names keep their numbers")
async def test_the_inode_numbers_of_a_long_listing_hold_after_a_move():
    listing = "{entry.name: entry.inode() for entry in os.scandir()}"
    before = f"for n in range(600): os.close(os.open(str(n), os.O_CREAT))\nlisted = {listing}"
    await expect_no_difference(before, f"print(listed == {listing})")


@known("Ebbtide's own code reads the kernel's figure by that id")
async def test_the_cpu_clock_with_the_id_minus_2_goes_on_after_a_move():
    await expect_no_difference("while time.clock_gettime(-2) < 1.5: pass", "print(time.clock_gettime(-2) >= 1.5)")


@known("only the times of `getrusage` are carried over")
async def test_the_count_of_page_faults_goes_on_after_a_move():
    before = "page = mmap.mmap(-1, 4096)\nfor _ in range(30_000): page[0] = 1; page.madvise(mmap.MADV_DONTNEED)"
    await expect_no_difference(before, "print(resource.getrusage(resource.RUSAGE_SELF).ru_minflt >= 30_000)")


@known("plain mode does not translate the ids in a socket's credentials")
async def test_a_sockets_peer_has_its_own_id_after_a_move_in_plain_mode():
    after = "print(socket.socketpair()[0].getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED) == os.getpid())"
    await expect_no_difference("", after, mode="plain")


@known("the kernel looks for the host's id in the mutex")
async def test_a_robust_mutex_is_freed_when_its_process_ends_after_a_move_in_plain_mode():
    before = """
shared, kind = mmap.mmap(-1, 4096), ctypes.create_string_buffer(8)
mutex = (ctypes.c_char * 64).from_buffer(shared)
if not os.fork():
    while not shared[100]: time.sleep(0.02)
    os._exit(libc.pthread_mutex_lock(mutex))
"""
    after = """
libc.pthread_mutexattr_init(kind), libc.pthread_mutexattr_setpshared(kind, 1), libc.pthread_mutexattr_setrobust(kind, 1)
libc.pthread_mutex_init(mutex, kind)
shared[100] = 1
os.wait()
print(os.strerror(libc.pthread_mutex_trylock(mutex)))
"""
    await expect_no_difference(before, after, mode="plain")


@known("the message library makes the same call")
async def test_a_moved_rank_that_binds_itself_to_its_old_cores_keeps_to_its_workers():
    cores = os.sched_getaffinity(0)
    before = "libc.sched_getaffinity(0, 128, old := ctypes.create_string_buffer(128))"
    after = "libc.sched_setaffinity(0, 128, old); print(len(os.sched_getaffinity(0)))"
    try:
        count = await printed(before, after, lambda: os.sched_setaffinity(0, {min(cores)}))
    finally:
        os.sched_setaffinity(0, cores)
    expect(count == "1", f"it has {count} cores, and its worker has one")
