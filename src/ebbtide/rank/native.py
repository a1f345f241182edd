"""Python's view of `fabric/c/wire.c`, which frames a block's messages and makes its commonest calls.

A rank that shares its core runs each call with cold caches, and Python then takes several times as long as the message.
So C makes the calls that are *plain*. It leaves every other call, and every error, to the Python.
See journal/cold-caches.md.
"""

import ctypes
import os
from array import array
from collections.abc import Callable, Sequence
from functools import cache
from types import SimpleNamespace
from typing import Any, Protocol, TypeVar, cast

import msgspec
import numpy as np

from ebbtide.job.api import Array
from ebbtide.job.buffers import Layout, type_name
from ebbtide.job.values import Buffer

T = TypeVar("T")

FLOAT_REDUCTIONS = "sum", "min", "max"  # in the order of the C's enum
_PLAIN_TYPES = map(np.dtype, "?" + np.typecodes["AllInteger"] + np.typecodes["AllFloat"])
_PLAIN_LABELS = {dtype: msgspec.msgpack.encode(Layout(type_name(dtype))) for dtype in _PLAIN_TYPES}

Head = tuple[int, bytes, bytes | int]  # the sender's iteration; the label; and a short body, or the size of a long one


class Shared(ctypes.Structure):
    """What the C and the Python both know of the running hook."""

    _fields_ = (
        ("thread", ctypes.c_ulong),  # the only one that may make calls, or 0
        ("iteration", ctypes.c_int64),
        ("unreceived", ctypes.c_int64),  # messages that this rank has ever sent to others, less those that it has taken
        ("sent_to", ctypes.c_int64),  # the block, or -1, and the tag of the hook's latest point-to-point message
        ("sent_tag", ctypes.c_int64),
        ("objects", ctypes.py_object * 6),
    )


class Calls(Protocol):
    """The C's functions for one wire. A peer is a rank in that wire's group, other than the caller."""

    def post(self, peer: int, tag: int, label: bytes, body: "Buffer | Array", copies: bool, /) -> bool:
        """Returns whether a part has yet to leave. Unless it `copies`, the body must stay as it is until a flush."""

    def take(self, peer: int, tag: int, /) -> Head:
        """Waits for a message."""

    def take_body(self, peer: int, tag: int, room: memoryview, /) -> None:
        """Follows a `take` that gave a size."""

    def swap_parts(self, sent: memoryview, filled: memoryview, /) -> None:
        """MPI's `Alltoall`, for buffers that are apart and not empty. All ranks must have agreed on their size."""

    # A call is plain if the hook's thread makes it, with ints in range, and an `ndarray` of numbers in C order.

    def post_plain(self, peer: object, tag: object, sent: object, /) -> bool | None:
        """As `post`, with a copy. None if the call is not plain."""

    def plain_cells(self, peer: object, tag: object, target: object, /) -> bytes | None:
        """The array's key in `Hook.filling`. None if the call is not plain, or the array is empty or read-only."""

    def take_plain(self, peer: int, tag: int, target: Array, /) -> bool:
        """Fills the array, if the call is plain and the next message has its type and size. Else it takes nothing."""

    def offer_float(self, value: object, name: bytes, reduction: int, others: bytes, /) -> bool:
        """A round's way up, if this block and its children offer floats. Else it takes nothing, and sends nothing.

        Rank 0 then finds the answer as its own next message, which is due to `others`.
        """

    def answer_float(self, relays: Callable[[T, bytes], dict[int, bytes]], places: T, /) -> Any:
        """A round's way down, if the answer is a float. Else it takes nothing, and returns None."""


@cache
def library() -> ctypes.CDLL:
    """The message library, and the small one for blocks. The second must be loaded before MPI."""
    ctypes.CDLL(os.environ["EBBTIDE_LIBBLOCK"], ctypes.RTLD_GLOBAL)
    return ctypes.CDLL(None)


@cache
def shared() -> Shared:
    found = Shared.in_dll(library(), "ebbtide_shared")
    found.objects = np.ndarray, int, float, np.float64, "dtype", _PLAIN_LABELS
    return found


def bind(wire: int, rank: int, members: Sequence[int]) -> Calls:
    function = ctypes.PYFUNCTYPE(ctypes.py_object, ctypes.c_char_p, ctypes.py_object)(("ebbtide_bind", library()))
    route = array("I", [wire, rank, len(members), *members]).tobytes()
    names = (name for name in vars(Calls) if not name.startswith("_"))
    return cast(Calls, SimpleNamespace(**{name: function(name.encode(), route) for name in names}))
