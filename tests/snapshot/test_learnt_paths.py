"""The paths and ids that the kernel tells a rank are the rank's own, and so still hold after a move."""

import sys

import pytest

from ebbtide.snapshot.setup import JOB_FOLDER
from tests.snapshot.rig import Run
from tests.snapshot.test_hosts import TRACED
from tests.snapshot.test_starting import UNTIL_THE_GATE_OPENS

pytestmark = pytest.mark.parametrize("mode", TRACED)

MAPS = f"""
import mmap, os, time
with open("my table", "wb+", buffering=0) as file:
    file.write(b"1")
    table = mmap.mmap(file.fileno(), 1)
def learn(file):
    file.seek(0)
    print(*(line[line.index("/") :].strip() for line in file if "table" in line))
for name in "self/maps", "thread-self/smaps":
    learn(open(f"/proc/{{name}}"))
{UNTIL_THE_GATE_OPENS}
learn(kept := open("/proc/self/maps"))
table.close()
learn(kept)
"""

OWN_NAME = """
import os, shutil
shutil.copy("/bin/true", "program")
os.execve(f"{os.getcwd()}/program", ["program"], {"LD_SHOW_AUXV": "1"})
"""

SOCKETS = f"""
import os, socket, time
os.mkdir(folder := f"{{os.getcwd()}}/{{'a' * 80}}")
def bound(name):
    (made := socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)).bind(f"{{folder}}/{{name}}")
    return made
with bound("one") as one, bound("two") as two:
    one.sendto(b"sent", f"{{folder}}/two")
    text, sender = two.recvfrom(9)
    two.connect(sender), two.send(text)
    print(one.recv(9).decode(), *sorted(os.listdir(folder)))
os.unlink(f"{{folder}}/two")
{UNTIL_THE_GATE_OPENS}
os.unlink(sender), bound("three")
print(*os.listdir(folder))
"""

CREDENTIALS = f"""
import os, socket, struct, sys, time
def pair():
    ours, theirs = socket.socketpair()
    theirs.setsockopt(socket.SOL_SOCKET, socket.SO_PASSCRED, 1)
    return ours, theirs
ends = sys.argv[1] == "before" and pair()
{UNTIL_THE_GATE_OPENS}
ours, theirs = ends or pair()
own = socket.SOL_SOCKET, socket.SCM_CREDENTIALS, struct.pack("3i", os.getpid(), os.getuid(), os.getgid())
for given in [], [own]:
    ours.sendmsg([b"1"], given)
    print(theirs.recvmsg(1, 99)[1] == [own])
print(f"Pid:\\t{{os.getpid()}}\\n" in open(f"/proc/self/fdinfo/{{os.pidfd_open(os.getpid())}}").read())
"""


@pytest.mark.parametrize("asked", ["before", "after"])
async def test_sockets_and_pidfds_show_a_moved_rank_its_own_id(mode, asked):
    async with Run(sys.executable, "-Ic", CREDENTIALS, asked, mode=mode) as run:
        await run.until_printed()
        await run.move()
        assert (await run.finish()).split() == ["True"] * 3


async def test_its_maps_show_its_own_paths(mode):
    async with Run(sys.executable, "-Ic", MAPS, mode=mode) as run:
        await run.until_printed()
        await run.move()
        assert (await run.finish()).split("\n") == [f"{JOB_FOLDER}/my table"] * 3


async def test_a_program_finds_the_path_by_which_it_was_executed(mode):
    async with Run(sys.executable, "-Ic", OWN_NAME, mode=mode) as run:
        lines = (await run.finish()).splitlines()
    assert ["AT_EXECFN:", f"{JOB_FOLDER}/program"] in map(str.split, lines)


async def test_a_socket_in_the_jobs_folder_can_be_named_by_an_absolute_path(mode):
    async with Run(sys.executable, "-Ic", SOCKETS, mode=mode) as run:
        await run.until_printed()
        await run.move()
        assert (await run.finish()).split() == ["sent", "one", "two", "three"]
