"""Runs a batch's script once, and ends it.

Every end is one sequence, whether the script has exited, the user has sent `kill`, or a launcher has failed:

1. The gate closes, so no launcher submits or returns. The jobs are cancelled, and their files and output come back.
2. The filters that read that output finish.
3. The script is signalled, so its own clean-up sees the jobs' last files.
4. Whatever is left after `GRACE_S` is killed.
"""

import math
import os
import selectors
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from dataclasses import replace
from functools import partial

from ebbtide.base import linux
from ebbtide.base.batch_variables import BATCH_VARIABLE
from ebbtide.cli.attach import status_if_any
from ebbtide.cli.batch import processes
from ebbtide.cli.batch.gate import Gate, Settings
from ebbtide.cli.batch.script import LaidOut
from ebbtide.cli.batch.wrappers import leading_to_launchers
from ebbtide.client import Client, ClientError

STOPS = {signal.SIGTERM, signal.SIGINT, signal.SIGHUP}
GRACE_S = 30.0  # as Slurm's KillWait
LOOK_EVERY_S = 0.1
ECHO_S = 1.0  # a signal that follows within this time is part of the same act, as when a whole group is signalled
# After a trap for SIGTERM a shell goes on with its script. None traps this signal, and bash still runs its EXIT trap.
_NO_GOING_ON = signal.SIGVTALRM


def say(text: str) -> None:
    with suppress(OSError):  # a full disk must not keep the jobs from being cancelled
        print(f"ebbtide: {text}", file=sys.stderr, flush=True)


def as_in_a_shell(status: int) -> int:
    return status if status >= 0 else 128 - status


class Run:
    """The calling process becomes the script's supervisor. It must lead a session, and have blocked `STOPS`."""

    def __init__(self, script: LaidOut, settings: Settings) -> None:
        self._script, self._selector = script, selectors.DefaultSelector()
        self._gate = Gate(replace(settings, script=str(script.path)), self._selector, _hold_callers_pipes)
        self._pid = 0  # of the script
        self._status: int | None = None  # of the script, once it has ended
        self._stop: int | None = None  # the first signal that the user has sent
        self._stopped_at, self._is_hurried = math.inf, False  # a second one has come
        self._sessions = {os.getpid()}  # a further batch, or a daemon, that the script has started has its own

    def carry_out(self, command: Sequence[str], environment: Mapping[str, str]) -> int:
        """Returns the script's status, as a shell would give it. Raises OSError if it cannot be started."""
        linux.adopt_orphans()
        with leading_to_launchers(environment) as leading:
            script = subprocess.Popen(
                command,
                env={**environment, **leading, BATCH_VARIABLE: self._gate.address},
                process_group=0,  # so that a signal to the batch's whole group takes the same sequence
                preexec_fn=partial(_become_script, os.getpid()),
            )
            self._pid, script.returncode = script.pid, 0  # `_serve_until` collects it
            linux.raise_file_limit()
            self._handle_signals()
            self._serve_until(self._is_over)
            status = -signal.SIGTERM if self._gate.failure else -self._stop if self._stop else self._status
            self._end()
        return as_in_a_shell(status or 0)

    def _is_over(self) -> bool:
        if self._script.is_spoilt():
            self._gate.close(f"{self._script.path} has been edited, and its folder could take no copy of it")
        return self._stop is not None or self._status is not None or not self._gate.is_open

    def _end(self) -> None:
        self._gate.close()
        if self._gate.failure:
            say(f"stopping the script. {self._gate.failure}")
        if self._status is None and self._pid not in self._fronts() and not processes.may_serve_others(self._pid):
            processes.send([self._pid], signal.SIGSTOP)  # or it would go on while jobs in its background save
        self._serve_until(lambda: not self._gate.runners or self._is_hurried)
        self._serve_until(lambda: not self._busy_filters() or self._is_hurried, GRACE_S)
        filters = self._filters()  # those of a loop of launchers see the end of their input only when that has ended
        self._signal_script(sparing=filters)
        self._serve_until(partial(self._has_cleaned_up, filters), GRACE_S)
        processes.send(filters.intersection(self._members()), signal.SIGTERM)
        self._serve_until(lambda: filters.isdisjoint(self._members()), ECHO_S)
        self._serve_until(self._has_killed_all)
        self._serve_until(lambda: not self._gate.runners)
        self._cancel_forsaken_jobs()

    def _signal_script(self, sparing: set[int]) -> None:
        """A user's `kill` is passed on as under Slurm. If Ebbtide stops the script, no caller of a launcher may go on.

        `make` never goes on after SIGTERM, and needs that signal to remove the target that it was making.
        """
        fronts = self._fronts()
        going_on = {self._pid, *processes.callers_of(fronts)} if self._gate.failure else set()
        for pid in (members := self._members()):
            if pid not in sparing and pid not in fronts:
                processes.send(
                    [pid], _NO_GOING_ON if pid in going_on and not processes.is_make(pid) else signal.SIGTERM
                )
        processes.send(members, signal.SIGCONT)
        processes.send(fronts, signal.SIGKILL)
        self._gate.release_pipes()

    def _has_cleaned_up(self, filters: set[int]) -> bool:
        if self._gate.failure:  # only a trap for EXIT can still call a launcher, and the rest of that trap should run
            processes.send(self._fronts(), signal.SIGKILL)
        return filters.issuperset(self._members()) and not self._busy_filters()

    def _has_killed_all(self) -> bool:
        """Passes over what this user may not signal, such as a command under `sudo`."""
        left = []
        for pid in *self._members(), *self._fronts():
            with suppress(ProcessLookupError, PermissionError):
                os.kill(pid, signal.SIGKILL)
                left.append(pid)
        return not left

    def _cancel_forsaken_jobs(self) -> None:
        """A runner that was killed has left its job running."""
        for job in self._gate.jobs.values():
            try:
                with Client.connect(job.cluster) as client:
                    if (found := status_if_any(client, client.job_id(job.submission_id))) and not found.has_stopped:
                        say(f"cancelling {found.id}. `ebbtide attach {found.id}` brings its files")
                        client.cancel(found.id)
            except ClientError as error:
                say(f"a job of the script may still be running, and billed; see `ebbtide list`. {error}")
                return

    def _fronts(self) -> set[int]:
        return {front.pid for front in self._gate.fronts.values()}

    def _members(self) -> list[int]:
        """A driver that calls launchers belongs to the script, even if it has a session of its own."""
        self._sessions |= processes.sessions_of(processes.callers_of(self._fronts()))
        return processes.members_of(self._sessions)

    def _filters(self) -> set[int]:
        fronts = self._fronts()
        readers = {pid for pid in self._members() if processes.input_of(pid) in self._gate.pipes}
        return readers - fronts - processes.callers_of(fronts)

    def _busy_filters(self) -> list[int]:
        return list(filter(processes.has_input_to_finish, self._filters()))

    def _handle_signals(self) -> None:
        def on_stop(number: int, _: object) -> None:
            if self._stop is None:
                self._stop, self._stopped_at = number, time.monotonic()
            elif time.monotonic() > self._stopped_at + ECHO_S:
                self._is_hurried = True  # the script is then ended at once, but the jobs still save

        woken, waking = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
        signal.set_wakeup_fd(waking, warn_on_full_buffer=False)
        self._selector.register(woken, selectors.EVENT_READ, partial(os.read, woken, 4096))
        signal.signal(signal.SIGCHLD, lambda *_: None)
        for number in STOPS:
            signal.signal(number, on_stop)
        signal.pthread_sigmask(signal.SIG_UNBLOCK, {*STOPS, signal.SIGCHLD})

    def _serve_until(self, is_done: Callable[[], bool], patience_s: float = math.inf) -> None:
        """Answers the launchers meanwhile, and collects the processes that have ended."""
        deadline, wait_s = time.monotonic() + patience_s, 0.0
        while True:
            with suppress(ChildProcessError):
                while (ended := os.waitpid(-1, os.WNOHANG))[0]:
                    if ended[0] == self._pid and self._status is None:
                        self._status, wait_s = os.waitstatus_to_exitcode(ended[1]), 0.0
            for key, _ in self._selector.select(wait_s):
                key.data()
            if is_done() or time.monotonic() > deadline:
                return
            wait_s = LOOK_EVERY_S


def _hold_callers_pipes(runner: int, pipes: list[str]) -> list[int]:
    """No shell waits for the launcher in `< <(srun ...)`, but only for the end of its output, so that is held back."""
    return processes.write_ends_of(pipes, processes.callers_of([runner])) + processes.named_pipes_of(runner)


def _become_script(supervisor: int) -> None:
    """A script must not go on once its supervisor has been killed, since other batches then take it to have ended."""
    linux.die_with(supervisor)
    for number in signal.SIGTERM, _NO_GOING_ON:
        signal.signal(number, signal.SIG_DFL)
    signal.pthread_sigmask(signal.SIG_SETMASK, ())
