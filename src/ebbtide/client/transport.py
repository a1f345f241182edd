"""Sends a request to whichever controller leads. It uses http.client, which imports far faster than aiohttp."""

import copy
import http.client
import io
import logging
import math
import os
import socket
import ssl
import time
from collections.abc import Callable
from functools import partial
from typing import Any, Self, TypeVar, cast
from urllib.parse import quote, urlsplit

import msgspec

from ebbtide.base.tomlfile import ConfigError
from ebbtide.client.access import Access
from ebbtide.client.errors import ClientError, RefusedError, UnreachableError
from ebbtide.protocol.api import KEY_HEADER, Health, Problem
from ebbtide.transport.sockets import moved_bytes

# A paused controller accepts connections and never answers, so the first try is short. A controller that is merely
# slow gets twice as long in each later round.
FIRST_TRY_S = 3.0
LONGEST_TRY_S = 48.0
ROUND_PAUSE_S = 0.2
POLL_S = 4.0  # short, since a poll of a controller that has just been paused must time out first
LONG_OUTAGE_S = 45.0  # a caller that is patient enough to wait this long is warned
SILENT_WAIT_S = 10.0  # a request waits for longer than this only while its controller keeps showing that it leads

LARGE_BODY_BYTES = 256 << 10
_LEAST_MOVED_BYTES = 4096
_PASSING_AT_A_PROXY = (408, 429, *range(500, 600))
_CUT_SHORT = "its reply was cut short"
_WITHOUT_CA_PEM = "the client file has no `ca_pem`, and this host's list of authorities, or SSL_CERT_FILE,"

T = TypeVar("T")
log = logging.getLogger(__name__)

Body = bytes | bytearray | memoryview | None


def job_path(job: str, part: str = "") -> str:
    if not isinstance(job, str):
        raise ClientError(f"name a job by its id or its name, as in `job.id`, not by a {type(job).__name__}")
    if not job:
        raise ClientError("a job's id or name cannot be empty")
    return f"/v1/jobs/{quote(job, safe='')}/{part}".rstrip("/")


class Transport:
    """Retries each request across the controllers. Threads may share it, as each request has its own connection."""

    def __init__(self, access: Access, patience_s: float) -> None:
        self.access = access
        self.patience_s = patience_s
        self.leader = access.addresses[0]  # the last to have answered
        self._answered: str | None = None
        secure = any(address.startswith("https:") for address in access.addresses)
        self._tls = ssl.create_default_context(cadata=access.ca_pem) if secure else None

    def request(
        self, method: str, path: str, body: Body, key: str | None, wait_s: float = 0.0, size: int | None = None
    ) -> bytes:
        """Tries every controller in turn, with the same key, until one that leads has answered.

        The controller may take `wait_s` over it. The first try that lasts long does not use up the patience, and no
        try ends while its bytes are moving. A reply is asked for again if it is shorter than `size`.
        """
        silent_s = min(wait_s, SILENT_WAIT_S)
        deadline = time.monotonic() + self.patience_s + silent_s
        first_due_at: float | None = None  # identifies that try
        try_s, warn_at = FIRST_TRY_S, time.monotonic() + LONG_OUTAGE_S
        failures: dict[str, str] = {}

        def is_working(address: str, due_at: float, is_moving: bool) -> bool:
            nonlocal deadline, first_due_at
            if not is_moving and not (time.monotonic() < due_at and self._leads(address, try_s)):
                return False
            if first_due_at in (None, due_at):
                deadline, first_due_at = time.monotonic() + self.patience_s + silent_s, due_at
            return True

        while True:
            timed_out, strangers = False, 0
            for address in sorted(self.access.addresses, key=lambda address: address != self.leader):
                keep_waiting = partial(is_working, address, time.monotonic() + wait_s)
                if self._would_waste(address, body) and not self._leads(address, try_s):
                    failures[address] = "it does not answer as the leader"
                    continue
                try:
                    status, reply = self._once(address, method, path, body, key, try_s + silent_s, keep_waiting)
                    if status < 300 and size is not None and len(reply) < size:
                        raise http.client.HTTPException(_CUT_SHORT)
                except ssl.SSLCertVerificationError as error:
                    judge = "the client file's `ca_pem`" if self.access.ca_pem else _WITHOUT_CA_PEM
                    failures[address] = f"{judge} rejects its certificate ({error.verify_message})"
                except (OSError, http.client.HTTPException) as error:
                    timed_out |= isinstance(error, TimeoutError)
                    failures[address] = getattr(error, "strerror", None) or str(error) or type(error).__name__
                else:
                    if status < 300:
                        self.leader = self._answered = address
                        return reply
                    failures[address], is_stranger = _passing_trouble(status, reply)
                    # Another program may have taken the port of a controller that is down, while the others serve.
                    if (strangers := strangers + is_stranger) == len(self.access.addresses):
                        raise ClientError(f"{address}: {failures[address]}")
            detail = "; ".join(f"{address}: {failure}" for address, failure in failures.items())
            if time.monotonic() >= deadline:
                raise UnreachableError(f"no controller answered within {self.patience_s:g} s ({detail})")
            if time.monotonic() >= warn_at:
                warn_at = math.inf
                log.warning("ebbtide: no controller answers (%s). Jobs run on meanwhile; still waiting", detail)
            try_s = min(2 * try_s, LONGEST_TRY_S) if timed_out else try_s
            time.sleep(ROUND_PAUSE_S)

    def with_patience(self, patience_s: float) -> Self:
        other = copy.copy(self)
        other.patience_s = patience_s
        return other

    def health(self, address: str, timeout_s: float) -> Health | None:
        try:
            return msgspec.json.decode(self._once(address, "GET", "/health", None, None, timeout_s)[1], type=Health)
        except (OSError, http.client.HTTPException, msgspec.DecodeError):
            return None

    def has_leader(self) -> bool:
        return any(self._leads(address, FIRST_TRY_S) for address in self.access.addresses)

    def _leads(self, address: str, timeout_s: float) -> bool:
        return (health := self.health(address, timeout_s)) is not None and health.leading

    def _would_waste(self, address: str, body: Body) -> bool:
        """Whether to ask first, so that a slow line does not carry a large body to each standby."""
        return len(body or b"") > LARGE_BODY_BYTES and len(self.access.addresses) > 1 and address != self._answered

    def _once(
        self,
        address: str,
        method: str,
        path: str,
        body: Body,
        key: str | None,
        timeout_s: float,
        keep_waiting: Callable[[bool], bool] = lambda is_moving: is_moving,
    ) -> tuple[int, bytes]:
        url = urlsplit(address)
        connection = (
            http.client.HTTPSConnection(url.netloc, timeout=timeout_s, context=self._tls)
            if url.scheme == "https"
            else http.client.HTTPConnection(url.netloc, timeout=timeout_s)
        )
        headers = {"Authorization": f"Bearer {self.access.token}", "Content-Type": "application/json"}
        if key is not None:
            headers[KEY_HEADER] = key
        try:
            if body is not None:
                headers["Content-Length"] = str(memoryview(body).nbytes)
            connection.request(method, url.path + path, None, headers)
            line = _Line(connection.sock, keep_waiting)
            line.send(body or b"")
            response = http.client.HTTPResponse(cast(socket.socket, line))
            response.begin()
            return response.status, _read_whole(response)
        finally:
            connection.close()


def _read_whole(response: http.client.HTTPResponse) -> bytes:
    """A proxy that speaks HTTP/1.0 to the controller cannot see a cut, and passes on the part as a complete reply."""
    reply = response.read()
    has_body = response.status == http.client.OK or response.status >= http.client.BAD_REQUEST
    if has_body and response.headers.get_content_type() == "application/json":
        try:
            msgspec.json.decode(reply, type=msgspec.Raw)
        except msgspec.DecodeError:
            raise http.client.HTTPException(_CUT_SHORT) from None
    return reply


class _Line(io.RawIOBase):
    """Stands for a socket, and asks at each timeout whether to keep waiting, given whether any bytes have moved."""

    def __init__(self, connected: socket.socket, keep_waiting: Callable[[bool], bool]) -> None:
        self._socket, self._keep_waiting = connected, keep_waiting

    def send(self, body: bytes | bytearray | memoryview) -> None:
        rest = memoryview(body).cast("B")
        while rest:
            rest = rest[self._patiently(partial(self._socket.send, rest[:LARGE_BODY_BYTES])) :]
            if rest:
                self._keep_waiting(True)

    def makefile(self, mode: str) -> io.BufferedReader:
        return io.BufferedReader(self)

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        return self._patiently(partial(self._socket.recv_into, buffer))

    def _patiently(self, call: Callable[[], int]) -> int:
        while True:
            before = moved_bytes(self._socket)
            try:
                return call()
            except TimeoutError:
                # The request's own last bytes, acknowledged by a paused controller's kernel, are no sign of life.
                if not self._keep_waiting(moved_bytes(self._socket) - before > _LEAST_MOVED_BYTES):
                    raise


def _passing_trouble(status: int, reply: bytes) -> tuple[str, bool]:
    """Why a request failed, and whether only another address can help. Raises a controller's own verdict.

    A reply that is not a controller's is never a refusal: a proxy's 404 must not be taken to mean that a job is gone.
    """
    try:
        problem = msgspec.json.decode(reply, type=Problem)
    except msgspec.DecodeError:
        text = f"it answered with HTTP status {status}, and not as a controller does"
        if status in _PASSING_AT_A_PROXY:
            return text, False
        advice = "must accept bodies of 64 MiB" if status == 413 else "must pass on all below this address"
        return f"{text}. A proxy {advice}", True
    if status <= 500:  # above that a controller sends only 503, and a proxy may send JSON too
        raise RefusedError(status, problem.error, problem.code) if status < 500 else ClientError(problem.error)
    return problem.error, False


def parse(reply: bytes, kind: type[T]) -> T:
    try:
        return msgspec.json.decode(reply, type=kind)
    except msgspec.DecodeError as error:
        raise ClientError(f"the controller's answer is not one that this version understands: {error}") from None


def plain_value(value: Any) -> Any:
    """Lets msgspec take NumPy's numbers, and paths, wherever it takes Python's own numbers and text."""
    if isinstance(value, os.PathLike):
        return os.fspath(value)
    if getattr(value, "shape", None) == ():
        return value.item()
    raise ConfigError(f"an option cannot be {value!r:.60}, which is a {type(value).__name__}")
