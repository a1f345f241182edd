"""A program that uses /dev/shm or TMPDIR gives the answer of separate nodes."""

import os
import shutil
import sys

import pytest

from tests.directory import on_nodes
from tests.launcher.rig import OFTEN, program_spec, python_spec, run, touching, under_mpiexec

START = """
import glob, mmap, multiprocessing, os, shutil, tempfile, time
from mpi4py import MPI
rank, barrier = MPI.COMM_WORLD.rank, MPI.COMM_WORLD.barrier
def save(name, mode="w"):
    with open(name, mode) as file: file.write(str(rank))
os.chdir(os.path.expandvars("FOLDER"))
"""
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


@pytest.mark.parametrize("folder", ["/dev/shm", "$TMPDIR"])
def test_scratch_files_and_caches_are_each_ranks_own(tmp_path, folder):
    assert run_in(folder, APART, tmp_path).printed == {(0, 1): b"0 0 0\n", (1, 1): b"1 1 1\n"}


@pytest.mark.parametrize("folder", ["/dev/shm", "$TMPDIR"])
def test_every_rank_may_open_one_scratch_name_as_fortran_does(tmp_path, folder):
    code = "file = os.open('scratch', os.O_RDWR | os.O_CREAT); os.write(file, b'%d' % rank); barrier()\n"
    code += "print(os.pread(file, 9, 0).decode()); os.remove('scratch')"
    assert run_in(folder, code, tmp_path).printed == {(0, 1): b"0\n", (1, 1): b"1\n"}


@pytest.mark.parametrize("is_python", [False, True], ids=["program", "job"])
def test_names_that_each_rank_makes_behave_as_on_separate_nodes_through_moves_and_rollbacks(tmp_path, is_python):
    (code := tmp_path / "code").mkdir()
    shutil.copy(on_nodes.__file__, code)
    command, stop = [sys.executable, "on_nodes.py"], tmp_path / "stop"
    node = ["unshare", "--mount", *["--map-root-user"] * bool(os.geteuid()), "sh", "-ec", ON_A_NODE, "sh"]
    expected = under_mpiexec([*node, *command, "/"], 3, code).printed[0, 1].decode()
    job = python_spec("on_nodes.py:OnNodes", 3, stop=str(stop))
    outcome, _ = run(job if is_python else program_spec([*command, str(stop)], 3), code, OFTEN, touching(stop))
    assert (f"{outcome.result}\n" if is_python else outcome.printed[0, 1].decode()) == expected
    assert expected.endswith("[0, 0, True]], [[1, 0, False]], [[2, 0, False]]]\n")
