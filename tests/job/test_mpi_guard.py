"""Leftover mpi4py calls. Each case runs in a process of its own, since MPI cannot be unloaded."""

import subprocess
import sys
import textwrap

import pytest

from ebbtide.job.logged import is_only_logged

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
    "check": "from ebbtide.job.check import check; print(check('port.py:Port').ok)",
}


def attempt(folder, top, body, code):
    (folder / "port.py").write_text(JOB.format(top=top, body=textwrap.indent(body, " " * 8).strip()))
    return subprocess.run([sys.executable, "-c", code], cwd=folder, capture_output=True, text=True)


@pytest.mark.parametrize("way", WAYS)
@pytest.mark.parametrize(
    ("top", "body", "call"),
    [
        (IMPORT, "return MPI.COMM_WORLD.allreduce(10)", "allreduce"),
        (f"{IMPORT}; comm = MPI.COMM_WORLD", "comm.Allreduce(MPI.IN_PLACE, np.ones(2))", "Allreduce"),
        ("", "from mpi4py import MPI\nreturn MPI.COMM_WORLD.size", "size"),
        (f"{IMPORT}; rank = MPI.COMM_WORLD.Get_rank()", "return rank", "Get_rank"),
        (IMPORT, "try:\n    return MPI.COMM_WORLD.bcast(1)\nexcept Exception:\n    return 1", "bcast"),
    ],
)
def test_a_leftover_call_is_named(tmp_path, way, top, body, call):
    done = attempt(tmp_path, top, body, WAYS[way])
    assert done.returncode and "JobError" in done.stderr and f"mpi4py's `{call}`" in done.stderr


@pytest.mark.parametrize("way", WAYS)
def test_what_means_the_same_at_every_size_is_allowed(tmp_path, way):
    body = "alone = MPI.COMM_SELF.Dup()\nreturn alone.allreduce(alone.size, MPI.SUM) == 1 and MPI.Wtime() >= 0"
    done = attempt(tmp_path, f"{IMPORT}; comm = MPI.COMM_WORLD", body, WAYS[way])
    assert done.stdout == "True\n", done.stderr


def test_a_program_may_use_mpi_after_a_run(tmp_path):
    done = attempt(tmp_path, IMPORT, "return 1", f"{WAYS['run']}; print(port.MPI.COMM_WORLD.allreduce(5))")
    assert done.stdout == "1\n5\n", done.stderr


RANK = f"{IMPORT}; import logging; comm = MPI.COMM_WORLD; rank, size = comm.Get_rank(), comm.Get_size()"


@pytest.mark.parametrize("way", WAYS)
def test_a_rank_that_only_labels_a_log_is_allowed(tmp_path, way):
    body = "if rank == 0 and comm.size > 0:\n    logging.info(f'{size} ranks')\nreturn np.ones(1).size == 1"
    done = attempt(tmp_path, RANK, body, WAYS[way])
    assert done.stdout == "True\n", done.stderr


@pytest.mark.parametrize(
    ("rest", "other_file", "logged"),
    [
        ("", "", True),
        ("def step(block):\n    rank = block.rank\n    return rank", "", True),
        ("ROOT = rank == 0\ndef say(text):\n    if not ROOT:\n        return\n    print(text)", "", True),
        ("LOG = logging.getLogger('solver.%d' % rank)\nbar = tqdm(range(9), disable=rank > 0)", "", True),
        ("def mine():\n    return rank", "import util\nprint(util.mine())", True),
        ("", "rank = 3\nrows = rank * 2\nnp.save(rows)", True),
        ("def step(u):\n    if rank == 0:\n        u[0] = 1.0", "", False),
        ("def step(u):\n    if rank:\n        return\n    u[0] = 1.0", "", False),
        ("np.random.seed(rank)", "", False),
        ("rank == 0 and heat()", "", False),
        ("def step(u):\n    u += np.log(rank + 1)", "", False),
        ("def step(u, me=rank):\n    u += me", "", False),
        ("NAME = f'part{rank}.npy'\nu = np.load(NAME)", "", False),
        ("class Port:\n    blocks = rank + 1", "", False),
        ("class Box:\n    def __init__(self):\n        self.me = rank", "def f(box, u):\n    u[box.me] = 1", False),
        ("", "from util import rank as me\nrows = range(me)", False),
        ("def mine():\n    return rank", "import util as u\nrows = range(u.mine())", False),
    ],
)
def test_a_rank_is_followed_to_wherever_it_is_used(tmp_path, rest, other_file, logged):
    (tmp_path / "util.py").write_text(f"rank = comm.Get_rank()\n{rest}")
    (tmp_path / "other.py").write_text(other_file)
    assert is_only_logged(str(tmp_path / "util.py"), 1, "Get_rank") == logged
