"""A library's calls of `malloc` and `free` are watched as it loads, in a module and in a thread."""

import platform
import sysconfig

import pytest

from tests.ranks import assemble, moves
from tests.ranks.test_compiled import CALLS, LOADS, assert_right, build
from tests.ranks.test_hidden_c_memory import AFTER_FREE, HEADS, build_module, whose_memory_travels

REUSES = "free(*work = malloc(800)); work[1] = malloc(800);"
IN_A_THREAD = "void init(void) { pthread_t one; pthread_create(&one, 0, (void *)job, 0); pthread_join(one, 0); }"


def test_the_bytes_in_this_processors_listing_are_those_of_its_instructions():
    assert assemble.assembled(platform.machine(), "as") == assemble.path_of(platform.machine()).read_text()


@pytest.mark.parametrize(
    ("load", "go"),
    [
        ("long u = ~(long)calloc(1, 8);", "*(double *)~u += x"),
        ("double *v = new double[999](), *u = new double[999]() - 500;", "(u[500] += x) + (v[0] += 2 * x)"),
    ],
    ids=["inverted", "within its neighbour"],
)
def test_memory_behind_a_pointer_that_is_hidden_as_a_library_loads_is_each_blocks_own_and_moves(tmp_path, load, go):
    build(
        tmp_path, f'{HEADS}{load} extern "C" {{ void init() {{}} double go(int x) {{ return {go}; }} }}', language="c++"
    )
    moves.write_probe(tmp_path, CALLS, LOADS)
    assert_right(tmp_path)


HIDES = "long u; __attribute__((constructor)) static void load(void) { u = ~(long)calloc(1, 1 << 22); }"


@pytest.mark.parametrize(
    "init", ["free((void *)~u), u = ~(long)calloc(1, 8)", "u = ~(long)realloc((void *)~u, 1 << 23)"]
)
def test_each_block_may_free_or_grow_such_memory(tmp_path, init):
    build(tmp_path, f"{HEADS}{HIDES} void init(void) {{ {init}; }} double go(int x) {{ return *(double *)~u += x; }}")
    moves.write_probe(tmp_path, CALLS, LOADS)
    assert_right(tmp_path)


def test_it_counts_as_lost_once_other_code_has_freed_it(tmp_path):
    build(tmp_path, f"{HEADS}{HIDES} void go(int x, void (*other)(long)) {{ if (x == 2 && u) other(~u), u = 0; }}")
    see = "def see(self, block): library.go(block.index, ctypes.CDLL(None).free)"
    moves.write_probe(tmp_path, see, f"{LOADS}library = load('./libk.so')")
    assert (outcome := moves.moved(tmp_path)).startswith("lost: ") and "allocated as it loaded" in outcome


def test_so_is_memory_that_a_cython_module_hides_as_it_is_imported(tmp_path):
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
    build(tmp_path, source, "k.so", "-I", sysconfig.get_path("include"))
    moves.write_probe(tmp_path, "def see(self, block): return k.go(0)", "import k")
    assert_right(tmp_path, also_by_run=False)


def test_a_pointer_that_a_plain_module_has_freed_leads_to_nobodys_memory(tmp_path):
    """With no watch, the next allocation of that size takes its place."""
    build_module(tmp_path, "void *volatile work[2]", REUSES, "0", mark="plain C")
    moves.write_probe(tmp_path, AFTER_FREE, "from k import go, init")
    assert whose_memory_travels(tmp_path) == "[('k.so', 'work', 8)]"


def test_a_pointer_that_a_thread_has_freed_leads_to_nobodys_memory(tmp_path):
    job = f"void *volatile work[2]; static void job(void) {{ {REUSES} }}"
    build(tmp_path, f"{HEADS}{job} {IN_A_THREAD} void go(void) {{}}")
    moves.write_probe(tmp_path, CALLS, LOADS.replace("CDLL", "PyDLL"))
    assert whose_memory_travels(tmp_path) == "[('libk.so', 'work', 8)]"


@pytest.mark.parametrize(("count", "is_lost"), [(1, False), (2, True)])
def test_hidden_memory_from_a_thread_moves_unless_only_its_order_could_name_it(tmp_path, count, is_lost):
    job = f"long u[2]; static void job(void) {{ for (int i = 0; i < {count}; i++) u[i] = ~(long)calloc(1, 8); }}"
    build(tmp_path, f"{HEADS}{job} {IN_A_THREAD} double go(int x) {{ return *(double *)~*u += x; }}")
    moves.write_probe(tmp_path, CALLS, LOADS.replace("CDLL", "PyDLL"))
    if is_lost:
        assert (outcome := moves.moved(tmp_path)).startswith("lost: ") and "that threads allocated" in outcome
    else:
        assert_right(tmp_path)


def test_the_work_arrays_of_openmps_threads_are_no_loss(tmp_path):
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
    build(tmp_path, HEADS + source, "libk.so", "-fopenmp")
    moves.write_probe(tmp_path, CALLS, LOADS)
    assert_right(tmp_path)


def test_memory_that_a_threaded_library_has_mapped_moves(tmp_path):
    source = (
        "char *u; void init(void) { u = mmap(0, 9, 3, 34, -1, 0); } double go(int x) {\n#pragma omp parallel\ngetpid();"
    )
    build(tmp_path, f"{HEADS}{source} return *u += x; }}", "libk.so", "-fopenmp")
    moves.write_probe(tmp_path, CALLS, LOADS)
    assert_right(tmp_path)


def test_a_build_that_frees_its_temporaries_in_a_loop_does_not_use_up_memory(tmp_path):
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
    build(tmp_path, HEADS + source)
    moves.write_probe(tmp_path, CALLS, LOADS)
    assert moves.moved(tmp_path) == [["1.0"] * moves.STEPS] * moves.BLOCKS


def test_what_a_build_frees_past_the_limit_is_not_taken_for_hidden_memory(tmp_path):
    """The first build's freed memory goes, with its mark, to a `strdup` that all blocks write to."""
    source = """
        static void *volatile kept;
        void init(char **text) {
            for (int i = 0; i < 60000; i++) free(kept = malloc(16));
            kept = 0, *text = *text ? *text : strndup("123456789012345678901234567890123", 33);
            ((long *)*text)[2] = 0xEBB71DE0A110CA7E;
        }
        double go(char **text) { return ++**text, 0; }
    """
    build(tmp_path, f"{HEADS}#include <string.h>\n{source}")
    top = "library, text = load('./libk.so'), lambda: os.__dict__.setdefault('_text', bytes(bytearray(8)))"
    moves.write_probe(
        tmp_path, "def build(self): library.init(text())\ndef see(self, _): library.go(text())", LOADS + top
    )
    assert moves.moved(tmp_path) == moves.plainly(tmp_path)


def test_watched_calls_fail_as_plain_ones_do(tmp_path):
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
    build(tmp_path, HEADS + source, language="c++")
    moves.write_probe(tmp_path, CALLS, LOADS)
    assert moves.moved(tmp_path) == moves.plainly(tmp_path) == [["31.0"] * moves.STEPS] * moves.BLOCKS


@pytest.mark.parametrize(
    "temporaries",
    [
        "for (int i = 0; i < 5000000; i++) free(a = malloc(8 + i % 99));",
        "for (int i = 0; i < 1000; i++) a = malloc(500000), b = malloc(500000), free(a), free(b);",
    ],
    ids=["many", "large"],
)
def test_a_hidden_pointer_is_followed_whatever_the_build_has_allocated_and_freed(tmp_path, temporaries):
    init = f"void init(void) {{ u = ~(long)calloc(1, 8); {temporaries} a = b = 0, v = ~(long)calloc(1, 8); }}"
    go = "double go(int x) { return (*(double *)~u += x) * (*(double *)~v += 1); }"
    build(tmp_path, f"{HEADS}long u, v; void *volatile a, *volatile b; {init} {go}")
    moves.write_probe(tmp_path, CALLS, LOADS)
    assert_right(tmp_path)


def test_what_a_build_allocates_holds_nothing_of_an_earlier_owners(tmp_path):
    source = """
        #include <string>
        static long seen;
        static char *volatile last;
        extern "C" void init() {
            for (int i = 0; i < 60000; i++) {
                seen += (last = (char *)malloc(40))[20], last[20] = 1, free(last);
                seen += (last = (char *)operator new(40))[20], last[20] = 1, operator delete(last);
                std::string text;
                text.reserve(39), seen += (last = &text[0])[20], last[20] = 1;
            }
            last = 0;
        }
        extern "C" double go(int x) { return seen; }
    """
    build(tmp_path, HEADS + source, language="c++")
    moves.write_probe(tmp_path, CALLS, LOADS)
    assert moves.moved(tmp_path) == [["0.0"] * moves.STEPS] * moves.BLOCKS


def test_a_stale_pointer_to_another_blocks_memory_is_not_followed(tmp_path):
    """Such a one may be copied from the stack, with the padding of a structure."""
    init = "void init(double **stack) { stale = *stack, *stack = u = calloc(9, 8); }"
    build(tmp_path, f"{HEADS}double *u, *stale; {init} double go(int x) {{ return *u += x; }}")
    top = "library, stack = load('./libk.so'), lambda: os.__dict__.setdefault('_stack', bytes(bytearray(8)))"
    body = "def build(self): library.init(stack())\ndef see(self, block): return library.go(block.index + 1)"
    moves.write_probe(tmp_path, body, LOADS + top)
    assert moves.moved(tmp_path) == moves.plainly(tmp_path)


@pytest.mark.parametrize(
    "link", ["u[at = odd] = a", "u[0] = odd ? a : b, u[at = 1] = a, u[2] = b"], ids=["absent", "stale"]
)
def test_changed_memory_that_cannot_be_matched_for_sure_is_not_left_as_built(tmp_path, link):
    init = f"void init(int odd) {{ u = calloc(9, 8); double *a = calloc(1, 8), *b = calloc(1, 8); {link}; }}"
    build(tmp_path, f"{HEADS}double **u; int at; {init} double go(int x) {{ return *u[at] += x; }}")
    top = "library, builds = load('./libk.so'), lambda: os.__dict__.setdefault('_builds', [])"
    body = (
        "def build(self): builds().append(0), library.init(len(builds()) % 2)\ndef see(self, _): return library.go(1)"
    )
    moves.write_probe(tmp_path, body, LOADS + top)
    assert (outcome := moves.moved(tmp_path)) == moves.plainly(tmp_path) or str(outcome).startswith("lost: ")


def test_an_offset_pointer_from_a_librarys_load_may_equal_the_start_of_another_allocation(tmp_path):
    source = """
        double *other = new double(), *u;
        long first = [] { auto own = new double[1]{7}; u = own - (own - other); return own - other; }();
        extern "C" { void init() {} double go(int x) { return u[first]; } }
    """
    build(tmp_path, source, language="c++")
    moves.write_probe(tmp_path, CALLS, LOADS)
    assert_right(tmp_path)


@pytest.mark.parametrize("other", ['atol(getenv("EARLIER"))', 'dlopen("./libk.so", RTLD_LAZY | RTLD_NOLOAD)'])
def test_or_that_of_an_earlier_one_or_of_the_loaders(tmp_path, other):
    source = f"""
        #include <dlfcn.h>
        double *u;
        long first = [] {{ auto own = new double[1]{{7}}; u = (double *){other}; return own - u; }}();
        extern "C" {{ void init() {{}} double go(int x) {{ return u[first] += x; }} }}
    """
    build(tmp_path, HEADS + source, language="c++")
    top = "(malloc := ctypes.CDLL(None).calloc).restype = ctypes.c_long\nos.environ['EARLIER'] = str(malloc(1, 99))"
    moves.write_probe(tmp_path, CALLS, LOADS + top)
    assert moves.moved(tmp_path) == moves.plainly(tmp_path)


def test_memory_that_a_set_of_pointers_also_leads_to_moves(tmp_path):
    """The set is sorted by address, so each build links it differently."""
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
    build(tmp_path, source, language="c++")
    moves.write_probe(tmp_path, CALLS, LOADS)
    assert moves.moved(tmp_path) == moves.plainly(tmp_path)


SHUFFLED = """
double **u;
void init(int odd) {
    u = calloc(9, 8);
    for (int i = 0; i < 2; i++) (u[i ^ odd] = calloc(2, 8))[1] = i;
}
double go(int x) { return *u[!u[0][1]] += x; }
"""


def write_shuffled(folder, more=""):
    """Each build lists its allocations in another order, as sorting them by address would."""
    build(folder, HEADS + SHUFFLED + more)
    top = "library, builds = load('./libk.so'), lambda: os.__dict__.setdefault('_builds', [])"
    body = """
        def build(self): builds().append(0), library.init(len(builds()) % 2)
        def see(self, _): return library.go(1)
    """
    moves.write_probe(folder, body, LOADS + top)


def test_memory_that_only_a_table_in_another_order_leads_to_counts_as_lost(tmp_path):
    write_shuffled(tmp_path)
    assert "linked differently" in moves.moved(tmp_path)


def test_a_table_that_is_sorted_by_address_is_noticed_in_a_library_with_threads(tmp_path):
    write_shuffled(tmp_path, "void other(void) { pthread_create(0, 0, 0, 0); }")
    assert "linked differently" in moves.moved(tmp_path)


CELLS = """
struct { double u; long *id; } *cells[12];
void make(int place, int id) { cells[place] = calloc(1, 16), *(cells[place]->id = malloc(8)) = 100000000 + id; }
double go(int x) { double sum = 0; for (int i = 0; i < 12; i++) sum += (cells[i]->u += ID(i)) * ID(i); return sum; }
""".replace("ID(i)", "(*cells[i]->id % 100)")


@pytest.mark.parametrize("more", ["", "void other(void) { pthread_create(0, 0, 0, 0); }"], ids=["plain", "threaded"])
@pytest.mark.parametrize("is_shuffled", [False, True])
def test_objects_that_threads_make_in_any_order_move_unless_their_table_differs_too(tmp_path, is_shuffled, more):
    build(tmp_path, HEADS + CELLS + more)
    body = f"""{CALLS}
    def build(self):
        self.library, ids = load("./libk.so"), sorted(range(12), key=lambda _: os.urandom(8))
        with ThreadPoolExecutor(2) as pool:
            list(pool.map(self.library.make, range(12) if {is_shuffled} else ids, ids))
    """
    moves.write_probe(tmp_path, body, f"{LOADS}from concurrent.futures import ThreadPoolExecutor")
    outcome = moves.moved(tmp_path)
    assert "linked differently" in outcome if is_shuffled else outcome == moves.plainly(tmp_path)


MANY_FREES = "for (int i = 0; i < 60000; i++) free(work = malloc(8));"


@pytest.mark.parametrize(
    ("first", "frees"),
    [(MANY_FREES, "free(work)"), ("", "grown = realloc(work, 1 << 26), free(grown), grown = 0")],
    ids=["past the limit", "by realloc"],
)
def test_a_restore_does_not_write_through_a_dangling_pointer_into_anothers_memory(tmp_path, first, frees):
    """Code that is not the job's gets that memory, and notes in it which process has used it."""
    source = f"""
        long *volatile work, *volatile grown;
        void init(void *(*other)(size_t)) {{
            size_t size;
            {first}
            do size = malloc_usable_size(work = malloc(400)), {frees}; while (other(size) != work);
            *work = 0;
        }}
        double go(int x) {{ int is_spoilt = *work && *work != getpid(); return *work = getpid(), is_spoilt; }}
    """
    build(tmp_path, f"{HEADS}#include <malloc.h>\n{source}")
    moves.write_probe(tmp_path, CALLS.replace("init()", "init(ctypes.CDLL(None).malloc)"), LOADS)
    assert "may have been freed" in moves.moved(tmp_path)


def test_a_dangling_pointer_is_no_loss_if_the_build_has_used_that_memory_again(tmp_path):
    init = f"{MANY_FREES} do free(work = malloc(2000)); while ((u = calloc(1, 2000)) != work);"
    go = "double go(int x) { return *u += x; }"
    build(tmp_path, f"{HEADS}double *volatile work, *volatile u; void init(void) {{ {init} }} {go}")
    moves.write_probe(tmp_path, CALLS, LOADS)
    assert_right(tmp_path, also_by_run=False)


def test_nor_is_a_string_or_an_aligned_object_that_lies_where_the_build_has_freed_something(tmp_path):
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
    build(tmp_path, HEADS + source, "libk.so", "-std=c++17", language="c++")
    moves.write_probe(tmp_path, CALLS, LOADS)
    assert_right(tmp_path, also_by_run=False)


@pytest.mark.parametrize(("when", "outcome"), [("", "lost"), ("__attribute__((constructor))", "failed")])
def test_memory_is_not_taken_for_whole_if_its_allocations_are_too_many_to_list(tmp_path, when, outcome):
    init = "for (int i = 0; i < 200; i++) many[i] = malloc(8); u = ~(long)calloc(1, 8);"
    go = "double go(int x) { return *(double *)~u += x; }"
    build(tmp_path, f"{HEADS}void *many[200]; long u; {when} void init(void) {{ {init} }} {go}")
    lowers = "from ebbtide.job.ranks import allocator_calls as calls\ncalls._logs()  # at their full size\n"
    lowers += "vars(calls)['MOST_ALLOCATIONS'] = calls._watching[0].allocations_left = 100"
    moves.write_probe(tmp_path, CALLS, LOADS + lowers)
    assert "more allocations than can be watched" in (found := moves.moved(tmp_path)) and found.startswith(outcome)


def test_work_space_that_threads_have_used_in_another_order_is_no_loss(tmp_path):
    write_shuffled(tmp_path)
    source = """
        long **work[2], first, steps;
        static void job(void) { for (int i = 0; i < 2; i++) *(*(work[i] = malloc(8)) = malloc(16)) = 1 + (i ^ first); }
        void init(int odd) { pthread_t it; first = odd, pthread_create(&it, 0, (void *)job, 0), pthread_join(it, 0); }
        double go(int x) { return **work[0] = **work[1] = 10 + ++steps; }
    """
    build(tmp_path, HEADS + source)
    assert moves.moved(tmp_path) == moves.plainly(tmp_path)


def test_a_short_text_from_strdup_does_not_lie_over_an_old_pointer(tmp_path):
    source = """
        static long seen, *volatile last;
        static char *volatile text = "k";
        void init(void) {
            for (int i = 0; i < 60000; i++) seen |= (last = (long *)strdup(text))[2], last[2] = 1, free(last);
            last = 0;
        }
        double go(int x) { return seen; }
    """
    build(tmp_path, f"{HEADS}#include <string.h>\n{source}")
    moves.write_probe(tmp_path, CALLS, LOADS)
    assert moves.moved(tmp_path) == [["0.0"] * moves.STEPS] * moves.BLOCKS
