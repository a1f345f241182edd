"""Counters, change times and the order of listings go on after a move, or else the rank stops by name."""

import os
import sys
from array import array

import pytest

from ebbtide.snapshot.setup import Mode
from tests.snapshot.rig import Run, edited
from tests.snapshot.test_moves import PROGRAM

pytestmark = pytest.mark.parametrize("mode", [Mode.NAMESPACES, Mode.PLAIN])

WORK = """
def work():
    page, start = mmap.mmap(-1, 4096), time.thread_time()
    for _ in range(30_000): page[0] = 1; page.madvise(mmap.MADV_DONTNEED)
    while time.thread_time() < start + 0.3: pass
    for _ in range(300): time.sleep(1e-5)
    with open("/dev/zero", "rb") as zeros: zeros.read(100 << 20)
"""
COUNTERS = """
import re
def counters():
    found = {}
    for name in "self/stat", "thread-self/stat":
        fields = dict(enumerate(open(f"/proc/{name}").read().rpartition(")")[2].split(), 3))
        found |= {(name, which): sum(int(fields[one]) for one in which) for which in [(10,), (11,), (14, 15), (16, 17)]}
    for name in "self/status", "thread-self/status", "self/io":
        text = open(f"/proc/{name}").read()
        lines = re.findall(r"^(VmPeak|VmHWM|voluntary_ctxt_switches|rchar|syscr):\\s+(\\d+)", text, re.M)
        found |= {(name, key): int(count) for key, count in lines}
    return found
if not os.fork(): work(); os._exit(0)
os.wait(), work()
earlier = counters()
"""


async def after_moves(before, after, mode):
    async with Run(sys.executable, "-c", PROGRAM.format(before=before, after=after), mode=mode) as run:
        await run.until_printed()
        for _ in range(2):
            await run.move()
        return await run.finish()


async def test_the_counters_in_proc_go_on_and_count_nothing_twice(mode):
    is_right = "earlier[key] - 2 <= now and (now < 1.9 * earlier[key] or 'switches' in key[1] or key[1] == 'syscr')"
    after = f"print(len(earlier), [key for key, now in counters().items() if not ({is_right})])"
    assert await after_moves(WORK + COUNTERS, after, mode) == "16 []"


@pytest.mark.parametrize("name", ["self/sched", "self/schedstat", "thread-self/schedstat", "thread-self/io"])
async def test_a_moved_rank_that_opens_another_file_of_counters_stops_by_name(name, mode):
    reads = f"open('/proc/{name}').read()"
    async with Run(sys.executable, "-c", PROGRAM.format(before=reads, after=reads), mode=mode) as run:
        await run.until_printed()
        await run.move()
        (run.folder / "gate").touch()
        assert f"/{name.partition('/')[2]}, whose counters" in str((await run.rank.ended).error)


async def test_a_moved_rank_reads_its_state_the_hosts_and_the_counters_of_a_new_process(mode):
    names = [
        "self/statm",
        "self/maps",
        "self/smaps_rollup",
        "self/limits",
        "self/cmdline",
        "stat",
        "meminfo",
        "uptime",
        "loadavg",
    ]
    in_a_child = "os.system('cat /proc/self/schedstat >/dev/null')"
    after = f"print(all(open('/proc/' + name).read() for name in {names}), {in_a_child})"
    assert await after_moves("", after, mode) == "True 0"


WAITS = {
    "wait4": "usage = os.wait4(child, 0)[2]; seconds, faults = usage.ru_utime + usage.ru_stime, usage.ru_minflt",
    "waitid": """info, usage = (ctypes.c_long * 16)(), (ctypes.c_long * 18)()
libc.syscall(247, os.P_ALL, 0, info, os.WEXITED, usage)
seconds, faults = usage[0] + usage[2] + (usage[1] + usage[3]) / 1e6, usage[8]""",
}


@pytest.mark.parametrize("wait", WAITS)
@pytest.mark.parametrize("has_ended", [False, True])
async def test_a_wait_gives_all_that_a_child_has_used(wait, has_ended, mode):
    before = f"""{WORK}
done, says = os.pipe()
if not (child := os.fork()):
    work(), os.write(says, b".")
    while not ({has_ended} or os.path.exists(os.environ["GATE"])): time.sleep(0.1)
    os._exit(0)
os.read(done, 1), {has_ended} and os.waitid(os.P_PID, child, os.WEXITED | os.WNOWAIT)"""
    after = f"""{WAITS[wait]}
total = resource.getrusage(resource.RUSAGE_CHILDREN)
print(seconds >= 0.3, faults >= 30_000, faults <= total.ru_minflt < 1.5 * faults)"""
    assert await after_moves(before, after, mode) == "True True True"


CHANGE_TIMES = """
def change_times():
    named = [os.stat(name).st_ctime_ns for name in ("file", "folder", os.environ["TMPDIR"] + "/file")]
    return *named, os.fstat(removed.fileno()).st_ctime_ns, os.popen("stat -c %.9Z file").read()  # which uses statx
import tempfile
removed = tempfile.TemporaryFile()
open("file", "w"), os.mkdir("folder"), open(os.environ["TMPDIR"] + "/file", "w"), os.utime("file", (5, 5))
earlier = change_times()
"""


async def test_a_files_ctime_stays_until_it_changes(mode):
    after = "print(change_times() == earlier), time.sleep(0.05), os.chmod('file', 0), print(change_times() > earlier)"
    assert await after_moves(CHANGE_TIMES, after, mode) == "True\nTrue"


async def test_a_change_of_mode_or_name_still_dates_a_file_that_the_rank_has_not_asked_about(mode):
    before = """for name in "abc": os.close(os.open(name, os.O_CREAT))
time.sleep(0.05), os.chmod("a", 0o600), os.rename("b", "d"), os.link("c", "e")"""
    after = "print([os.stat(name).st_ctime > os.stat(name).st_mtime for name in 'acde'])"
    assert await after_moves(before, after, mode) == str([True] * 4)


async def test_files_that_a_rank_has_not_asked_about_keep_their_order_by_ctime(mode):
    before = "for name in 'qwertyuiop': open(name, 'w'), time.sleep(0.02)"
    assert await after_moves(before, "print(*sorted(os.listdir(), key=os.path.getctime), sep='')", mode) == "qwertyuiop"


async def test_a_folder_of_the_hosts_keeps_the_order_in_which_it_was_listed(tmp_path, mode):
    def as_from_a_host_with_the_reverse_order(head):
        head.orders[bytes(tmp_path)] = array("I", head.orders[bytes(tmp_path)])[::-1].tobytes()

    for number in range(3000):
        (tmp_path / str(number)).touch()
    before, order = f"print(*os.listdir('{tmp_path}'))", os.listdir(tmp_path)
    async with Run(sys.executable, "-c", PROGRAM.format(before=before, after=before), mode=mode) as run:
        await run.until_printed()
        await run.move(lambda image: edited(image, as_from_a_host_with_the_reverse_order))
        (tmp_path / "new").touch()
        await run.move()
        assert [line.split() for line in (await run.finish()).splitlines()] == [order, [*order[::-1], "new"]]
