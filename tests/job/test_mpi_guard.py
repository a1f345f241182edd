"""Leftover mpi4py calls. Each case runs in a process of its own, since MPI cannot be unloaded."""

import subprocess
import sys
import textwrap

import pytest

JOB = """
{top}
import ebbtide

class Port(ebbtide.Job):
    blocks = 4
    def setup(self, block):
        return {{}}
    def step(self, block, state):
        return True
    def result(self, block, state):
        {body}
"""
IMPORT = "from mpi4py import MPI; import numpy as np"
WAYS = {
    "run": "import ebbtide, port; print(ebbtide.run(port.Port()).result)",
    "check": "from ebbtide.local.check_job import check; print(check('port.py:Port').ok)",
}


def attempt(folder, top, body, code, methods=""):
    (folder / "port.py").write_text(JOB.format(top=top, body=textwrap.indent(body, " " * 8).strip()) + methods)
    return subprocess.run([sys.executable, "-c", code], cwd=folder, capture_output=True, text=True)


@pytest.mark.parametrize("way", WAYS)
@pytest.mark.parametrize(
    ("top", "body", "call"),
    [
        (IMPORT, "return MPI.COMM_WORLD.allreduce(10)", "allreduce"),
        (f"{IMPORT}; comm = MPI.COMM_WORLD", "comm.Allreduce(MPI.IN_PLACE, np.ones(2))", "Allreduce"),
        ("", "from mpi4py import MPI\nreturn MPI.COMM_WORLD.Barrier()", "Barrier"),
        (f"{IMPORT}; total = MPI.COMM_WORLD.gather(1)", "return total", "gather"),
        (IMPORT, "try:\n    return MPI.COMM_WORLD.bcast(1)\nexcept Exception:\n    return 1", "bcast"),
    ],
)
def test_a_leftover_call_is_named(tmp_path, way, top, body, call):
    done = attempt(tmp_path, top, body, WAYS[way])
    assert done.returncode and "JobError" in done.stderr and f"mpi4py's `{call}`" in done.stderr


@pytest.mark.parametrize("way", WAYS)
def test_a_leftover_call_in_the_constructor_is_named(tmp_path, way):
    """`ebbtide.run` gets a job that was constructed before any call could be refused."""
    constructor = "    def __init__(self): self.total = MPI.COMM_WORLD.allreduce(1)"
    done = attempt(tmp_path, IMPORT, "return self.total", WAYS[way], constructor)
    assert done.returncode and "JobError" in done.stderr and "mpi4py's `allreduce`" in done.stderr


@pytest.mark.parametrize("way", WAYS)
def test_what_means_the_same_at_every_size_is_allowed(tmp_path, way):
    body = "alone = MPI.COMM_SELF.Dup()\nreturn alone.allreduce(alone.size, MPI.SUM) == 1 and MPI.Wtime() >= 0"
    done = attempt(tmp_path, f"{IMPORT}; comm = MPI.COMM_WORLD", body, WAYS[way])
    assert done.stdout == "True\n", done.stderr


def test_a_program_may_use_mpi_after_a_run(tmp_path):
    done = attempt(tmp_path, IMPORT, "return 1", f"{WAYS['run']}; print(port.MPI.COMM_WORLD.allreduce(5))")
    assert done.stdout == "1\n5\n", done.stderr


RANK = f"{IMPORT}; comm = MPI.COMM_WORLD; rank, size = comm.Get_rank(), comm.Get_size()"


@pytest.mark.parametrize("way", WAYS)
def test_the_rank_and_the_size_are_those_of_the_running_block(tmp_path, way):
    body = "assert (rank, size, comm.rank, comm.size, last) == (block.index, 4) * 2 + (block.index == 3,)\nreturn True"
    done = attempt(tmp_path, f"{RANK}; last = rank == size - 1", body, WAYS[way])
    assert done.stdout == "True\n", done.stderr


SUMS = """
from mpi4py import MPI
ALONE = MPI.COMM_WORLD.size == 1
class Sum:
    def __init__(self, comm=MPI.COMM_WORLD): self.comm = comm
    def of(self, x): return self.comm.allreduce(x) if self.comm.Get_size() > 1 else x
"""


def with_package(folder, monkeypatch, body, way, top=f"{IMPORT}; import sums; world = MPI.COMM_WORLD", package=SUMS):
    (installed := folder / "site-packages").mkdir()
    (installed / "sums.py").write_text(package)
    monkeypatch.setenv("PYTHONPATH", str(installed), prepend=":")
    return attempt(folder, top, body, WAYS[way])


@pytest.mark.parametrize("way", WAYS)
@pytest.mark.parametrize("given", ["MPI.COMM_WORLD", "comm=world"])
def test_a_package_that_is_given_the_world_is_not_told_that_it_is_alone(tmp_path, monkeypatch, way, given):
    done = with_package(tmp_path, monkeypatch, f"total = sums.Sum({given})\nreturn total.of(1)", way)
    assert done.returncode and "JobError" in done.stderr and "sums asks for its size" in done.stderr


@pytest.mark.parametrize("given", ["", "MPI.COMM_SELF"])
def test_a_package_may_work_alone_and_is_named_if_it_looks_for_other_ranks(tmp_path, monkeypatch, given):
    top = f"{IMPORT if given else 'pass'}; import sums; world = sums.MPI.COMM_WORLD"
    done = with_package(tmp_path, monkeypatch, f"return sums.Sum({given}).of(world.size)", "run", top)
    assert done.stdout == "4\n" and done.stderr.count("sums uses MPI and sees one rank") == (not given)


@pytest.mark.parametrize("way", WAYS)
def test_a_port_stops_if_a_package_finds_the_world_and_would_skip_a_reduction(tmp_path, monkeypatch, way):
    done = with_package(tmp_path, monkeypatch, "return sums.Sum().of(world.size)", way)
    assert done.returncode and "JobError" in done.stderr and "sums combines values over MPI_COMM_WORLD" in done.stderr


KEEPS_SIZE = """
from mpi4py import MPI
comm = MPI.COMM_WORLD
me, size = comm.Get_rank(), comm.Get_size()
def total(numbers):
    if me == 0: print(end="")
    part = sum(numbers{share})
    return comm.allreduce(part) if size > 1 else part
"""


def test_so_it_does_if_the_package_has_asked_for_the_size_as_it_was_imported(tmp_path, monkeypatch):
    done = with_package(tmp_path, monkeypatch, "return sums.total([1])", "check", package=KEEPS_SIZE.format(share=""))
    assert done.returncode and "JobError" in done.stderr and "sums combines values over MPI_COMM_WORLD" in done.stderr


OPTIONAL = """
from mpi4py import MPI
def mean(x, parallel=True): return MPI.COMM_WORLD.allreduce(x) if MPI.COMM_WORLD.size > 1 and parallel else x
def total(x, comm): return f"{MPI.COMM_WORLD.size}" and comm.allreduce(x)
"""


@pytest.mark.parametrize("call", ["mean(3, parallel=False)", "total(3, MPI.COMM_SELF)"])
def test_a_port_may_tell_a_package_to_work_alone(tmp_path, monkeypatch, call):
    done = with_package(tmp_path, monkeypatch, f"return sums.{call}", "run", package=OPTIONAL)
    assert done.stdout == "3\n", done.stderr


def test_a_package_that_divides_its_work_by_rank_does_all_of_it(tmp_path, monkeypatch):
    package = KEEPS_SIZE.format(share="[me::size]")
    done = with_package(tmp_path, monkeypatch, "assert sums.total([1, 2]) == 3", "check", package=package)
    assert done.stdout == "True\n", done.stderr


LABELS = """
from mpi4py import MPI
def total(x, comm=MPI.{default}):
    label = f"{{MPI.COMM_WORLD.size}} ranks"
    return comm.allreduce(x){condition}
"""


@pytest.mark.parametrize(("given", "total"), [("block", 12), ("", 3)])
def test_a_package_may_read_the_worlds_size_and_reduce_over_something_else(tmp_path, monkeypatch, given, total):
    package = LABELS.format(default="COMM_SELF", condition="")
    done = with_package(tmp_path, monkeypatch, f"return sums.total(3, {given})", "run", package=package)
    assert done.stdout == f"{total}\n", done.stderr


@pytest.mark.parametrize(("given", "condition"), [("", ""), ("block", " if MPI.COMM_WORLD.size > 1 else x")])
def test_but_not_reduce_over_the_world_or_go_by_its_size(tmp_path, monkeypatch, given, condition):
    package = LABELS.format(default="COMM_WORLD", condition=condition)
    done = with_package(tmp_path, monkeypatch, f"return sums.total(3, {given})", "run", package=package)
    assert done.returncode and "JobError" in done.stderr and "mpi4py" in done.stderr


BRANCHES = """
from mpi4py import MPI
def ranks(): return MPI.COMM_WORLD.size
def or_zero(x, comm):
    label = f"{MPI.COMM_WORLD.size} ranks"
    return comm.allreduce(x) or 0
def in_loop(x, comm):
    size = ranks()
    for part in x:
        if part.size > 0: return int(comm.allreduce(part))
def announced(x, comm):
    if MPI.COMM_WORLD.Get_size() > 1: print("in parallel")
    if ranks() > 64: return None
    return comm.allreduce(x)
def leaves_early(x):
    others = ranks() - 1
    if others == 0: return x
    return MPI.COMM_WORLD.allreduce(x)
def chooses(x):
    comm = MPI.COMM_WORLD if ranks() > 1 else MPI.COMM_SELF
    return comm.allreduce(x)
class World:
    def start(self): self.size = MPI.COMM_WORLD.size
def by_other_names(x):
    (world := World()).start()
    total = MPI.COMM_WORLD.allreduce
    if world.size > 1: x = total(x)
    return x
def per_item(x, comm):
    World().start()
    return int(comm.allreduce(x) / x.size)
def averages(x, comm): return comm.allreduce(x) / MPI.COMM_WORLD.size
def has_default(x, comm=None):
    if comm is None: comm = MPI.COMM_WORLD
    if x is None: raise ValueError
    return comm.allreduce(x) if comm.size > 1 else x
"""


def test_a_package_may_have_branches_by_which_the_size_skips_no_reduction(tmp_path, monkeypatch):
    body = "return sums.or_zero(3, block), sums.in_loop(np.array([3]), block), sums.announced(3, block)"
    done = with_package(tmp_path, monkeypatch, body, "run", package=BRANCHES)
    assert done.stdout == "(12, 12, 12)\n", done.stderr


@pytest.mark.parametrize(
    "call", ["leaves_early(3)", "chooses(3)", "has_default(3)", "by_other_names(3)", "averages(3, block)"]
)
def test_a_port_stops_however_the_size_reaches_the_reduction(tmp_path, monkeypatch, call):
    done = with_package(tmp_path, monkeypatch, f"return sums.{call}", "run", package=BRANCHES)
    assert done.returncode and "sums combines values over MPI_COMM_WORLD" in done.stderr


def test_only_the_package_that_reads_the_size_is_named(tmp_path, monkeypatch):
    done = with_package(tmp_path, monkeypatch, "return sums.ranks()", "run", package=BRANCHES)
    assert "sums uses MPI" in done.stderr and done.stderr.count("uses MPI") == 1


def test_an_arrays_size_is_not_taken_for_the_worlds(tmp_path, monkeypatch):
    done = with_package(tmp_path, monkeypatch, "return sums.per_item(np.int64(3), block)", "run", package=BRANCHES)
    assert done.stdout == "12\n", done.stderr
