"""Jobs that are right under MPI, but that start again at a move."""

import pytest

from tests.ranks import moves
from tests.ranks.test_compiled import CALLS, LOADS, build


@pytest.mark.xfail(reason="it counts as a static variable that holds a new address", strict=True)
def test_a_step_may_add_to_a_static_set(tmp_path):
    calls = "void init() {} double go(int x) { seen.insert(seen.size()); return seen.size(); }"
    build(tmp_path, f'#include <set>\nstd::set<int> seen; extern "C" {{ {calls} }}', language="c++")
    moves.write_probe(tmp_path, CALLS, LOADS)
    assert moves.moved(tmp_path) == moves.plainly(tmp_path)


@pytest.mark.xfail(reason="it cannot be saved, and nothing shows that a new one would do", strict=True)
@pytest.mark.parametrize(
    ("made", "used"),
    [
        ("cProfile.Profile()", "self.held.runcall(len, ())"),
        ("(ctypes.c_void_p * 1)()", "self.u = np.ones(3); self.held[0] = self.u.ctypes.data"),
    ],
    ids=["a profiler", "a pointer"],
)
def test_a_step_may_use_an_object_that_cannot_be_saved(tmp_path, made, used):
    body = f"def build(self): self.held = {made}\ndef see(self, block): {used}"
    moves.write_probe(tmp_path, body, "import cProfile")
    assert moves.moved(tmp_path) == moves.plainly(tmp_path)
