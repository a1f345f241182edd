"""State in compiled code that nothing but a copy of the whole process could find."""

from tests.corpus.habits import compiled_modules as modules
from tests.corpus.habits import cython
from tests.corpus.habits import opaque_objects as opaque
from tests.corpus.habits.allocations import MANY_FREES, SHUFFLED, write_shuffled
from tests.corpus.writing import CALLS, HEADS, LOADS, build, cases, habit, installed, write_probe


@habit
def count_in_a_package(folder):
    take = "def take():\n    global last\n    return (last := last + 1)"
    (installed(folder) / "tickets.py").write_text(f"import ctypes\nlast = 0\n{take}")
    write_probe(folder, "def see(self, block): return tickets.take()", "import tickets")


@habit
def mpi_reduction_in_python(folder):
    total = "def total(x): return MPI.COMM_WORLD.allreduce(x) if MPI.COMM_WORLD.size > 1 else x"
    (installed(folder) / "sums.py").write_text(f"from mpi4py import MPI\n{total}")
    write_probe(folder, "def see(self, block): return sums.total(1)", "import sums")


@habit
def order_of_a_set_of_strings(folder):
    write_probe(folder, "def see(self, block): return list(set('abcdefgh'))")


@habit
def memory_hidden_by_the_import(folder):
    source = "long u; void init(void) { u = ~(long)calloc(1, 8); } double go(int x) { return *(double *)~u += x; }"
    build(folder, HEADS + source)
    top = f"{LOADS}(library := load('./libk.so')).init()"
    write_probe(folder, "def see(self, block): return library.go(block.index)", top)


@habit
def memory_held_by_a_thread(folder):
    source = """
        #include <thread>
        double *u = [] {
            auto own = new double();
            std::thread([own] { for (double *volatile held = own;; *held = 0) pause(); }).detach();
            return own;
        }();
        extern "C" void init() {}
        extern "C" double go(int x) { return *u += x; }
    """
    build(folder, HEADS + source, language="c++")
    write_probe(folder, CALLS, LOADS)


@habit
@cases("more", ["apply = go.__call__", "go.rows = (x for x in ())"])
def callable_that_cannot_be_copied(folder, more):
    code = rf"class Step:\n def __call__(self, x): self.work = x; return self.work\ngo = Step()\n{more}"
    modules.build_module(folder, modules.SHARED % code)
    write_probe(folder, modules.SEE, "import k")


@habit
def offset_pointer_into_a_string(folder):
    source = """
        #include <string>
        std::string name(500000, 'a');
        double *u = (double *)&name[0];
        long first = [] { volatile double *made = new double[1]; *made = 7; return made - u; }();
        extern "C" { void init() {} double go(int x) { return u[first]; } }
    """
    build(folder, source, language="c++")
    write_probe(folder, CALLS, LOADS)


@habit
def hash_table_as_work_space(folder):
    go = "void init() { work = new std::unordered_map<int, int>; } double go(int x) { return (*work)[x] = x; }"
    source = f'#include <unordered_map>\nstd::unordered_map<int, int> *work; extern "C" {{ {go} }}'
    build(folder, source, language="c++")
    write_probe(folder, CALLS, LOADS)


@habit
def package_beside_a_cython_module(folder):
    (installed(folder) / "office.py").write_text("issued = []\ndef take(): return issued.append(0) or len(issued)")
    cython.write(folder, "None", "office.take()", "import k, office")


@habit
def objects_in_another_order(folder):
    write_shuffled(folder)
    build(folder, HEADS + SHUFFLED.replace("[1] = i;", "[1] = i ^ odd;").replace("+= x;", "+= **u += x;"))


@habit
def like_objects_from_a_thread(folder):
    write_shuffled(folder)
    source = """
        double *u[2];
        int first;
        static void job(void) { u[first] = calloc(1, 8), u[!first] = calloc(1, 8); }
        void init(int odd) { pthread_t it; first = odd, pthread_create(&it, 0, (void *)job, 0), pthread_join(it, 0); }
        double go(int x) { return *u[first] += x; }
    """
    build(folder, HEADS + source)


@habit
def text_from_strdup(folder):
    init = f'{MANY_FREES} free(work = malloc(2)); work = strdup("{30 * "0"}");'
    go = "double go(int x) { return *work += x; }"
    build(folder, f"{HEADS}#include <string.h>\nchar *volatile work; void init(void) {{ {init} }} {go}")
    write_probe(folder, CALLS, LOADS)


@habit
def subclass_of_a_compiled_class(folder):
    modules.build_module(folder, opaque.PLAN.replace("plans", "k").replace("0, 0, slots", "0, 1 << 10, slots"))
    body = """
        def build(self): self.model = Model()
        def see(self, block): self.model.calls += 1; return self.model.calls + self.model.add(0)
    """
    write_probe(folder, body, "import k\nclass Model(k.Plan): calls = 0")


@habit
def large_c_memory_from_once(folder):
    opaque.write(folder, 1, opaque.PLAN.replace("calloc(9, 8)", "calloc(1 << 20, 8)"))


@habit
def hsearch_in_each_step(folder):
    go = 'double go(int x) { hdestroy(), hcreate(9); return !hsearch((ENTRY){"u"}, ENTER); }'
    build(folder, f"#include <search.h>\nvoid init(void) {{}} {go}")
    write_probe(folder, CALLS, LOADS)


@habit
def text_over_an_old_pointer(folder):
    init = 'void init(void) { *(u = malloc(8)) = (char *)malloc(1 << 18) + (1 << 17), strcpy((char *)u, "k"); }'
    build(folder, f"{HEADS}#include <string.h>\nchar **u; {init} double go(int x) {{ return *(short *)u; }}")
    top = f"{LOADS}(library := load('./libk.so')).init()"
    write_probe(folder, "def see(self, block): return library.go(0)", top)
