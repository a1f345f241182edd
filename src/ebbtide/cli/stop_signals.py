"""The signals that stop `ebbtide run`. The first ends the job in good order, and a second gives up on that."""

import signal
import sys
import threading
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from typing import NoReturn

# One act can send two signals: `timeout` signals its command and then its group, and a hang-up comes from both the
# shell and the kernel. So a signal that follows within this time, and any later SIGHUP, is no second one.
ECHO_S = 0.25


class Signalled(BaseException):
    """Raised in the main thread, wherever it is."""

    def __init__(self, number: int) -> None:
        self.number = number


class StopSignals:
    def __init__(self) -> None:
        self.first: int | None = None
        self.has_come = threading.Event()
        self.first_interrupts = True  # otherwise it is only noted
        self._first_at = 0.0

    @contextmanager
    def handled(self) -> Iterator[None]:
        with ExitStack() as restore:
            for number in signal.SIGINT, signal.SIGTERM, signal.SIGHUP, signal.SIGQUIT, signal.SIGUSR1, signal.SIGUSR2:
                if signal.getsignal(number) != signal.SIG_IGN:  # as under `nohup`
                    restore.callback(signal.signal, number, signal.signal(number, self._on_signal))
            yield

    def die(self) -> NoReturn:
        """A shell goes on with its script after Ctrl-C unless the command has really died of the signal.

        If none has come, the cause is a closed pipe.
        """
        if (number := self.first or signal.SIGPIPE) != signal.SIGQUIT:  # which would dump core
            signal.signal(number, signal.SIG_DFL)
            signal.raise_signal(number)
        sys.exit(128 + number)

    def _on_signal(self, number: int, _: object) -> None:
        if self.first is None:
            self.first, self._first_at = number, time.monotonic()
            self.has_come.set()
            if self.first_interrupts:
                raise Signalled(number)
        elif number != signal.SIGHUP and time.monotonic() > self._first_at + ECHO_S:
            raise Signalled(number)
