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
