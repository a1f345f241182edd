"""A queue of messages in shared memory, from one process to another on the same machine.

There is no lock for a killed or stopped process to hold: each word of the header has one writer, and a message is
published only after all its bytes are in place.

The writer appends, and starts again from the front whenever the reader has caught up. So a queue touches only as much
memory as its longest backlog.
"""

import platform
import threading

from ebbtide.transport.shared_memory import SharedMemory, open_shared

CAPACITY = 4 << 20
# Python has no memory fence. Releasing a lock and taking it again is one on these processors: x86 uses a locked
# instruction for each, and Armv8 keeps a release in order with a later acquire. Other processors use sockets.
SUPPORTED = platform.machine() in ("x86_64", "aarch64")
_WEAKLY_ORDERED = platform.machine() != "x86_64"  # x86 needs a fence only between a store and a later load

_HEADER_BYTES = 512
_END_BITS = 24
# Words of the header. Those that the reader writes are on cache lines of their own.
_PUBLISHED = 0  # how many messages have been written, shifted left by _END_BITS, plus the offset at which the last ends
_RESTARTED = 1  # how many had been written when the writer last went back to the front
_TAKEN = 16  # how many the reader has copied out
_ASLEEP = 32  # 0 while the reader will look again unasked; else a number that differs for each sleep

_lock = threading.Lock()
_lock.acquire()


def fence() -> None:
    """No memory access before this call is seen after one that follows it. Only the event loop's thread may call it."""
    _lock.release()
    _lock.acquire()


class RingWriter(SharedMemory):
    """The sending end. `name` and `descriptor` let the reader find it."""

    def __init__(self) -> None:
        super().__init__("ring", _HEADER_BYTES + CAPACITY)
        self._words = memoryview(self.memory)[:_HEADER_BYTES].cast("Q")
        self._written, self._end, self._woken = 0, _HEADER_BYTES, 0

    def put(self, message: bytes) -> bool:
        """Returns False if there is no room for the message until the reader has caught up."""
        words, start, written = self._words, self._end, self._written
        if words[_TAKEN] == written:
            start, words[_RESTARTED] = _HEADER_BYTES, written
            if _WEAKLY_ORDERED:
                fence()
        end = start + len(message)
        if end > _HEADER_BYTES + CAPACITY:
            return False
        self.memory[start:end] = message
        if _WEAKLY_ORDERED:
            fence()
        self._written, self._end = written + 1, end
        words[_PUBLISHED] = (written + 1) << _END_BITS | end
        return True

    def must_wake(self) -> bool:
        """Whether the reader may be asleep, and has not been woken yet. Ask after `put` and a `fence`."""
        asleep = self._words[_ASLEEP]
        if asleep and asleep != self._woken:
            self._woken = asleep
            return True
        return False


class RingReader:
    """The receiving end. Raises OSError unless process `pid` has that queue open as `descriptor`."""

    def __init__(self, pid: int, descriptor: int, name: str) -> None:
        self._memory = open_shared(pid, descriptor, name)
        self.words = memoryview(self._memory)[:_HEADER_BYTES].cast("Q")
        self.seen = 0  # there is news whenever `words[0]` differs from this

    def take(self) -> tuple[int, bytes]:
        """How many messages have been written since the last call, and their bytes end to end. Call only on news."""
        words, before = self.words, self.seen
        self.seen = published = words[_PUBLISHED]
        if _WEAKLY_ORDERED:
            fence()
        taken, written = before >> _END_BITS, published >> _END_BITS
        start = _HEADER_BYTES if words[_RESTARTED] == taken else before - (taken << _END_BITS)
        messages = self._memory[start : published - (written << _END_BITS)]
        if _WEAKLY_ORDERED:
            fence()
        words[_TAKEN] = written
        return written - taken, messages

    def set_asleep(self, number: int) -> None:
        """Asks the writer for a wake-up with its next message (or, with 0, for none).

        Follow it with a `fence` and one more look for news. The writer does the same the other way round, so at least
        one of the two sees what the other has done.
        """
        self.words[_ASLEEP] = number
