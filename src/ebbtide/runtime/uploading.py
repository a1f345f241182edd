"""One upload to the checkpoint store: repeats the writes that fail, and tells whether the upload still advances.

An upload *advances* while it gets further than it has been. Every wait for a save runs from the last advance, so a save
may take any time. What can be repeated without end must therefore not count. See journal/saves-that-advance.md.
"""

import contextlib
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from typing import Any

from ebbtide.base.trouble import Trouble
from ebbtide.runtime.retrying import retry_until_answered
from ebbtide.store.blobs import Blobs, Buffer
from ebbtide.transport.network import Network

# A full store fails a whole try, and the job then gives up its older checkpoint to make room. So a second try is new
# work. A later one advances only once it has written more than all before it.
_FRESH_TRIES = 2


class UploadCancelledError(Exception):
    """Ends the thread of an upload that is no longer wanted."""


class Upload:
    """The store as one upload sees it: a write that fails is repeated by itself, and the others are kept.

    A full store still fails the whole try, which then takes back what it has written.
    """

    def __init__(self, blobs: Callable[[], Blobs], network: Network, on_trouble: Callable[[Trouble], None]) -> None:
        self._blobs, self._network, self._on_trouble = blobs, network, on_trouble
        self.is_cancelled = False
        self._lock = threading.Lock()  # writes come from several threads
        self._tries = 0
        self._written_bytes = self._most_written_bytes = 0  # in this try, and in any
        self._failing: set[str] = set()  # the keys whose writes are being repeated
        self._has_written_more = False  # since the last look
        self._cpu_clock: int | None = None  # of the thread that makes the try
        self._cpu_ns = 0  # at the last look

    def __getattr__(self, name: str) -> Any:
        return getattr(self._blobs(), name)

    @property
    def unrepeated(self) -> Blobs:
        """For writes that the upload can do without."""
        return self._blobs()

    @contextlib.contextmanager
    def trying(self) -> Iterator[None]:
        """Surrounds each try, in the thread that makes it."""
        with self._lock:
            self._tries, self._written_bytes = self._tries + 1, 0
            self._cpu_clock, self._cpu_ns = time.pthread_getcpuclockid(threading.get_ident()), time.thread_time_ns()
        try:
            yield
        finally:
            with self._lock:
                self._cpu_clock = None

    def put(self, key: str, parts: Sequence[Buffer]) -> None:
        def put() -> None:
            try:
                self._blobs().put(key, parts)
            finally:
                if self.is_cancelled:
                    raise UploadCancelledError

        def on_trouble(cause: Trouble) -> None:
            self._failing.add(key)
            self._on_trouble(cause)

        try:
            retry_until_answered(self._network, put, on_trouble, waits_for_room=False)
        finally:
            self._failing.discard(key)
        with self._lock:
            self._written_bytes += sum(memoryview(part).nbytes for part in parts)
            self._has_written_more |= self._tries <= _FRESH_TRIES or self._written_bytes > self._most_written_bytes
            self._most_written_bytes = max(self._most_written_bytes, self._written_bytes)

    def has_advanced(self, is_sending: bool) -> bool:
        """Since the last call. `is_sending` says that bytes have left for the store meanwhile.

        One object may take long to send, and an upload may read for long before it finds something new to write.
        Those count too, but only while nothing is being repeated.
        """
        with self._lock:
            has_written_more, self._has_written_more = self._has_written_more, False
            if self._cpu_clock is None:
                return has_written_more
            cpu_before_ns, self._cpu_ns = self._cpu_ns, time.clock_gettime_ns(self._cpu_clock)
            is_fresh = self._tries <= _FRESH_TRIES and not self._failing
            return has_written_more or (is_fresh and (is_sending or self._cpu_ns > cpu_before_ns))
