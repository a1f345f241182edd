"""A program that uses /dev/shm or TMPDIR gives the answer of separate nodes, or stops and names the file."""

import os
import re
import shutil
import sys

import pytest

from ebbtide import JobError
from ebbtide.directory.node_names import NodeNotes
from ebbtide.snapshot.file_events import OnNode
from tests.directory import on_nodes
from tests.directory.rig import Job
from tests.launcher.rig import OFTEN, program_spec, python_spec, run, touching, under_mpiexec

START = """
import glob, mmap, multiprocessing, os, shutil, tempfile, time
from mpi4py import MPI
rank, barrier = MPI.COMM_WORLD.rank, MPI.COMM_WORLD.barrier
def save(name, mode="w"):
    with open(name, mode) as file: file.write(str(rank))
os.chdir(os.path.expandvars("FOLDER"))
"""
NEEDS = {
    "a common log": ("/dev/shm", "save('part', 'a'); barrier(); open('part').read()"),
    "a common map": ("/dev/shm", "os.open('part', os.O_RDWR | os.O_CREAT); barrier(); rank or os.remove('part')"),
    "a file that is missing": ("/dev/shm", "rank or save('part'); barrier(); open('part')"),
    "a question": ("$TMPDIR", "rank or save('part'); barrier(); os.path.exists('part')"),
    "a listing": ("$TMPDIR", "save(f'part{rank}'); barrier(); rank or glob.glob('part*')"),
    "a wait": ("$TMPDIR", "rank or save('part')\nwhile not os.path.exists('part'): time.sleep(0.01)\nbarrier()"),
}
APART = """
os.path.exists("cache") or (os.makedirs("cache"), save("cache/table", "x"))
save("draft"), os.rename("draft", "scratch"), save(f"log{rank}", "a")
with tempfile.TemporaryDirectory() as own, multiprocessing.Lock():
    shutil.copy("scratch", own)
    barrier()
os.close(os.open(".", os.O_DIRECTORY))
print(*(open(name).read() for name in ("scratch", "cache/table", f"log{rank}")))
"""
# Runs a command as on a node of its own.
ON_A_NODE = 'mount -t tmpfs none /dev/shm; export TMPDIR=$(mktemp -dp /dev/shm) UCX_TLS=self,sysv; exec "$@"'


def run_in(folder, code, tmp_path, disturbance=None):
    spec = program_spec([sys.executable, "-P", "-c", START.replace("FOLDER", folder) + code], 2)
    return run(spec, tmp_path, disturbance)[0]


@pytest.mark.parametrize("need", NEEDS)
def test_a_rank_that_needs_another_ranks_file_stops_the_job(tmp_path, need):
    folder, code = NEEDS[need]
    with pytest.raises(JobError, match=f"needs '{re.escape(folder)}/part.?', which rank . made"):
        run_in(folder, code, tmp_path, OFTEN if need == "a wait" else None)  # which is seen at a checkpoint


@pytest.mark.parametrize("folder", ["/dev/shm", "$TMPDIR"])
def test_scratch_files_and_caches_are_each_ranks_own(tmp_path, folder):
    assert run_in(folder, APART, tmp_path).printed == {(0, 1): b"0 0 0\n", (1, 1): b"1 1 1\n"}


@pytest.mark.parametrize("is_python", [False, True], ids=["program", "job"])
def test_names_that_each_rank_makes_behave_as_on_separate_nodes_through_moves_and_rollbacks(tmp_path, is_python):
    (code := tmp_path / "code").mkdir()
    shutil.copy(on_nodes.__file__, code)
    command, stop = [sys.executable, "on_nodes.py"], tmp_path / "stop"
    node = ["unshare", "--mount", *["--map-root-user"] * bool(os.geteuid()), "sh", "-ec", ON_A_NODE, "sh"]
    expected = under_mpiexec([*node, *command, "/", *["looks"] * is_python], 3, code).printed[0, 1].decode()
    job = python_spec("on_nodes.py:OnNodes", 3, stop=str(stop), looks=True)
    outcome, _ = run(job if is_python else program_spec([*command, str(stop)], 3), code, OFTEN, touching(stop))
    assert (f"{outcome.result}\n" if is_python else outcome.printed[0, 1].decode()) == expected
    assert expected.endswith(f"[0, 0, {is_python}]], [[1, 0, False]], [[2, 0, False]]]\n")


@pytest.mark.parametrize("mode", ["shared", "private"])
def test_a_need_is_seen_through_moves_and_rollbacks(tmp_path, mode):
    job = Job(tmp_path, mode)
    job.ranks[0].files.before_on_node(OnNode(f"{tmp_path}/table", "/dev/shm/table", "writes anew"))
    job.save()
    job.restart()
    job.move(0)
    assert job.clash() is None
    job.ranks[1].files.before_on_node(OnNode(f"{tmp_path}/table", "/dev/shm/table", "looks"))
    assert job.clash().startswith("rank 1 needs '/dev/shm/table', which rank 0 made")


def test_the_notes_do_not_grow_with_a_new_scratch_file_in_each_step(tmp_path):
    (notes := NodeNotes()).before(OnNode(f"{tmp_path}/kept", "kept", "writes anew"))
    for step in range(2000):
        for act in "writes anew", "removes":
            notes.before(OnNode(os.path.join(tmp_path, str(step)), str(step), act))
    assert b"kept" in notes.names and len(notes.names) < 600


def test_a_miss_counts_however_many_others_have_followed(tmp_path):
    code = "rank or save('part'); barrier(); [os.path.exists(str(name)) for name in ('part', *range(600))]"
    with pytest.raises(JobError, match=r"rank 1 needs '\$TMPDIR/part'"):
        run_in("$TMPDIR", code, tmp_path)
