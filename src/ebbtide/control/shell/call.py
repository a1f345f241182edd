"""One HTTP request to the leader: parsing and checking its parts, and finding the jobs that it names."""

import asyncio
import contextlib
import math
import re
from collections.abc import Callable, Iterator, Mapping, Sequence
from concurrent.futures import Executor
from contextlib import contextmanager
from dataclasses import dataclass
from functools import partial
from typing import TypeVar

import msgspec
from aiohttp import web
from aiohttp.http import HttpProcessingError
from msgspec import Struct, structs

from ebbtide.control.archive.catalogue import Catalogue
from ebbtide.control.archive.formats import Entry, Query, View
from ebbtide.control.core import views
from ebbtide.control.core.archiver import Restored
from ebbtide.control.core.callers import Caller, Right
from ebbtide.control.core.commands import Commands
from ebbtide.control.core.controller import Controller
from ebbtide.control.core.job import Job
from ebbtide.control.core.requests.refusals import (
    BusyError,
    ConflictError,
    InvalidError,
    Refusal,
    TooLargeError,
    UnknownError,
)
from ebbtide.control.shell.leader import LeaderTerm
from ebbtide.protocol.api import KEY_HEADER, MAX_KEY_CHARS, MAX_WAIT_S, JobStatus, JobSummary, scoped_key
from ebbtide.store.blobs import BlobsError, MissingBlobError, StoreFullError
from ebbtide.store.redundancy import DamagedError

_SMALL_BODY_BYTES = 4096
_LOOKUPS = 10  # how often a request rereads a catalogue that keeps changing, before the client must retry
_KEY = re.compile(rf"[\w.:@+=-]{{1,{MAX_KEY_CHARS}}}", re.ASCII)

T = TypeVar("T")
U = TypeVar("U")

MAX_DEPTH = 100
MAX_VALUES = 200_000  # far more than fit in a job's parameters, and few enough to decode without holding up the loop


class LostError(Refusal):
    """Stored data is damaged beyond repair."""


class _Overtaken(Exception):
    """The catalogue has changed since it was read, so the lookup must be repeated."""


@contextmanager
def refusing_store_errors() -> Iterator[None]:
    try:
        yield
    except StoreFullError as error:  # unlike an outage, this does not pass while the client retries
        raise ConflictError(f"{error}. `ebbtide storage` shows what could be deleted") from None
    except BlobsError as error:
        raise BusyError(f"the checkpoint store: {error}") from None
    except (DamagedError, MissingBlobError) as error:
        raise LostError(f"the stored data is damaged: {error}") from None
    except LookupError as error:
        raise UnknownError(str(error)) from None


@dataclass(frozen=True)
class Call:
    """What a route is given: the request, and the ways to reach jobs wherever they are kept."""

    request: web.Request
    leader: LeaderTerm
    caller: Caller
    right: Right  # that the caller needs on any job that is looked up
    found: Job | None = None  # the job in the path of a GET, looked up before its route runs

    @property
    def core(self) -> Controller:
        return self.leader.core

    @property
    def now(self) -> float:
        """No later than a step that is under way, which may yet stop a job's meters as of its own time."""
        return min(self.leader.now(), self.leader.stepping_at)

    @property
    def commands(self) -> Commands:
        return Commands(self.core, self.caller, self.right)

    @property
    def name(self) -> str:
        return self.request.match_info["job"]

    @property
    def job(self) -> Job:
        """The job in the path. If it is archived this is a temporary copy, which must not be changed."""
        return self.found or self.commands.find(self.name)

    @property
    def key(self) -> str:
        """The request's idempotency key, as it is recorded."""
        key = self.request.headers.get(KEY_HEADER, "")
        if not _KEY.fullmatch(key):
            raise InvalidError(f"{KEY_HEADER} must be 1 to {MAX_KEY_CHARS} letters, digits or _.:@+=-")
        return scoped_key(self.caller.name, key)

    @property
    def wait_s(self) -> float:
        return min(self.number("wait", 0.0), MAX_WAIT_S)

    def status(self, job: Job) -> JobStatus:
        return views.shown_to(self.core, self.caller, views.status(self.core, self.now, job))

    def summary(self, job: Job) -> JobSummary:
        return views.shown_to(self.core, self.caller, views.summary(self.core, self.now, job))

    def number(self, name: str, default: T) -> float | T:
        text = self.request.query.get(name)
        if text is None:
            return default
        try:
            value = int(text) if text.isdecimal() else float(text)  # a place in a log may be too large for a float
            if 0 <= float(value) < math.inf:
                return value
        except (ValueError, OverflowError):
            pass
        raise InvalidError(f"{name} must be a number, 0 or more, not {text[:50]!r}")

    async def body(self, kind: type[T], limit: int = _SMALL_BODY_BYTES) -> T:
        try:
            if (self.request.content_length or 0) <= limit:
                return decode_body(await self.request.clone(client_max_size=limit + 1).read(), kind)
        except web.HTTPRequestEntityTooLarge:
            pass
        except (web.RequestPayloadError, HttpProcessingError) as error:
            raise InvalidError(f"the body cannot be read: {str(error)[:200]}") from None
        raise TooLargeError(f"the body is over the limit of {limit} bytes")

    async def find(self, name: str) -> Job:
        """Finds a job by id or name, for reading only. An archived job stays in the archive."""
        if self._query(name) is None:
            return self.commands.find(name)
        return await self.apply([name], lambda _: self.commands.find(name))

    async def apply(self, names: Sequence[str], change: Callable[[float], T]) -> T:
        """Like `LeaderTerm.apply`, but any archived job among `names` is loaded into the core for the change."""

        def load(entry: Entry, view: View) -> Restored:
            catalogue, summary = self.leader.catalogue, entry.summary
            may_change = self.request.method == "POST"
            is_newest = may_change and not catalogue.find(Query(summary.name, summary.submitted_at, view))
            return Restored(entry, catalogue.load(entry), is_newest)

        def with_jobs(now: float, found: Mapping[str, Restored]) -> T:
            with self.core.archiver.restoring(now, list(found.values())):
                return change(now)

        return await self._resolve(names, load, with_jobs)

    async def resolve(self, names: Sequence[str], change: Callable[[float, Mapping[str, Entry]], T]) -> T:
        """Like `LeaderTerm.apply`. `change` is also given the catalogue entry of each archived job among `names`."""
        return await self._resolve(names, lambda entry, _: entry, change)

    async def archived(self, view: View, read: Callable[[Catalogue], T], *, quick: bool = False) -> T:
        """Reads the catalogue. Only a few reads that are not `quick` run at once, which bounds their memory."""
        try:
            return await self.stored(lambda: read(self.leader.catalogue), None if quick else self.leader.scans)
        except LostError:
            await self.leader.apply(lambda _: self.core.archiver.found_damaged(view.root))
            raise BusyError("the catalogue of ended jobs is damaged, and is being rebuilt") from None

    async def stored(self, work: Callable[[], T], threads: Executor | None = None) -> T:
        """Does blocking work on the checkpoint store in a thread, and turns the store's errors into refusals."""
        with refusing_store_errors():
            return await asyncio.get_running_loop().run_in_executor(threads, work)

    async def _resolve(
        self, names: Sequence[str], load: Callable[[Entry, View], U], change: Callable[[float, Mapping[str, U]], T]
    ) -> T:
        """The core keeps running while the archive is read, so `change` is made only if what was read still holds."""
        answers: dict[str, tuple[Query | None, Entry | None]] = {}
        loaded: dict[str, U | LostError] = {}

        def attempt(now: float) -> T:
            if not all(self.core.archiver.still_holds(*answers[name], self._query(name)) for name in names):
                raise _Overtaken
            found = {}
            for name, value in loaded.items():
                if isinstance(value, LostError):
                    raise value
                found[name] = value
            return change(now, found)

        for _ in range(_LOOKUPS):
            loaded.clear()
            for name in names:
                query, entry = self._query(name), None
                if query:
                    entry = await self.archived(query.view, partial(Catalogue.find, query=query), quick=True)
                answers[name] = (query, entry)
                if query and entry and entry.id not in self.core.jobs:
                    try:
                        loaded[name] = await self.stored(partial(load, entry, query.view))
                    except LostError as error:  # or the job has just been deleted, which `attempt` finds out
                        loaded[name] = error
            with contextlib.suppress(_Overtaken):
                return await self.leader.apply(attempt)
        raise BusyError("the archive of ended jobs is changing too quickly")

    def _query(self, name: str) -> Query | None:
        """It refuses nothing. A command checks the right itself, and records its refusal with the request's key."""
        try:
            in_memory = Commands(self.core, self.caller, Right.SEE).find(name)
        except UnknownError:
            in_memory = None
        return self.core.archiver.query(name, in_memory, self.caller)


def decode_body(data: bytes, kind: type[T]) -> T:
    """Decodes a JSON body, and refuses any value that the record store cannot encode.

    Such a value would fail only at the commit, and end the leader term. The client would then send the same request to
    the next leader, and end that one too.
    """
    try:
        if sum(map(data.count, b",[{")) > MAX_VALUES:
            raise ValueError(f"it holds more than {MAX_VALUES} values; ship large data as a file")
        body = msgspec.json.decode(data, type=kind)
        _check(body, "$", MAX_DEPTH)
    except RecursionError:
        raise InvalidError(f"the body is not a valid {kind.__name__}: it nests over {MAX_DEPTH} deep") from None
    except (ValueError, msgspec.DecodeError) as error:
        raise InvalidError(f"the body is not a valid {kind.__name__}: {str(error)[:500]}") from None
    return body


def _check(value: object, path: str, depth_left: int) -> None:
    if depth_left < 0:
        raise RecursionError
    if isinstance(value, int) and not -(2**63) <= value < 2**64:
        raise ValueError(f"the whole number at `{path}` does not fit in 64 bits")
    if isinstance(value, float) and not math.isfinite(value):
        raise ValueError(f"the number at `{path}` is not finite")
    if isinstance(value, Struct):
        for name, item in structs.asdict(value).items():
            _check(item, f"{path}.{name}", depth_left - 1)
    elif isinstance(value, dict | list):
        for item in value.values() if isinstance(value, dict) else value:
            _check(item, path, depth_left - 1)
