"""`ebbtide.run` builds a job in new processes as `submit` does, and gives them nothing else."""

import json
import subprocess
import sys
import textwrap

import numpy as np
import pytest

import ebbtide
from ebbtide import JobError
from ebbtide.job.process.environment import ENVIRONMENT
from tests.conftest import eventually
from tests.snapshot.rig import is_running

SCRIPT = """
import atexit, ctypes, decimal, functools, json, os, random, sys, threading
import numpy as np
import ebbtide

RATE = 1
{top}

class Job(ebbtide.Job):
    gain = 1
    def __init__(self): self.blocks = 2
    def setup(self, block): return {{}}
    def step(self, block, state): return block.emit(see(self, block)) is None

def show(kind): print(json.dumps([output.value for output in ebbtide.run(kind).outputs]))

{guard}
{main}
"""
DRAW = "def see(*_): return int(random.random() < 2)\n"


def run_script(folder, top, main="show(Job)", guard='if __name__ == "__main__":', words=("script.py",)):
    main = textwrap.indent(textwrap.dedent(main), "    ")
    (folder / "script.py").write_text(SCRIPT.format(top=textwrap.dedent(top), guard=guard, main=main))
    return subprocess.run([sys.executable, *words], cwd=folder, capture_output=True, text=True)


def seen(folder, *script, **options):
    done = run_script(folder, *script, **options)
    assert not done.returncode, done.stderr
    return json.loads(done.stdout)


class Echo(ebbtide.Job):
    def __init__(self, blocks=1, given=None, **others):
        self.blocks, self.given = blocks, (given, others)

    def setup(self, block):
        return self.given

    def step(self, block, state):
        return block.iteration == 4


class Unnamed(Echo):
    def __init__(self, *arguments):
        super().__init__(*arguments)


def test_every_argument_is_the_jobs_and_arrives_exactly():
    given = {1: (b"x", np.int8(3), float("inf")), "n": [1.0, 1]}
    outcome = ebbtide.run(Echo, 2, given, max_iterations=1, kind="a", iterations=2)
    assert outcome.iterations == 5
    assert repr(outcome.states) == repr([(given, {"max_iterations": 1, "kind": "a", "iterations": 2})] * 2)


@pytest.mark.parametrize(("limit", "iterations"), [(0, 0), (np.int64(2), 2), (9, 5)])
def test_run_for_ends_the_job_early(limit, iterations):
    outcome = ebbtide.run_for(limit, Echo, iterations=7)
    assert (outcome.iterations, outcome.states) == (iterations, [(None, {"iterations": 7})])


def test_an_object_is_refused_with_the_edit_and_a_warning():
    with pytest.raises(JobError, match=r"to ebbtide.run\(Echo, \.\.\.\), or to ebbtide.run_for\(N, Echo") as refusal:
        ebbtide.run(Echo(), max_iterations=3, unchanged=["h5py"])
    assert "seeds and settings of a main block, a notebook or a test reach no block" in str(refusal.value)


def local_class():
    class Local(Echo):
        pass

    return Local


MISTAKES = {
    "takes a subclass of ebbtide.Job, not <class 'dict'>": lambda: ebbtide.run(dict),
    "no name at the top of .*test_run.py means this class": lambda: ebbtide.run(local_class()),
    "the parameter given would not arrive.*ndarray": lambda: ebbtide.run(Echo, 1, np.ones(3)),
    "the parameter rule would not arrive.*function": lambda: ebbtide.run(Echo, rule=local_class),
    "given blocks twice": lambda: ebbtide.run(Echo, 1, blocks=2),
    "no name for each of its 3 positional": lambda: ebbtide.run(Echo, 1, 2, 3),
    "no name for each of its 1 positional": lambda: ebbtide.run(Unnamed, 1),
    "unexpected keyword argument 'max_iterations'": lambda: ebbtide.run(Unnamed, max_iterations=1),
    "a number of iterations, not <class": lambda: ebbtide.run_for(Echo, 3),
    "a number of iterations, not -1": lambda: ebbtide.run_for(-1, Echo),
}


@pytest.mark.parametrize("cause", MISTAKES)
def test_a_call_that_could_not_be_submitted_is_refused_by_name(cause):
    with pytest.raises(JobError, match=cause):
        MISTAKES[cause]()


@pytest.mark.parametrize(
    ("script", "cause"),
    [
        ({"main": "class Job(Job): gain = 2\nshow(Job)"}, "Job is set in the main block"),
        ({"words": ["-c", "exec(open('script.py').read())"]}, "Job is not defined in a file"),
        ({"guard": "if True:"}, 'put that under `if __name__ == "__main__":`'),
    ],
)
def test_a_class_that_a_block_could_not_import_is_refused_by_name(tmp_path, script, cause):
    assert cause in run_script(tmp_path, "def see(*_): return 1", **script).stderr


def test_blocks_get_the_environment_but_nothing_else_that_a_main_block_has_set(tmp_path):
    top = """
        options = functools.cache(lambda section: {"dt": 1})
        def see(job, block): return [options("time")["dt"], decimal.getcontext().prec, sys.argv[1:], os.environ["K"]]
    """
    main = """
        options("time")["dt"] = decimal.getcontext().prec = 5
        os.environ["K"] = "5"
        show(Job)
    """
    assert seen(tmp_path, top, main, words=["script.py", "5"]) == [[1, 28, [], "5"]] * 2


def test_seeds_and_settings_that_a_main_block_makes_for_the_job_stop_it_by_name(tmp_path):
    top = """
        CONFIG = {"dt": 1}
        np.random.seed(2)
        def see(job, block): return [RATE, job.gain, CONFIG["dt"], np.random.rand(), random.gauss(0, 1)]
        def prepare(): random.seed(1)
    """
    done = run_script(tmp_path, top, "RATE = Job.gain = CONFIG['dt'] = 5; np.random.seed(1); prepare(); show(Job)")
    assert "main block sets the seed of `random`, the seed of `numpy.random`, CONFIG, Job.gain, RATE," in done.stderr
    assert not done.stdout


@pytest.mark.parametrize(
    ("top", "main"),
    [
        ("def see(*_): return int(np.random.default_rng(1).random() < 2)", "np.random.seed(1); RATE = 5; show(Job)"),
        ("def see(*_): np.random.seed(3); return int(np.random.rand() < 2)", "np.random.seed(1); show(Job)"),
        ("def see(*_): return RATE + int(random.random())", "RATE = 1\nshow(Job)\nrandom.seed(1)"),
        ("def see(*_, rate=RATE): RATE = rate; return RATE", "RATE = 5; show(Job)"),
        ("PID = os.getpid()\ndef see(*_): return int(PID > 0)", "show(Job)"),
        (f"{DRAW}def main(): show(Job); random.seed(1)", "main()"),
        (DRAW, "if sys.argv[1:]: random.seed(1)\nshow(Job)"),
        (DRAW, "random.seed(None); show(Job)"),
        (DRAW, "random.seed(1); own = random.random(); show(Job)"),
        (f"{DRAW}def fix(): random.seed(1)\nfix()", "fix(); show(Job)"),
        ("fix = random.seed\ndef see(*_): fix(3); return int(random.random() < 2)", "random.seed(1); show(Job)"),
        ("PID = os.getpid()\ndef see(*_): return int(PID > 0)\ndef main(): PID = 3; show(Job)", "main()"),
        ("CONFIG = {'dt': 1}\ndef see(*_): return CONFIG['dt']", "CONFIG['out'] = 'a'; show(Job)"),
        ("MEMO = {}\ndef see(*_): return MEMO.setdefault(1, 1)", "MEMO = {2: 2}; show(Job)"),
        ("class Plot: size = 1\ndef see(*_): return np.zeros(1).size", "Plot.size = 5; show(Job)"),
        ("BIG = 10**5000\ndef see(*_): return 1 + BIG % 2", "BIG = 10**5000; show(Job)"),
    ],
)
def test_a_main_block_may_make_seeds_and_settings_that_the_job_does_not_depend_on(tmp_path, top, main):
    assert seen(tmp_path, top, main) == [1, 1]


def test_a_main_function_that_seeds_and_sets_from_its_arguments_stops_the_job_by_name(tmp_path):
    top = """
        def see(job, block): return RATE * np.random.rand()
        def main(number):
            global RATE
            RATE = number
            np.random.seed(number)
            show(Job)
    """
    done = run_script(tmp_path, top, "main(int(sys.argv[1]))", words=["script.py", "77"])
    assert "main block sets the seed of `numpy.random`, RATE," in done.stderr


def test_a_setting_that_is_passed_or_that_only_the_caller_reads_stops_nothing(tmp_path):
    top = """
        class Other(ebbtide.Job):
            gain = 1
            def __init__(self, gain, rate=None): self.blocks, self.gain, self.rate = 1, gain, rate or RATE
            def setup(self, block): return self.gain * self.rate
            def step(self, block, state): return True
            def title(self): return TITLE
        TITLE = ""
    """
    main = "RATE, Other.gain, TITLE = 2, 3, 'a'; print(ebbtide.run(Other, Other.gain, RATE).states)"
    assert seen(tmp_path, top, main) == [6]


def test_a_script_runs_its_job_under_the_debugger(tmp_path):
    words = ["-m", "pdb", "-c", "continue", "-c", "quit", "script.py"]
    assert "[1, 1]" in run_script(tmp_path, "def see(*_): return RATE", words=words).stdout


def test_a_main_block_may_use_whatever_the_job_uses(tmp_path):
    top = """
        class Doubler:
            def __init__(self): self.memo = {}
            def __call__(self, x): return self.memo.setdefault(x, 2 * x)
            def __getstate__(self): return {"memo": {}}
        double, ZLIB = Doubler(), ctypes.CDLL("libz.so.1")
        def see(*_): return [double(3), ZLIB.compressBound(0)]
    """
    assert seen(tmp_path, top, "double(1); ZLIB.compressBound(1); show(Job)") == [[6, 13]] * 2


@pytest.mark.parametrize(
    "words", [["code/link.py"], ["-m", "code_.script"], ["-c", "from code_.script import *; show(Job)"]]
)
def test_a_job_imports_its_neighbours_and_works_in_the_callers_folder(tmp_path, words):
    (package := tmp_path / "code_").mkdir()
    (package / "near.py").write_text("N = 7")
    (tmp_path / "code").mkdir()
    (tmp_path / "code" / "link.py").symlink_to(package / "script.py")
    top = "import near" if words == ["code/link.py"] else "from . import near"
    run_script(package, f"{top}\ndef see(*_): return [near.N, os.getcwd()]", words=["-c", ""])
    assert json.loads(subprocess.check_output([sys.executable, *words], cwd=tmp_path)) == [[7, str(tmp_path)]] * 2


def test_a_set_of_strings_has_the_order_that_it_has_on_a_cluster(tmp_path, monkeypatch):
    letters = "[*set('abcdefghij')]"
    right = subprocess.check_output([sys.executable, "-c", f"print({letters}, end='')"], env=ENVIRONMENT, text=True)
    monkeypatch.setenv("PYTHONHASHSEED", "5")
    assert list(map(str, seen(tmp_path, f"def see(*_): return {letters}"))) == [right] * 2


def test_a_script_that_has_started_mpi_and_seeds_by_rank_gives_each_block_its_own(tmp_path):
    top = """
        from mpi4py import MPI
        np.random.seed(RANK := MPI.COMM_WORLD.rank)
        def see(*_): return [RANK, round(np.random.rand(), 3), MPI.COMM_WORLD.allreduce(1)]
    """
    assert seen(tmp_path, top) == [[0, 0.549, 2], [1, 0.417, 2]]


def test_ranks_exit_as_scripts_do(tmp_path):
    top = """
        def see(job, block):
            job.log = open(f"log-{block.index}", "w")
            job.log.write("step ")
            atexit.register(job.log.write, "exit")
            return block.index
    """
    assert seen(tmp_path, top) == [0, 1]
    assert [path.read_text() for path in tmp_path.glob("log-*")] == ["step exit"] * 2


def test_ctrl_c_interrupts_the_caller_and_leaves_no_rank(tmp_path):
    top = """
        def see(job, block):
            open(f"pid-{os.getpid()}", "w").close()
            block.Barrier()
            block.index or os.kill(int(os.environ["CALLER"]), 2)
            threading.Event().wait()
    """
    main = """
        import signal
        signal.signal(signal.SIGINT, signal.default_int_handler)  # a test in the background inherits none
        os.environ["CALLER"] = str(os.getpid())
        show(Job)
    """
    assert "KeyboardInterrupt" in run_script(tmp_path, top, main).stderr
    pids = [int(path.name.removeprefix("pid-")) for path in tmp_path.glob("pid-*")]
    assert len(pids) == 2
    eventually(lambda: not any(map(is_running, pids)))


def test_a_repeating_timer_that_is_left_running_does_not_kill_a_block_at_its_exit(tmp_path):
    top = """
        def see(job, block):
            import signal
            signal.signal(signal.SIGALRM, lambda *_: None)
            signal.setitimer(signal.ITIMER_REAL, 0.001, 0.001)
            return block.index
    """
    assert seen(tmp_path, top) == [0, 1]


def test_a_daemon_thread_does_not_crash_a_block_that_waits_for_the_others_to_exit(tmp_path):
    top = """
        def see(job, block):
            import time, uvloop
            def tick(): loop.call_later(0.7, tick)
            (loop := uvloop.new_event_loop()).call_soon(tick)
            threading.Thread(target=loop.run_forever, daemon=True).start()
            atexit.register(time.sleep, 2 * block.index)
            return block.index
    """
    assert seen(tmp_path, top) == [0, 1]


def test_threads_may_make_jobs_and_run_them_at_once(tmp_path):
    main = """
        from concurrent.futures import ThreadPoolExecutor
        with ThreadPoolExecutor(10) as pool:
            list(pool.map(lambda _: Job(), range(20_000)))
            print(list(pool.map(lambda _: ebbtide.run(Job).iterations, range(4))))
    """
    assert seen(tmp_path, "def see(*_): return 1", main) == [1] * 4
