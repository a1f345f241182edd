"""Compiled code that allocates and frees as it loads, in threads, and in any order."""

import sysconfig

from tests.corpus.habits.hidden_memory import AFTER_FREE, build_module
from tests.corpus.writing import CALLS, HEADS, LOADS, build, cases, habit, write_probe

REUSES = "free(*work = malloc(800)); work[1] = malloc(800);"
IN_A_THREAD = "void init(void) { pthread_t one; pthread_create(&one, 0, (void *)job, 0); pthread_join(one, 0); }"


@habit
@cases(
    ("load", "go"),
    [
        ("long u = ~(long)calloc(1, 8);", "*(double *)~u += x"),
        ("double *v = new double[999](), *u = new double[999]() - 500;", "(u[500] += x) + (v[0] += 2 * x)"),
    ],
    ids=["inverted", "within its neighbour"],
)
def pointer_hidden_as_it_loads(folder, load, go):
    build(
        folder, f'{HEADS}{load} extern "C" {{ void init() {{}} double go(int x) {{ return {go}; }} }}', language="c++"
    )
    write_probe(folder, CALLS, LOADS)


HIDES = "long u; __attribute__((constructor)) static void load(void) { u = ~(long)calloc(1, 1 << 22); }"


@habit
@cases("init", ["free((void *)~u), u = ~(long)calloc(1, 8)", "u = ~(long)realloc((void *)~u, 1 << 23)"])
def memory_from_the_load_freed_or_grown(folder, init):
    build(folder, f"{HEADS}{HIDES} void init(void) {{ {init}; }} double go(int x) {{ return *(double *)~u += x; }}")
    write_probe(folder, CALLS, LOADS)


@habit
def memory_freed_by_other_code(folder):
    build(folder, f"{HEADS}{HIDES} void go(int x, void (*other)(long)) {{ if (x == 2 && u) other(~u), u = 0; }}")
    see = "def see(self, block): library.go(block.index, ctypes.CDLL(None).free)"
    write_probe(folder, see, f"{LOADS}library = load('./libk.so')")


@habit
def memory_hidden_by_a_cython_import(folder):
    source = """
        #include <Python.h>
        static long __pyx_v_1k_u;
        static PyObject *go(PyObject *_, PyObject *x) { return PyFloat_FromDouble(++*(double *)~__pyx_v_1k_u); }
        static int start(PyObject *_) { if (!__pyx_v_1k_u) __pyx_v_1k_u = ~(long)calloc(9, 8); return 0; }
        static PyMethodDef __pyx_methods[] = {{"go", go, METH_O}, {NULL}};
        static PyModuleDef_Slot __pyx_slots[] = {{Py_mod_exec, start}, {0}};
        static PyModuleDef __pyx_module = {PyModuleDef_HEAD_INIT, "k", "cython_runtime", 0, __pyx_methods, __pyx_slots};
        PyMODINIT_FUNC PyInit_k(void) { return PyModuleDef_Init(&__pyx_module); }
    """
    build(folder, source, "k.so", "-I", sysconfig.get_path("include"))
    write_probe(folder, "def see(self, block): return k.go(0)", "import k")


@habit
def memory_reused_by_a_module(folder):
    build_module(folder, "void *volatile work[2]", REUSES, "0", mark="plain C")
    write_probe(folder, AFTER_FREE, "from k import go, init")


@habit
def memory_reused_by_a_thread(folder):
    job = f"void *volatile work[2]; static void job(void) {{ {REUSES} }}"
    build(folder, f"{HEADS}{job} {IN_A_THREAD} double go(void) {{ return !work[1]; }}")
    write_probe(folder, CALLS, LOADS.replace("CDLL", "PyDLL"))


@habit
@cases("count", [1, 2])
def memory_hidden_by_a_thread(folder, count):
    job = f"long u[2]; static void job(void) {{ for (int i = 0; i < {count}; i++) u[i] = ~(long)calloc(1, 8); }}"
    build(folder, f"{HEADS}{job} {IN_A_THREAD} double go(int x) {{ return *(double *)~*u += x; }}")
    write_probe(folder, CALLS, LOADS.replace("CDLL", "PyDLL"))


@habit
def work_arrays_of_openmp_threads(folder):
    source = """
        static __thread double *work;
        void init(void) {
            #pragma omp parallel num_threads(3)
            work = calloc(9, 8);
        }
        double go(int x) {
            double sum = 0;
            #pragma omp parallel num_threads(3) reduction(+: sum)
            sum += *(volatile double *)work = x;
            return sum;
        }
    """
    build(folder, HEADS + source, "libk.so", "-fopenmp")
    write_probe(folder, CALLS, LOADS)


@habit
def memory_mapped_by_a_threaded_library(folder):
    source = (
        "char *u; void init(void) { u = mmap(0, 9, 3, 34, -1, 0); } double go(int x) {\n#pragma omp parallel\ngetpid();"
    )
    build(folder, f"{HEADS}{source} return *u += x; }}", "libk.so", "-fopenmp")
    write_probe(folder, CALLS, LOADS)


@habit
def temporaries_freed_in_a_loop(folder):
    source = """
        static char *volatile a, *volatile b;
        static int is_small;
        void init(void) {
            char *first = sbrk(0);
            for (int i = 0; i < 1000; i++) a = malloc(500000), b = malloc(500000), free(a), free(b);
            is_small = (char *)sbrk(0) - first < 400 << 20, a = b = 0;
        }
        double go(int x) { return is_small; }
    """
    build(folder, HEADS + source)
    write_probe(folder, CALLS, LOADS)


@habit
def text_in_freed_memory(folder):
    source = """
        static void *volatile kept;
        void init(char **text) {
            for (int i = 0; i < 60000; i++) free(kept = malloc(16));
            kept = 0, *text = *text ? *text : strndup("123456789012345678901234567890123", 33);
            ((long *)*text)[2] = 0xEBB71DE0A110CA7E;
        }
        double go(char **text) { return ++**text, 0; }
    """
    build(folder, f"{HEADS}#include <string.h>\n{source}")
    top = "library, text = load('./libk.so'), lambda: os.__dict__.setdefault('_text', bytes(bytearray(8)))"
    write_probe(folder, "def build(self): library.init(text())\ndef see(self, _): library.go(text())", LOADS + top)


@habit
def allocations_that_fail(folder):
    source = """
        #include <new>
        static int seen;
        static void *volatile kept;
        extern "C" void init() {
            volatile size_t huge = 1L << 62, none = 0;
            void *place = &seen;
            try { kept = new char[huge]; } catch (std::bad_alloc &) { seen += 1; }
            seen += 2 * !(kept = malloc(none - 1)) + 4 * !(kept = calloc(huge, 8));
            seen += 8 * (posix_memalign(&place, 64, huge) && place == &seen) + 16 * !(kept = realloc(malloc(9), none));
        }
        extern "C" double go(int x) { return seen; }
    """
    build(folder, HEADS + source, language="c++")
    write_probe(folder, CALLS, LOADS)


@habit
@cases(
    "temporaries",
    [
        "for (int i = 0; i < 5000000; i++) free(a = malloc(8 + i % 99));",
        "for (int i = 0; i < 1000; i++) a = malloc(500000), b = malloc(500000), free(a), free(b);",
    ],
    ids=["many", "large"],
)
def hidden_pointers_among_temporaries(folder, temporaries):
    init = f"void init(void) {{ u = ~(long)calloc(1, 8); {temporaries} a = b = 0, v = ~(long)calloc(1, 8); }}"
    go = "double go(int x) { return (*(double *)~u += x) * (*(double *)~v += 1); }"
    build(folder, f"{HEADS}long u, v; void *volatile a, *volatile b; {init} {go}")
    write_probe(folder, CALLS, LOADS)


@habit
def stale_pointer(folder):
    init = "void init(double **stack) { stale = *stack, *stack = u = calloc(9, 8); }"
    build(folder, f"{HEADS}double *u, *stale; {init} double go(int x) {{ return *u += x; }}")
    top = "library, stack = load('./libk.so'), lambda: os.__dict__.setdefault('_stack', bytes(bytearray(8)))"
    body = "def build(self): library.init(stack())\ndef see(self, block): return library.go(block.index + 1)"
    write_probe(folder, body, LOADS + top)


@habit
@cases("link", ["u[at = odd] = a", "u[0] = odd ? a : b, u[at = 1] = a, u[2] = b"], ids=["absent", "stale"])
def memory_linked_twice(folder, link):
    init = f"void init(int odd) {{ u = calloc(9, 8); double *a = calloc(1, 8), *b = calloc(1, 8); {link}; }}"
    build(folder, f"{HEADS}double **u; int at; {init} double go(int x) {{ return *u[at] += x; }}")
    top = "library, builds = load('./libk.so'), lambda: os.__dict__.setdefault('_builds', [])"
    body = (
        "def build(self): builds().append(0), library.init(len(builds()) % 2)\ndef see(self, _): return library.go(1)"
    )
    write_probe(folder, body, LOADS + top)


@habit
def offset_pointer_equal_to_another_allocation(folder):
    source = """
        double *other = new double(), *u;
        long first = [] { auto own = new double[1]{7}; u = own - (own - other); return own - other; }();
        extern "C" { void init() {} double go(int x) { return u[first]; } }
    """
    build(folder, source, language="c++")
    write_probe(folder, CALLS, LOADS)


@habit
@cases("other", ['atol(getenv("EARLIER"))', 'dlopen("./libk.so", RTLD_LAZY | RTLD_NOLOAD)'])
def offset_pointer_equal_to_older_memory(folder, other):
    source = f"""
        #include <dlfcn.h>
        double *u;
        long first = [] {{ auto own = new double[1]{{7}}; u = (double *){other}; return own - u; }}();
        extern "C" {{ void init() {{}} double go(int x) {{ return u[first] += x; }} }}
    """
    build(folder, HEADS + source, language="c++")
    top = "(malloc := ctypes.CDLL(None).calloc).restype = ctypes.c_long\nos.environ['EARLIER'] = str(malloc(1, 99))"
    write_probe(folder, CALLS, LOADS + top)


@habit
def set_of_pointers(folder):
    source = """
        #include <set>
        #include <vector>
        struct Node { double u; std::set<Node *> near; };
        struct Mesh { std::set<Node *> all; std::vector<std::vector<Node *>> rows{30}; } *mesh;
        extern "C" void init() {
            mesh = new Mesh();
            for (auto &row : mesh->rows) {
                for (int i = 0; i < 30; i++) row.push_back(new Node()), mesh->all.insert(row[i]);
                for (int i = 0; i < 30; i++) row[i]->near = {row[(i + 1) % 30], row[(i + 7) % 30], row[(i + 29) % 30]};
            }
        }
        extern "C" double go(int x) {
            double sum = 0, count = 0;
            for (auto &row : mesh->rows) for (auto node : row) sum += (node->u += x + ++count) * count;
            for (auto &row : mesh->rows) for (auto node : row) sum += mesh->all.count(node);
            return sum;
        }
    """
    build(folder, source, language="c++")
    write_probe(folder, CALLS, LOADS)


SHUFFLED = """
double **u;
void init(int odd) {
    u = calloc(9, 8);
    for (int i = 0; i < 2; i++) (u[i ^ odd] = calloc(2, 8))[1] = i;
}
double go(int x) { return *u[!u[0][1]] += x; }
"""


def write_shuffled(folder, more=""):
    build(folder, HEADS + SHUFFLED + more)
    top = "library, builds = load('./libk.so'), lambda: os.__dict__.setdefault('_builds', [])"
    body = """
        def build(self): builds().append(0), library.init(len(builds()) % 2)
        def see(self, _): return library.go(1)
    """
    write_probe(folder, body, LOADS + top)


@habit
def shuffled_table(folder):
    write_shuffled(folder)


@habit
def shuffled_table_in_a_threaded_library(folder):
    write_shuffled(folder, "void other(void) { pthread_create(0, 0, 0, 0); }")


CELLS = """
struct { double u; long *id; } *cells[12];
void make(int place, int id) { cells[place] = calloc(1, 16), *(cells[place]->id = malloc(8)) = 100000000 + id; }
double go(int x) { double sum = 0; for (int i = 0; i < 12; i++) sum += (cells[i]->u += ID(i)) * ID(i); return sum; }
""".replace("ID(i)", "(*cells[i]->id % 100)")


@habit
@cases("more", ["", "void other(void) { pthread_create(0, 0, 0, 0); }"], ids=["plain", "threaded"])
@cases("is_shuffled", [False, True])
def objects_made_by_threads_in_any_order(folder, is_shuffled, more):
    build(folder, HEADS + CELLS + more)
    body = f"""{CALLS}
    def build(self):
        self.library, ids = load("./libk.so"), sorted(range(12), key=lambda _: os.urandom(8))
        with ThreadPoolExecutor(2) as pool:
            list(pool.map(self.library.make, range(12) if {is_shuffled} else ids, ids))
    """
    write_probe(folder, body, f"{LOADS}from concurrent.futures import ThreadPoolExecutor")


MANY_FREES = "for (int i = 0; i < 60000; i++) free(work = malloc(8));"


@habit
def dangling_pointer_to_reused_memory(folder):
    init = f"{MANY_FREES} do free(work = malloc(2000)); while ((u = calloc(1, 2000)) != work);"
    go = "double go(int x) { return *u += x; }"
    build(folder, f"{HEADS}double *volatile work, *volatile u; void init(void) {{ {init} }} {go}")
    write_probe(folder, CALLS, LOADS)


@habit
def string_in_freed_memory(folder):
    source = f"""
        #include <string>
        struct alignas(32) Cell {{ double u; }} *cell;
        void *volatile work, *many[9999];
        std::string text;
        extern "C" void init() {{
            {MANY_FREES}
            for (auto &one : many) one = malloc(8);
            for (auto &one : many) free(one), one = 0;
            free(work = malloc(2001)), work = 0, text.resize(2000), cell = new Cell();
        }}
        extern "C" double go(int x) {{ return (text[0] += x) * (cell->u += x); }}
    """
    build(folder, HEADS + source, "libk.so", "-std=c++17", language="c++")
    write_probe(folder, CALLS, LOADS)


@habit
@cases("when", ["", "__attribute__((constructor))"])
def many_allocations(folder, when):
    init = "for (int i = 0; i < 200; i++) many[i] = malloc(8); u = ~(long)calloc(1, 8);"
    go = "double go(int x) { return *(double *)~u += x; }"
    build(folder, f"{HEADS}void *many[200]; long u; {when} void init(void) {{ {init} }} {go}")
    write_probe(folder, CALLS, LOADS)


@habit
def work_space_of_a_thread(folder):
    write_shuffled(folder)
    source = """
        long **work[2], first, steps;
        static void job(void) { for (int i = 0; i < 2; i++) *(*(work[i] = malloc(8)) = malloc(16)) = 1 + (i ^ first); }
        void init(int odd) { pthread_t it; first = odd, pthread_create(&it, 0, (void *)job, 0), pthread_join(it, 0); }
        double go(int x) { return **work[0] = **work[1] = 10 + ++steps; }
    """
    build(folder, HEADS + source)
