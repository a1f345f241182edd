"""A run of appends stops only once, and the watcher still hears beforehand of each byte that may change."""

import asyncio
import os
import shutil
import subprocess

import pytest

from ebbtide.fabric.library import FABRIC, library_folder
from ebbtide.snapshot.file_events import END, Write
from tests.snapshot.hosts import HOSTS
from tests.snapshot.rig import Run

PRELUDE = """
import errno, fcntl, os, resource, signal, threading

def opened(name, flags=0):
    return os.open(name, os.O_RDWR | os.O_CREAT | flags)

def put(descriptor, count=100):
    for _ in range(count):
        assert os.write(descriptor, b"x") == 1

f = opened("f")
put(f)
"""


class Writes:
    """Notes each write in the job's folder as a short line, and each error that one has met."""

    def __init__(self):
        self.lines, self.errors = [], []

    def before_capture(self):
        pass

    def before(self, event):
        if isinstance(event, Write) and "/job/" in event.path and event.start < event.end:
            end = "" if event.end == END else event.end
            self.lines.append(f"{os.path.basename(event.path)} {event.start}:{end}{' append' * event.append}")
        return lambda result: self.errors.extend([-result] * (result < 0))


@pytest.fixture
def library(public, tmp_path):
    return str(shutil.copy(library_folder() / FABRIC, public / f"{tmp_path.name}.so"))


def leasing(library, script, **settings):
    settings = {"watcher": Writes(), "may_lease_appends": True} | settings
    return Run("/usr/bin/python3", "-c", PRELUDE + script, env={"LD_PRELOAD": library}, **settings)


async def heard(library, script, **settings):
    async with leasing(library, script, **settings) as run:
        await run.finish()
        return run.setup.watcher.lines


FIRST = ["f 0:1", "f 1:"]
HABITS = {
    "two files in turn": ('g = opened("g")\nfor _ in range(50): put(f, 1), put(g, 1)', ["f 100:", "g 0:1", "g 1:"]),
    "a seek back": ("os.lseek(f, 98, 0); put(f)", ["f 98:99", "f 99:100", "f 100:"]),
    "a signal": ("signal.signal(10, lambda *_: 0); put(f); signal.raise_signal(10); put(f)", ["f 200:"]),
    "a new flag": ("fcntl.fcntl(f, fcntl.F_SETFL, os.O_APPEND); put(f)", ["f 100: append"]),
    "another file at the same position": (
        'g = opened("g"); os.write(g, bytes(200)); os.lseek(g, 101, 0); put(f, 1); os.dup2(g, f); put(f, 1)',
        ["g 0:200", "f 100:", "g 101:102"],
    ),
    "the same file at another": (
        'g = opened("f"); os.read(g, 5); put(f, 1); os.dup2(g, f); put(f, 1)',
        ["f 100:", "f 5:6"],
    ),
    "a child": ("os.fork() or (put(f), os._exit(0)); os.wait()", ["f 100:"]),
    "another program": ('os.dup2(f, 9); os.execv("/bin/sh", ["sh", "-c", "printf x >&9"])', ["f 100:"]),
}


@pytest.mark.parametrize("habit", HABITS)
async def test_the_watcher_hears_of_each_write_that_it_has_not_been_told_of(library, habit):
    script, lines = HABITS[habit]
    assert await heard(library, script) == FIRST + lines


async def test_a_thread_that_shares_its_file_has_each_later_write_heard(library):
    script = """
turn, done = os.pipe(), os.pipe()
threading.Thread(target=lambda: (os.read(turn[0], 1), os.lseek(f, 101, 0), os.write(done[1], b"."))).start()
put(f, 1), os.write(turn[1], b"."), os.read(done[0], 1), put(f, 2)
"""
    assert (await heard(library, script))[-2:] == ["f 101:102", "f 102:103"]


async def test_without_leave_each_write_is_heard(library):
    assert await heard(library, "", may_lease_appends=False) == [f"f {at}:{at + 1}" for at in range(100)]


@pytest.mark.parametrize(("name", "count"), [("user", 2), ("root_in_docker", 100)])
def test_a_lease_needs_namespaces_but_not_root(library, name, count):
    assert len(HOSTS[name].run(heard, library, "")) == count


COUNTER = r"""
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/syscall.h>
long write(int, const void*, long);
long syscall(long number, long a, long b, long c, long d, long e, long f) {
    static long (*real)(long, ...);
    if (!real) real = dlsym(RTLD_NEXT, "syscall");
    for (volatile int turn = 0; number == SYS_pwritev2 && turn < 100000; turn++) continue;
    return real(number, a, b, c, d, e, f);
}
int main(void) {
    int file = open("f", O_WRONLY | O_CREAT, 0600);
    for (unsigned char count = 0; write(file, &count, 1) == 1; count++) continue;
}
"""


async def test_no_write_slips_past_a_freeze_or_a_move(library, tmp_path):
    """The program lingers between the library's check of a lease and its call, so most freezes find it there."""
    compiler = ["cc", "-D_GNU_SOURCE", "-rdynamic", "-o", tmp_path / "counter", "-xc", "-", "-ldl"]
    subprocess.run(compiler, input=COUNTER, text=True, check=True)
    writes, size = Writes(), 0
    async with Run(tmp_path / "counter", env={"LD_PRELOAD": library}, watcher=writes, may_lease_appends=True) as run:
        for turn in range(30):
            while not os.path.exists(file := f"{run.setup.job_folder}/f") or os.path.getsize(file) < size + 20:
                assert not run.rank.ended.done()
                await asyncio.sleep(0.001)
            await run.rank.freeze()
            assert writes.lines == ([f"f {size}:"] if turn else FIRST)
            writes.lines, size = [], os.path.getsize(file)
            await run.move() if turn % 10 == 5 else run.rank.thaw()
        await run.rank.freeze()
        with open(file, "rb") as written:
            assert all(byte == at % 256 for at, byte in enumerate(written.read()))


async def test_a_write_beyond_the_size_limit_sends_one_signal(library):
    script = """
signals, wakeup = os.pipe2(os.O_NONBLOCK)
signal.signal(signal.SIGXFSZ, lambda *_: 0), signal.set_wakeup_fd(wakeup)
resource.setrlimit(resource.RLIMIT_FSIZE, (150, 150))
try:
    put(f)
except OSError as error:
    print(errno.errorcode[error.errno], len(os.read(signals, 9)), os.path.getsize("f"))
"""
    async with leasing(library, script) as run:
        assert await run.finish() == "EFBIG 1 150"
