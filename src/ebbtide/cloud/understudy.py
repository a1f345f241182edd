"""Keeps the reaper's work going when its process is killed or crashes, on a host where nothing restarts it."""

import fcntl
import os
import signal
import threading
import time
from collections.abc import Callable
from pathlib import Path

POLL_S = 1.0


def run_with_understudy(run: Callable[[], None], lock: Path) -> None:
    """Calls `run`. If this process ends before `run` has returned or exited, a copy of the process calls it instead.

    The copy has an understudy too. It ends once the service has been started again, which it learns from `lock`.
    """
    with open(lock, "rb") as held:
        fcntl.flock(held, fcntl.LOCK_SH)
        while True:
            ended, alive = os.pipe()
            if understudy := os.fork():
                break
            held.close()
            os.close(alive)
            os.read(ended, 1)
            os.close(ended)
            time.sleep(POLL_S)  # so that a crash at every start does not spin
        os.close(ended)
        if held.closed:
            threading.Thread(target=_end_when_relieved, args=(lock, understudy), daemon=True).start()
        try:
            run()
        except SystemExit:  # the settings are at fault, and would be for the understudy too
            os.kill(understudy, signal.SIGKILL)
            raise
        os.kill(understudy, signal.SIGKILL)


def _end_when_relieved(lock: Path, understudy: int) -> None:
    try:
        while True:
            with open(lock, "rb") as file:
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            time.sleep(POLL_S)
    except OSError:  # the service runs again, or its folder has been erased
        os.kill(understudy, signal.SIGKILL)
        os._exit(0)
