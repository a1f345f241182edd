"""A repeated `stat` of an unchanged file passes the tracer, and still gets the answer that the tracer would give."""

import shutil

import pytest

from ebbtide.fabric.library import FABRIC, library_folder
from tests.snapshot.hosts import HOSTS
from tests.snapshot.rig import Run

PROGRAM = """
import os, resource, time

def stops():
    before = resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw
    assert {os.stat("dictionary")[:7] for _ in range(500)} == {os.lstat("dictionary")[:7]}
    return resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw - before

def write(name, text):
    with open(name, "a") as file:
        file.write(text)

write("dictionary", "a")
time.sleep(1.1)
first, passed = os.stat("dictionary"), stops() < 50
print("ready", flush=True)
while not os.path.exists(os.environ["GATE"]):
    time.sleep(0.01)
for _ in range(3):
    now = os.stat("dictionary")
    assert (now.st_dev, now.st_ino, now.st_ctime_ns) == (first.st_dev, first.st_ino, first.st_ctime_ns)
write("dictionary", "b")
assert os.stat("dictionary").st_size == 2 and stops()
write("new", "abc")
os.rename("new", "dictionary")
assert os.stat("dictionary").st_size == 3
os.remove("dictionary")
assert not os.path.exists("dictionary")
print(passed)
"""


async def asked_again(library, moves):
    async with Run("/usr/bin/python3", "-c", PROGRAM, env={"LD_PRELOAD": library}) as run:
        await run.until_printed()
        if moves:  # to a folder in which the file has another inode
            await run.move()
        return await run.finish()


@pytest.mark.parametrize("moves", [False, True])
@pytest.mark.parametrize(("name", "passes"), [("root", True), ("user", True), ("root_in_docker", False)])
def test_a_repeated_stat_passes_only_while_nothing_is_to_be_corrected(public, tmp_path, name, passes, moves):
    library = shutil.copy(library_folder() / FABRIC, public / f"{tmp_path.name}.so")
    assert HOSTS[name].run(asked_again, str(library), moves) == str(passes)


DISCARDING = """
import errno, os, resource, time

def stops(descriptor):
    before = resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw
    assert {os.write(descriptor, b"line") for _ in range(500)} == {4}
    return resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw - before

def error_of(path, flags):
    try:
        os.write(os.open(path, flags), b"line")
    except OSError as error:
        return error.errno

log = os.open("/dev/null", os.O_WRONLY)
passed = stops(log) < 50
print("ready", flush=True)
while not os.path.exists(os.environ["GATE"]):
    time.sleep(0.01)
passed &= stops(log) < 50
assert error_of("/dev/null", os.O_RDONLY) == error_of("/dev/null", os.O_PATH) == errno.EBADF
assert error_of("/dev/full", os.O_WRONLY) == errno.ENOSPC
os.dup2(os.open("log", os.O_WRONLY | os.O_CREAT), log)
assert stops(log) >= 500 and open("log").read() == 500 * "line"
print(passed)
"""


async def discarded(library):
    async with Run("/usr/bin/python3", "-c", DISCARDING, env={"LD_PRELOAD": library}) as run:
        await run.until_printed()
        await run.move()
        return await run.finish()


@pytest.mark.parametrize(("name", "passes"), [("root", True), ("user", True), ("root_in_docker", False)])
def test_only_a_write_to_dev_null_is_dropped_without_a_stop(public, tmp_path, name, passes):
    library = shutil.copy(library_folder() / FABRIC, public / f"{tmp_path.name}.so")
    assert HOSTS[name].run(discarded, str(library)) == str(passes)
