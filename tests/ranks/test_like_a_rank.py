"""Each block owns its variables, and they move and are saved with it."""

import ast
import enum
import json
import os
import subprocess
import sys
import sysconfig

import h5py
import numpy as np
import pytest

import ebbtide
from ebbtide.job.check import check
from tests.conftest import eventually, found_under
from tests.job.rig import each_block
from tests.ranks import jobs
from tests.ranks.rig import JOBS, log_of, submit

RIGHT = [kind.__name__ for kind in jobs.Right.__subclasses__()]
REFUSED = [kind.__name__ for kind in jobs.Refused.__subclasses__()]


def result_of(name, folder, *how):
    done = subprocess.run([sys.executable, JOBS.with_name("reference.py"), name, folder, *how], capture_output=True)
    assert not done.returncode, done.stderr.decode()
    return json.loads(done.stdout)


def disturbed(client, name, folder, restore=True):
    """The job's last status, after it has shrunk, been restored from a checkpoint, and grown."""
    (folder / "brake").touch()
    job = submit(client, name, folder)

    def reaches(test):
        return eventually(lambda: (status := client.job(job)).has_stopped or test(status)) and client.job(job)

    status = reaches(lambda status: status.iteration > 5)
    for workers in (1, 4):
        if not status.has_stopped:
            client.scale(job, workers)
            status = reaches(lambda status, workers=workers: status.workers == workers and status.state == "running")
            status = reaches(lambda now, before=status: now.iteration > before.iteration + 3)
        if restore and workers == 1 and not status.has_stopped:
            client.suspend(job)
            assert reaches(lambda status: status.state == "suspended").state == "suspended"
            client.resume(job)
            status = reaches(lambda now, before=status: now.state == "running" and now.iteration > before.iteration)
    assert status.state != "completed", "it ended before it had been disturbed"
    (folder / "brake").unlink()
    return client.wait(job, timeout_s=100)


@pytest.mark.parametrize("name", RIGHT)
def test_a_job_that_is_moved_and_restored_gives_the_answer_of_one_process_for_each_block(client, folder, name):
    right = result_of(name, folder)
    job = disturbed(client, name, folder)
    assert job.state == "completed", job.error
    assert client.result(job.id) == right
    assert "ebbtide:" not in log_of(client, job.id)


@pytest.mark.parametrize("name", RIGHT)
def test_a_run_in_one_process_gives_the_answer_of_one_process_for_each_block(folder, name):
    assert result_of(name, folder, "run") == result_of(name, folder)


@pytest.mark.parametrize("name", REFUSED)
def test_what_cannot_travel_starts_the_job_again_at_one_size_with_its_name_and_the_fix(client, folder, name):
    right = result_of(name, folder)
    (folder / "brake").touch()
    job = submit(client, name, folder)
    eventually(lambda: client.job(job).iteration > 5)
    client.scale(job, 1)
    eventually(lambda: (now := client.job(job)).rollbacks and "keeps one size" in now.reason)
    status = client.job(job)
    assert getattr(jobs, name).named in status.reason and "constructor" in status.reason
    (folder / "brake").unlink()
    status = client.wait(job, timeout_s=100)
    assert status.state == "completed", status.error
    assert client.result(job) == right


@pytest.mark.parametrize("name", REFUSED)
def test_check_finds_what_cannot_travel(folder, name):
    report = check(f"{JOBS}:{name}", {"folder": str(folder)})
    assert not report.ok and getattr(jobs, name).named in report.summary


def test_a_memoised_factorisation_that_comes_out_differently_stops_the_job(folder):
    report = check(f"{JOBS}:MemoisesWhatChanges", {"folder": str(folder)})
    assert not report.ok and "solver is memoised, and gave another factorisation" in report.summary


def test_check_finds_state_in_a_package_that_matters_only_late(folder):
    report = check(f"{JOBS}:StateInAPackage", {"folder": str(folder)})
    assert not report.ok and report.difference.iteration == 150


def test_each_block_draws_for_itself_and_keeps_what_it_drew(client, folder):
    job = disturbed(client, "Unseeded", folder)
    assert job.state == "completed", job.error
    for result in (client.result(job.id), result_of("Unseeded", folder, "run")):
        kept, seeds, sums = zip(*result, strict=True)
        assert all(kept) and len(set(seeds)) == len(set(sums)) == 4


def test_files_that_the_build_opens_are_written_whole(client, folder):
    job = disturbed(client, "WritesFiles", folder)
    assert job.state == "completed", job.error
    for block in range(4):
        assert (folder / f"{block}.txt").read_text().split() == ["header", *map(str, range(400))]
        with h5py.File(folder / f"{block}.h5", locking=False) as file:
            assert (file["rows"][:] == np.arange(400) + 1).all()


def test_tables_and_unused_scratch_space_are_not_saved(client, shared_cluster, folder):
    job = client.wait(submit(client, "Tables", folder), timeout_s=100)
    assert job.state == "completed", job.error
    stored = [file.stat().st_size for file in found_under(shared_cluster.directory, f"{job.id}*/state/*")]
    assert stored and max(stored) < 50_000


def test_a_slow_constructor_does_not_pause_a_shrink(client, folder):
    job = submit(client, "SlowToBuild", folder)
    eventually(lambda: client.job(job).iteration > 5)
    (folder / "slow").write_text("4")
    client.scale(job, 1)
    eventually(lambda: client.job(job).workers == 1)
    (folder / "stop").touch()
    assert client.wait(job, timeout_s=100).state == "completed"
    assert client.result(job) < 2


def test_a_new_job_takes_the_variables_that_had_changed_and_its_own_parameters(client):
    def run(params, **options):
        return client.wait(client.submit(f"{JOBS}:Cooling", params, workers=1, **options).id, timeout_s=100)

    first = run({"iterations": 2}).id
    job = run({"iterations": 3, "gain": 5.0}, from_job=first)
    assert client.result(job.id) == [3.0, 1 / 8, 5.0, 3, 5.0]
    eventually(lambda: all(name in log_of(client, job.id) for name in ("self.time", "block.cache['gain']")))

    torn = {"iterations": 3, "rate": 64.0, "gain": 5.0}
    job = run(torn, from_job=first)
    assert job.state == "failed" and "self.rate" in job.error and "--variables" in job.error
    assert client.result(run(torn, from_job=first, variables="saved").id) == [3.0, 1 / 8, 5.0, 3, 1.0]
    assert client.result(run(torn, from_job=first, variables="new").id) == [1.0, 32.0, 5.0, 1, 5.0]


@pytest.mark.parametrize(
    "call",
    [
        lambda block, shared: block.Sendrecv(np.ones(4), block.index ^ 1, recvbuf=shared[:4], source=block.index ^ 1),
        lambda block, shared: block.Sendrecv(shared, block.index ^ 1, recvbuf=shared + 1, source=block.index ^ 1),
        lambda block, shared: block.Alltoall(shared, shared + 1),
    ],
)
def test_a_buffer_that_blocks_still_share_fails_the_job(monkeypatch, call):
    monkeypatch.setattr(np, "kept_by_the_package", np.zeros(10_000), raising=False)
    with pytest.raises(ebbtide.JobError, match="blocks 0 and 1 pass the same array"):
        each_block(2, lambda block: call(block, np.kept_by_the_package))


def test_a_run_copies_a_job_as_it_stands_and_leaves_it_so(tmp_path):
    job = jobs.Counters(tmp_path)
    job.iterations, job.count = 3, 100
    first, second = ebbtide.run(job), ebbtide.run(job)
    assert first.iterations == 3 and first.digest == second.digest and first.result[0] > 300
    assert (job.count, jobs.CALLS, jobs.Counters.on_class) == (100, 0, 0)


UNGUARDED = """
import numpy as np, ebbtide, solver
noise = np.random.default_rng()
class Script(ebbtide.Job):
    blocks = 3
    def setup(self, block): return {}
    def step(self, block, state):
        state["seen"] = solver.count(self.by), noise.random()
        return block.iteration == 1
    def result(self, block, state): return block.gather(state["seen"])
job = Script()
job.by = 10
if not __name__.startswith("__mp"): print(ebbtide.run(job).result)
"""


def test_an_unguarded_script_and_a_package_outside_its_folder_are_each_blocks_own(tmp_path, monkeypatch):
    """The package is on the import path, as it is after `pip install --editable`."""
    for name in ("project", "package"):
        (tmp_path / name).mkdir()
    solver = "total = 0\ndef count(by):\n    global total\n    total += by\n    return total"
    (tmp_path / "package" / "solver.py").write_text(solver)
    (script := tmp_path / "project" / "script.py").write_text(UNGUARDED)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "package"), prepend=":")
    totals, draws = zip(*ast.literal_eval(subprocess.check_output([sys.executable, script], text=True)), strict=True)
    assert totals == (20, 20, 20) and len(set(draws)) == 3
    script.write_text(UNGUARDED.replace("self.by", "10").replace("noise.random()", "0"))
    assert check(f"{script}:Script").ok


ASKS_ON_IMPORT = """
import numba, numpy as np, ebbtide
from mpi4py import MPI
from parallel import rank
class Part:
    steps = 7
    first = 10 * MPI.COMM_WORLD.Get_rank()
    last = first + 9
Part.steps = 1
np.random.seed(rank)
wall = np.zeros(2)
if rank == 0:
    wall[0] = 1
lines, viscosity = open(__file__), 0.0
lines.readline()
@numba.njit
def frozen(): return viscosity
class Script(ebbtide.Job):
    blocks = 3
    def setup(self, block):
        global viscosity
        viscosity = block.index + 0.5
        return {}
    def step(self, block, state): return True
    def result(self, block, state):
        return block.gather([np.random.rand(), wall.tolist(), Part.last + Part.steps, next(lines)[:12], frozen()])
def main(): print(ebbtide.run(Script()).result)
main()
print([rank])
"""


def test_a_run_repeats_for_each_block_what_the_import_does_with_the_rank(tmp_path):
    (tmp_path / "parallel.py").write_text("from mpi4py import MPI\ncomm = MPI.COMM_WORLD\nrank = comm.Get_rank()")
    (script := tmp_path / "script.py").write_text(ASKS_ON_IMPORT)
    result, after = map(ast.literal_eval, subprocess.check_output([sys.executable, script], text=True).splitlines())
    draws = [np.random.RandomState(rank).rand() for rank in range(3)]
    assert result == [[draws[rank], [rank == 0, 0], 10 * rank + 10, "import numba", rank + 0.5] for rank in range(3)]
    assert after == [0]


LIKE_CYTHON = """
#include <Python.h>
static PyObject *__pyx_v_4memo_seen;
static PyObject *note(PyObject *module, PyObject *item) { PyList_Append(__pyx_v_4memo_seen, item); Py_RETURN_NONE; }
static PyMethodDef __pyx_methods[] = {{"note", note, METH_O}, {NULL}};
static PyModuleDef __pyx_moduledef = {PyModuleDef_HEAD_INIT, "memo", "cython_runtime", -1, __pyx_methods};
PyMODINIT_FUNC PyInit_memo(void) { __pyx_v_4memo_seen = PyList_New(0); return PyModule_Create(&__pyx_moduledef); }
"""
NOTES = """
import ebbtide, memo
class Notes(ebbtide.Job):
    blocks = 2
    def setup(self, block): return {}
    def step(self, block, state): return memo.note(1) or True
ebbtide.run(Notes())
"""


@pytest.mark.parametrize(
    ("flag", "error"),
    [("-g", "the global seen of the compiled module memo has changed"), ("-s", "module memo have been stripped")],
)
def test_a_cdef_object_that_changes_stops_the_job(tmp_path, flag, error):
    """The module has the symbols that Cython gives `cdef list seen`."""
    (tmp_path / "notes.py").write_text(NOTES)
    build = ["cc", "-shared", "-fPIC", "-I", sysconfig.get_path("include"), "-xc", "-", "-o", tmp_path / "memo.so"]
    subprocess.run([*build, flag], input=LIKE_CYTHON, text=True, check=True)
    done = subprocess.run([sys.executable, tmp_path / "notes.py"], capture_output=True, text=True)
    assert error in done.stderr


def test_a_block_that_has_left_frees_its_memory_at_once(folder):
    code = f"""
import gc, time, weakref
from ebbtide.job.engine.core import Engine
from ebbtide.job.loading.program import Program
from ebbtide.job.ranks.rank import ProgramRanks
gc.disable()
program = Program({str(JOBS.parent)!r}, "jobs.py:Tables").__enter__()
engine = Engine(ProgramRanks(program, {{"folder": {str(folder)!r}}}), time.time)
engine.build(0, None)
saved = memoryview(b"".join(engine.build(1, None).save_variables()))
engine.adopt(held := engine.build(1, None), {{}}, saved)
held.save_variables()
arrays = weakref.ref(held.cache["table"]), weakref.ref(held.rank.job.table)
engine.remove(1).rank.close()
del held
assert all(array() is None for array in arrays)
"""
    subprocess.run([sys.executable, "-c", code], check=True)


def test_the_first_saving_of_numbas_lists_does_not_put_off_the_next_checkpoint(folder):
    """The coordinator waits 200 times as long as saving took on this thread, so that must not include compiling."""
    code = f"""
import threading, time
from numba.core import event
from ebbtide.job.engine.core import Engine, Stage
from ebbtide.job.local import perform
from ebbtide.job.loading.program import Program
from ebbtide.job.ranks.rank import ProgramRanks
class Threads(event.Listener):
    seen = set()
    on_start = on_end = lambda self, _: self.seen.add(threading.current_thread())
program = Program({str(JOBS.parent)!r}, "jobs.py:NestedNumbaLists").__enter__()
engine = Engine(ProgramRanks(program, {{"folder": {str(folder)!r}}}), time.time)
for stage in (Stage.SETUP, Stage.STEP):
    perform(stage, 0, {{engine: range(4)}})
with event.install_listener("numba:compile", Threads()):
    engine.held[0].save_variables()
assert Threads.seen and threading.current_thread() not in Threads.seen
"""
    subprocess.run([sys.executable, "-c", code], check=True)


def test_a_run_stops_if_a_block_changes_a_class_that_blocks_share():
    bare = enum.Enum("Mode", "FAST SLOW")
    with pytest.raises(ebbtide.JobError, match="attribute on Mode"):
        each_block(2, lambda block: setattr(bare.FAST, "user", block.index))


CONSTRUCTS_TWICE = """
import numpy as np, ebbtide
np.random.seed(1)
names = []
class Script(ebbtide.Job):
    blocks = 2
    def __init__(self, name, times):
        global noise
        names.append(name)
        self.first, self.draw, noise = times.pop(), np.random.rand(), np.random.default_rng().random()
        print("constructed")
    def setup(self, block): return {}
    def step(self, block, state): return True
    def result(self, block, state): return block.gather((names, self.first, np.random.rand(), noise))
other, job = Script("a", [3]), Script("b", [1, 2])
names.append("c")
print(ebbtide.run(job).result)
print(names)
"""


def test_a_run_undoes_a_constructor_before_it_repeats_it_and_keeps_what_the_caller_did_later(tmp_path):
    (script := tmp_path / "script.py").write_text(CONSTRUCTS_TWICE)
    *printed, result, after = subprocess.check_output([sys.executable, script], text=True).splitlines()
    first, second = ast.literal_eval(result)
    assert first[:3] == second[:3] == (["a", "b", "c"], 2, np.random.RandomState(1).rand(3)[2])
    assert first[3] != second[3] and after == "['a', 'b', 'c']" and len(printed) == 2 + 2


SCALE = 1


def scaled_draw():
    return SCALE, os.urandom(8)


def test_once_is_shared_by_the_blocks_of_one_run_and_by_no_other(monkeypatch):
    for scale in (2, 3):
        monkeypatch.setitem(globals(), "SCALE", scale)
        (seen,) = set(each_block(3, lambda block: ebbtide.once(scaled_draw)))
        assert seen[0] == ebbtide.once(scaled_draw)[0] == scale
