"""`ebbtide check` passes sound jobs, and traces what differs in others."""

import shutil
import subprocess
import sys

import pytest

from ebbtide import JobError
from ebbtide.local.check_job import check

TEMPLATE = """
import ctypes, pathlib, random
import numpy as np
import ebbtide
vars(np).setdefault("seen", [])  # as if the package kept it
class Solver(ebbtide.Job):
    blocks = 12
    def cache(self, block): return []
    def setup(self, block): {setup}; return {{"u": np.zeros((2, 3)), "chance": np.random.default_rng(block.index)}}
    def step(self, block, state):
        u, mine = state["u"], block.index == 5 and block.iteration >= 2
        {step}
        return block.iteration == 4
    def result(self, block, state): return {result}
"""


@pytest.fixture
def checked(tmp_path):
    def run(step, result="None", setup="pass", **options):
        (tmp_path / "check_tally.py").write_text("seen = []")
        (tmp_path / "solver.py").write_text(TEMPLATE.format(step=step, result=result, setup=setup))
        return check(f"{tmp_path}/solver.py:Solver", **options)

    return run


def test_each_copy_of_a_job_may_set_the_start_method(tmp_path):
    source = TEMPLATE.format(step="assert multiprocessing.get_start_method() == 'spawn'", result="None", setup="pass")
    (tmp_path / "solver.py").write_text(f"import multiprocessing\nmultiprocessing.set_start_method('spawn')\n{source}")
    assert check(f"{tmp_path}/solver.py:Solver").ok


def test_a_sound_job_passes_and_leaves_no_trace(checked):
    path, heard = sys.path[:], []
    report = checked(
        "import check_tally; u += block.allreduce(state['chance'].random()); block.emit(u)", progress=heard.append
    )
    assert (report.ok, report.iterations, report.ended, heard) == (True, 5, True, [1, 2, 3, 4, 5])
    assert sys.path == path and "check_tally" not in sys.modules
    assert "the first 2 iterations" in checked("pass", iterations=2).summary


@pytest.mark.parametrize(
    "step",
    [
        "if mine: self.n = u[1, 2] = getattr(self, 'n', 0) + 1",
        "if mine: Solver.n = u[1, 2] = getattr(Solver, 'n', 0) + 1",
        "if mine: block.cache.append(1); u[1, 2] = len(block.cache)",
        "if mine: import check_tally as t; t.seen.append(1); u[1, 2] = len(t.seen)",
    ],
)
def test_a_blocks_own_variables_make_no_difference(checked, step):
    assert checked(step).ok


def test_state_in_a_package_is_traced_to_the_block_iteration_and_cell(checked):
    report = checked("np.seen.append(1); u[1, 2] = len(np.seen) * mine")
    assert not report.ok and (report.difference.block, report.difference.iteration) == (5, 2)
    assert "Block 5 differs in iteration 2: state['u'][1, 2] is 30.0 in the plain run, but" in report.summary


@pytest.mark.parametrize(
    ("step", "result", "block", "iteration", "detail"),
    [
        ("np.seen[:] = [block.index]; block.allreduce(0); u += np.seen[0]", "None", 0, 0, "state['u'][0, 0]"),
        ("u += random.random()", "None", 0, 0, "state['u']"),
        ("np.seen.append(1); block.emit(len(np.seen) * mine)", "None", 5, 2, "output[0]"),
        ("np.seen.append(1)", "len(np.seen)", 0, 5, "result is 60"),
        ("np.seen.append(1); mine and np.seen[25]", "None", 5, 2, "IndexError"),
        (
            "np.seen.append(1)\n        if len(np.seen) > 12: return True",
            "None",
            None,
            1,
            "the decision to stop is True",
        ),
    ],
)
def test_a_difference_of_any_other_kind_is_found_and_named(checked, step, result, block, iteration, detail):
    difference = checked(step, result).difference
    assert (difference.block, difference.iteration) == (block, iteration) and detail in difference.detail


@pytest.mark.skipif(not shutil.which("cc"), reason="building the library needs a C compiler")
def test_a_static_variable_in_a_shipped_library_travels(checked, tmp_path):
    (tmp_path / "tally.c").write_text("int tally(void) { static int calls; return ++calls; }")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", "tally.so", "tally.c"], cwd=tmp_path, check=True)
    step = "if mine: u += ctypes.CDLL(str(pathlib.Path(__file__).with_name('tally.so'))).tally()"
    assert checked(step, include=["tally.so"]).ok


def test_faults_of_the_plain_run_are_raised(checked, tmp_path, monkeypatch):
    with pytest.raises(JobError, match=r"block 5 cannot be moved or saved after iteration 2.*share memory"):
        checked("state['row'] = u[0] if mine else None")
    (tmp_path / "table.csv").write_text("1")
    monkeypatch.chdir(tmp_path)
    reads = "pathlib.Path('table.csv').read_text()"
    with pytest.raises(JobError, match=r"No such file.*table\.csv"):
        checked(reads)
    assert checked(reads, include=["table.csv"]).ok


def test_an_array_that_the_result_hook_writes_is_compared(checked):
    report = checked("np.seen.append(1)", "block.write('n', [len(np.seen)], slice(block.index, block.index + 1), 12)")
    assert "Block 0 differs in the result: output" in report.summary


@pytest.mark.parametrize(
    ("step", "hint"),
    [
        ("u += random.random()", "Two plain runs differ too"),
        ("np.seen.append(1); u += len(np.seen)", "even if no block moves"),
        ("np.seen.append(block.index); u += np.seen.count(block.index)", "does not move with the block"),
        ("self.n = getattr(self, 'n', (n for n in range(9))); u += next(self.n)", "start again"),
    ],
)
def test_the_summary_names_the_kind_of_cause(checked, step, hint):
    assert hint in checked(step).summary


def test_a_once_value_that_depends_on_who_computes_it_is_found(checked):
    step = "np.seen[:] = [block.index in (0, 7)]; u += ebbtide.once(lambda: np.seen[0])"
    assert checked(step).difference.block == 1  # blocks 0 and 7 are the first to run, plain and moved


def test_a_difference_between_blocks_that_have_moved_and_blocks_that_have_not_is_found(checked):
    step = "assert block.allreduce(len({type(one) for one in block.allgather(0 if id(self) in np.seen else '')})) == 12"
    assert "only the moved run fails" in checked(step, setup="np.seen.append(id(self)); np.seen.append(self)").summary


def test_files_are_carried_and_compared(checked):
    adds = "with open(f'{block.index}.log', 'a') as file: file.write('x')"
    report = checked(f"{adds}\n        u += len(open(f'{{block.index}}.log').read())")
    assert report.ok and not report.advice
    report = checked("np.seen.append(1); open('count', 'w').write(str(len(np.seen)))")
    assert report.advice == ["the moved run leaves other contents in the file count."]


def test_it_warns_of_a_file_that_one_block_reads_from_another(checked):
    reads = "pathlib.Path(f'{block.index}.part').touch(), block.Barrier(), block.index or open('3.part').read()"
    (advice,) = checked("pass", reads).advice
    assert advice.startswith("block 0 reads the file 3.part, which block 3 has written.")
