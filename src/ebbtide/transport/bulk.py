"""The bulk channel: sends large payloads in threads of their own, so that the event loop never waits for one.

Its connections authenticate as links do, among the holders of one identity.
"""

import contextlib
import logging
import queue
import socket
import threading
from collections.abc import Callable, Sequence

from ebbtide.transport.identity import Identity
from ebbtide.transport.network import Network
from ebbtide.transport.sockets import listen, split_address
from ebbtide.transport.stream import Stream, framed

STALL_S = 30.0
MAX_HANDSHAKES = 256  # under way at one listener; beyond that the oldest is dropped

Part = bytes | bytearray | memoryview

log = logging.getLogger(__name__)


class StreamListener:
    """Admits the holders of one identity, and calls `serve` in each connection's own thread."""

    def __init__(
        self,
        host: str,
        identity: Identity,
        network: Network,
        target: str,
        serve: Callable[[Stream], None],
        stall_s: float = STALL_S,
    ) -> None:
        self._network, self._stall_s = network, stall_s
        self._identity, self._target, self._on_admitted = identity, target, serve
        self._listener = listen(host)
        self.port: int = self._listener.getsockname()[1]
        self._lock = threading.Lock()
        self._unproven: dict[Stream, None] = {}  # oldest first
        self._admitted: set[Stream] = set()
        self._closed = threading.Event()
        threading.Thread(target=self._accept, name="bulk-listener", daemon=True).start()

    def close(self) -> None:
        self._closed.set()
        with contextlib.suppress(OSError):
            self._listener.shutdown(socket.SHUT_RDWR)
        with self._lock:
            for stream in [*self._unproven, *self._admitted]:
                stream.interrupt()

    def _accept(self) -> None:
        with self._listener:
            while not self._closed.is_set():
                try:
                    stream = self._network.accept_stream(self._listener.accept()[0])
                except OSError:  # closed, or out of descriptors for now
                    self._closed.wait(0.1)
                    continue
                with self._lock:
                    if len(self._unproven) >= MAX_HANDSHAKES:
                        oldest = next(iter(self._unproven))
                        del self._unproven[oldest]
                        oldest.interrupt()
                    self._unproven[stream] = None
                threading.Thread(target=self._serve, args=(stream,), name="bulk-in", daemon=True).start()

    def _serve(self, stream: Stream) -> None:
        try:
            stream.admit(self._identity, self._target, self._stall_s)
            with self._lock:
                self._unproven.pop(stream, None)
                self._admitted.add(stream)
            self._on_admitted(stream)
        except OSError as error:  # it is the sender that reports a broken connection
            log.debug("bulk connection ended: %s", error)
        finally:
            with self._lock:
                self._unproven.pop(stream, None)
                self._admitted.discard(stream)
            stream.close()


class BulkListener(StreamListener):
    """Receives payloads, and calls `on_payload(header, body)` in each connection's own thread.

    The body is writable and aligned, and belongs to the callee.
    """

    def __init__(
        self,
        host: str,
        identity: Identity,
        network: Network,
        target: str,
        on_payload: Callable[[bytes, memoryview], None],
        stall_s: float = STALL_S,
    ) -> None:
        self._on_payload = on_payload
        super().__init__(host, identity, network, target, self._receive, stall_s)

    def _receive(self, stream: Stream) -> None:
        stream.limit_stalls(None)  # a sender may be idle for any length of time
        while True:
            header, body = stream.read_payload()
            if self._closed.is_set():
                return
            self._on_payload(header, body)
            del body  # the callee alone decides how long it lives


class BulkSender:
    """Connects at once, and sends payloads in order. `on_error` is called at most once, in the sender's thread."""

    def __init__(
        self,
        address: str,
        identity: Identity,
        network: Network,
        target: str,
        on_error: Callable[[str], None],
        machine_local: bool = False,
        stall_s: float = STALL_S,
    ) -> None:
        self._address, self._identity, self._target, self._on_error = split_address(address), identity, target, on_error
        self._network, self._machine_local, self._stall_s = network, machine_local, stall_s
        self._payloads: queue.SimpleQueue[list[memoryview] | None] = queue.SimpleQueue()
        self._closed = False
        threading.Thread(target=self._run, name="bulk-out", daemon=True).start()

    def send(self, header: bytes, parts: Sequence[Part]) -> None:
        """Queues the parts, uncopied: they must not change until the receiver has them."""
        views = framed(header, parts)
        if not self._closed:
            self._payloads.put(views)

    def close(self) -> None:
        """Payloads already queued are still sent, but a failure is no longer reported."""
        self._closed = True
        self._payloads.put(None)

    def _run(self) -> None:
        try:
            stream = self._network.dial_stream(self._address, self._stall_s, self._machine_local)
            with contextlib.closing(stream):
                stream.introduce(self._identity, self._target, self._stall_s)
                while (views := self._payloads.get()) is not None:
                    stream.write(views)
                    del views  # or its memory would be kept until the next payload
        except OSError as error:
            stalled = isinstance(error, BlockingIOError | TimeoutError)
            was_closed, self._closed = self._closed, True
            self._payloads = queue.SimpleQueue()
            if not was_closed:
                self._on_error(f"no progress for {self._stall_s:g} s" if stalled else str(error))
