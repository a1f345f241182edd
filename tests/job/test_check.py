"""`ebbtide check` passes sound jobs, and traces what differs in others."""

import shutil
import subprocess
import sys
import tempfile

import pytest

from ebbtide import JobError
from ebbtide.job.spec import JobSpec, Limits
from ebbtide.local.check_job import TOO_SHORT, check
from ebbtide.local.conductor import Conductor
from ebbtide.local.file_options import FileOptions
from ebbtide.local.messages import Disturbance, Request
from tests.conftest import copy_of, run_command
from tests.rank import jobs

TEMPLATE = """
import ctypes, os, pathlib, random
import numpy as np
import ebbtide
vars(np).setdefault("seen", [])  # as if the package kept it
MOVED = "/ebbtide-check-" not in os.getcwd()  # stands for something outside the job that differs in the moved run
class Solver(ebbtide.Job):
    blocks = 6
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


def test_a_job_may_set_the_start_method_and_tmpdir_may_be_in_memory(tmp_path, monkeypatch):
    monkeypatch.setattr(tempfile, "tempdir", "/dev/shm")
    monkeypatch.setenv("TMPDIR", "/dev/shm")
    source = TEMPLATE.format(step="assert multiprocessing.get_start_method() == 'spawn'", result="None", setup="pass")
    (tmp_path / "solver.py").write_text(f"import multiprocessing\nmultiprocessing.set_start_method('spawn')\n{source}")
    assert check(f"{tmp_path}/solver.py:Solver", iterations=2).ok


def test_a_sound_job_passes_and_leaves_no_trace(checked):
    path, heard = sys.path[:], []
    report = checked(
        "import check_tally; u += block.allreduce(state['chance'].random()); block.emit(u)", progress=heard.append
    )
    assert (report.ok, report.iterations, report.ended) == (True, 5, True) and heard == sorted(heard)
    assert sys.path == path and "check_tally" not in sys.modules
    assert "the first 2 iterations" in checked("pass", iterations=2).summary


@pytest.mark.skipif(not shutil.which("cc"), reason="building the library needs a C compiler")
def test_nothing_that_a_block_keeps_makes_a_difference(checked, tmp_path):
    (tmp_path / "tally.c").write_text("int tally(void) { static int calls; return ++calls; }")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", "tally.so", "tally.c"], cwd=tmp_path, check=True)
    habits = [
        "self.n = getattr(self, 'n', 0) + 1; u += self.n",
        "Solver.m = getattr(Solver, 'm', 0) + 1; u += Solver.m",
        "block.cache.append(1); u += len(block.cache)",
        "import check_tally as t; t.seen.append(1); u += len(t.seen)",
        "np.seen.append(block.index); block.allreduce(0); u += sum(np.seen) + ebbtide.once(lambda: np.seen[0])",
        "self.numbers = getattr(self, 'numbers', (n for n in range(9))); u += next(self.numbers)",
        "u += ctypes.CDLL(str(pathlib.Path(__file__).with_name('tally.so'))).tally()",
        "with open(f'{block.index}.log', 'a') as file: file.write('x')",
        "u += len(open(f'{block.index}.log').read())",
    ]
    reads = "pathlib.Path(f'{block.index}.part').touch(), block.Barrier(), block.index or open('3.part').read()"
    report = checked("\n        ".join(habits), reads, include=["tally.so"])
    assert report.ok and set(report.advice) <= {TOO_SHORT}, report.summary


@pytest.mark.parametrize(
    ("step", "result", "told"),
    [
        ("u[1, 2] = mine * (1 + MOVED)", "0", "Block 5 differs in iteration 2: state['u'][1, 2] is 1.0 in the plain"),
        ("block.emit(mine and MOVED)", "0", "Block 5 differs in iteration 2: output[0] is False"),
        ("pass", "60 + MOVED", "Block 0 differs in the result: result is 60"),
        ("pass", "block.write('n', [MOVED], slice(block.index, block.index + 1), 6)", "differs in the result: n[0]"),
        ("assert not (mine and MOVED)", "0", "Only the moved run fails: block 5 failed in iteration 2"),
        ("if MOVED and block.iteration == 1: return True", "0", "iteration 1: it votes otherwise to stop"),
    ],
)
def test_a_difference_of_any_kind_is_found_and_named(checked, step, result, told):
    report = checked(step, result)
    assert not report.ok and told in report.summary and "Two plain runs" not in report.summary


def test_chance_is_not_blamed_on_a_move(checked):
    report = checked("u += random.random()", iterations=1)
    assert (report.difference.block, report.difference.iteration) == (0, 0) and "state['u']" in report.summary
    assert "Two plain runs differ too" in report.summary


def test_a_false_claim_that_state_is_all_is_found(tmp_path):
    report = check(f"{copy_of(jobs, tmp_path)}:Counts", {"on_self": True, "state_only": True}, iterations=3)
    assert not report.ok and "declares `state_only`" in report.summary
    assert "Block 0 differs in iteration 1: state['u'][1] is 7.0 in the plain run, but 6.0" in report.summary


def test_faults_of_the_plain_run_are_raised(checked):
    with pytest.raises(JobError, match=r"block 5 cannot be moved or saved after iteration 2.*share memory"):
        checked("state['row'] = u[0] if mine else None")


def test_a_file_that_comes_out_differently_is_named(checked):
    report = checked("block.index or open('count', 'w').write(str(MOVED))", iterations=1)
    assert not report.ok and "the file count has other contents" in report.summary


@pytest.mark.parametrize(
    "write",
    [
        "open('answer', 'w').write(str(__import__('time').time_ns()))",
        "open('answer', 'w').writelines(random.sample([f'{n}\\n' for n in range(99)], 99))",
    ],
    ids=["the clock", "the order of its lines"],
)
def test_a_file_that_differs_even_between_plain_runs_fails_the_check(checked, write):
    report = checked("pass", f"block.index or {write} and None", iterations=1)
    assert not report.ok and "Two plain runs differ too" in report.summary and "--varies answer" in report.summary


def test_varies_excuses_only_the_files_that_it_names(checked):
    names = "'a [1].log', 'logs/deep/b', 'c.tmp', 'd.tmp.kept'"
    step = f"block.index or os.makedirs('logs/deep') or [open(name, 'w').write(str(MOVED)) for name in ({names})]"
    varies = ["./a [1].log", "logs/", "*.tmp"]
    assert (
        checked(step, iterations=1, options=FileOptions(varies))
        .summary.splitlines()[2]
        .endswith("it: --varies d.tmp.kept")
    )
    assert checked(step, iterations=1, options=FileOptions([*varies, "d*"])).ok


def test_check_takes_the_options_for_files_that_submit_does(tmp_path):
    for folder in "job", "data", "logs":
        (tmp_path / folder).mkdir()
    lines = [
        "pathlib.Path('scratch').write_text(str(block.index)); block.Barrier(); u += int(open('scratch').read())",
        "block.index or pathlib.Path('../data/out').write_text(str(MOVED))",
        f"pathlib.Path('{tmp_path}/logs/a').touch()",
    ]
    (tmp_path / "job/solver.py").write_text(TEMPLATE.format(step="; ".join(lines), result="None", setup="pass"))
    options = ["--folders", "each", "--own", "../data", "--unsaved", "../logs", "--iterations", 2]
    told = run_command("check", "solver.py:Solver", *options, cwd=tmp_path / "job", status=1).stdout
    assert told.splitlines()[2].endswith("name it: --varies ../data/out")
    assert not (tmp_path / "data/out").exists()


def test_a_file_that_only_the_moved_run_writes_is_named(checked):
    report = checked("MOVED and not block.index and open('extra', 'w')", iterations=1)
    assert not report.ok and "the plain run leaves no extra" in report.summary


def test_a_false_claim_that_state_is_all_is_found_in_a_file(tmp_path):
    source = TEMPLATE.format(step="np.seen.append(1)", result="block.index or np.save('n', np.seen)", setup="pass")
    (tmp_path / "solver.py").write_text(f"{source}    state_only = True")
    report = check(f"{tmp_path}/solver.py:Solver", iterations=2)
    assert not report.ok and "n.npy" in report.summary and "declares `state_only`" in report.summary


def test_an_input_that_would_not_be_uploaded_is_found(checked, tmp_path):
    (tmp_path / "table.dat").write_text("1")
    with pytest.raises(JobError, match=r"table\.dat would not be uploaded"):
        checked("pass", setup="ebbtide.Input('table.dat')")


def test_rollbacks_do_not_keep_a_job_with_long_steps_from_moving():
    conductor = Conductor(Request(JobSpec("job", "", {}, 4, Limits(2, 1, 2), "fixed"), "", 3, Disturbance()))
    conductor._may_roll_back = True  # as after a checkpoint
    for moves, rollbacks in (0, 0), (1, 1):
        conductor.summary.moves = moves
        for _ in range(100):
            conductor.disturb()
        assert conductor.summary.rollbacks == rollbacks
