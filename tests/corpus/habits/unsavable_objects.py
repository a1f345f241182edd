"""Objects that have no way to be saved."""

from tests.corpus.writing import CALLS, LOADS, build, cases, habit, write_probe


@habit
def static_set(folder):
    calls = "void init() {} double go(int x) { seen.insert(seen.size()); return seen.size(); }"
    build(folder, f'#include <set>\nstd::set<int> seen; extern "C" {{ {calls} }}', language="c++")
    write_probe(folder, CALLS, LOADS)


@habit
@cases(
    ("made", "used"),
    [
        ("cProfile.Profile()", "self.held.runcall(len, ())"),
        ("(ctypes.c_void_p * 1)()", "self.u = np.ones(3); self.held[0] = self.u.ctypes.data"),
    ],
    ids=["a profiler", "a pointer"],
)
def used_by_a_step(folder, made, used):
    body = f"def build(self): self.held = {made}\ndef see(self, block): {used}"
    write_probe(folder, body, "import cProfile")
