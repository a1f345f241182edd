"""Buffers that compiled code first allocates in a step."""

from tests.corpus.writing import CALLS, HEADS, LOADS, build, cases, habit, write_probe

SOLVER = """
#include <vector>
struct Solver {
    std::vector<double> u, v, built{1, 2};
    std::vector<std::vector<double>> rows;
    double *p, *q;
    double go(int x, double *given) { %s; }
} *solver;
extern "C" void init() { solver = new Solver(); }
extern "C" double go(int x, double *given) { return solver->go(x, given); }
extern "C" double *data() { return solver->u.data(); }
"""


@habit
@cases(
    "step",
    [
        "u.assign(100, x); return u[3]",
        "u.resize(u.size() + 9000, x); return u[1] += u.size() + u.capacity()",
        "u.resize(9), v.resize(9), v[0] = u[0] + x, u.swap(v); return u[0] * v[0]",
        "rows.resize(3), rows[x - 1].resize(4); return rows[x - 1][3] += x",
        "if (!p) p = q = (double *)aligned_alloc(64, 64), std::fill(p, p + 8, 0); *p += x; return *q + (long)p % 64",
        "u.resize(2), u[0] = built[0] + x, u.swap(built); return u[0] * built[0]",
        "p = p ? p : (double *)calloc(1, 800 + 16 * x); return *(double *)((long)p + 63 & -64) += x",
    ],
    ids=[
        "work space",
        "grows",
        "swapped",
        "nested",
        "aligned, with two pointers",
        "swapped with the build's",
        "rounded up",
    ],
)
def vectors(folder, step):
    build(folder, HEADS + SOLVER % step, language="c++")
    write_probe(folder, CALLS, LOADS)


@habit
@cases(
    ("step", "seen"),
    [
        ("p = p ? p : given; return *p += x", "self.given[0]"),
        ("p = p ? p : new double[9]() - 1; return p[1] += x", "0"),
        ("p = p ? p : (double *)new double *{given}; return **(double **)p += x", "self.given[0]"),
        ("p = p ? p : (double *)new double *[2]{new double(), new double()}; return x", "0"),
        ("if (!p) *(double **)((char *)(p = new double[2]()) + 1) = given; return x", "0"),
        ("rows.resize(300, built); return x", "0"),
        ("u.resize(9); return u[0] += x", "vars(self).setdefault('view', view(self.library))[0]"),
    ],
    ids=["NumPy's", "offset", "leads to NumPy's", "may be sorted", "packed", "too many", "viewed by Python"],
)
def pointers(folder, step, seen):
    build(folder, HEADS + SOLVER % step, language="c++")
    top = """
def view(library):
    library.data.restype = ctypes.POINTER(ctypes.c_double)
    return np.ctypeslib.as_array(library.data(), [9])
"""
    body = f"""{CALLS}
    def start(self, block): self.given = np.zeros(900)
    def see(self, block): return self.library.go(1, ctypes.c_void_p(self.given.ctypes.data)), {seen}
    """
    write_probe(folder, body, LOADS + top)


@habit
def one_vector(folder):
    build(folder, HEADS + SOLVER % "u.resize(9); return x", language="c++")
    write_probe(folder, CALLS, LOADS)


@habit
def work_space(folder):
    go = "double go(int x) { *work = *work ? *work : malloc(8); return **work = x; }"
    build(folder, f"{HEADS}volatile double **work; void init(void) {{ work = calloc(9, 8); }} {go}")
    write_probe(folder, CALLS, LOADS)


MAPS = """
#include <map>
#include <vector>
struct Solver { std::map<long, std::vector<double>> rows; } *solver;
extern "C" void init() { solver = new Solver(); }
extern "C" double go(int x) {
    auto &rows = solver->rows;
    double sum = 0;
    if (rows.size() > 3 + x) rows.clear();
    rows[%s].push_back(x);
    for (auto &row : rows) sum = 2 * sum + (row.second[0] += x);
    return sum;
}
"""


@habit
def small_map(folder):
    build(folder, MAPS % "rows.size() * 5 % 11", language="c++")
    write_probe(folder, CALLS, LOADS)


@habit
def map_of_addresses(folder):
    build(folder, MAPS.replace("2 * sum", "sum") % "(long)new double()", language="c++")
    write_probe(folder, CALLS, LOADS)
