"""A rank finds nothing changed after a move, or else its new host refuses it."""

import asyncio
import os
import signal
import sys
import threading
import time

import pytest

from ebbtide.base import file_systems, linux
from ebbtide.snapshot import head, known_files, proc_copies, rank, timers, tracer
from ebbtide.snapshot.errors import Unfit, Unsavable
from ebbtide.snapshot.fitness import check_fit
from ebbtide.snapshot.ptrace import Task
from ebbtide.snapshot.setup import Mode
from ebbtide.snapshot.sources import LARGEST_HASHED_INPUT_BYTES
from tests.conftest import eventually
from tests.known_issues.shown import expect
from tests.snapshot.rig import Run

PROGRAM = """
import ctypes, mmap, os, resource, socket, time
libc = ctypes.CDLL(None)
{before}
print("ready", flush=True)
while not os.path.exists(os.environ["GATE"]): time.sleep(0.02)
{after}
"""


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


def install(path, first):
    with path.open("wb") as file:
        file.write(first)
        file.truncate(LARGEST_HASHED_INPUT_BYTES + 1)
    os.utime(path, (1, 1))


def reading(path):
    install(path, b"old")
    return Run(sys.executable, "-c", PROGRAM.format(before=f"file = open('{path}', 'rb')", after="print(file.read(3))"))


async def test_a_rank_reads_on_in_a_true_copy_of_a_large_input_and_not_in_another_of_its_size_and_time(tmp_path):
    async with reading(mesh := tmp_path / "mesh") as run:
        await run.until_printed()
        foreseen, saved = await run.rank.prepare(None), await run.save()
        install(mesh, b"new")
        with pytest.raises(Unfit, match="mesh"):
            await run.restore(*saved)
        with pytest.raises(Unfit, match="mesh"):
            check_fit(foreseen.head)
        install(mesh, b"old")
        await run.restore(*saved)
        assert await run.finish() == "b'old'"


@pytest.fixture
def may_hash(monkeypatch):
    def when_allowed(*arguments):
        event.wait()
        try_to_hash(*arguments)

    event, try_to_hash = threading.Event(), known_files._try_to_hash
    monkeypatch.setattr(known_files, "_try_to_hash", when_allowed)
    monkeypatch.setattr(known_files, "SOON_S", 0)
    yield event
    event.set()


async def test_a_rank_runs_on_while_its_hosts_copy_of_a_huge_input_is_hashed(tmp_path, may_hash):
    async with reading(mesh := tmp_path / "mesh") as run:
        await run.until_printed()
        with pytest.raises(Unsavable, match="still being hashed"):
            await run.save()
        may_hash.set()
        eventually(lambda: known_files.version(mesh.stat()) in known_files._hashes)
        await run.move()
        assert await run.finish() == "b'old'"


async def test_an_unhashed_input_on_a_file_server_must_be_untouched(tmp_path, may_hash, monkeypatch):
    monkeypatch.setattr(file_systems, "_LOCAL", ())
    async with reading(mesh := tmp_path / "mesh") as run:
        await run.until_printed()
        await run.move()
        saved = await run.save()
        install(mesh, b"new")
        with pytest.raises(Unfit, match="mesh"):
            await run.restore(*saved)


async def test_the_inode_numbers_of_a_long_listing_hold_after_a_move():
    listing = "{entry.name: entry.inode() for entry in os.scandir()}"
    before = f"for n in range(600): os.close(os.open(str(n), os.O_CREAT))\nlisted = {listing}"
    code = PROGRAM.format(
        before=before, after=f"print(listed == {listing} == {{n: os.stat(n).st_ino for n in listed}})"
    )
    async with Run(sys.executable, "-c", code) as run:
        await run.until_printed()
        await run.move()
        await run.move()
        assert await run.finish() == "True"


async def test_the_cpu_clock_with_the_id_minus_2_goes_on_after_a_move():
    await expect_no_difference("while time.clock_gettime(-2) < 1.5: pass", "print(time.clock_gettime(-2) >= 1.5)")


async def test_a_sockets_peer_has_its_own_id_after_a_move_in_plain_mode():
    after = "print(socket.socketpair()[0].getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED) == os.getpid())"
    await expect_no_difference("", after, mode=Mode.PLAIN)


@pytest.mark.parametrize("end", ["os._exit(0)", "libc.syscall(60, 0)", "libc.abort()", "os.kill(os.getpid(), 9)"])
async def test_a_robust_mutex_is_freed_when_its_process_ends_after_a_move_in_plain_mode(end):
    before = f"""
shared, kind = mmap.mmap(-1, 4096), ctypes.create_string_buffer(8)
mutex = (ctypes.c_char * 64).from_buffer(shared)
if not os.fork():
    while not shared[100]: time.sleep(0.02)
    libc.pthread_mutex_lock(mutex), {end}
"""
    after = """
libc.pthread_mutexattr_init(kind), libc.pthread_mutexattr_setpshared(kind, 1), libc.pthread_mutexattr_setrobust(kind, 1)
libc.pthread_mutex_init(mutex, kind)
shared[100] = 1
os.wait()
print(os.strerror(libc.pthread_mutex_trylock(mutex)))
"""
    await expect_no_difference(before, after, mode=Mode.PLAIN)


async def test_a_moved_rank_that_binds_itself_to_its_old_cores_keeps_to_its_workers():
    cores = os.sched_getaffinity(0)
    before = "libc.sched_getaffinity(0, 128, old := ctypes.create_string_buffer(128))"
    after = "libc.sched_setaffinity(0, 128, old); print(len(os.sched_getaffinity(0)))"
    try:
        count = await printed(before, after, lambda: os.sched_setaffinity(0, {min(cores)}))
    finally:
        os.sched_setaffinity(0, cores)
    expect(count == "1", f"it has {count} cores, and its worker has one")


SLEEPS = {
    "usleep": "libc.usleep(1_000_000_000)",
    "nanosleep": "libc.syscall(35, long, None)",
    "futex": "libc.syscall(202, bytes(4), 128, 0, long)",
}


@pytest.mark.parametrize("mode", ["namespaces", "plain"])
@pytest.mark.parametrize("call", SLEEPS)
async def test_a_sleep_that_asks_for_no_remainder_keeps_its_deadline(call, mode):
    code = f"long = (ctypes.c_long * 2)(1000)\nprint('ready', flush=True)\n{SLEEPS[call]}"
    async with Run(sys.executable, "-c", PROGRAM.format(before=code, after=""), mode=Mode(mode)) as run:
        await run.until_printed()
        eventually(lambda: linux.is_asleep(run.rank.pid))
        latest_ns, deadlines = time.monotonic_ns() + 1000 * 10**9, set()
        for _ in range(2):
            await run.restore(*(saved := await run.save()))
            deadlines.add(head.decode(saved[0].head).main_process.threads[0].unfinished.deadline_ns)
        assert len(deadlines) == 1 and latest_ns - 100 * 10**9 < min(deadlines) < latest_ns


STARTS_A_CHILD_AFTER_A_MOVE = """
import signal, subprocess
def identity(pid):
    fields = open(f"/proc/{pid}/stat").read().split()
    return fields[0], fields[3], int(fields[21])
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
own = identity("self")
print("first", flush=True)
signal.sigwait([signal.SIGUSR1])
childs = identity(child := subprocess.Popen(["sleep", "1000"]).pid)
"""


@pytest.mark.parametrize("mode", [Mode.NAMESPACES, Mode.PLAIN])
async def test_old_and_new_processes_keep_their_start_times(mode):
    after = "assert (identity(os.getpid()), identity(child)) == (own, childs) and own[2] <= childs[2]"
    async with Run(
        sys.executable, "-c", PROGRAM.format(before=STARTS_A_CHILD_AFTER_A_MOVE, after=after), mode=mode
    ) as run:
        await run.until_printed(b"first")
        await run.move()
        run.rank.signal(signal.SIGUSR1)
        await run.until_printed()
        await run.move()
        await run.finish()


KEEPS_STAT_OPEN = """
import signal, subprocess
def name_and_start(text): return text.split()[1].decode(), text.split()[21]
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
_, start = name_and_start(open("/proc/self/stat", "rb").read())
child = subprocess.Popen(["sleep", "1000"])
print("first", flush=True)
signal.sigwait([signal.SIGUSR1])
stat, childs = os.dup(os.open("/proc/self/stat", 0)), os.open(f"/proc/{child.pid}/stat", 0)
def check(name):
    libc.prctl(15, name.encode())
    assert name_and_start(os.read(stat, 999)) == (f"({name})", start)
    libc.prctl(15, b"later")
    os.lseek(stat, 0, 0)
    begun = os.read(stat, 1)
    libc.prctl(15, b"last")
    assert name_and_start(begun + os.read(stat, 999)) == ("(later)", start) and not os.read(stat, 999)
    assert name_and_start(os.pread(stat, 999, 0)) == ("(last)", start)
    os.lseek(stat, 0, 0)
check("once")
"""


@pytest.mark.parametrize("mode", [Mode.NAMESPACES, Mode.PLAIN])
async def test_a_stat_file_that_is_kept_open_after_a_move_shows_new_figures(mode):
    after = """
check("twice"), child.kill(), child.wait()
try: os.read(childs, 999)
except ProcessLookupError: print("gone")
"""
    async with Run(sys.executable, "-c", PROGRAM.format(before=KEEPS_STAT_OPEN, after=after), mode=mode) as run:
        await run.until_printed(b"first")
        await run.move()
        run.rank.signal(signal.SIGUSR1)
        await run.until_printed()
        await run.move()
        assert await run.finish() == "first\ngone"


@pytest.mark.parametrize("mode", [Mode.NAMESPACES, Mode.PLAIN])
async def test_a_rank_is_saved_while_it_has_a_file_in_proc_open_that_it_has_yet_to_read(mode):
    script = 'exec 3< /proc/meminfo; echo ready; until [ -e "$GATE" ]; do sleep 0.02; done; head -c 8 <&3'
    async with Run("/bin/sh", "-c", script, mode=mode) as run:
        await run.until_printed()
        await run.move()
        assert await run.finish() == "MemTotal"


@pytest.mark.parametrize("mode", [Mode.NAMESPACES, Mode.PLAIN])
async def test_a_rank_is_saved_though_it_starts_one_reader_of_proc_after_another(mode, monkeypatch):
    monkeypatch.setattr(rank, "READING_S", 1000)
    monkeypatch.setattr(tracer, "FREEZE_WITHIN_S", 1000)
    script = 'until [ -e "$GATE" ]; do (exec 3< /proc/self/stat; echo ready; sleep 0.2; ps -p $$) || exit; done'
    async with Run("/bin/sh", "-c", script, mode=mode) as run:
        for _ in range(3):
            run.output = b""
            await run.until_printed()
            await run.move()
        await run.finish()


@pytest.mark.parametrize("mode", [Mode.NAMESPACES, Mode.PLAIN])
@pytest.mark.parametrize("is_an_old_kernel", [False, True])
async def test_a_restore_does_not_stop_for_each_timer_that_was_deleted(mode, is_an_old_kernel, monkeypatch):
    before = """
def create(): return libc.syscall(222, 1, None, ctypes.byref(made := ctypes.c_int())) or made.value
first = create()
for _ in range(5000): libc.syscall(226, create())
last = create()
"""
    after = "print(first, last, create(), [libc.syscall(226, each) for each in (first, 7, last)])"
    calls, call = [], Task.call
    monkeypatch.setattr(Task, "call", lambda *arguments: calls.append(arguments) or call(*arguments))
    if is_an_old_kernel:
        monkeypatch.setattr(timers, "_PR_TIMER_CREATE_RESTORE_IDS", -1)
    assert await printed(before, after, calls.clear, mode=mode) == "0 5001 5002 [0, -1, 0]"
    assert len(calls) < 1000


@pytest.mark.parametrize("mode", [Mode.NAMESPACES, Mode.PLAIN])
async def test_the_counts_of_page_faults_and_the_peak_of_memory_go_on_after_moves(mode):
    before = """
def fault():
    page = mmap.mmap(-1, 4096)
    for _ in range(30_000): page[0] = 1; page.madvise(mmap.MADV_DONTNEED)
    b"." * (60 << 20)
out, into = os.pipe()
if not os.fork(): fault(), os._exit(0)
os.wait()
if not os.fork(): fault(), os.write(into, b"."), time.sleep(1000)
fault(), os.read(out, 1)
def usages(): return [resource.getrusage(who) for who in (0, 1, -1)]
earlier = usages()
"""
    after = """
os.kill(int(open("/proc/thread-self/children").read()), 9), os.wait()
for then, now, more in zip(earlier, usages(), (0, 0, 30_000)):
    assert then.ru_minflt + more <= now.ru_minflt < then.ru_minflt + more + 29_000, (then, now)
    assert then.ru_maxrss <= now.ru_maxrss < 1.5 * then.ru_maxrss, (then, now)
"""
    async with Run(sys.executable, "-c", PROGRAM.format(before=before, after=after), mode=mode) as run:
        await run.until_printed()
        await run.move()
        await run.move()
        await run.finish()


async def test_the_count_of_page_faults_goes_on_after_a_move_in_a_loop_that_polls_it():
    before = "page = mmap.mmap(-1, 4096)\nfor _ in range(30_000): page[0] = 1; page.madvise(mmap.MADV_DONTNEED)"
    after = "print(min(resource.getrusage(resource.RUSAGE_SELF).ru_minflt for _ in range(5000)) >= 30_000)"
    await expect_no_difference(before, after)


@pytest.mark.parametrize("mode", [Mode.NAMESPACES, Mode.PLAIN])
async def test_no_count_falls_or_is_added_twice_in_a_loop_that_is_moved_as_it_polls(mode):
    before = """
page = mmap.mmap(-1, 4096)
for _ in range(30_000): page[0] = 1; page.madvise(mmap.MADV_DONTNEED)
b"." * (60 << 20)
def poll():
    last = [resource.getrusage(who) for who in (0, 1)]
    while not os.path.exists(os.environ["GATE"]):
        for who in (0, 1) * 500:
            then, last[who] = last[who], (now := resource.getrusage(who))
            assert 0 <= now.ru_minflt - then.ru_minflt < 29_000 and now.ru_maxrss > 60 << 10, (then, now)
        print("polled", flush=True), time.sleep(0.001)
print("ready", flush=True), poll()
"""
    async with Run(sys.executable, "-c", PROGRAM.format(before=before, after=""), mode=mode) as run:
        await run.until_printed()
        for _ in range(3):
            await run.move()
            run.output = b""
            await run.until_printed(b"polled\npolled")
        await run.finish()


@pytest.mark.parametrize("mode", [Mode.NAMESPACES, Mode.PLAIN])
async def test_a_wait_that_spans_moves_gives_all_that_the_child_has_used(mode):
    before = """
if child := os.fork():
    found, status, usage = os.wait4(child, 0)
    print(found == child, status, usage.ru_utime + usage.ru_stime >= 0.3, 30_000 <= usage.ru_minflt < 59_000)
    raise SystemExit
page = mmap.mmap(-1, 4096)
for _ in range(30_000): page[0] = 1; page.madvise(mmap.MADV_DONTNEED)
while time.process_time() < 0.31: pass
"""
    async with Run(sys.executable, "-c", PROGRAM.format(before=before, after=""), mode=mode) as run:
        await run.until_printed()
        await run.move()
        await run.move()
        assert await run.finish() == "True 0 True True"


@pytest.mark.parametrize("mode", [Mode.NAMESPACES, Mode.PLAIN])
async def test_a_rank_moves_while_it_holds_the_path_of_a_deleted_folder(mode):
    before = "os.mkdir('stage'); held = os.open('stage', os.O_PATH); os.rmdir('stage')"
    before += "; open('f', 'w').close(), os.open('f', os.O_PATH), os.remove('f')"
    after = """
try: os.open("new", os.O_CREAT, dir_fd=held)
except FileNotFoundError: print(os.fstat(held).st_mode >> 12)
"""
    async with Run(sys.executable, "-c", PROGRAM.format(before=before, after=after), mode=mode) as run:
        await run.until_printed()
        await run.move()
        await run.move()
        assert await run.finish() == "4"


async def test_only_one_save_waits_for_a_file_in_proc_that_stays_open(monkeypatch):
    monkeypatch.setattr(tracer, "FREEZE_WITHIN_S", 1000)
    async with Run(sys.executable, "-c", PROGRAM.format(before="kept = open('/proc/self/statm')", after="")) as run:
        await run.until_printed()
        for reading_s in 0.05, 1000:
            monkeypatch.setattr(rank, "READING_S", reading_s)
            with pytest.raises(Unsavable, match="statm"):
                async with asyncio.timeout(30):
                    await run.save()


@pytest.mark.parametrize("mode", [Mode.NAMESPACES, Mode.PLAIN])
async def test_a_look_at_proc_after_a_move_does_not_make_reads_of_the_next_file_stop(mode, monkeypatch):
    uses, on_use = [], proc_copies.on_use
    monkeypatch.setattr(proc_copies, "on_use", lambda *arguments: uses.append(on_use(*arguments)))
    after = """
with open("/proc/self/stat") as stat:
    print(int(stat.read().split()[0]) == os.getpid(), os.get_inheritable(stat.fileno()))
zeros = os.open("/dev/zero", 0)
for _ in range(100): os.read(zeros, 1)
"""
    assert await printed("", after, uses.clear, mode=mode) == "True False"
    assert 0 < len(uses) < 100
