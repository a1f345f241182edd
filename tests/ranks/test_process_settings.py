"""What a block sets in its process, or in a library, is its own and moves with it."""

import os
import platform
import sys
import sysconfig

import cffi
import pytest

from ebbtide.job.loading import shipping
from tests.ranks import moves
from tests.ranks.test_compiled import CALLS, LOADS, assert_right, build

UPWARD = 0x800 if platform.machine() == "x86_64" else 0x400000
# What `start` does, and what `see` returns.
SETTINGS = {
    "zone": (
        "os.environ['TZ'] = f'ABC+{block.index}'; time.tzset()",
        "os.environ['TZ'], time.strftime('%H', time.localtime(0))",
    ),
    "umask": ("os.umask(0o007 * block.index)", "subprocess.check_output('umask', shell=True)"),
    "locale": (
        "locale.setlocale(locale.LC_TIME, ['C', 'C.UTF-8'][block.index % 2])",
        "locale.setlocale(locale.LC_TIME)",
    ),
    "rounding": (f"ctypes.CDLL('libm.so.6').fesetround({UPWARD} * (block.index % 2))", "np.float64(1) / 3"),
    "NumPy's buffer": ("np.setbufsize(16384 * (1 + block.index))", "np.getbufsize()"),
    "NumPy's error handler": (
        "self.errors = []; np.seterrcall(lambda kind, _: self.errors.append(kind)); np.seterr(over='call')",
        "np.exp(1e4), self.errors",
    ),
    "temporary name in a command": (
        "self.command = f'echo >> {tempfile.mkdtemp()}/lines; cat {tempfile.gettempdir()}/*/lines | wc -l'",
        "os.popen(self.command).read()",
    ),
    "temporary name as bytes": ("self.name = os.fsencode(tempfile.mkstemp()[1])", "append(self.name)"),
    "attribute of a module": ("np.step, np.linalg.table = block.index, np.zeros(1)", "np.step, add(np.linalg.table)"),
    "patched function": ("setattr(shutil, 'which', lambda _, at=block.index: at)", "shutil.which('sh')"),
    "TMPDIR of a program": ("", "subprocess.check_output('cd $TMPDIR; echo >> lines; wc -l < lines', shell=True)"),
    "name in the temporary folder": ("", "append(tempfile.gettempdir() + '/lines')"),
}
PACKAGE = """
_global_config, _options_initialized = {"display": {"precision": 6}}, False
def set_precision(digits):
    _global_config["display"]["precision"] = digits
class Context:
    def __init__(self): self.digits = 3
    def widen(self, by): self.digits += by
context = Context()
def show(number):
    global _options_initialized, _round
    if not _options_initialized:
        _options_initialized, _round = True, round
    return _round(number, _global_config["display"]["precision"])
"""
TOP = """
import locale, shutil
def add(array):
    array += 1
    return array[0]
def append(path):
    with open(path, "a") as file:
        return file.write("x") and file.tell()
"""


@pytest.mark.parametrize("name", SETTINGS)
def test_a_setting_is_the_blocks_own_and_moves(tmp_path, name):
    start, see = SETTINGS[name]
    moves.write_probe(tmp_path, f"def start(self, block): {start or 'pass'}\ndef see(self, block): return {see}", TOP)
    assert_right(tmp_path)


@pytest.mark.parametrize("hook", ["cache", "start"])
def test_a_library_that_changes_the_rounding_as_it_loads_does_so_for_each_block(tmp_path, hook):
    source = f"#include <fenv.h>\n__attribute__((constructor)) static void start(void) {{ fesetround({UPWARD}); }}"
    build(tmp_path, source, "libk.so", "-lm")
    body = f"def {hook}(self, block): ctypes.CDLL('./libk.so')\ndef see(self, block): return np.float64(1) / 3"
    moves.write_probe(tmp_path, body)
    assert_right(tmp_path)


def test_a_temporary_name_in_the_state_finds_its_file(tmp_path):
    body = """
        def setup(self, block): return [("in a tuple", {"name": tempfile.mkstemp()[1]})]
        def step(self, block, seen):
            seen.append(append(seen[0][1]["name"]))
    """
    moves.write_probe(tmp_path, body, TOP)
    assert [seen[1:] for seen in moves.moved(tmp_path)] == [[*range(1, moves.STEPS + 1)]] * moves.BLOCKS


def test_compiled_code_keeps_the_name_of_a_temporary_file_and_a_variable_of_the_environment(tmp_path):
    source = """
        #include <stdio.h>
        #include <stdlib.h>
        static char path[400];
        void init(void) {}
        double go(int x) {
            if (!*path) sprintf(path, "%d", x), setenv("CASE", path, 1), sprintf(path, "%s/lines", getenv("TMPDIR"));
            FILE *file = fopen(path, "a");
            fputs(getenv("CASE"), file);
            x = ftell(file);
            fclose(file);
            return 100 * x + atoi(getenv("CASE"));
        }
    """
    build(tmp_path, source)
    moves.write_probe(tmp_path, CALLS, LOADS)
    assert_right(tmp_path)


def test_an_option_of_an_installed_package_moves_and_its_start_up_flag_does_not(tmp_path, monkeypatch):
    (installed := tmp_path / "site-packages").mkdir()
    (installed / "tables.py").write_text(PACKAGE)
    monkeypatch.setenv("PYTHONPATH", str(installed), prepend=":")
    (folder := tmp_path / "job").mkdir()
    body = "def start(self, block): tables.set_precision(3)\ndef see(self, block): return tables.show(np.pi)"
    moves.write_probe(folder, body, "import tables")
    assert moves.moved(folder) == moves.plainly(folder)


@pytest.fixture
def installed(tmp_path, monkeypatch):
    """A folder of packages from an index, beside the folder `job`."""
    (tmp_path / "job").mkdir()
    (folder := tmp_path / "site-packages").mkdir()
    monkeypatch.setenv("PYTHONPATH", str(folder), prepend=":")
    return folder


@pytest.mark.parametrize(
    ("top", "start", "see"),
    [
        ("import tables", "tables.set_precision(block.index)", "tables.show(np.pi)"),
        ("import tables", "block.index == 1 and ebbtide.once(tables.set_precision, 2)", "tables.show(np.pi)"),
        ("import tables", "ebbtide.once(lambda: tables.set_precision(2))", "tables.show(np.pi)"),
        ("import tables, rounder", "block.index == 1 and tables.set_precision(6)", "tables.show(np.pi)"),
        ("import pandas as pd", "pd.set_option('display.precision', 6 - block.index)", "pd.Series([np.pi])"),
        ("import mpmath", "mpmath.mp.dps = 15 + 10 * block.index", "mpmath.sqrt(2)"),
        ("import tables", "tables.context.widen(block.index)", "tables.context.digits"),
        ("import tables", "tables.set_precision(block.index)", "ebbtide.once(tables.show, np.pi)"),
    ],
)
def test_blocks_may_set_a_packages_option_differently(installed, top, start, see):
    (installed / "tables.py").write_text(PACKAGE)
    (installed / "rounder.py").write_text("import tables\ntables.set_precision(1)")
    body = f"def start(self, block): {start}\ndef see(self, block): return {see}"
    moves.write_probe(folder := installed.with_name("job"), body, top)
    assert_right(folder)


@pytest.mark.parametrize(
    "change",
    [".update(size=[3, block.index])", ".update(); plots.params['size'][0] = block.index"],
    ids=["set", "edited"],
)
def test_an_option_moves_though_the_packages_defaults_share_its_list(installed, change):
    (installed / "plots.py").write_text("import ctypes\nparams = {'size': [6, 4]}\ndefaults = dict(params)")
    body = f"""
        def start(self, block): plots.params{change}
        def see(self, block): return plots.params, plots.defaults
    """
    moves.write_probe(folder := installed.with_name("job"), body, "import plots")
    assert moves.moved(folder) == moves.plainly(folder)


def test_options_that_the_job_has_parted_stay_so(installed):
    (installed / "plots.py").write_text("import ctypes\nparams = {'size': [6, 4]}\ndefaults = dict(params)")
    body = """
        def start(self, block): plots.params.update(size=[6, 4])
        def see(self, block): return plots.params['size'].append(block.index), plots.params, plots.defaults
    """
    moves.write_probe(folder := installed.with_name("job"), body, "import plots")
    assert moves.moved(folder) == moves.plainly(folder)


@pytest.mark.parametrize("kind", ["random.Random", "np.random.default_rng", "np.random.RandomState"])
def test_each_block_has_its_own_state_of_a_shared_packages_generators(installed, kind):
    package = f"import random, numpy as np\nfixed, free = {kind}(1), random.Random()\nunused = {kind}()"
    (installed / "dice.py").write_text(package)
    body = """
        def start(self, block): dice.free.seed(block.index)
        def see(self, block): return dice.fixed.random(), dice.free.gauss(0, 1)
    """
    moves.write_probe(folder := installed.with_name("job"), body, "import dice")
    assert moves.moved(folder) == moves.plainly(folder)


LINKS = """
class Side:
    def __init__(self, items, is_front=True): self.items, self.back = items, is_front and Side(items, False)
    def __reduce__(self): return Side, (self.items[:],)
class Link:
    def __reduce__(self): return Link, ()
class Ring:
    def __init__(self): self.__setstate__({"first": Link()})
    def __setstate__(self, state): self.first = state["first"].next = state["first"]
"""


def test_a_librarys_links_move_though_pickle_would_leave_them_to_their_owner(installed):
    (installed / "rings.py").write_text(LINKS)
    body = """
        def start(self, block): self.ring, self.side = rings.Ring(), rings.Side([])
        def see(self, block): return bool(self.ring.first.next), self.side.items.append(1), self.side.back.items
    """
    moves.write_probe(folder := installed.with_name("job"), body, "import rings")
    assert moves.moved(folder) == moves.plainly(folder)


def test_the_thread_local_data_of_another_thread_counts_as_lost(tmp_path):
    top = """
        import threading
        from concurrent.futures import ThreadPoolExecutor
        mine = threading.local()
        def count():
            mine.calls = getattr(mine, "calls", 0) + 1
            return mine.calls
    """
    body = (
        "def build(self): self.pool = ThreadPoolExecutor(1)\ndef see(self, _): return self.pool.submit(count).result()"
    )
    moves.write_probe(tmp_path, body, top)
    assert (outcome := moves.moved(tmp_path)).startswith("lost: ") and "thread-local" in outcome


def test_each_block_has_its_own_extern_function_of_cffi(tmp_path):
    ffi = cffi.FFI()
    ffi.cdef('extern "Python" int source(void); int go(void);')
    ffi.set_source("kernel", "static int source(void); int go(void) { return source(); }")
    ffi.emit_c_code(str(tmp_path / "kernel.c"))
    build(tmp_path, (tmp_path / "kernel.c").read_text(), "kernel.so", "-I", sysconfig.get_path("include"))
    top = "from kernel import ffi, lib\nINDEX = [0]\n@ffi.def_extern()\ndef source(): return INDEX[0]"
    moves.write_probe(
        tmp_path, "def start(self, block): INDEX[0] = block.index\ndef see(self, _): return lib.go()", top
    )
    assert moves.moved(tmp_path) == moves.plainly(tmp_path)


def build_with_mpi(folder, call):
    source = f"""
        #include <mpi.h>
        void init(void) {{ int begun; MPI_Initialized(&begun); if (!begun) MPI_Init(0, 0); }}
        double go(int x) {{ int y; {call}; return y; }}
    """
    prefix = sys.prefix
    build(folder, source, "libk.so", f"-I{prefix}/include", f"-L{prefix}/lib", f"-Wl,-rpath,{prefix}/lib", "-lmpi")
    moves.write_probe(folder, CALLS, LOADS)


def test_a_reduction_that_compiled_code_makes_through_mpi_is_refused(tmp_path):
    build_with_mpi(tmp_path, "MPI_Allreduce(&x, &y, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD)")
    assert "libk.so calls `MPI_Allreduce` on MPI_COMM_WORLD" in moves.moved(tmp_path)


@pytest.mark.parametrize("passed", ["MPI.COMM_WORLD", "MPI.COMM_SELF"])
def test_so_is_one_in_an_installed_library_if_the_job_has_passed_it_the_world(tmp_path, monkeypatch, passed):
    (installed := tmp_path / "site-packages").mkdir()
    build_with_mpi(installed, "int one = 1; MPI_Allreduce(&one, &y, 1, MPI_INT, MPI_SUM, x)")
    (installed / "probe.py").unlink()
    total = "def total(comm): return library.go(comm.handle)"
    (installed / "sums.py").write_text(f"import ctypes\n{LOADS}library = load('{installed}/libk.so')\n{total}")
    monkeypatch.setenv("PYTHONPATH", str(installed), prepend=":")
    (folder := tmp_path / "job").mkdir()
    moves.write_probe(folder, f"def see(self, _): return sums.total({passed})", "from mpi4py import MPI\nimport sums")
    if passed.endswith("WORLD"):
        assert "installed package, and libk.so calls `MPI_Allreduce`" in moves.moved(folder)
    else:
        assert moves.moved(folder) == [["1.0"] * moves.STEPS] * moves.BLOCKS


def test_so_is_one_in_an_installed_library_that_only_combines_what_a_port_gives_it(installed):
    build_with_mpi(installed, "MPI_Allreduce(&x, &y, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD)")
    (installed / "probe.py").unlink()
    (installed / "sums.py").write_text(f"import ctypes\n{LOADS}total = load('{installed}/libk.so').go")
    top = "from mpi4py import MPI\nimport sums"
    moves.write_probe(folder := installed.with_name("job"), "def see(self, _): return sums.total(1)", top)
    assert "libk.so combines values over MPI_COMM_WORLD" in moves.moved(folder)


def test_compiled_code_may_ask_for_its_rank_and_work_alone(tmp_path):
    build_with_mpi(
        tmp_path, "MPI_Comm_rank(MPI_COMM_WORLD, &x); MPI_Allreduce(&x, &y, 1, MPI_INT, MPI_SUM, MPI_COMM_SELF)"
    )
    assert moves.moved(tmp_path) == [[str(float(index))] * moves.STEPS for index in range(moves.BLOCKS)]


def test_a_shipped_file_of_some_megabytes_is_each_workers_own(tmp_path):
    (shipped := tmp_path / "shipped").mkdir()
    (shipped / "table").write_bytes(bytes(2 << 20))
    shipping.copy_for_one_process(shipped, tmp_path / "worker")
    assert not (shipped / "table").samefile(tmp_path / "worker" / "table")


@pytest.mark.parametrize("by_python", [True, False])
def test_a_shipped_file_that_workers_share_is_not_changed_unnoticed(tmp_path, monkeypatch, by_python):
    (folder := tmp_path / "job").mkdir()
    (folder / "table").write_text("0")
    monkeypatch.setattr(moves.shutil, "copytree", linking(moves.shutil.copytree))
    write = "np.memmap('table', 'u1', 'r+')[0] = 49" if by_python else "os.system('printf 11 > table')"
    moves.write_probe(folder, f"def see(self, block): {write}")
    outcome = moves.moved(folder)
    assert (folder / "table").read_text() == "0" if by_python else "shipped file table has been changed" in outcome


def linking(copytree):
    return lambda source, destination: copytree(source, destination, copy_function=os.link)


def test_a_build_does_not_empty_a_file_that_compiled_code_has_written_for_another_block(tmp_path):
    source = """
        #include <stdio.h>
        void init(void) { fclose(fopen("history", "w")); }
        double go(int x) {
            FILE *file = fopen("history", "a");
            if (x == 2) fputc('x', file);
            x = ftell(file);
            fclose(file);
            return x;
        }
    """
    build(tmp_path, source)
    moves.write_probe(tmp_path, CALLS, LOADS)
    assert moves.moved(tmp_path)[1][: moves.STEPS_IN_A_PROCESS] == ["1.0", "2.0", "3.0", "4.0"]


@pytest.mark.parametrize(
    "solver", ["odeint(slope, [1.0], [0, 1], tfirst=True)[-1]", "solve('dopri5')", "solve('vode')"]
)
def test_blocks_may_leave_a_scipy_solver_while_others_wait_in_its_callback(tmp_path, solver):
    top = "from scipy.integrate import ode, odeint"
    body = f"""
        def see(self, block):
            def slope(time, y):
                calls.append(time)
                if len(calls) == 3:
                    block.Barrier()
                return 1 - (1 + block.index) * y
            calls = []
            solve = lambda name: ode(slope).set_integrator(name).set_initial_value([1.0]).integrate(1.0)
            return {solver}.tolist() if block.iteration % 4 == 0 else None
    """
    moves.write_probe(tmp_path, body, top)
    assert_right(tmp_path)
