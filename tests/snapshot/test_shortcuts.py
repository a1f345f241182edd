"""A copy skips unwritten pages, a move leaves out a sample's, and a restore forks a mould. None changes a byte."""

import asyncio
import os
import signal
import socket
import sys
from contextlib import closing

import msgspec
import numpy as np
import pytest

from ebbtide.snapshot import head, limits, pages, procfs, runs
from ebbtide.snapshot.buffer import Buffer, Seed
from ebbtide.snapshot.enclosure import Courier
from ebbtide.snapshot.errors import Unfit
from ebbtide.snapshot.image import PAGE_BYTES, Image
from ebbtide.snapshot.rank import Rank, make_mould
from ebbtide.snapshot.sample import Layout, Sample
from ebbtide.snapshot.write_watch import OLDEST_KERNEL
from tests.snapshot.rig import Run, copy_folder
from tests.snapshot.test_faults import moves_under_fire, own_descendants
from tests.snapshot.test_table import CASES, verdicts

# At each signal it changes some pages in each of the ways that a process can, and checks them all against a model.
CHANGER = """
import ctypes, mmap, os, random, signal, sys, tempfile
libc, PAGE, COUNT = ctypes.CDLL(None), 4096, 64
libc.syscall.restype, libc.syscall.argtypes = ctypes.c_long, [ctypes.c_long] * 7
def call(*words):
    assert (result := libc.syscall(*words, *[0] * (7 - len(words)))) != -1, words
    return result
MMAP, MPROTECT, PREAD, MREMAP, MADVISE = 9, 10, 17, 25, 28
chance, source = random.Random(1), tempfile.TemporaryFile(buffering=0)
source.write(b"".join(bytes([value]) * PAGE for value in range(256)))
library = os.open(sys.argv[1], os.O_RDONLY)
memory, mapped = call(MMAP, 0, COUNT * PAGE, 3, 0x22, -1), call(MMAP, 0, COUNT * PAGE, 3, 2, library)
blank = {start + PAGE * index: value for start, value in ((memory, 0), (mapped, 7)) for index in range(COUNT)}
model = {}
def store(at, value):
    ctypes.memset(at, value, PAGE)
    return value
def read_into(at, value):
    call(PREAD, source.fileno(), at, PAGE, value * PAGE)
    return value
def force(at, value):
    call(MPROTECT, at, PAGE, 1)
    with open("/proc/self/mem", "r+b", buffering=0) as own:
        os.pwrite(own.fileno(), bytes([value]) * PAGE, at)
    call(MPROTECT, at, PAGE, 3)
    return value
def discard(at, value):
    call(MADVISE, at, PAGE, mmap.MADV_DONTNEED)
    return blank[at]
def map_again(at, value):
    call(MMAP, at, PAGE, 3, 0x32, -1)
    blank[at] = 0
    return 0
def move_another_here(at, value):
    other = chance.choice([each for each in blank if each != at])
    call(MREMAP, other, PAGE, PAGE, 3, at)
    value, blank[at] = model[other], blank[other]
    model[other] = map_again(other, 0)
    return value
def store_after_a_fork(at, value):
    if not (child := os.fork()):
        os._exit(store(at, 0))
    store(at, value)
    os.waitpid(child, 0)
    return value
model = {at: store(at, chance.randrange(8, 256)) for at in blank}
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR2])
for turn in range(1000):
    print(f"turn {turn}.", flush=True)
    signal.sigwait([signal.SIGUSR2])
    assert all(ctypes.string_at(at, PAGE) == bytes([value]) * PAGE for at, value in model.items())
    for change in store, read_into, force, discard, discard, map_again, move_another_here, store_after_a_fork:
        at = chance.choice(list(blank))
        model[at] = change(at, chance.randrange(8, 256))
"""


def tables_of(image):
    return [runs.split(process.runs) for process in head.decode(image.head).processes]


def rows_of(image):
    return np.frombuffer(image.pages, np.uint64).reshape(-1, PAGE_BYTES // 8)


class QuickRun(Run):
    """Takes every shortcut. Each copy is compared with a whole one, and each mould is of the rank as it first was."""

    def __init__(self, *argv, **settings):
        super().__init__(*argv, **settings)
        self.mould, self.buffer = None, Buffer()

    async def __aexit__(self, *_):
        await super().__aexit__()
        if self.mould:
            self.mould.close()

    async def save(self):
        if not self.mould and (sample := await self.rank.sample()):
            self.mould, self.buffer.seed = make_mould(Sample(sample), None), Seed(Sample(sample))
        return await super().save()

    async def copy(self):
        quick, whole = await self.rank.copy(self.buffer), await super().copy()
        for (numbers, slots), (others, places) in zip(tables_of(quick), tables_of(whole), strict=True):
            assert np.array_equal(numbers, others) and np.array_equal(rows_of(quick)[slots], rows_of(whole)[places])
            assert quick.hashes(slots).tobytes() == whole.hashes(places).tobytes()
        return whole

    async def move(self, change=lambda image: image):
        _, files, output = await self.save()
        await self.rank.leave_out(self.mould.sample.outline, self.buffer)
        await self.restore(change(image := await self.rank.copy(Buffer())), files, output)
        return image

    async def restore(self, image, files, output, stored=None):
        await self.kill()
        setup, self.output = self._new_setup(), output
        copy_folder(files, setup.job_folder)
        self.rank = await Rank.restore(setup, image, stored, self.mould)
        self.rank.thaw()

    async def next_turn(self):
        turn = self.output.count(b"turn")
        self.rank.signal(signal.SIGUSR2)
        await self.until_printed(b"turn %d.\n" % turn)


@pytest.fixture
async def changer(tmp_path):
    (library := tmp_path / "library").write_bytes(b"\7" * 64 * PAGE_BYTES)
    os.utime(library, (1, 1))
    async with QuickRun(sys.executable, "-c", CHANGER, library) as run:
        await run.until_printed(b"turn 0.\n")
        yield run


async def test_every_way_to_change_a_page_shows_in_the_next_copy(changer):
    for _ in range(40):
        await changer.checkpoint()
        await changer.next_turn()


# At each signal it maps a page behind its mapping, and grows the two as one: in place, anywhere, to a given place.
REMAPS_TWO = """
import ctypes, signal
libc, PAGE, MMAP, MUNMAP, MREMAP = ctypes.CDLL(None, use_errno=True), 4096, 9, 11, 25
libc.syscall.restype, libc.syscall.argtypes = ctypes.c_long, [ctypes.c_long] * 7
def call(*words):
    return result if (result := libc.syscall(*words, *[0] * (7 - len(words)))) != -1 else -ctypes.get_errno()
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR2])
def wait(turns=iter(range(100))):
    print(f"turn {next(turns)}.", flush=True)
    signal.sigwait([signal.SIGUSR2])
room = call(MMAP, 0, 1000 * PAGE, 0, 0x22, -1)
starts = [room + PAGE * (1 + 100 * case) for case in range(6)]
for at in starts:
    ctypes.memset(call(MMAP, at, PAGE, 3, 0x32, -1), 1, PAGE)
wait()
for at in starts:
    ctypes.memset(call(MMAP, at + PAGE, PAGE, 3, 0x32, -1), 2, PAGE)
call(MUNMAP, starts[0] + 2 * PAGE, 6 * PAGE)
grown = [call(MREMAP, at, 2 * PAGE, 8 * PAGE, flags, room + 900 * PAGE) for at, flags in zip(starts, (0, 1, 3))]
assert grown[0] == starts[0] and grown[1] not in (starts[1], -14) and grown[2] == room + 900 * PAGE, grown
assert call(MREMAP, starts[3], 2 * PAGE, 8 * PAGE, 0) == -12  # it has no room there
assert call(MREMAP, starts[4], 3 * PAGE, 8 * PAGE, 1) == -14  # the third page is of another kind
assert call(MREMAP, starts[5], 2 * PAGE, 1 << 46, 1) == -12
for _ in range(2):
    assert all(ctypes.string_at(at, 8 * PAGE) == b"\\1" * PAGE + b"\\2" * PAGE + bytes(6 * PAGE) for at in grown)
    assert all(ctypes.string_at(at, 2 * PAGE) == b"\\1" * PAGE + b"\\2" * PAGE for at in starts[3:])
    grown[1] = call(MREMAP, grown[1], 8 * PAGE, 5000 * PAGE, 1)
    wait()
"""


@pytest.mark.parametrize("act", [None, "checkpoint", "move"])
async def test_mremap_spans_a_saved_mapping_and_a_new_neighbour(act):
    async with QuickRun(sys.executable, "-c", REMAPS_TWO) as run:
        await run.until_printed(b"turn 0.\n")
        for _ in range(2):
            if act:
                await getattr(run, act)()
            await run.next_turn()


def test_a_buffer_can_begin_with_a_sample_that_has_no_page():
    layout = msgspec.msgpack.encode(Layout([], [], b""))
    buffer = Buffer()
    buffer.seed = Seed(Sample(Image(layout, memoryview(b""), [])))
    assert buffer.reserve(PAGE_BYTES) == bytes(PAGE_BYTES)


async def test_a_rank_that_comes_of_an_ever_staler_mould_has_all_its_own_pages_and_no_others(changer):
    for turn in range(20):
        saved = await changer.checkpoint()
        await changer.next_turn()
        await (changer.move() if turn % 4 else changer.restore(*saved))
        await changer.next_turn()


async def test_a_second_copy_reads_few_pages(changer, monkeypatch):
    counts, read, buffer = [], pages.OwnPages.read, Buffer()
    monkeypatch.setattr(pages.OwnPages, "read", lambda own, *rest: counts.append(len(own.numbers)) or read(own, *rest))
    for _ in range(2):
        await changer.rank.freeze()
        await changer.rank.capture()
        await changer.rank.copy(buffer)
        changer.rank.thaw()
        await changer.next_turn()
    can_watch = limits.kernel_version() >= OLDEST_KERNEL and os.path.exists("/proc/sys/vm/unprivileged_userfaultfd")
    is_in_a_container = procfs.fields("/proc/self/status")["Seccomp"] != "0"
    assert counts[1] < counts[0] / 3 or not can_watch or is_in_a_container


async def test_a_move_sends_few_pages_and_the_rank_shares_the_others(changer):
    whole, _, _ = await changer.checkpoint()
    await changer.next_turn()
    assert len((await changer.move()).pages) < len(whole.pages) / 3 + 256 * PAGE_BYTES  # and its temporary file
    await changer.next_turn()
    own = procfs.fields(f"/proc/{changer.rank.pid}/smaps_rollup")["Private_Dirty"]
    assert procfs.size(own) < len(whole.pages) / 3


async def test_a_rank_moves_though_its_mould_has_been_killed(changer):
    before = set(own_descendants())
    await changer.checkpoint()
    [mould] = set(own_descendants()) - before
    os.kill(mould, signal.SIGKILL)
    await asyncio.to_thread(os.waitid, os.P_PID, mould, os.WEXITED | os.WNOWAIT)
    for _ in range(2):
        await changer.next_turn()
        await changer.move()
    await changer.next_turn()


async def test_an_image_that_leaves_pages_out_is_refused_with_any_other_mould(changer):
    _, files, output = await changer.save()
    with closing(make_mould(Sample(await changer.rank.sample()), None)) as other:
        await changer.rank.leave_out(other.sample.outline, Buffer())
    with pytest.raises(Unfit, match="leaves out pages"):
        await changer.restore(await changer.rank.copy(Buffer()), files, output)


HUGE = """
import ctypes, mmap, time
memory = mmap.mmap(-1, 8 << 20, mmap.MAP_PRIVATE)
memory.madvise(mmap.MADV_HUGEPAGE)
ctypes.memset(address := ctypes.addressof(ctypes.c_char.from_buffer(memory)), 1, len(memory))
print(address, "ready", flush=True)
time.sleep(600)
"""


async def test_memory_that_has_huge_pages_asks_for_them_again_after_each_move():
    async with QuickRun(sys.executable, "-c", HUGE) as run:
        await run.until_printed()
        for _ in range(2):
            had_some = procfs.size(procfs.fields(f"/proc/{run.rank.pid}/smaps_rollup")["AnonHugePages"])
            await run.move()
            [area] = (
                one for one in procfs.detailed_areas(run.rank.pid) if one.start <= int(run.output.split()[0]) < one.end
            )
            assert "hg" in area.flags or not had_some


class RunWithNewMoulds(QuickRun):
    async def save(self):
        if self.mould and (sample := await self.rank.sample()):
            self.mould.close()
            self.mould = await asyncio.to_thread(make_mould, Sample(sample), None)
        return await super().save()


async def moulded_moves_under_fire(states, rounds, seed=0):
    return await moves_under_fire(states, rounds, seed, RunWithNewMoulds)


def test_a_kill_or_a_stop_of_a_rank_or_its_mould_at_any_moment_costs_at_most_a_rollback(host, states):
    outcomes = host.run(moulded_moves_under_fire, states, 50)
    assert outcomes["SIGKILL", "gone"] and outcomes.total() == 50


def test_a_process_that_dies_just_before_it_is_sent_a_descriptor_is_gone_and_its_host_is_not_unfit():
    ours, theirs = socket.socketpair()
    theirs.close()  # as when the mould and its new child have both been killed
    with ours, pytest.raises(ProcessLookupError):
        Courier(ours).send(object(), 2, ours.fileno(), [])


async def quick_verdicts(states, names):
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("ebbtide.snapshot.capture.WORTH_WATCHING_BYTES", 0)
        return (await verdicts(states, names, QuickRun))[1]


@pytest.mark.parametrize("host", ["user", "root_in_docker"], indirect=True)
def test_each_kind_of_state_is_restored_with_every_shortcut(host, states):
    names = [name for name, *outcomes in CASES if outcomes[bool(host.denied)] == "RESTORED"]
    found = dict(zip(names, host.run(quick_verdicts, states, names), strict=True))
    assert not (wrong := [f"{name}: {one}" for name, one in found.items() if one != "RESTORED"]), "\n".join(wrong)
