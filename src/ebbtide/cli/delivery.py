"""How much of a job's output this user has been given, so that `attach` can go on from there."""

import errno
import fcntl
import os
import socket
import subprocess
import sys
from contextlib import suppress

from ebbtide.base import linux
from ebbtide.cli import writer
from ebbtide.cli.repeats import Repeats
from ebbtide.cli.writer import ORDER, RECORD
from ebbtide.client import ClientError
from ebbtide.client.state import state_file, wait_for_lock
from ebbtide.protocol import api

TURN_S = 10.0  # the wait for the writer of a command that has just been killed
_NOWHERE = f"{os.devnull}/output"  # where no file can be made
_OF_ANY_ATTEMPT = 1  # as 0.6.0 noted that the files had come


class Delivery:
    """The file has a record for each stream of each rank. The first record is for all else: which attempt's last
    files have come, and the time of the last remark, in microseconds.
    """

    def __init__(self, job: api.JobStatus, takes_up: bool) -> None:
        """Unless it `takes_up` an earlier command's work, it begins again."""
        self._file = os.open(path := str(state_file(job, "output")), os.O_RDWR | os.O_CREAT, 0o600)
        is_locked = wait_for_lock(lambda: fcntl.flock(self._file, fcntl.LOCK_EX | fcntl.LOCK_NB), TURN_S * takes_up)
        if takes_up and not is_locked:
            raise ClientError(f"another command is attached to {job.id}; `ebbtide logs -f {job.id}` shows its output")
        if not is_locked:  # a repeat of a submission gets all the output too, beside the first
            self._file, path = linux.memfd_create("output"), _NOWHERE
        elif not takes_up:
            os.ftruncate(self._file, 0)
        unrecorded = writer.recover(self._file, path) if takes_up else []
        data = os.pread(self._file, os.fstat(self._file).st_size // RECORD.size * RECORD.size, 0)
        self.is_first = not data
        self.repeats = Repeats(state_file(job, "tails"), takes_up=not (self.is_first or unrecorded))
        (self._has_files, self._remarked_us), *records = RECORD.iter_unpack(data or bytes(RECORD.size))
        if job.state != "completed" or self._has_files not in (_OF_ANY_ATTEMPT, _OF_ANY_ATTEMPT + job.term):
            self._has_files = 0  # a cluster that has been restored from a backup runs the job again
        self.positions = {(at // 2, 1 + at % 2): record for at, record in enumerate(records) if record[1]}
        self._record_the_rest()
        self._socket, theirs = socket.socketpair()
        with theirs:
            command = [sys.executable, "-IS", writer.__file__, str(self._file), path, *unrecorded]
            self._writer = subprocess.Popen(
                command, stdin=theirs.fileno(), pass_fds=[self._file], start_new_session=True
            )

    @property
    def has_files(self) -> bool:
        return bool(self._has_files)

    def note_files(self, job: api.JobStatus) -> None:
        self._has_files = _OF_ANY_ATTEMPT + job.term
        self._record_the_rest()

    def remarked_until(self) -> float:
        return float(self._remarked_us) / 1e6

    def note_remark(self, at: float) -> None:
        self._remarked_us = max(self._remarked_us, int(at * 1e6) + 1)
        self._record_the_rest()

    def write(self, descriptor: int, entry: api.LogLine) -> None:
        """One thread at a time."""
        assert entry.rank is not None
        data, place = entry.data, (2 * entry.rank + entry.stream) * RECORD.size
        answer = b""
        with suppress(ConnectionError):
            self._socket.sendall(ORDER.pack(descriptor, place, entry.attempt, entry.offset, len(data)) + data)
            answer = self._socket.recv(1)
        if not answer:
            raise OSError(errno.ECHILD, "the process that writes it has been killed")
        if answer[0]:
            raise OSError(answer[0], os.strerror(answer[0]))

    def close(self) -> None:
        self._socket.close()
        self._writer.wait()

    def _record_the_rest(self) -> None:
        with suppress(OSError):
            os.pwrite(self._file, RECORD.pack(self._has_files, self._remarked_us), 0)
