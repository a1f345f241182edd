"""A worker keeps nothing of the blocks that have left it."""

import pytest

from tests.ranks.test_generated import in_process

JOB = """
import functools, time, numpy as np, ebbtide
TABLE = np.ones(10)
{top}
class Job(ebbtide.Job):
    blocks = 2
    def __init__(self): self.made = {made}
    setup = step = print
"""
COME_AND_GO = """
import gc, weakref
engine = Engine(ProgramRanks(Program({folder!r}, "job.py:Job").__enter__(), {{}}), time.time)
stays, tables, descriptors = engine.build(0, None), [], []
for _ in range(6):
    held = engine.build(1, None)
    tables.append(weakref.ref(type(held.rank.job).__init__.__wrapped__.__globals__["TABLE"]))
    held.save_variables()
    held.rank.close()
    del held
    gc.collect(), gc.collect()
    descriptors.append(len(os.listdir("/proc/self/fd")))
assert not any(table() is not None for table in tables) and descriptors[1] == descriptors[-1]
"""
MEMO = """
class Cell:
    def size(self): return TABLE.size
@functools.cache
def slow(): return time.sleep(0.06) or Cell().size()
"""
REGISTERS = """
import atexit, ctypes
atexit.register(lambda: None)
class Cell(ctypes.Structure):
    def size(self): pass
Rows = ctypes.POINTER(ctypes.POINTER(Cell))
"""
# Two builds in a row agree on its contents, so they share its pages.
PAIRS = "np.full(200_000, 1.0 + len(np.lib.__all__.append(0) or np.lib.__all__) // 2)"


def come_and_go(folder, top, made):
    (folder / "job.py").write_text(JOB.format(top=top, made=made))
    in_process(folder, COME_AND_GO.format(folder=str(folder)))


@pytest.mark.parametrize(
    ("top", "made"),
    [("", "0"), (MEMO, "slow()"), ("", PAIRS), (MEMO + "import typing", "typing.Optional[Cell]")],
    ids=["plain", "memo", "pages", "typing"],
)
def test_a_block_that_has_left_frees_its_globals_and_its_descriptors(tmp_path, top, made):
    come_and_go(tmp_path, top, made)


def test_it_does_so_though_atexit_and_ctypes_have_its_functions_and_classes(tmp_path):
    come_and_go(tmp_path, REGISTERS, "0")


def test_or_a_callback_takes_its_structure(tmp_path):
    come_and_go(tmp_path, f"{REGISTERS}callback = ctypes.CFUNCTYPE(None, Rows)(lambda _: None)", "0")
