"""The arrays that are passed to `Send`, `Recv` and the other calls whose names have a capital.

MPI copies contiguous arrays as they lie in memory, and takes no others. Here an array that is not contiguous is taken
by its indices, so that element [i, j] arrives at [i, j]. The two rules disagree about an array in Fortran order and one
in C order, so that pair is refused.
"""

from functools import lru_cache
from typing import Any, Literal

import numpy as np
from msgspec import Struct

from ebbtide.job.api import Array, JobError
from ebbtide.job.values import checksum

_NAME_CHARS = 1000
_ORDERS = {"C": "in C order", "F": "in Fortran order", "strided": "that is not contiguous"}


class Layout(Struct, frozen=True, array_like=True, gc=False):
    """What the receiver must know of the array that was sent."""

    dtype: str  # as `type_name` gives it
    order: Literal["C", "F", "strided"] = "C"  # an array with only one axis longer than 1 counts as "C"
    shape: tuple[int, ...] = ()


@lru_cache(maxsize=256)
def type_name(dtype: np.dtype[Any]) -> str:
    """Equal for equal dtypes, and for no others."""
    if dtype.subdtype:
        return f"{dtype.shape} of {type_name(dtype.base)}"
    if not dtype.fields:
        return str(dtype)
    fields = [f"{name!r}: {type_name(dtype[name])} at {dtype.fields[name][1]}" for name in dtype.names or ()]
    text = f"records of {dtype.itemsize} bytes ({', '.join(fields)})"
    return text if len(text) < _NAME_CHARS else f"{text[:_NAME_CHARS]}... {checksum([text.encode()])}"


def layout_of(array: Array) -> Layout:
    strided = not array.flags.forc and array.size not in array.shape
    return Layout(type_name(array.dtype), "F" if array.flags.fnc else "strided" if strided else "C", array.shape)


def in_memory_order(sent: Layout, target: Array) -> bool:
    """Whether the elements pair up in Fortran order, and not by their indices. Raises if neither is right."""
    if sent.dtype != type_name(target.dtype):
        raise JobError(f"an array of {sent.dtype} cannot fill one of {type_name(target.dtype)}: use the same dtype")
    if sent.order != "F" and not target.flags.fnc:
        return False
    own = layout_of(target)
    if "strided" in (sent.order, own.order) and sent.shape == own.shape:
        return False
    if sent.order == "F" and target.flags.f_contiguous:
        return True
    raise JobError(
        f"an array {_ORDERS[sent.order]} cannot fill one of shape {own.shape} {_ORDERS[own.order]}, since its elements "
        "would be scrambled. Give both the same order and shape, or pass the Fortran-ordered one's `.T` to copy memory"
    )


def paired(sendbuf: Any, recvbuf: Any) -> tuple[Array, Array, str]:
    """The two arrays of a collective, as views to take in C order; and the type that all blocks must agree on."""
    sent, target = checked(sendbuf), writable(recvbuf)
    if sent.size != target.size or sent.dtype != target.dtype:
        raise JobError(
            f"this call takes two arrays of one size and type, not {sent.size} of {sent.dtype} "
            f"and {target.size} of {target.dtype}"
        )
    if (sent.flags.fnc or target.flags.fnc) and in_memory_order(layout_of(sent), target):
        return sent.T, target.T, f"{type_name(sent.dtype)} in Fortran order"
    return sent, target, type_name(sent.dtype)


def place(sent: Layout, elements: Array, target: Array) -> None:
    """Fills `target` from the elements of the array that was sent, which are in the order in which they travel."""
    in_memory_order(sent, target)  # for its refusals
    target[...] = elements.reshape(-1).reshape(target.shape, order="F" if sent.order == "F" else "C")


def as_it_travels(array: Array) -> Array:
    """A view whose C order is the array's order in memory, if it is contiguous."""
    return array.T if array.flags.fnc else array


def checked(array: Any) -> Array:
    if not isinstance(array, np.ndarray) or array.dtype.hasobject:
        what = f"an array of {array.dtype}" if isinstance(array, np.ndarray) else f"a {type(array).__qualname__}"
        raise JobError(
            f"this call takes a NumPy array of numbers, with no datatype or count beside it, not {what}. "
            "The calls in lower case take other values"
        )
    return array if type(array) is np.ndarray else np.asarray(array)


def writable(array: Any) -> Array:
    plain = checked(array)
    if not plain.flags.writeable:
        raise JobError("the array to receive into is read-only")
    return plain


def bytes_of(array: Array) -> memoryview:
    """The array's bytes in C order: its own memory if it lies so, and else a copy."""
    try:
        return array.data.cast("B")
    except (TypeError, ValueError):  # it is empty or not in C order, or its type has no buffer format
        return np.ascontiguousarray(array).reshape(-1).view(np.uint8).data
