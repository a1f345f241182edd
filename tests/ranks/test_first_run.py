"""A process's first run wraps some builtins. A constructor that is running meanwhile has not changed them."""

import subprocess
import sys

import pytest

SCRIPT = """
import builtins, io, threading, ebbtide
class Plain(ebbtide.Job):
    blocks = 2
    def setup(self, block): return {{}}
    def step(self, block, state): return True
def meanwhile():
    ebbtide.run(Plain())
    builtins.mine = 1
once = [threading.Thread(target=meanwhile)]
class Slow(Plain):
    def __init__(self):
        if once:
            thread = once.pop()
            {start}
ebbtide.run(Slow())
import colorsys
assert builtins.open is io.open and builtins.mine == 1
"""


@pytest.mark.parametrize("start", ["thread.run()", "thread.start(); thread.join()"], ids=["itself", "another thread"])
def test_the_caller_keeps_its_builtins_if_the_first_run_is_during_a_constructor(tmp_path, start):
    (tmp_path / "job.py").write_text(SCRIPT.format(start=start))
    done = subprocess.run([sys.executable, "job.py"], cwd=tmp_path, capture_output=True, text=True, timeout=100)
    assert (done.returncode, done.stderr) == (0, "")
