"""What a block sets in its process, or in a library."""

import platform
import sys
import sysconfig

import cffi

from tests.corpus.writing import CALLS, LOADS, STEPS, build, cases, habit, installed, write_probe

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


@habit
@cases("name", SETTINGS)
def setting(folder, name):
    start, see = SETTINGS[name]
    write_probe(folder, f"def start(self, block): {start or 'pass'}\ndef see(self, block): return {see}", TOP)


@habit
@cases("hook", ["cache", "start"])
def rounding_set_as_a_library_loads(folder, hook):
    source = f"#include <fenv.h>\n__attribute__((constructor)) static void start(void) {{ fesetround({UPWARD}); }}"
    build(folder, source, "libk.so", "-lm")
    body = f"def {hook}(self, block): ctypes.CDLL('./libk.so')\ndef see(self, block): return np.float64(1) / 3"
    write_probe(folder, body)


@habit
def temporary_name_in_the_state(folder):
    body = """
        def setup(self, block): return [("in a tuple", {"name": tempfile.mkstemp()[1]})]
        def step(self, block, seen):
            seen.append(append(seen[0][1]["name"]))
            if len(seen) > STEPS: del seen[0]
    """
    write_probe(folder, body, f"{TOP}STEPS = {STEPS}")


@habit
def temporary_name_and_variable_in_c(folder):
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
    build(folder, source)
    write_probe(folder, CALLS, LOADS)


@habit
def option_of_a_package(folder):
    (installed(folder) / "tables.py").write_text(PACKAGE)
    body = "def start(self, block): tables.set_precision(3)\ndef see(self, block): return tables.show(np.pi)"
    write_probe(folder, body, "import tables")


@habit
@cases(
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
def options_by_block(folder, top, start, see):
    (installed(folder) / "tables.py").write_text(PACKAGE)
    (installed(folder) / "rounder.py").write_text("import tables\ntables.set_precision(1)")
    body = f"def start(self, block): {start}\ndef see(self, block): return {see}"
    write_probe(folder, body, top)


@habit
@cases(
    "change",
    [".update(size=[3, block.index])", ".update(); plots.params['size'][0] = block.index"],
    ids=["set", "edited"],
)
def option_shared_with_the_defaults(folder, change):
    (installed(folder) / "plots.py").write_text("import ctypes\nparams = {'size': [6, 4]}\ndefaults = dict(params)")
    body = f"""
        def start(self, block): plots.params{change}
        def see(self, block): return plots.params, plots.defaults
    """
    write_probe(folder, body, "import plots")


@habit
def parted_options(folder):
    (installed(folder) / "plots.py").write_text("import ctypes\nparams = {'size': [6, 4]}\ndefaults = dict(params)")
    body = """
        def start(self, block): plots.params.update(size=[6, 4])
        def see(self, block): return plots.params['size'].append(block.index), plots.params, plots.defaults
    """
    write_probe(folder, body, "import plots")


@habit
@cases("kind", ["random.Random", "np.random.default_rng", "np.random.RandomState"])
def generators_of_a_package(folder, kind):
    package = f"import random, numpy as np\nfixed, free = {kind}(1), random.Random()\nunused = {kind}()"
    (installed(folder) / "dice.py").write_text(package)
    body = """
        def start(self, block): dice.free.seed(block.index)
        def see(self, block): return dice.fixed.random(), dice.free.gauss(0, 1)
    """
    write_probe(folder, body, "import dice")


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


@habit
def links_of_a_library(folder):
    (installed(folder) / "rings.py").write_text(LINKS)
    body = """
        def start(self, block): self.ring, self.side = rings.Ring(), rings.Side([])
        def see(self, block): return bool(self.ring.first.next), self.side.items.append(1), self.side.back.items
    """
    write_probe(folder, body, "import rings")


@habit
def data_local_to_another_thread(folder):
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
    write_probe(folder, body, top)


@habit
def cffi_extern_function(folder):
    ffi = cffi.FFI()
    ffi.cdef('extern "Python" int source(void); int go(void);')
    ffi.set_source("kernel", "static int source(void); int go(void) { return source(); }")
    ffi.emit_c_code(str(folder / "kernel.c"))
    build(folder, (folder / "kernel.c").read_text(), "kernel.so", "-I", sysconfig.get_path("include"))
    top = "from kernel import ffi, lib\nINDEX = [0]\n@ffi.def_extern()\ndef source(): return INDEX[0]"
    write_probe(folder, "def start(self, block): INDEX[0] = block.index\ndef see(self, _): return lib.go()", top)


def build_with_mpi(folder, call):
    source = f"""
        #include <mpi.h>
        void init(void) {{ int begun; MPI_Initialized(&begun); if (!begun) MPI_Init(0, 0); }}
        double go(int x) {{ int y; {call}; return y; }}
    """
    prefix = sys.prefix
    build(folder, source, "libk.so", f"-I{prefix}/include", f"-L{prefix}/lib", f"-Wl,-rpath,{prefix}/lib", "-lmpi")


@habit
def mpi_reduction_in_c(folder):
    build_with_mpi(folder, "MPI_Allreduce(&x, &y, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD)")
    write_probe(folder, CALLS, LOADS)


@habit
@cases("passed", ["MPI.COMM_WORLD", "MPI.COMM_SELF"])
def mpi_communicator_passed_to_c(folder, passed):
    build_with_mpi(installed(folder), "int one = 1; MPI_Allreduce(&one, &y, 1, MPI_INT, MPI_SUM, x)")
    total = "def total(comm): return library.go(comm.handle)"
    (installed(folder) / "sums.py").write_text(
        f"import ctypes\n{LOADS}library = load('{installed(folder)}/libk.so')\n{total}"
    )
    write_probe(folder, f"def see(self, _): return sums.total({passed})", "from mpi4py import MPI\nimport sums")


@habit
def mpi_reduction_in_a_package(folder):
    build_with_mpi(installed(folder), "MPI_Allreduce(&x, &y, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD)")
    (installed(folder) / "sums.py").write_text(f"import ctypes\n{LOADS}total = load('{installed(folder)}/libk.so').go")
    top = "from mpi4py import MPI\nimport sums"
    write_probe(folder, "def see(self, _): return sums.total(1)", top)


@habit
def mpi_rank_in_c(folder):
    build_with_mpi(
        folder, "MPI_Comm_rank(MPI_COMM_WORLD, &x); MPI_Allreduce(&x, &y, 1, MPI_INT, MPI_SUM, MPI_COMM_SELF)"
    )
    write_probe(folder, CALLS, LOADS)


@habit
@cases("by_python", [True, False])
def changed_shipped_file(folder, by_python):
    (folder / "table").write_text("0")
    write = "np.memmap('table', 'u1', 'r+')[0] = 49" if by_python else "os.system('printf 11 > table')"
    write_probe(folder, f"def see(self, block): {write}")


@habit
def file_emptied_by_c(folder):
    source = """
        #include <stdio.h>
        void init(void) { fclose(fopen("history", "w")); }
        double go(int x) {
            FILE *file = fopen("history", "a");
            if (x == 2) fputc('x', file);
            x = x == 2 ? ftell(file) : 0;
            fclose(file);
            return x;
        }
    """
    build(folder, source)
    write_probe(folder, CALLS, LOADS)


@habit
@cases("solver", ["odeint(slope, [1.0], [0, 1], tfirst=True)[-1]", "solve('dopri5')", "solve('vode')"])
def communication_within_a_scipy_solver(folder, solver):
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
    write_probe(folder, body, top)
