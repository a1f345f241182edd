"""A buffer that compiled code allocates in a step, and keeps in an object from the build, moves or counts as lost."""

import pytest

from tests.ranks import moves
from tests.ranks.test_compiled import CALLS, LOADS, assert_right, build
from tests.ranks.test_hidden_c_memory import HEADS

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


@pytest.mark.parametrize(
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
def test_it_moves(tmp_path, step):
    build(tmp_path, HEADS + SOLVER % step, language="c++")
    moves.write_probe(tmp_path, CALLS, LOADS)
    assert_right(tmp_path, also_by_run=False)


@pytest.mark.parametrize(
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
def test_one_that_is_in_doubt_counts_as_lost(tmp_path, step, seen):
    build(tmp_path, HEADS + SOLVER % step, language="c++")
    top = """
def view(library):
    library.data.restype = ctypes.POINTER(ctypes.c_double)
    return np.ctypeslib.as_array(library.data(), [9])
"""
    body = f"""{CALLS}
    def start(self, block): self.given = np.zeros(900)
    def see(self, block): return self.library.go(1, ctypes.c_void_p(self.given.ctypes.data)), {seen}
    """
    moves.write_probe(tmp_path, body, LOADS + top)
    assert moves.moved(tmp_path).startswith("lost: ")


def test_another_job_does_not_take_it_since_its_parameters_may_need_another_size(tmp_path):
    build(tmp_path, HEADS + SOLVER % "u.resize(9); return x", language="c++")
    moves.write_probe(tmp_path, CALLS, LOADS)
    assert "set after the block was built" in moves.moved(tmp_path, inherits="changed")


def test_a_compiled_object_may_allocate_its_work_space_in_a_step(tmp_path):
    go = "double go(int x) { *work = *work ? *work : malloc(8); return **work = x; }"
    build(tmp_path, f"{HEADS}volatile double **work; void init(void) {{ work = calloc(9, 8); }} {go}")
    moves.write_probe(tmp_path, CALLS, LOADS)
    assert moves.moved(tmp_path) == moves.plainly(tmp_path)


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


def test_a_small_map_moves(tmp_path):
    build(tmp_path, MAPS % "rows.size() * 5 % 11", language="c++")
    moves.write_probe(tmp_path, CALLS, LOADS)
    assert_right(tmp_path, also_by_run=False)


def test_a_map_whose_keys_are_addresses_counts_as_lost(tmp_path):
    build(tmp_path, MAPS % "(long)new double()", language="c++")
    moves.write_probe(tmp_path, CALLS, LOADS)
    assert moves.moved(tmp_path).startswith("lost: ")
