"""Known issues of Python jobs whose blocks are processes."""

import json
import subprocess
import sys

import pytest

from ebbtide.rank.hook import Hook
from tests.rank.test_run import run_script


def known(reason):
    return pytest.mark.xfail(reason=reason, raises=AssertionError, strict=True)


@pytest.fixture
def seen(tmp_path, monkeypatch):
    """What the two blocks emit, given a script's main block. A script that fails is not an expected failure."""
    monkeypatch.setenv("EBBTIDE_RUNTIME", "processes")

    def run(main):
        done = run_script(tmp_path, main)
        if done.returncode:
            pytest.fail(done.stderr)
        return json.loads(done.stdout)

    return run


@known("only the user's own modules are compared with a fresh import")
def test_run_carries_a_setting_that_the_main_block_makes_in_a_library(seen):
    main = """
        import decimal
        decimal.getcontext().prec = 3
        show(Job(lambda job, block: str(decimal.Decimal(1) / 3)))
    """
    assert seen(main) == ["0.333"] * 2


@known("a fingerprint does not read C memory")
def test_run_carries_a_change_to_c_state_after_the_constructor(seen):
    main = """
        import ctypes
        job = Job(lambda job, block: ctypes.CDLL(None).rand() == job.expected)
        ctypes.CDLL(None).srand(7)
        job.expected = ctypes.CDLL(None).rand()
        ctypes.CDLL(None).srand(7)
        show(job)
    """
    assert seen(main) == [True] * 2


@known("a carried value can refer to another variable, but not to a part of one")
def test_run_keeps_one_object_that_a_changed_and_an_unchanged_variable_hold(seen):
    main = """
        class Sharing(Job):
            def __init__(self, see):
                super().__init__(see)
                self.settings.notes = self.tools["notes"] = []
        job = Sharing(lambda job, block: job.settings.notes is job.tools["notes"])
        job.settings.tolerance = 2
        show(job)
    """
    assert seen(main) == [True] * 2


@known("a rank reads only its own process's clock")
def test_the_timing_of_a_step_includes_its_child_processes():
    hook = Hook(0, pytest.fail, spun_ns=lambda: 0, add_work=lambda ns: None)
    hook.begin(-1)  # the first hook is charged with all that came before it
    hook.end()
    hook.begin(0)
    subprocess.run([sys.executable, "-Ic", "import time\nwhile time.process_time() < 0.5: pass"], check=True)
    assert sum(hook.end().seconds) >= 0.5
