"""The known issues of `ebbtide.run`."""

import functools
import secrets
import subprocess
import sys

import h5py
import pytest

import ebbtide
from tests.launcher.rig import python_spec, run

MAILBOX = """
import pathlib, ebbtide
class Mailbox(ebbtide.Job):
    blocks = 2
    def setup(self, block): return {}
    def step(self, block, state): return True
    def result(self, block, state):
        for turn in range(2):
            if turn == block.index: pathlib.Path("NAME").write_text(str(turn))
            block.Barrier()
        return pathlib.Path("NAME").read_text()
if __name__ == "__main__":
    print(ebbtide.run(Mailbox()).result, end="")
    pathlib.Path("NAME").unlink()
"""


class Asks(ebbtide.Job):
    blocks = 1

    def setup(self, block):
        return h5py.get_config().track_order

    def step(self, block, state):
        return True


@pytest.fixture
def tracked_order(monkeypatch):
    monkeypatch.setattr(h5py.get_config(), "track_order", True)


@pytest.mark.xfail(reason="only pytest calls the fixture", raises=AssertionError, strict=True)
@pytest.mark.usefixtures("tracked_order")
def test_run_carries_what_a_fixture_has_set_within_an_extension_module():
    assert ebbtide.run(Asks()).states == [True]


@pytest.mark.xfail(reason="only traced ranks have a /dev/shm each", raises=AssertionError, strict=True)
def test_run_and_a_cluster_agree_on_a_name_that_each_block_makes_in_shared_memory(tmp_path):
    (script := tmp_path / "mail.py").write_text(MAILBOX.replace("NAME", f"/dev/shm/{secrets.token_hex(8)}"))
    on_one_host = subprocess.check_output([sys.executable, script], text=True)
    assert run(python_spec("mail.py:Mailbox", 2), tmp_path)[0].result == on_one_host


@functools.cache
def options(section):
    return {"dt": 1}


class ReadsOptions(Asks):
    def setup(self, block):
        return options("time")["dt"]


@pytest.mark.xfail(reason="a cache does not show its entries", raises=AssertionError, strict=True)
def test_run_carries_a_change_to_what_a_cached_function_keeps_for_an_argument():
    options("time")["dt"] = 5
    assert ebbtide.run(ReadsOptions()).states == [5]


MEMO = """
import ebbtide
class Doubler:
    def __init__(self): self.memo = {}
    def __call__(self, x): return self.memo.setdefault(x, 2 * x)
    def __getstate__(self): return {"memo": {}}
double = Doubler()
class Doubles(ebbtide.Job):
    blocks = 1
    def setup(self, block): return double(3)
    def step(self, block, state): return True
if __name__ == "__main__":
    double(1)
    print(ebbtide.run(Doubles()).states, end="")
"""


@pytest.mark.xfail(reason="an emptied memo looks like a lost setting", raises=AssertionError, strict=True)
def test_run_accepts_an_object_whose_own_pickling_empties_a_public_memo(tmp_path):
    (script := tmp_path / "memo.py").write_text(MEMO)
    done = subprocess.run([sys.executable, script], capture_output=True, text=True, check=False)
    assert done.stdout == "[6]", done.stderr
