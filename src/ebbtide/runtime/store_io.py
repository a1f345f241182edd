"""A task's calls to the checkpoint store. They run in background threads, and are retried until the store answers."""

import asyncio
import contextlib
import functools
import os
import random
import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from typing import Any, ParamSpec, TypeVar, cast

from ebbtide.job.process.position import tracker
from ebbtide.protocol.control import HEARTBEAT_S
from ebbtide.runtime.context import TaskContext
from ebbtide.runtime.store_settings import open_store
from ebbtide.store.blobs import (
    UPLOADS_AT_ONCE,
    Blobs,
    BlobsError,
    BlobsSpec,
    Buffer,
    S3Spec,
    StoreFullError,
)
from ebbtide.store.checkpoint import CheckpointStore
from ebbtide.store.chunks import ChunkReader
from ebbtide.store.redundancy import DamagedError
from ebbtide.transport.network import Network
from ebbtide.transport.pacing import UploadRate, paced

# An upload first lets the workers start the iteration, since at a boundary all wait for the slowest.
AFTER_BOUNDARY_S = 0.02

P = ParamSpec("P")

FIRST_RETRY_S, LAST_RETRY_S = 0.2, 5.0

T = TypeVar("T")

_random = random.SystemRandom()  # the global generator is the job's


class StoreWaits:
    """Tells a process's agent and coordinator how it fares with the store, so that no wait counts as a stall."""

    def __init__(self) -> None:
        self.on_call: Callable[[str | None], None] = lambda trouble: None  # after each call, in its thread
        self._on_waiting: Callable[[], None] = lambda: None
        self._reporter = 0, 0  # the process and the thread that may call `_on_waiting`

    def report_to(self, on_waiting: Callable[[], None]) -> None:
        """It is called on this thread, with each heartbeat for which a block waits."""
        self._on_waiting, self._reporter = on_waiting, (os.getpid(), threading.get_ident())

    def block_until(self, done: threading.Event) -> None:
        with tracker.waiting():
            while not done.wait(HEARTBEAT_S):
                if self._reporter == (os.getpid(), threading.get_ident()):
                    self._on_waiting()

    def block_on(self, call: Callable[[], T]) -> T:
        """Makes a call that may wait for the store, on behalf of the job's code."""
        result, done = Future[T](), threading.Event()

        def run() -> None:
            try:
                result.set_result(call())
            except BaseException as error:
                result.set_exception(error)
            done.set()

        threading.Thread(target=run, name="store", daemon=True).start()
        self.block_until(done)
        return result.result()

    def report_while(self, loop: asyncio.AbstractEventLoop, waits: Callable[[], bool]) -> None:
        """For a wait during which the event loop goes on."""

        def report() -> None:
            if waits():
                self._on_waiting()
                loop.call_later(HEARTBEAT_S, report)

        loop.call_later(HEARTBEAT_S, report)


store_waits = StoreWaits()


def retry_until_answered(
    network: Network, call: Callable[[], T], on_trouble: Callable[[str], None], waits_for_room: bool = True
) -> T:
    """Repeats a call to the store until it succeeds. `on_trouble` is called with the cause of each failure."""
    wait_s = FIRST_RETRY_S
    while True:
        try:
            answer = network.call_store(call)
        except BlobsError as error:
            if isinstance(error, StoreFullError) and not waits_for_room:
                raise
            store_waits.on_call(None if isinstance(error, StoreFullError) else str(error))
            on_trouble(str(error))
        else:
            store_waits.on_call(None)
            return answer
        time.sleep(wait_s * _random.uniform(0.5, 1))  # or all of a job's workers would try again at the same moment
        wait_s = min(2 * wait_s, LAST_RETRY_S)


class RetryingStore:
    """A store that is opened when it is first used, and whose writes wait out any outage.

    A read waits only within `retry`, so that each try may fall back on the object's copy or parity.
    """

    def __init__(self, spec: BlobsSpec, network: Network, on_trouble: Callable[[str], None]) -> None:
        self._spec, self._network, self._on_trouble = spec, network, on_trouble

    @functools.cached_property
    def _blobs(self) -> Blobs:
        return open_store(self._spec)

    def put(self, key: str, parts: Sequence[Buffer]) -> None:
        self.retry(lambda: self._blobs.put(key, parts))

    def get(self, key: str, offset: int = 0, length: int | None = None) -> Buffer:
        return self._blobs.get(key, offset, length)

    def retry(self, call: Callable[[], T]) -> T:
        return retry_until_answered(self._network, call, self._on_trouble)

    def chunk_reader(self) -> ChunkReader:
        return ChunkReader(self, self.retry)


class _CancelledError(Exception):
    """Ends the thread of an upload that is no longer wanted."""


class _Upload:
    """The store as one upload sees it: a write that fails is repeated by itself, and the others are kept.

    A full store still fails the whole upload, which then takes back what it has written.
    """

    def __init__(self, blobs: Callable[[], Blobs], network: Network, on_trouble: Callable[[str], None]) -> None:
        self._blobs, self._network, self._on_trouble = blobs, network, on_trouble
        self.is_cancelled = False

    def __getattr__(self, name: str) -> Any:
        return getattr(self._blobs(), name)

    def put(self, key: str, parts: Sequence[Buffer]) -> None:
        def put() -> None:
            try:
                self._blobs().put(key, parts)
            finally:
                if self.is_cancelled:
                    raise _CancelledError

        retry_until_answered(self._network, put, self._on_trouble, waits_for_room=False)


class BackgroundStore:
    """Runs each call to the store in a thread, for as long as it takes.

    Callbacks run on the event loop, and each is followed by `act`, which carries out the state machine's actions.
    """

    def __init__(
        self,
        context: TaskContext,
        on_delayed: Callable[[str], None],
        on_damaged: Callable[[str], None],
        act: Callable[[], None],
    ) -> None:
        self._context, self._on_delayed, self._on_damaged, self._act = context, on_delayed, on_damaged, act
        self._loop = asyncio.get_running_loop()
        self.upload_rate = UploadRate()
        self._upload: _Upload | None = None
        self._is_waiting = False
        self.awaited_trouble = ""  # what delays `wait_for`, during which the event loop cannot report it

    def start(self, call: Callable[[CheckpointStore], None], blocks_wait: bool = False) -> None:
        (thread := threading.Thread(target=self._run, args=(call,), name="store", daemon=True)).start()
        if blocks_wait:
            store_waits.report_while(self._loop, thread.is_alive)

    def wait_for(self, call: Callable[[CheckpointStore], None]) -> None:
        """As `start`, but nothing else runs meanwhile."""
        self._is_waiting = True
        store_waits.block_on(lambda: self.retrying_store().retry(lambda: call(self._checkpoints)))
        self._is_waiting, self.awaited_trouble = False, ""

    def upload(self, call: Callable[[CheckpointStore], None], size: int) -> None:
        """As `start`, but at `upload_rate` if the store is across a network."""
        spec = self._context.launch.blobs
        self.upload_rate.begin(size / UPLOADS_AT_ONCE)
        upload = self._upload = _Upload(lambda: self._checkpoints.blobs, self._context.network, self.delayed)

        def at_limited_rate(_: CheckpointStore) -> None:
            if self.upload_rate.priority != "full":
                time.sleep(AFTER_BOUNDARY_S)
            with paced(spec.ports, self.upload_rate) if isinstance(spec, S3Spec) else contextlib.nullcontext():
                call(CheckpointStore(cast(Blobs, upload), self._context.order.job))

        self.start(at_limited_rate)

    def cancel_upload(self) -> None:
        """Ends the newest upload once its requests in flight have ended. If those were its last, it may yet answer."""
        if self._upload:
            self._upload.is_cancelled = True

    def answer(self, callback: Callable[P, None], *args: P.args, **kwargs: P.kwargs) -> None:
        """From any thread: has the event loop run the callback."""

        def run() -> None:
            callback(*args, **kwargs)
            self._act()

        self._loop.call_soon_threadsafe(run)

    def delayed(self, cause: str) -> None:
        """From any thread: reports that the store is not answering."""
        self.awaited_trouble = cause if self._is_waiting else ""
        self.answer(self._on_delayed, cause)

    def retrying_store(self) -> RetryingStore:
        return RetryingStore(self._context.launch.blobs, self._context.network, self.delayed)

    @functools.cached_property
    def _checkpoints(self) -> CheckpointStore:
        return CheckpointStore(open_store(self._context.launch.blobs), self._context.order.job)

    def _run(self, call: Callable[[CheckpointStore], None]) -> None:
        try:
            retry_until_answered(self._context.network, lambda: call(self._checkpoints), self.delayed)
        except _CancelledError:
            pass
        except DamagedError as error:
            self.answer(self._on_damaged, str(error))
        except Exception as error:
            self.answer(_reraise, error)


def _reraise(error: Exception) -> None:
    raise error
