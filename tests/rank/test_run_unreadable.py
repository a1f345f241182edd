"""`ebbtide.run` refuses what both its caller and the job touch, if no comparison could show a change to it."""

import subprocess
import sys
import sysconfig

import pytest

from tests.rank.test_run import run_script, seen

KERNEL = """
#include <Python.h>
static long rate = 1;
static PyObject* set_rate(PyObject* self, PyObject* new) { rate = PyLong_AsLong(new); Py_RETURN_NONE; }
static PyObject* get_rate(PyObject* self, PyObject* none) { return PyLong_FromLong(rate); }
static PyMethodDef calls[] = {{"set_rate", set_rate, METH_O}, {"get_rate", get_rate, METH_NOARGS}, {0}};
static PyModuleDef module = {PyModuleDef_HEAD_INIT, "kernel", 0, -1, calls};
PyMODINIT_FUNC PyInit_kernel(void) { return PyModule_Create(&module); }
"""
SOLVER = """
import ebbtide
from concurrent.futures import ThreadPoolExecutor
from kernel import get_rate, set_rate
class Solve(ebbtide.Job):
    blocks = 1
    def tune(self): return set_rate(2)
    def setup(self, block): return {}
    def step(self, block, state): return True
    def result(self, block, state): return get_rate()
def show(job, **options): print(ebbtide.run(job, **options).result)
"""
MAIN = SOLVER + "if __name__ == '__main__':\n    "
CELLS = f"""
import sys
sys.ps1, get_ipython, In = "", None, [{SOLVER!r}, "SECOND", "show(Solve())"]
for cell in In: exec(cell)
"""
# Each script, and what it prints before it is refused.
REFUSED = {
    "a main block": (MAIN + "status = set_rate(2); show(Solve())", ""),
    "a method of the job": (MAIN + "job = Solve(); job.tune(); show(job)", ""),
    "a function that imports": (MAIN + "def tune(): import kernel as k; k.set_rate(2)\n    tune(); show(Solve())", ""),
    "a script that the job does not need": ("from solver import *\nset_rate(2)\nif __name__: show(Solve())", ""),
    "a module that the job does not need": ("import solver, tuning\nsolver.show(solver.Solve())", ""),
    "a loop with no main block": (SOLVER + "for rate in 2, 3: set_rate(rate); show(Solve())", "2\n"),
    "another thread": (MAIN + "set_rate(2); ThreadPoolExecutor().submit(show, Solve()).result()", ""),
    "a string": (MAIN + "exec('set_rate(2)'); show(Solve())", ""),
    "an earlier cell": (CELLS.replace("SECOND", "set_rate(2)"), ""),
}
RIGHT = {
    "a setting at import": (SOLVER + "set_rate(2)\nif __name__ == '__main__': show(Solve())", "2\n"),
    "a use after the run": (MAIN + "job = Solve(); show(job); print(get_rate())", "1\n1\n"),
    "a use that is vouched for": (MAIN + "get_rate(); show(Solve(), unchanged=['kernel'])", "1\n"),
    "cells that only define the job": (CELLS.replace("SECOND", "import kernel"), "1\n"),
}


@pytest.fixture(scope="module")
def project(tmp_path_factory):
    folder = tmp_path_factory.mktemp("project")
    build = ["cc", "-shared", "-fPIC", f"-I{sysconfig.get_path('include')}", "-xc", "-", "-o", "kernel.so"]
    subprocess.run(build, input=KERNEL, text=True, cwd=folder, check=True)
    (folder / "solver.py").write_text(SOLVER)
    (folder / "tuning.py").write_text("import kernel\nkernel.set_rate(2)")

    def run(source):
        (folder / "script.py").write_text(source)
        words = ["-c", source] if "get_ipython" in source else ["script.py"]
        return subprocess.run([sys.executable, *words], cwd=folder, capture_output=True, text=True)

    return run


@pytest.mark.parametrize("case", REFUSED)
def test_a_setting_in_a_compiled_module_is_refused_wherever_it_was_made(project, case):
    done = project(REFUSED[case][0])
    assert "JobError: ebbtide.run cannot carry kernel to" in done.stderr and done.stdout == REFUSED[case][1]


@pytest.mark.parametrize("case", RIGHT)
def test_a_job_with_a_compiled_module_runs_if_its_blocks_miss_nothing(project, case):
    done = project(RIGHT[case][0])
    assert done.stdout == RIGHT[case][1], done.stderr


CFFI = "import cffi; (ffi := cffi.FFI()).cdef('int rand(); void srand(int);'); C = ffi.dlopen(None); rand = C.rand"
# What is refused: the top of the script, its main block, and what the blocks use.
OTHERS = {
    "h5py.get_config": ("import h5py", "h5py.get_config().track_order = True", "h5py.File"),
    "yaml.add_constructor": ("import yaml", "yaml.SafeLoader.add_constructor('!x', print)", "yaml.safe_load"),
    "sympy.core.random.seed": ("from sympy.core.random import seed, randint", "seed(1)", "randint(0, 9)"),
    "libc.srand48": ("", "LIBC.srand48(7)", "LIBC.lrand48()"),
    "libz.so.1": ("", "ctypes.CDLL('libz.so.1').zlibVersion()", "ctypes.CDLL('libz.so.1')"),
    "cffi": (CFFI, "C.srand(1)", "rand()"),
    "math.pi": ("import math", "math.pi = 3", "math.pi"),
    "warnings": ("import warnings", "warnings.simplefilter('error')", "RuntimeWarning"),
    "LINES": ("LINES = open(__file__)", "LINES.readline()", "LINES.readline()"),
    "SEEDS": ("SEEDS = [(n for n in range(9))]", "next(SEEDS[0])", "next(SEEDS[0])"),
    "sow": ("import numba\n@numba.njit\ndef sow(): np.random.seed(1)", "sow", "numba.njit"),
}


@pytest.mark.parametrize("name", OTHERS)
def test_a_seed_a_registry_a_system_library_and_a_position_are_refused_by_name(tmp_path, name):
    top, main, use = OTHERS[name]
    done = run_script(tmp_path, f"{main}; show(Job(see))", f"{top}\ndef see(*_): {use}\nif __name__ == '__main__':")
    assert f"JobError: ebbtide.run cannot carry {name} to" in done.stderr


def test_neither_a_variable_with_a_setters_name_nor_a_packages_unused_flag_is_refused(tmp_path, monkeypatch):
    (folder := tmp_path / "site-packages").mkdir()
    (folder / "plots.py").write_text("import enum\nHOOK = enum.Enum('Hook', 'NONE PLAIN').NONE")
    monkeypatch.setenv("PYTHONPATH", str(folder))
    top = "import h5py, plots\nif __name__ == '__main__':"
    main = "plots.HOOK = type(plots.HOOK).PLAIN; get_config = [h5py]; get_config; show(Job(lambda *_: len(get_config)))"
    assert seen(tmp_path, main, guard=top) == [1, 1]


def test_a_main_block_may_prepare_the_input_with_a_known_package_or_one_that_the_job_leaves_alone(tmp_path):
    top = "import h5py, jinja2, cffi\ndef see(*_): return cffi and int(h5py.File('in.h5')['n'][()])"
    main = """
        with h5py.File("in.h5", "w") as file: file["n"] = int(jinja2.Template("{{ 3 + 4 }}").render())
        show(Job(see))
    """
    assert seen(tmp_path, main, guard=f"{top}\nif __name__ == '__main__':") == [7, 7]


def test_a_package_that_is_vouched_for_is_not_compared_either(tmp_path):
    main = """
        import tqdm
        tqdm.tqdm.monitor_interval = 0
        print(ebbtide.run(Job(lambda *_: tqdm.tqdm.monitor_interval), unchanged=["tqdm"]).iterations)
    """
    assert seen(tmp_path, main) == 1


def test_the_refusal_of_a_compared_package_says_how_to_vouch_for_it(tmp_path):
    main = """
        import tqdm
        tqdm.tqdm.monitor_interval = 0
        ebbtide.run(Job(lambda *_: tqdm.tqdm.monitor_interval), unchanged=["other"])
    """
    assert "pass unchanged=['other', 'tqdm']" in run_script(tmp_path, main).stderr


def run_case(folder, top, main, use):
    top = f"{top}\ndef see(job, _): return {use}\nif __name__ == '__main__':"
    return run_script(folder, f"{main}; show(Job(see))", top)


CONFIG = "import attrs\n@attrs.define\nclass Config: n: int = attrs.field(validator=attrs.validators.gt(0))"
COMMAND = "import click; click.Context(click.Command('solve')).__enter__()"
ORDINARY = {
    "a progress bar": ("from tqdm import tqdm", "list(tqdm([1]))", "1"),
    "attrs": (CONFIG, "config = Config(1)", "config.n"),
    "dateutil": ("from dateutil import parser", "start = parser.parse('2020-03-01T00:00Z')", "start.day"),
    "click": ("import click", f"{COMMAND}; click.echo()", "click.echo() or 1"),
    "rich": ("import rich", "rich.print()", "rich.print() or 1"),
    "a pool with an attribute's name": ("import concurrent.futures as c", "rate = c.ThreadPoolExecutor()", "job.rate"),
    "a file with an attribute's name": ("", "rate = open(__file__); rate.read()", "job.rate"),
}
# Their neighbours, in which the blocks would miss something. Each begins with the name that is refused.
MISSED = {
    "attrs": ("attr._config._run_validators", CONFIG, "attrs.validators.set_disabled(True)", "Config(1).n"),
    "dateutil": ("dateutil.DEFAULTPARSER", "from dateutil import parser as p", "p.DEFAULTPARSER = p.parser()", "p"),
    "click": ("click", "import click", COMMAND, "bool(click.get_current_context(True))"),
    "click, renamed": ("click", "from click import get_current_context as now", COMMAND, "bool(now(True))"),
    "rich": ("rich.reconfigure", "import rich", "rich.reconfigure(width=7)", "rich.get_console().width"),
    "rich, renamed": ("rich.reconfigure", "from rich import print, reconfigure as fit", "fit(width=7)", "print()"),
    "a file": ("rate", "", "rate = open(__file__)", "job.rate and rate.read()"),
    "a file by its module": ("rate", "import __main__ as script", "rate = open(__file__)", "script.rate.read()"),
    "a file in place of a default": ("rate", "rate = None", "rate = open(__file__)", "job.rate and bool(rate)"),
}


@pytest.mark.parametrize("case", ORDINARY)
def test_a_script_that_sets_nothing_for_its_blocks_runs(tmp_path, case):
    done = run_case(tmp_path, *ORDINARY[case])
    assert done.stdout.strip() == "[1, 1]", done.stderr


@pytest.mark.parametrize("case", MISSED)
def test_a_like_script_that_does_set_something_is_refused(tmp_path, case):
    name, *script = MISSED[case]
    assert f"JobError: ebbtide.run cannot carry {name} to" in run_case(tmp_path, *script).stderr
