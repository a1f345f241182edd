"""`ebbtide.run` starts new processes, and carries to them what the caller has set, or refuses it."""

import json
import subprocess
import sys
import textwrap

import pytest

from ebbtide.base import linux
from ebbtide.job.process.environment import ENVIRONMENT
from tests.conftest import eventually

SCRIPT = """
import atexit, ctypes, dataclasses, decimal, functools, json, os, random, sys, threading, types
from numpy.random import rand
import numpy as np
import ebbtide

RATE, OPTIONS, MADE = 1, {"n": 1}, []
NOISE, LOCK = np.random.default_rng(), threading.Lock()
LIBC = ctypes.CDLL(None)
RUN = {"pid": os.getpid(), "n": 1}
SCHEME = {"grid": ebbtide.Grid((4,), 2), "wave": np.sin}

def scaled(x, options=OPTIONS): return x * options["n"]

class Job(ebbtide.Job):
    blocks, gain = 2, 1
    def __init__(self, see, given=None):
        MADE.append(RATE)
        self.see, self.rate, self.drawn = see, RATE, given and given.random()
        self.settings = types.SimpleNamespace(tolerance=1)
        self.tools = {"lock": threading.Lock(), "size": 1}
        self.chance = {"generator": np.random.default_rng()}
        self.u = np.zeros(4)
        self.inner = self.u[1:]
    def setup(self, block): return {}
    def step(self, block, state): return block.emit(self.see(self, block)) is None

def show(job): print(json.dumps([output.value for output in ebbtide.run(job).outputs]))
"""


def run_script(folder, main, guard='if __name__ == "__main__":', as_file=True):
    source = f"{SCRIPT}\n{guard}\n{textwrap.indent(textwrap.dedent(main), '    ')}"
    (folder / "script.py").write_text(source)
    words = ["script.py"] if as_file else ["-c", source]
    return subprocess.run([sys.executable, *words], cwd=folder, capture_output=True, text=True)


def seen(folder, main, **options):
    done = run_script(folder, main, **options)
    assert not done.returncode, done.stderr
    return json.loads(done.stdout)


@pytest.mark.parametrize("as_file", [True, False], ids=["script", "notebook"])
def test_what_was_set_after_the_constructor_is_carried(tmp_path, as_file):
    main = """
        def see(job, block):
            job.u[1] += 1
            return job.extra, job.settings.tolerance, job.inner[0], hasattr(job, "rate"), job.gain, RATE, block.count
        job = Job(see)
        job.extra, job.settings.tolerance, job.u[:], job.blocks, Job.gain, RATE = "a", 2, 3, 3, 5, 6
        del job.rate
        show(job)
    """
    assert seen(tmp_path, main, as_file=as_file) == [["a", 2, 4, False, 5, 6, 3]] * 3


def test_the_constructor_runs_again_on_what_it_saw_the_first_time(tmp_path):
    main = """
        RATE, OPTIONS["n"], added, generator = 2, 3, 4, np.random.default_rng(1)
        job = Job(lambda job, block: (job.rate, RATE, OPTIONS, added, MADE, job.drawn == first), generator)
        RATE, first = 5, job.drawn
        show(job)
    """
    assert seen(tmp_path, main) == [[2, 5, {"n": 3}, 4, [2], True]] * 2


def test_seeded_generators_are_carried_and_others_are_each_blocks_own(tmp_path):
    see = "lambda job, block: (np.random.rand(), random.random(), NOISE.random())"
    first, second = seen(tmp_path, f"np.random.seed(1)\nshow(Job({see}))")
    assert first[0] == second[0] == pytest.approx(0.417022) and first[1] != second[1] and first[2] != second[2]
    first, second = seen(tmp_path, f"job = Job({see})\nrandom.seed(1)\nshow(job)")
    assert first[0] != second[0] and first[1] == second[1] == pytest.approx(0.134364, abs=1e-6)


# A main block, and what each block then sees.
MAIN_BLOCKS = {
    "settings of libraries": (
        """
        decimal.getcontext().prec = 3
        job = Job(lambda job, block: [str(decimal.Decimal(1) / 3), np.geterr()["over"], ctypes.CDLL(None).rand()])
        np.seterr(over="raise")
        ctypes.CDLL(None).srand(7)
        show(job)
        """,
        ["0.333", "raise", 1045618677],
    ),
    "a seed and an imported draw": ("np.random.seed(1); show(Job(lambda job, block: round(rand(), 3)))", 0.417),
    "an object within a changed and an unchanged variable": (
        """
        class Sharing(Job):
            def __init__(self, see):
                super().__init__(see)
                self.settings.notes = []
                self.other = {"notes": self.settings.notes}
        job = Sharing(lambda job, block: [job.settings.notes is job.other["notes"], job.settings.tolerance])
        job.settings.tolerance = 2
        show(job)
        """,
        [True, 2],
    ),
    "an array that has changed outside its view": (
        "job = Job(lambda job, block: [job.u[0], np.shares_memory(job.u, job.inner)]); job.u[0] = 1; show(job)",
        [1, True],
    ),
    "a default that is a global": (
        "OPTIONS['n'] = 3; show(Job(lambda job, block: [scaled(2), scaled.__defaults__[0] is OPTIONS]))",
        [6, True],
    ),
    "another grid and ufunc": (
        """
        SCHEME.update(grid=ebbtide.Grid((6,), 2), wave=np.cos)
        show(Job(lambda job, block: [*SCHEME["grid"].shape, SCHEME["wave"](0)]))
        """,
        [6, 1],
    ),
    "an unseeded global": ("show(Job(lambda job, block: NOISE and len({*block.allgather(job.drawn)}), NOISE))", 2),
    "a patched method and a cached function": (
        """
        @functools.cache
        def twice(x): return 2 * RATE * x
        Job.step, RATE = lambda job, block, state: block.emit(twice(2)) is None, 3
        show(Job(None))
        """,
        12,
    ),
    "a dataclass": (
        """
        @dataclasses.dataclass
        class Drawn(Job):
            blocks: int
            def __post_init__(self): self.drawn = os.urandom(8)
            def see(self, job, block): return len({*block.allgather(self.drawn)})
        show(Drawn(2))
        """,
        2,
    ),
    "an input as an argument": (
        """
        np.save("field.npy", [7.0])
        class Reads(Job):
            def __init__(self, field): self.see = lambda job, block: field[0]
        show(Reads(ebbtide.Input("field.npy")))
        """,
        7,
    ),
    "a second job that uses a C function": (
        """
        class Calls(Job):
            def __init__(self, x): self.see = lambda job, block, y=LIBC.abs(x): y
        Calls(-1)
        show(Calls(-2))
        """,
        2,
    ),
}


@pytest.mark.parametrize("case", MAIN_BLOCKS)
def test_what_a_main_block_has_set_is_carried(tmp_path, case):
    main, expected = MAIN_BLOCKS[case]
    assert seen(tmp_path, main) == [expected] * 2


def test_a_set_of_strings_has_the_order_that_it_has_on_a_cluster(tmp_path, monkeypatch):
    letters = "[*set('abcdefghij')]"
    right = subprocess.check_output([sys.executable, "-c", f"print({letters}, end='')"], env=ENVIRONMENT, text=True)
    monkeypatch.setenv("PYTHONHASHSEED", "5")
    assert list(map(str, seen(tmp_path, f"show(Job(lambda job, block: {letters}))"))) == [right] * 2


def test_a_script_that_has_started_mpi_and_seeds_by_rank_gives_each_block_its_own(tmp_path):
    top = "from mpi4py import MPI\nRANK = MPI.COMM_WORLD.rank\nnp.random.seed(RANK)\nif __name__ == '__main__':"
    main = "show(Job(lambda job, block: [RANK, round(rand(), 3), MPI.COMM_WORLD.allreduce(1)]))"
    assert seen(tmp_path, main, guard=top) == [[0, 0.549, 2], [1, 0.417, 2]]


@pytest.mark.parametrize(
    ("change", "name"),
    [
        ("job.log = open('log', 'w')", "self.log"),
        ("job.tools['size'] = 2", "self.tools"),
        ("OPTIONS['lock'] = threading.Lock()", "OPTIONS"),
        ("RUN['n'] = 2", "RUN"),
        ("job.chance['n'] = 2", "self.chance"),
    ],
)
def test_a_change_that_cannot_be_carried_is_refused_by_name(tmp_path, change, name):
    done = run_script(tmp_path, f"job = Job(lambda job, block: len(OPTIONS) + len(RUN), NOISE)\n{change}\nshow(job)")
    assert f"ebbtide.run cannot carry {name} to" in done.stderr


# A main block, and the setting that its blocks would miss.
IN_PACKAGES = {
    "an attribute": (
        "import mpmath; mpmath.mp.dps = 30; show(Job(lambda job, block: mpmath.mp.dps))",
        "mpmath.mp._dps",
    ),
    "an import within a hook": (
        """
        def see(job, block):
            from mpmath import mp
            return mp.pretty
        __import__("mpmath").mp.pretty = True
        show(Job(see))
        """,
        "mpmath.mp.pretty",
    ),
    "what the constructor has set too": (
        """
        import mpmath
        class Precise(Job):
            def __init__(self): mpmath.mp.dps, self.see = 20, lambda job, block: mpmath.mp.dps
        job, mpmath.mp.dps = Precise(), 40
        show(job)
        """,
        "mpmath.mp._dps",
    ),
    "a class's attribute": (
        "import tqdm; tqdm.tqdm.monitor_interval = 0; show(Job(lambda job, block: tqdm.tqdm.monitor_interval))",
        "tqdm.tqdm.monitor_interval",
    ),
    "a patched function": (
        "import mpmath; mpmath.fabs = abs; show(Job(lambda job, block: str(mpmath.fabs(-1))))",
        "mpmath.fabs",
    ),
}


@pytest.mark.parametrize("case", IN_PACKAGES)
def test_a_setting_in_an_installed_package_is_refused_by_name(tmp_path, case):
    main, name = IN_PACKAGES[case]
    assert f"JobError: ebbtide.run cannot carry {name} to" in run_script(tmp_path, main).stderr


def test_neither_a_packages_caches_nor_a_setting_that_the_blocks_do_not_use_is_refused(tmp_path):
    main = """
        import mpmath
        def see(job, block): return float(mpmath.quad(mpmath.sin, [0, mpmath.pi]))
        mpmath.mp.pretty = see(None, None) == 2
        show(Job(see))
    """
    assert seen(tmp_path, main) == [2, 2]


SOLVER = """
#include <stdlib.h>
static int rate = 1, seed, *table;
void set_rate(int new) { rate = new; }
void set_seed(int new) { seed = new; }
void set_table(void) { table = calloc(1, sizeof(int)); }
int draw(void) { return rate * ++seed + (table != 0); }
"""
# A main block, and what each block then sees, or None if it is refused.
IN_COMPILED_CODE = {
    "round the constructor": ("C.set_rate(3); job = Job(lambda job, block: C.draw()); C.set_seed(6); show(job)", 21),
    "through an attribute": (
        """
        class Loads(Job):
            def __init__(self): self.draw, self.see = ctypes.CDLL("./solver.so").draw, lambda job, block: job.draw()
        (job := Loads()).draw()
        show(job)
        """,
        2,
    ),
    "allocated memory": ("C.set_table(); show(Job(lambda job, block: C.draw()))", None),
}


@pytest.mark.parametrize("case", IN_COMPILED_CODE)
def test_what_a_main_block_has_set_in_its_own_compiled_code_is_carried_or_refused(tmp_path, case):
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-xc", "-", "-o", "solver.so"], input=SOLVER, text=True, cwd=tmp_path, check=True
    )
    main, expected = IN_COMPILED_CODE[case]
    top = 'C = ctypes.CDLL("./solver.so")\nif __name__ == "__main__":'
    if expected:
        assert seen(tmp_path, main, guard=top) == [expected] * 2
    else:
        assert "cannot carry the static memory of C to" in run_script(tmp_path, main, guard=top).stderr


def test_a_script_needs_no_main_block_and_its_ranks_exit_as_scripts_do(tmp_path):
    main = """
        def see(job, block):
            job.log = open(f"log-{block.index}", "w")
            job.log.write("step ")
            atexit.register(job.log.write, "exit")
            return block.index
        show(Job(see))
    """
    assert seen(tmp_path, main, guard="if True:") == [0, 1]
    assert [path.read_text() for path in tmp_path.glob("log-*")] == ["step exit"] * 2


def test_ctrl_c_interrupts_the_caller_and_leaves_no_rank(tmp_path):
    main = """
        def see(job, block, caller=os.getpid()):
            open(f"pid-{os.getpid()}", "w").close()
            block.Barrier()
            block.index or os.kill(caller, 2)
            threading.Event().wait()
        import signal
        signal.signal(signal.SIGINT, signal.default_int_handler)  # a test in the background inherits none
        show(Job(see))
    """
    assert "KeyboardInterrupt" in run_script(tmp_path, main).stderr
    pids = [int(path.name.removeprefix("pid-")) for path in tmp_path.glob("pid-*")]
    assert len(pids) == 2
    eventually(lambda: not any(map(linux.is_running, pids)))


def test_a_repeating_timer_that_is_left_running_does_not_kill_a_block_at_its_exit(tmp_path):
    main = """
        def ring(job, block):
            import signal
            signal.signal(signal.SIGALRM, lambda *_: None)
            signal.setitimer(signal.ITIMER_REAL, 0.001, 0.001)
            return block.index
        show(Job(ring))
    """
    done = run_script(tmp_path, main)
    assert (done.returncode, done.stdout) == (0, "[0, 1]\n"), done.stderr


def test_a_daemon_thread_does_not_crash_a_block_that_waits_for_the_others_to_exit(tmp_path):
    main = """
        def spin(job, block):
            import time, uvloop
            def tick(): loop.call_later(0.7, tick)
            (loop := uvloop.new_event_loop()).call_soon(tick)
            threading.Thread(target=loop.run_forever, daemon=True).start()
            atexit.register(time.sleep, 2 * block.index)
            return block.index
        show(Job(spin))
    """
    done = run_script(tmp_path, main)
    assert (done.returncode, done.stdout) == (0, "[0, 1]\n"), done.stderr
