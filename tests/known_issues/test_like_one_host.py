"""Known issues of programs that end otherwise than under `mpiexec` on one host."""

import os
import secrets
import subprocess
import sys

import pytest
from msgspec import structs

from ebbtide.snapshot.errors import Unfit
from ebbtide.snapshot.host import this_host
from tests.known_issues.shown import Shown, expect
from tests.launcher.rig import program_spec, python_spec, run
from tests.launcher.test_loose_ends import QUIETLY, script
from tests.launcher.test_shared_memory_names import MAILBOX
from tests.snapshot.rig import Run, edited
from tests.snapshot.test_outside_files import WRITERS, holding
from tests.snapshot.test_starting import UNTIL_THE_GATE_OPENS

MARKS_ITS_START = """
import os, ebbtide
class Marking(ebbtide.Job):
    blocks = 1
    def __init__(self):
        self.start = "warm" if os.path.exists("begun") else "cold"
        open("begun", "w").close()
    def setup(self, block): return {}
    def step(self, block, state): return True
    def result(self, block, state): return self.start
if __name__ == "__main__":
    print(ebbtide.run(Marking).result, end="")
"""


def known(reason):
    return pytest.mark.xfail(strict=True, raises=Shown, reason=reason)


@known("each rank is a node of its own")
def test_one_rank_wins_a_lock_in_shared_memory(tmp_path):
    outcome, _ = run(program_spec(["sh", "-c", "! mkdir /dev/shm/lock || echo won"], 2, workers=1), tmp_path)
    expect(list(outcome.printed.values()).count(b"won\n") == 1, "both ranks have won")


@known("each rank has a folder of its own, and nothing compares the names that they make")
def test_one_rank_wins_a_lock_in_the_directory_though_each_has_its_own(tmp_path):
    spec = program_spec(["sh", "-c", "! mkdir lock || echo won"], 2, workers=1)
    outcome, _ = run(structs.replace(spec, folders="each"), tmp_path)
    expect(list(outcome.printed.values()).count(b"won\n") == 1, "both ranks have won")


@known("the caller's own call of the constructor runs in the blocks' folder")
def test_run_and_a_cluster_agree_about_a_file_that_a_constructor_makes(tmp_path):
    (tmp_path / "marking.py").write_text(MARKS_ITS_START)
    assert run(python_spec("marking.py:Marking", 1), tmp_path)[0].result == "cold"
    untraced = subprocess.check_output([sys.executable, "marking.py"], cwd=tmp_path, text=True)
    expect(untraced == "cold", "the block has found the file of the caller's constructor")


@known("untraced blocks share their host's /dev/shm")
def test_run_and_a_cluster_agree_about_a_name_in_shared_memory(tmp_path):
    (job := tmp_path / "mail.py").write_text(MAILBOX.replace("NAME", f"/dev/shm/{secrets.token_hex(8)}"))
    untraced = subprocess.check_output([sys.executable, job], text=True)
    expect(run(python_spec("mail.py:Mailbox", 2), tmp_path)[0].result == untraced, "they give unlike answers")


@known("a child that only sleeps and wakes is taken for a monitor")
def test_a_job_does_not_complete_without_the_file_of_a_child_that_slept_first(tmp_path):
    status, files, _ = script(f"(sleep 900; echo late > out) {QUIETLY}", tmp_path)
    expect(status or files, "the job has completed with no file")


@known("nothing tells a monitor's log from a result")
def test_a_job_completes_though_it_leaves_a_monitor_with_its_log_open(tmp_path):
    status, _, said = script("while :; do date; sleep 900; done > log 2>&1 &", tmp_path)
    expect(status == 0, said)


@known("nothing shows whether a program has looked at a call's result")
def test_a_program_completes_that_does_without_a_link(tmp_path):
    (folder := tmp_path / "case").mkdir()
    (mesh := tmp_path / "mesh").write_text("cells")
    status, _, said = script(f"if ln {mesh} mesh; then cat mesh; else cat {mesh}; fi", folder)
    expect(status == 0, said)


@known("the rank would write beyond the file's end")
async def test_a_rank_is_restored_though_it_has_since_rewritten_an_unsaved_file_with_less(tmp_path):
    opening, rewriting = WRITERS["written"][0], "out.seek(0), out.truncate(), out.write(b'end')"
    async with holding(this_host().mode, tmp_path / "status", opening, rewriting) as run:
        saved = await run.checkpoint()
        await run.finish()
        try:
            await run.restore(*saved)
        except Unfit as refusal:
            raise Shown(str(refusal)) from None


@known("such an image does not say that the rank has a shared map of an input")
async def test_a_rank_that_0_6_0_saved_is_stopped_if_it_cannot_make_a_map_writable(tmp_path):
    (mesh := tmp_path / "mesh").write_text("cells")
    os.utime(mesh, (1, 1))
    code = f"""import ctypes, os, time; c = ctypes.CDLL(None); c.mmap.restype = ctypes.c_void_p
held = os.open("{mesh}", os.O_RDWR); at = c.mmap(None, 5, 1, 1, held, ctypes.c_long(0)); os.close(held)
{UNTIL_THE_GATE_OPENS}c.mprotect(ctypes.c_void_p(at), 5, 3)"""
    (own := tmp_path / "own").mkdir()
    async with Run(sys.executable, "-Ic", code, folder=own, writable=[str(own)]) as rank:
        await rank.until_printed()
        await rank.move(lambda image: edited(image, lambda head: setattr(head, "has_disguised_maps", False)))
        (rank.folder / "gate").touch()
        ending = await rank.rank.ended
    expect(ending.status != 0, "the call has failed, and nothing has said so")
