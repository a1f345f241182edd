"""A rank's watcher hears of each change to a file before it happens."""

import errno
import os
import signal
import sys
from unittest.mock import Mock, call

import msgspec
import pytest

from ebbtide.snapshot import procfs, table, x86_64
from ebbtide.snapshot.errors import Unsavable
from ebbtide.snapshot.file_events import END
from ebbtide.snapshot.table import Refusal
from tests.snapshot.rig import Run
from tests.snapshot.test_hosts import TRACED
from tests.snapshot.test_starting import UNTIL_THE_GATE_OPENS

pytestmark = pytest.mark.parametrize("mode", TRACED)


class Recorder:
    """Notes the events in the job's folder, each as a short line."""

    def __init__(self):
        self.lines = []

    def before_capture(self):
        pass

    def before(self, event):
        fields = msgspec.structs.asdict(event)
        paths = [fields[key] for key in ("path", "link_to", "old", "new") if fields.get(key)]
        if "/job/" in paths[0]:
            words = [type(event).__name__, *(path.partition("/job/")[2] for path in paths)]
            words += ["END" if fields[key] == END else str(fields[key]) for key in ("start", "end") if key in fields]
            self.lines.append(" ".join(words + [key for key, value in fields.items() if value is True]))


PRELUDE = f"""
import ctypes, mmap, os, socket, struct, time
from os import O_APPEND, O_CREAT, O_RDWR, O_TRUNC, O_WRONLY
def call(name, *arguments):
    words = [ctypes.c_long(each) if isinstance(each, int) else each for each in arguments]
    ctypes.CDLL(None).syscall({x86_64.CALL_NUMBERS}[name], *words, *[ctypes.c_long(0)] * (6 - len(words)))
HERE, data = -100, ctypes.create_string_buffer(99)
two = struct.pack("4q", ctypes.addressof(data), 2, ctypes.addressof(data), 3)
f, source = os.open("f", O_RDWR | O_CREAT), os.open(os.__file__, 0)
log, (out, into), unix = os.open("f", O_WRONLY | O_APPEND), os.pipe(), socket.socket(socket.AF_UNIX).detach()
os.write(f, bytes(50)), os.write(into, b"abc"), os.symlink("f", "l"), os.mkdir("d")
d = os.open("d", 0)
"""
# Each starts with the position of `f` at 10.
CALLS = {
    '"write", f, data, 5': "Write f 10 15",
    '"write", log, data, 5': "Write f 50 55 append",
    '"write", into, data, 5': "",
    '"writev", f, two, 2': "Write f 10 15",
    '"pwrite64", f, data, 5, 20': "Write f 20 25",
    '"pwritev", f, two, 2, 20': "Write f 20 25",
    '"pwritev2", f, two, 2, -1': "Write f 10 15",
    '"pwritev2", log, two, 2, 20, 0, 0x20': "Write f 20 25",
    '"sendfile", f, source, 0, 4': "Write f 10 14 is_copy",
    '"splice", out, 0, f, 0, 3': "Write f 10 13 is_copy",
    '"copy_file_range", source, 0, f, struct.pack("q", 30), 4': "Write f 30 34 is_copy",
    '"ftruncate", f, 40': "Write f 40 END",
    '"truncate", b"l", 30': "Write f 30 END",
    '"fallocate", f, 0, 5, 60': "Write f 30 END reserves",
    '"fallocate", f, 3, 5, 6': "Write f 5 END",
    '"ioctl", f, 0x40049409, -1': "Write f 0 END",
    '"mmap", 0, 4096, 1, mmap.MAP_SHARED, f': "Write f 0 END",
    '"mmap", 0, 4096, 3, mmap.MAP_PRIVATE, f': "",
    '"open", b"f", 0': "",
    '"open", b"l", O_RDWR': "Write f 0 0",
    '"open", os.getcwdb() + b"/d/../f", O_WRONLY | O_TRUNC': "Write f 0 END",
    '"open", b"/dev/fd/%d" % f, O_WRONLY | O_TRUNC': "Write f 0 END",
    '"open", b"/dev/stdout", O_WRONLY': "",
    '"open", 8, O_WRONLY': "",
    '"openat", d, b"a", O_WRONLY | O_CREAT, 0o600': "Create d/a",
    '"creat", b"b", 0o600': "Create b empties",
    '"open", b"x", O_WRONLY | O_CREAT | O_TRUNC | os.O_EXCL, 0o600': "Create x",
    '"chmod", b"l", 0o600': "SetAttributes f",
    '"fchmod", f, 0o600': "SetAttributes f",
    '"fchmodat", d, b"a", 0o600': "SetAttributes d/a",
    '"fchmodat2", d, b"a", 0o600': "SetAttributes d/a",
    '"chown", b"l", -1, -1': "SetAttributes f",
    '"lchown", b"l", -1, -1': "SetAttributes l",
    '"fchown", d, -1, -1': "SetAttributes d",
    '"fchownat", HERE, b"l", -1, -1, 0x100': "SetAttributes l",
    '"utime", b"f"': "SetAttributes f",
    '"utimes", b"f"': "SetAttributes f",
    '"futimesat", d, b"a"': "SetAttributes d/a",
    '"utimensat", f': "SetAttributes f",
    '"mkdir", b"e/", 0o700': "Create e folder",
    '"mkdirat", d, b"e", 0o700': "Create d/e folder",
    '"mknod", b"p", 0o10600': "Create p",
    '"mknodat", d, b"p", 0o10600': "Create d/p",
    '"symlink", b"f", b"s"': "Create s",
    '"symlinkat", b"f", d, b"s"': "Create d/s",
    '"link", b"f", b"h"': "Create h f",
    '"linkat", HERE, b"l", d, b"h", 0x400': "Create d/h f",
    '"bind", unix, b"\\1\\0u", 3': "Create u",
    '"rename", b"s", b"t"': "Rename s t",
    '"rename", b"t", b"../tmp/t"': "Remove t",
    '"symlink", b"f", b"t"': "Create t",
    '"renameat", d, b"s", HERE, b"s"': "Rename d/s s",
    '"renameat2", HERE, b"s", HERE, b"t", 2': "Rename s t exchange",
    '"unlink", b"l"': "Remove l",
    '"rmdir", b"e"': "Remove e",
    '"unlinkat", d, b"p"': "Remove d/p",
    '"write", os.dup(f), data, 1': "Write f 10 11",
    '"write", os.dup2(f, 500), data, 1': "Write f 10 11",
    '"write", os.dup2(f, 2), data, 1': "Write f 10 11",
    '"write", os.close(1) or os.open("f", O_WRONLY), data, 1': "Write f 0 0, Write f 0 1",
}


async def told(mode, calls):
    script = PRELUDE + "".join(f"os.lseek(f, 10, 0), call('rmdir', b'next'), call({call})\n" for call in calls)
    async with Run(sys.executable, "-Ic", script, mode=mode, watcher=(recorder := Recorder())) as run:
        await run.finish()
    found = ", ".join(recorder.lines).split("Remove next")[1:]
    return dict(zip(calls, (events.strip(", ") for events in found), strict=True))


async def test_every_call_that_changes_files_is_told(mode):
    changing = {name for name in x86_64.CALL_NUMBERS if table.treatment(name) is table.Treatment.CHANGES_FILES}
    assert {call.split('"')[1] for call in CALLS} == changing
    assert await told(mode, CALLS) == CALLS


async def test_a_shared_map_is_told_at_each_thaw_and_open_files_at_a_restore(mode):
    script = PRELUDE + f"kept = mmap.mmap(f, 9){UNTIL_THE_GATE_OPENS}os.unlink('f'), os.write(f, b'x')"
    async with Run(
        sys.executable,
        "-Ic",
        script.replace("socket.socket(socket.AF_UNIX).detach()", "0"),
        mode=mode,
        watcher=(recorder := Recorder()),
    ) as run:
        await run.until_printed()
        recorder.lines.clear()
        await run.checkpoint()
        await run.move()
        await run.finish()
    assert [line for line in recorder.lines if "Reopen" not in line] == [
        *["Write f 0 END"] * 2,
        "Remove f",
        "Write f 50 51 unlinked",
    ]
    assert set(recorder.lines[1:-3]) == {"Reopen f", "Reopen d"}


THROUGH_A_DESCRIPTOR = {
    '"open", b"/dev/fd/%d" % f, O_WRONLY | O_TRUNC': "Write g 0 END",
    '"truncate", b"/proc/thread-self/fd/%d" % f, 3': "Write g 3 END",
    '"chmod", b"/proc/self/fd/%d" % f, 0o600': "SetAttributes g",
    '"utimensat", f': "SetAttributes g",
}


async def test_a_file_that_has_lost_its_first_name_is_told_of_when_it_is_changed_through_a_descriptor(mode):
    calls = {'"link", b"f", b"g"': "Create g f", '"unlink", b"f"': "Remove f", **THROUGH_A_DESCRIPTOR}
    assert await told(mode, calls) == calls


async def test_so_is_one_that_has_no_name_which_the_rank_knows(mode):
    events = ["Write f 0 END unlinked", "Write f 3 END unlinked", *["SetAttributes f"] * 3]
    calls = dict(zip([*THROUGH_A_DESCRIPTOR, '"fchmod", f, 0o600'], events, strict=True))
    assert await told(mode, calls := {'"unlink", b"f"': "Remove f"} | calls) == calls


async def test_a_moved_map_of_a_nameless_file_is_told_once_that_has_a_name(mode):
    script = f"""
import mmap, os, time
os.ftruncate(f := os.open(".", os.O_TMPFILE | os.O_RDWR), 9)
kept = mmap.mmap(f, 9){UNTIL_THE_GATE_OPENS}
os.link(f"/proc/self/fd/{{f}}", "field", src_dir_fd=f, follow_symlinks=True)
print("named", flush=True), time.sleep(600)
"""
    async with Run(sys.executable, "-Ic", script, mode=mode, watcher=(recorder := Recorder())) as run:
        await run.until_printed()
        await run.move()
        (run.folder / "gate").touch()
        await run.until_printed(b"named")
        await run.checkpoint()
        await run.rank.freeze()  # which follows the thaw
    assert recorder.lines[-1] == "Write field 0 END"


class Results(Recorder):
    def before(self, event):
        return self.lines.append


async def test_a_write_that_a_bad_address_cuts_short_is_not_taken_for_a_full_disk(mode):
    script = """
pages = mmap.mmap(-1, 8192)
call("mprotect", (at := ctypes.addressof(ctypes.c_char.from_buffer(pages))) + 4096, 4096, 0)
os.lseek(f, 0, 0), call("pwrite64", f, at, 8192, 0)
"""
    async with Run(sys.executable, "-Ic", PRELUDE + script, mode=mode, watcher=(watcher := Results())) as run:
        await run.finish()
    assert 4096 in watcher.lines and -errno.ENOSPC not in watcher.lines


async def test_nor_is_one_that_fills_a_named_pipe_in_shared_memory(mode):
    script = """
os.mkfifo("/dev/shm/pipe")
print(os.write(os.open("/dev/shm/pipe", O_RDWR | os.O_NONBLOCK), bytes(2 << 20)))
"""
    async with Run(sys.executable, "-Ic", PRELUDE + script, mode=mode, watcher=(watcher := Results())) as run:
        written = int(await run.finish())
    assert written < 2 << 20 and -errno.ENOSPC not in watcher.lines


class Strict(Recorder):
    def before(self, event):
        if event.path.endswith("forbidden"):
            raise FileNotFoundError("fenced")
        return self.lines.append


async def test_a_watcher_hears_results_and_can_stop_a_call(mode, tmp_path):
    script = f"cd {tmp_path}; mkdir made; mkdir made; mkdir forbidden"
    async with Run("/bin/sh", "-c", script, mode=mode, watcher=(watcher := Strict())) as run:
        await run.rank.gone
        ending = run.rank.ended.result()
    assert ending.status == -signal.SIGKILL and str(ending.error) == "fenced"
    assert watcher.lines == [0, -errno.EEXIST] and os.listdir(tmp_path) == ["made"]


async def test_a_deleted_file_that_two_ranks_share_is_refused_until_one_lets_go(mode, tmp_path):
    argv = "/bin/sh", "-c", f"exec 3<> {tmp_path}/both; echo ready; exec sleep 600"
    async with Run(*argv, mode=mode) as first:
        async with Run(*argv, mode=mode) as second:
            await first.until_printed()
            await second.until_printed()
            (tmp_path / "both").unlink()
            with pytest.raises(Unsavable) as refusal:
                await first.move()
            assert refusal.value.cause is Refusal.SHARED_DELETED_FILE
        await first.move()


async def test_a_capture_says_whether_the_rank_holds_locks(mode, states):
    for case in "locks", "offsets":
        async with Run(states, case, mode=mode) as run:
            await run.until_printed()
            await run.rank.freeze()
            assert (await run.rank.capture()).holds_locks == (case == "locks")


async def test_a_capture_searches_no_other_process_for_deleted_files_of_the_jobs_folder(mode, monkeypatch):
    argv = sys.executable, "-Ic", f"import os, time; held = open('f', 'w'); os.unlink('f'){UNTIL_THE_GATE_OPENS}"
    async with Run(*argv, mode=mode) as run, Run(*argv, mode=mode) as other:
        for one in run, other:
            await one.until_printed()
        monkeypatch.setattr(procfs, "read_bytes", spy := Mock(wraps=procfs.read_bytes))
        await run.checkpoint()
        assert spy.call_args_list and call(f"/proc/{other.rank.pid}/maps") not in spy.call_args_list


AT_ONCE = """
import os, threading
f = os.open("f", os.O_WRONLY | os.O_CREAT | {flags})
def write():
    for _ in range(20): os.write(f, bytes(1 << 16)), os.writev(f, [bytes(1 << 16)])
is_child = not os.fork()
threads = [threading.Thread(target=write) for _ in range(2)]
for thread in threads: thread.start()
for thread in threads: thread.join()
is_child or os.wait()
"""


@pytest.mark.parametrize("flags", [0, os.O_APPEND])
async def test_each_of_several_writes_at_once_through_one_descriptor_is_told_with_its_own_range(mode, flags):
    async with Run(
        sys.executable, "-c", AT_ONCE.format(flags=flags), mode=mode, watcher=(watcher := Recorder())
    ) as run:
        await run.finish()
    ranges = sorted(tuple(map(int, line.split()[2:4])) for line in watcher.lines if line.startswith("Write"))
    assert ranges == [(n << 16, n + 1 << 16) for n in range(160)]
