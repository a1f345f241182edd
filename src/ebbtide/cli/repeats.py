"""Leaves out what a resumed job prints again.

A failed job's output is delivered up to its failure, but `resume` goes back to the save before that. The job may then
print other lines, such as a result in the place of its error. So a line is a repeat only if it is the same as before.
"""

import io
import os
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec import Struct

from ebbtide.job.printed import Printout

MOST_KEPT_BYTES = 64 << 20  # of all streams together


class _Tail(Struct):
    """The last bytes of one stream, as they were delivered."""

    rank: int
    stream: int
    offset: int
    data: bytearray


class Repeats:
    def __init__(self, file: Path, takes_up: bool) -> None:
        """`file` hands the tails from a command that has seen a failure to the next `attach`."""
        self._file, self._tails = file, dict[tuple[int, int], _Tail]()
        with suppress(OSError, msgspec.DecodeError):
            found = msgspec.msgpack.decode(file.read_bytes(), type=list[_Tail]) if takes_up else []
            self._tails = {(tail.rank, tail.stream): tail for tail in found}

    def new_part(self, printout: Printout) -> Printout:
        """What is left once the repeated lines at its start are taken off. The caller must deliver that."""
        tail = self._tails.get((printout.rank, printout.stream))
        if tail is None or not 0 <= printout.offset - tail.offset <= len(tail.data):
            tail = _Tail(printout.rank, printout.stream, printout.offset, bytearray())
            self._tails[printout.rank, printout.stream] = tail
        start = printout.offset - tail.offset
        repeated = 0
        for line in io.BytesIO(tail.data[start : start + len(printout.data)]):
            if not printout.data.startswith(line, repeated):
                break
            repeated += len(line)
        new = printout.between(printout.offset + repeated, printout.end)
        if new.data:
            tail.data[start + repeated :] = new.data
            excess = max(len(tail.data) - MOST_KEPT_BYTES // len(self._tails), 0)
            del tail.data[:excess]
            tail.offset += excess
        return new

    def remember(self, state: str) -> None:
        """Takes the state in which the job has stopped. A full home must not stop the command."""
        with suppress(OSError):
            if state == "failed":
                with open(os.open(self._file, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "wb") as file:
                    file.write(msgspec.msgpack.encode(list(self._tails.values())))
            elif state == "completed":
                self._file.unlink()
