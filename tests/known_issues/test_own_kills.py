"""See journal/bugs/own-sigterm-is-rolled-back.md."""

import signal
import sys

import pytest

from ebbtide import JobError
from tests.known_issues.shown import Shown, expect
from tests.launcher.rig import program_spec, run


@pytest.mark.xfail(strict=True, raises=Shown, reason="it looks like a wrapper that passes on a signal from outside")
def test_a_program_that_kills_itself_while_it_blocks_sigint_has_that_status(tmp_path):
    code = "import os, signal; signal.pthread_sigmask(signal.SIG_BLOCK, [2]); os.kill(os.getpid(), 15)"
    try:
        assert run(program_spec([sys.executable, "-c", code], 1), tmp_path)[0].status == signal.SIGTERM
    except JobError as error:
        expect("rank 0 was killed" not in str(error), str(error))
        raise
