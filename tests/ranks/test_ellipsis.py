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
