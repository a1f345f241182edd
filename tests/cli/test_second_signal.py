"""While `run` waits for its cancelled job to save, only a second Ctrl-C gives that save up."""

import signal
from types import SimpleNamespace

import pytest

from ebbtide.cli.attach import leave
from ebbtide.cli.stop_signals import Signalled, StopSignals


class SlowToCancel:
    """A client whose wait for the save is interrupted by a signal."""

    def __init__(self, number):
        self._number, self.has_given_up = number, False

    def with_patience(self, patience_s):
        return self

    def job(self, job):
        return SimpleNamespace(has_stopped=False)

    def cancel(self, job, now=False):
        if not now:
            raise Signalled(self._number)
        self.has_given_up = True


@pytest.mark.parametrize(("second", "gives_up"), [(signal.SIGINT, True), (signal.SIGTERM, False)])
def test_what_a_second_signal_does_to_the_save(second, gives_up):
    leave(client := SlowToCancel(second), "job", StopSignals())
    assert client.has_given_up == gives_up
