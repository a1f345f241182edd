"""A job on real workers behaves as it does under `python job.py`, whatever its import and constructor do."""

import json
import secrets
import subprocess
import sys
import tempfile
import textwrap
from contextlib import suppress
from pathlib import Path

import pytest

from ebbtide import JobError
from tests.conftest import eventually, found_under, globbed, quick_cluster, run_command

JOB = """
import os, sys
import ebbtide
{top}

class Probe(ebbtide.Job):
    blocks = 4
    def __init__(self):
{build}
    def setup(self, block):
        return {{}}
    def step(self, block, state):
{step}
        return block.iteration == 1
    def result(self, block, state):
        return block.gather(state["seen"])

if __name__ == "__main__":
    import json
    print(json.dumps(ebbtide.run(Probe).result))
"""


def write_job(folder, top="", build="pass", step="state['seen'] = 0", name="job.py"):
    indented = {
        key: textwrap.indent(textwrap.dedent(text), " " * 8) for key, text in [("build", build), ("step", step)]
    }
    (folder / name).write_text(JOB.format(top=textwrap.dedent(top), **indented))
    return f"{folder / name}:Probe"


@pytest.fixture
def run_job(shared_cluster):
    with shared_cluster.client() as client:

        def run(target, **options):
            job = client.wait(client.submit(target, workers=4, policy="fixed", **options).id, timeout_s=55)
            return job, client.result(job.id) if job.state == "completed" else None

        yield run


POOL = """
    import multiprocessing, dataclasses
    @dataclasses.dataclass
    class Square:
        area: int
    def square(side):
        return Square(side * side)
"""
MAP = "state['seen'] = [found.area for found in self.pool.map(square, range(block.index + 1))]"
HABITS = {
    "arguments and input": (
        "import argparse\nparser = argparse.ArgumentParser()\nparser.add_argument('size', nargs='?', default=64)",
        "self.size, self.typed = parser.parse_args().size, sys.stdin.read()",
        "state['seen'] = [self.size, self.typed, os.path.basename(sys.argv[0]), type(self).__module__]",
    ),
    "an open file": (
        "",
        "self.file = open(__file__, 'rb', buffering=0)",
        "self.file.seek(block.index); block.allreduce(0); self.file.seek(0); __import__('time').sleep(0.05)\n"
        "state['seen'] = self.file.read(20).decode()",
    ),
    "a temporary file with a fixed name": (
        "import pathlib, tempfile\nSCRATCH = pathlib.Path(tempfile.gettempdir(), 'scratch')",
        "self.mark = os.urandom(8); SCRATCH.write_bytes(self.mark)",
        "state['seen'] = SCRATCH.read_bytes() == self.mark",
    ),
    "a spawned pool in a job that imports mpi4py": (
        "import multiprocessing\nfrom mpi4py import MPI\ndef ranks(): return MPI.COMM_WORLD.size",
        "pass",
        "with multiprocessing.get_context('spawn').Pool(1) as pool: state['seen'] = pool.apply_async(ranks).get(40)",
    ),
    "a bare fork": (
        "def forked():\n    return os.waitpid(os.fork() or sys.exit(0), 0)[1]",
        "self.status = forked()",
        "state['seen'] = self.status",
    ),
    "a thread pool": (
        "from concurrent.futures import ThreadPoolExecutor\nPOOL = ThreadPoolExecutor(2)\nPOOL.submit(int).result()",
        "pass",
        "state['seen'] = list(POOL.map(abs, [-block.index]))",
    ),
    "asyncio": (
        "import asyncio",
        "self.first = asyncio.run(asyncio.sleep(0, 'built'))",
        "state['seen'] = [self.first, asyncio.run(asyncio.sleep(0.01, block.index))]",
    ),
    "an alarm": (
        "import signal, time\nRUNG = []\nsignal.signal(signal.SIGALRM, lambda *_: RUNG.append(1))",
        "pass",
        "RUNG.clear(); signal.setitimer(signal.ITIMER_REAL, 0.01)\n"
        "while not RUNG: time.sleep(0.01)\nstate['seen'] = 'rung'",
    ),
    "joblib, with a global that the constructor sets": (
        "import joblib\nSCALE = 1\ndef scaled(x):\n    return SCALE * x",
        "global SCALE; SCALE = 10",
        "state['seen'] = block.index or joblib.Parallel(2)(joblib.delayed(scaled)(x) for x in range(3))",
    ),
    **{
        f"a {method} pool": (POOL, f"self.pool = multiprocessing.get_context({method!r}).Pool(1)", MAP)
        for method in ("fork", "forkserver", "spawn")
    },
}


@pytest.mark.parametrize("habit", HABITS)
def test_workers_give_what_plain_python_gives(run_job, tmp_path, habit):
    target = write_job(tmp_path, *HABITS[habit], name="my-job.py")
    plain = subprocess.check_output([sys.executable, "my-job.py"], cwd=tmp_path, stdin=subprocess.DEVNULL)
    job, result = run_job(target)
    assert result == json.loads(plain), job.error
    assert run_command("check", target, "--iterations", 1, cwd=tmp_path).returncode == 0


def test_each_worker_has_random_streams_of_its_own(run_job, tmp_path):
    build = "self.draws = [random.random(), np.random.rand(), np.random.default_rng().random()]"
    _, result = run_job(write_job(tmp_path, "import random, numpy as np", build, "state['seen'] = self.draws"))
    assert len({draw for draws in result for draw in draws}) == 12


def test_a_child_that_a_step_forks_never_acts_as_a_worker(run_job, tmp_path):
    step = "state['seen'] = os.waitstatus_to_exitcode(os.waitpid(os.fork() or sys.exit(3), 0)[1])"
    job, result = run_job(write_job(tmp_path, step=step))
    assert (result, job.rollbacks) == ([3] * 4, 0), job.error


KERNEL = """
    import ctypes, time
    def faulty_kernel():
        {}
"""
FAULTS = {
    "ctypes.string_at(0)": "killed by SIGSEGV",
    "os.abort()": "killed by SIGABRT",
    "ctypes.CDLL(None).exit(3)": "exited with status 3",
    "os._exit(0)": "exited",
}
STEP_WITH_FAULT = "if (block.index, block.iteration) == (2, 1): faulty_kernel()\nstate['seen'] = block.allreduce(0)"


@pytest.mark.parametrize("fault", FAULTS)
def test_a_crash_names_the_block_the_iteration_and_the_stack(run_job, tmp_path, fault):
    target = write_job(tmp_path, KERNEL.format(fault), step=STEP_WITH_FAULT)
    job, _ = run_job(target)
    assert job.state == "failed"
    for told in (job.error, run_command("check", target, cwd=tmp_path, status=1).stderr):
        assert f"{FAULTS[fault]} in block 2, iteration 1" in told
        assert told.index(", in step") < told.index('File "job.py", line 7, in faulty_kernel')


def test_a_stall_names_the_block_the_iteration_and_the_stack(start_cluster, tmp_path):
    holds_the_interpreter = "ctypes.PyDLL(None).sleep(600)"
    target = write_job(tmp_path, KERNEL.format(holds_the_interpreter), step=STEP_WITH_FAULT)
    with start_cluster(tuning={"max_rollbacks": 2}).client() as client:
        job = client.wait(client.submit(target, workers=2, stall_s=1.5).id, timeout_s=55)
    assert job.state == "failed"
    assert "stalled for 1.5 s (the job's stall_s) in block 2, iteration 1" in job.error
    assert "in faulty_kernel" in job.error


ODD = {"huge": "'x\\n' * (10 << 20)", "not UTF-8": "os.fsdecode(b'mesh-\\xe9.dat')"}
ON_A_WORKER = "'PMI_RANK' in os.environ"


@pytest.mark.parametrize("message", ODD.values(), ids=ODD)
@pytest.mark.parametrize("where", ["top", "build", "step"])
def test_an_odd_exception_fails_the_job_once_with_its_cause(run_job, tmp_path, where, message):
    job, _ = run_job(write_job(tmp_path, **{where: f"if {ON_A_WORKER}: raise KeyError({message})"}))
    assert (job.state, job.rollbacks, job.term) == ("failed", 0, 1)
    assert "KeyError" in job.error and 'File "job.py"' in job.error


@pytest.mark.parametrize(
    ("build", "cause"),
    [
        *((f"raise ValueError({message})", "ValueError: [xm]") for message in ODD.values()),
        ("os.abort()", "(?s)SIGABRT in the job's import or constructor.*in __init__"),
        ("ebbtide.local.first_build.build(__file__ + ':Probe', [], {})", "put that under `if __name__"),
    ],
)
def test_a_build_that_goes_wrong_is_refused_and_spares_the_submitting_program(run_job, tmp_path, build, cause):
    with pytest.raises(JobError, match=cause):
        run_job(write_job(tmp_path, "import ebbtide.local.first_build", build))


def daemons(notes):
    """Those that follow this file. A rank's own process ids would mean nothing outside its namespace."""
    found = []
    for command in globbed(Path("/proc"), "[0-9]*/cmdline"):
        with suppress(OSError):
            found += [command] * (command.read_bytes() == b"tail\0-f\0%s\0" % bytes(notes))
    return found


def test_the_build_at_submission_leaves_no_daemon_behind(run_job, tmp_path):
    notes = tmp_path / "notes"
    (tmp_path / "job").mkdir()
    build = f"os.system('echo started >> {notes}; setsid tail -f {notes} > /dev/null &')"
    run_job(write_job(tmp_path / "job", build=build), unsaved=[str(notes)])
    assert len(notes.read_text().split()) >= 5, "one for the build at submission, and one for each block"
    eventually(lambda: not daemons(notes))


def test_down_leaves_no_daemon_or_temporary_file(tmp_path):
    notes, name = tmp_path / "notes", secrets.token_hex(8)
    daemon = f"""env -i setsid sh -c 'trap "" TERM; touch $0/{name} {notes}; exec tail -f {notes}' $TMPDIR &"""
    (tmp_path / "job").mkdir()
    target = write_job(tmp_path / "job", step=f"os.system({daemon!r}); __import__('time').sleep(600)")
    with quick_cluster(tmp_path) as cluster, cluster.client() as client:
        client.submit(target, workers=1, unsaved=[str(notes)])
        eventually(lambda: len(daemons(notes)) == 4)
    assert not daemons(notes) and not found_under(tmp_path, name) + found_under(Path(tempfile.gettempdir()), name)
