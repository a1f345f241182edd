"""Starts the fresh processes in which recordings are played, and waits for them. It runs on a thread of its own."""

import math
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

import msgspec

from ebbtide import linux
from ebbtide.runtime.repeats import process
from ebbtide.runtime.repeats.clocks import Clock
from ebbtide.runtime.repeats.outcome import Outcome
from ebbtide.runtime.repeats.recording import Sample, Spool, SpoolFullError, with_constants
from ebbtide.runtime.seat import Seat

POLL_S, STARVED_AFTER_S = 0.01, 0.2
PATIENCE_S, PATIENCE_FACTOR = 20.0, 5  # a repeat is given up after this long, plus so many times what the worker took
_LOWEST_PRIORITY = 19
# A racing clock also gets another time zone, for `datetime`, and has glibc fill new memory with a pattern.
_RACING_ENVIRONMENT = {"TZ": "ODD-23:37:41", "MALLOC_PERTURB_": "165"}

_decode_answer = msgspec.msgpack.Decoder(tuple[list[Outcome], float]).decode


class _StarvedError(Exception):
    """The worker waits for a process that, at its low priority, gets no core."""


class Launcher:
    """Repeats run at the lowest priority, in the time that workers spend waiting, unless `hurry` is set."""

    def __init__(self, seat: Seat, hurry: threading.Event, start_s: float, loaded_at: float) -> None:
        self.cpu_s = 0.0  # that its processes have used
        self._seat, self._hurry, self._start_s, self._loaded_at = seat, hurry, start_s, loaded_at

    def run(self, samples: Sequence[Sample], clock: Clock, keep_caches: bool) -> list[Outcome]:
        """Plays the samples in this order in one fresh process."""
        try:
            try:
                return self._run(samples, clock, keep_caches)
            except _StarvedError:  # only a privileged process could raise its priority again
                return self._run(samples, clock, keep_caches)
        except (OSError, SpoolFullError, msgspec.DecodeError) as error:
            cause = "it takes far longer" if isinstance(error, TimeoutError) else "its process did not get to the end"
            return [Outcome(stopped=f"{cause} in a repeat") for _ in samples]

    def _run(self, samples: Sequence[Sample], clock: Clock, keep_caches: bool) -> list[Outcome]:
        seat = self._seat
        folder = Path(tempfile.mkdtemp(prefix="repeat-", dir=seat.scratch))
        try:
            constants = Spool(folder, math.inf)
            recorded_at = samples[0].spool.began_at
            recordings = with_constants(samples, constants)
            request = process.Request(
                seat.ticket,
                str(seat.shipped),
                str(folder),
                recordings,
                clock,
                keep_caches,
                self._loaded_at,
                recorded_at,
            )
            environment = seat.environment | {"TMPDIR": str(folder), "HDF5_USE_FILE_LOCKING": "FALSE"}
            patience_s = PATIENCE_S + PATIENCE_FACTOR * (self._start_s + sum(one.wall_s for one in samples))
            self._serve(request, environment | (_RACING_ENVIRONMENT if clock is Clock.RACING else {}), patience_s)
            outcomes, cpu_s = _decode_answer((folder / process.ANSWER_FILE).read_bytes())
        finally:
            shutil.rmtree(folder, ignore_errors=True)
        self.cpu_s += cpu_s
        return outcomes

    def _serve(self, request: process.Request, environment: dict[str, str], patience_s: float) -> None:
        with open(linux.memfd_create("request"), "w+b") as file:  # it holds the job's credentials, so not on disk
            file.write(msgspec.msgpack.encode(request))
            file.seek(0)
            command, nowhere = [sys.executable, "-P", "-m", process.__name__], subprocess.DEVNULL
            child = subprocess.Popen(
                command,
                stdin=file,
                stdout=nowhere,
                stderr=nowhere,
                env=environment,
                cwd=request.folder,
                process_group=0,
            )
        try:
            if lowered := not self._hurry.is_set():
                os.setpriority(os.PRIO_PROCESS, child.pid, _LOWEST_PRIORITY)
            self._await(child.pid, patience_s, lowered)
        except (_StarvedError, TimeoutError):  # it will not get to clean up, and a daemon is outside its group
            for pid, _ in linux.children(child.pid):
                with suppress(ProcessLookupError, PermissionError):
                    os.kill(pid, signal.SIGKILL)
            raise
        finally:
            with suppress(ProcessLookupError):
                os.killpg(child.pid, signal.SIGKILL)  # and any pool that the job has started in it
            child.wait()

    def _await(self, pid: int, patience_s: float, lowered: bool) -> None:
        """Returns when the process has ended. It is not reaped here, so that its id cannot pass to another yet."""
        began = looked_at = time.monotonic()
        ran_s = queued_s = 0.0
        with suppress(ChildProcessError):  # the job's own code has reaped it
            while not os.waitid(os.P_PID, pid, os.WEXITED | os.WNOHANG | os.WNOWAIT):
                time.sleep(POLL_S if self._hurry.is_set() else 5 * POLL_S)
                if (now := time.monotonic()) - looked_at < STARVED_AFTER_S:
                    continue
                ran_before_s, (ran_s, queued_s, runnable) = ran_s, _scheduling(pid)
                if lowered and runnable and self._hurry.is_set() and ran_s - ran_before_s < (now - looked_at) / 4:
                    raise _StarvedError
                if (ran_s if runnable else now - began - queued_s) > patience_s:
                    raise TimeoutError
                looked_at = now


def _scheduling(pid: int) -> tuple[float, float, bool]:
    """The seconds for which a process has run, and has waited for a core; and whether it wants one now."""
    ran_ns, queued_ns, _ = map(int, Path(f"/proc/{pid}/schedstat").read_text().split())
    state = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0]
    return ran_ns / 1e9, queued_ns / 1e9, state == "R"
