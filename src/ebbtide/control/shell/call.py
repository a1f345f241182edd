"""One request to the leader, and the checks on its parts."""

import asyncio
import math
import re
from collections.abc import Callable
from dataclasses import dataclass
from typing import TypeVar

import msgspec
from aiohttp import web

from ebbtide.control.core.commands import BusyError, InvalidError, Refusal, UnknownError
from ebbtide.control.core.controller import Controller
from ebbtide.control.core.job import Job
from ebbtide.control.shell.spell import Spell
from ebbtide.protocol.api import KEY_HEADER, MAX_KEY_CHARS, MAX_WAIT_S
from ebbtide.store.blobs import BlobsError, MissingBlobError
from ebbtide.store.checkpoint import DamagedError

_SMALL_BODY_BYTES = 4096
_KEY = re.compile(rf"[A-Za-z0-9][\w.:@+=-]{{0,{MAX_KEY_CHARS - 1}}}", re.ASCII)

T = TypeVar("T")


class TooLargeError(Refusal):
    pass


@dataclass(frozen=True)
class Call:
    request: web.Request
    spell: Spell

    @property
    def core(self) -> Controller:
        return self.spell.core

    @property
    def now(self) -> float:
        return self.spell.now()

    @property
    def name(self) -> str:
        return self.request.match_info["job"]

    @property
    def job(self) -> Job:
        return self.spell.commands.find(self.name)

    @property
    def key(self) -> str:
        key = self.request.headers.get(KEY_HEADER, "")
        if not _KEY.fullmatch(key):
            raise InvalidError(
                f"{KEY_HEADER} must be 1 to {MAX_KEY_CHARS} letters, digits or _.:@+=-, the first a letter or digit"
            )
        return key

    @property
    def wait_s(self) -> float:
        return min(self.number("wait", 0.0), MAX_WAIT_S)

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
                return msgspec.json.decode(await self.request.clone(client_max_size=limit + 1).read(), type=kind)
        except web.HTTPRequestEntityTooLarge:
            pass
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            raise InvalidError(f"the body is not a valid {kind.__name__}: {error}") from None
        raise TooLargeError(f"the body is over the limit of {limit} bytes")

    async def stored(self, work: Callable[[], T]) -> T:
        """Does blocking work on the checkpoint store."""
        try:
            return await asyncio.to_thread(work)
        except BlobsError as error:
            raise BusyError(f"the checkpoint store: {error}") from None
        except (DamagedError, MissingBlobError) as error:
            raise Refusal(f"the stored data is damaged: {error}") from None
        except LookupError as error:
            raise UnknownError(str(error)) from None
