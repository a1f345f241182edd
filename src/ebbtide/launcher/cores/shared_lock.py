"""A lock in shared memory that outlasts an owner that is killed or stopped.

It is a robust POSIX mutex, which the kernel frees when its owner dies. If its owner is stopped, the others give that
mutex up and agree on the next. The stopped owner then finishes its change unprotected, so the data must tolerate that.
"""

import ctypes
import errno
import time

MUTEXES, MUTEX_BYTES = 8, 64
LOCK_BYTES = (MUTEXES + 1) * MUTEX_BYTES  # the last part counts the mutexes that have been given up
TRIES, TRY_NS = 10, 100_000_000  # several tries, so that one pause of the whole machine breaks no lock
_PROCESS_SHARED = _ROBUST = 1

_libc = ctypes.CDLL(None)


class SharedLock:
    """A context manager that locks the mutex at the start of `memory`."""

    def __init__(self, memory: memoryview) -> None:
        start = ctypes.addressof(ctypes.c_char.from_buffer(memory))
        self._mutexes = [ctypes.c_void_p(start + number * MUTEX_BYTES) for number in range(MUTEXES)]
        self._given_up = memory[MUTEXES * MUTEX_BYTES : LOCK_BYTES].cast("q")
        self._held, self._deadline = self._mutexes[0], (ctypes.c_long * 2)()

    def initialise(self) -> None:
        """Called once, by the process that makes the memory."""
        attributes = (ctypes.c_long * 2)()
        _libc.pthread_mutexattr_init(attributes)
        _libc.pthread_mutexattr_setpshared(attributes, _PROCESS_SHARED)
        _libc.pthread_mutexattr_setrobust(attributes, _ROBUST)
        for mutex in self._mutexes:
            if error := _libc.pthread_mutex_init(mutex, attributes):
                raise OSError(error, "cannot make a robust mutex")

    def __enter__(self) -> None:
        while not self._acquire(number := self._given_up[0]):
            self._given_up[0] = max(self._given_up[0], number + 1)

    def __exit__(self, *_: object) -> None:
        _libc.pthread_mutex_unlock(self._held)

    def _acquire(self, number: int) -> bool:
        mutex = self._held = self._mutexes[number % MUTEXES]
        for _ in range(TRIES):
            self._deadline[0], self._deadline[1] = divmod(time.time_ns() + TRY_NS, 10**9)
            error = _libc.pthread_mutex_timedlock(mutex, self._deadline)
            if error == errno.EOWNERDEAD:
                error = _libc.pthread_mutex_consistent(mutex)
            if self._given_up[0] != number:
                if not error:
                    _libc.pthread_mutex_unlock(mutex)
                return False
            if not error:
                return True
        return False
