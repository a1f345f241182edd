"""A constructor's changes are undone and made again for each block, which must spare values that are `...`."""

import subprocess
import sys

SCRIPT = """
import builtins
import ebbtide

SETTINGS = {"region": ...}

class Job(ebbtide.Job):
    blocks = 2
    def __init__(self):
        builtins.verbose = SETTINGS["verbose"] = False
    def setup(self, block):
        return {"kept": SETTINGS["region"] is Ellipsis}
    def step(self, block, state):
        return True

assert ebbtide.run(Job()).states == [{"kept": True}] * 2
assert builtins.Ellipsis is SETTINGS["region"]
"""


def test_a_constructor_that_changes_the_builtins_or_a_global_deletes_no_ellipsis_in_them(tmp_path):
    (script := tmp_path / "script.py").write_text(SCRIPT)
    done = subprocess.run([sys.executable, script], capture_output=True, text=True, check=False)
    assert done.returncode == 0, done.stderr


REPLACES = """
import random
import ebbtide

REGIONS = {"inner": ...}

class Job(ebbtide.Job):
    blocks = 2
    def __init__(self):
        self.first, REGIONS["inner"], self.draw = REGIONS["inner"], slice(1, -1), random.SystemRandom().random()
    def setup(self, block):
        return {"kept": self.first is Ellipsis, "draw": self.draw}
    def step(self, block, state):
        return True

first, second = ebbtide.run(Job()).states
assert first["kept"] and second["kept"] and first["draw"] != second["draw"]
"""


def test_a_constructor_that_replaces_an_ellipsis_is_undone_and_repeated_for_each_block(tmp_path):
    (script := tmp_path / "script.py").write_text(REPLACES)
    done = subprocess.run([sys.executable, script], capture_output=True, text=True, check=False)
    assert done.returncode == 0, done.stderr
