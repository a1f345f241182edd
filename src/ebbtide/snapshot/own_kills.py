"""Tells a rank that ends itself by a signal, as under `timeout`, from one that is killed from outside.

Any doubt counts as a kill from outside, which costs only a rollback.
"""

import os
import signal
from collections import Counter
from collections.abc import Callable
from contextlib import suppress

from ebbtide.snapshot.ptrace import Task, as_int
from ebbtide.snapshot.seccomp import Test, When

_ENDING = signal.SIGKILL, signal.SIGTERM, signal.SIGINT, signal.SIGHUP, signal.SIGQUIT
_SIGNAL_AT = {"kill": 1, "tgkill": 2}  # which argument
STOPS: dict[str, When] = {name: [[Test(index, _ENDING)]] for name, index in _SIGNAL_AT.items()}


class OwnKills:
    def __init__(self) -> None:
        self._sent = Counter[tuple[int, int]]()  # by process and signal, those that are on their way
        self._has_own = self._has_foreign = False

    @property
    def explain_all(self) -> bool:
        """Whether such signals have arrived, and the rank has sent every one of its own accord."""
        return self._has_own and not self._has_foreign

    def on_call(
        self, task: Task, name: str, arguments: tuple[int, ...], pids: list[int], host_id: Callable[[int], int]
    ) -> None:
        target, number = as_int(arguments[0]), as_int(arguments[_SIGNAL_AT[name]])
        blocked = int(task.status()["SigBlk"], 16)
        if number not in _ENDING or any(blocked >> (one - 1) & 1 for one in _ENDING):
            return  # with one of them blocked, it may be passing on a signal that it has taken unseen, by `sigwait`
        wanted = host_id(abs(target)) if target else os.getpgid(task.pid)
        for pid in pids:
            with suppress(ProcessLookupError):
                if wanted == (pid if target > 0 else os.getpgid(pid)):
                    self._sent[pid, number] += 1

    def on_arrival(self, pid: int, number: int) -> None:
        if number in _ENDING:
            self._has_own |= (pid, number) in self._sent
            self._has_foreign |= (pid, number) not in self._sent
            self._sent -= Counter([(pid, number)])  # which drops a count of 0
