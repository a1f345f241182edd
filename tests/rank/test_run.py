"""`ebbtide.run` starts new processes, and carries to them what the caller has set, or refuses it."""

import json
import subprocess
import sys
import textwrap

import pytest

SCRIPT = """
import atexit, json, random, sys, threading, types
import numpy as np
import ebbtide

RATE, OPTIONS, MADE = 1, {"n": 1}, []
NOISE, LOCK = np.random.default_rng(), threading.Lock()

class Job(ebbtide.Job):
    blocks, gain = 2, 1
    def __init__(self, see, given=None):
        MADE.append(RATE)
        self.see, self.rate, self.drawn = see, RATE, given and given.random()
        self.settings = types.SimpleNamespace(tolerance=1)
        self.tools = {"lock": threading.Lock(), "size": 1}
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


@pytest.mark.parametrize(
    ("change", "name"),
    [
        ("job.log = open('log', 'w')", "self.log"),
        ("job.tools['size'] = 2", "self.tools"),
        ("OPTIONS['lock'] = threading.Lock()", "OPTIONS"),
    ],
)
def test_a_change_that_cannot_be_carried_is_refused_by_name(tmp_path, change, name):
    done = run_script(tmp_path, f"job = Job(lambda job, block: len(OPTIONS))\n{change}\nshow(job)")
    assert f"ebbtide.run cannot carry {name} to" in done.stderr


def test_a_script_needs_no_main_block_and_its_ranks_exit_as_scripts_do(tmp_path):
    main = """
        def see(job, block):
            job.log = open(f"log-{block.index}", "w")
            job.log.write("step ")
            atexit.register(job.log.write, "exit")
            return [name for name in sys.modules if name.startswith(("ebbtide.job.ranks", "ebbtide.job.engine"))]
        show(Job(see))
    """
    assert seen(tmp_path, main, guard="if True:") == [[], []]
    assert [path.read_text() for path in tmp_path.glob("log-*")] == ["step exit"] * 2
