"""The bytes of the arrays that are passed to `Send`, `Recv` and the other calls whose names have a capital.

As in MPI, a contiguous array is taken in the order in which it lies in memory. Any other array is taken in C order.
"""

from typing import Any

import numpy as np

from ebbtide.job.api import Array, JobError


def checked(array: Any) -> Array:
    """The array itself, or its transpose if that is what lies in memory in C order."""
    if not isinstance(array, np.ndarray) or array.dtype.hasobject:
        what = f"an array of {array.dtype}" if isinstance(array, np.ndarray) else f"a {type(array).__qualname__}"
        raise JobError(
            f"this call takes a NumPy array of numbers, with no datatype or count beside it, not {what}. "
            "The calls in lower case take other values"
        )
    return array.T if array.flags.fnc else array


def writable(array: Any) -> Array:
    plain = checked(array)
    if not plain.flags.writeable:
        raise JobError("the array to receive into is read-only")
    return plain


def _view(array: Any) -> memoryview:
    """A flat view of the bytes of any array that can be sent: of its own memory if that is contiguous."""
    return np.ascontiguousarray(checked(array)).reshape(-1).view(np.uint8).data


def bytes_to_send(array: Any) -> memoryview:
    try:
        if type(array) is np.ndarray and not array.dtype.hasobject:
            return array.data.cast("B")
    except (TypeError, ValueError):  # it is empty or not in C order, or its type has no buffer format
        pass
    return _view(array)


def bytes_to_fill(array: Any) -> tuple[memoryview, tuple[Array, Array] | None]:
    """Where to write the bytes. If the array is not contiguous, also the array and the stand-in to copy it from."""
    if (type(array) is np.ndarray and array.flags.carray) or writable(array).flags.c_contiguous:
        return bytes_to_send(array), None
    stand_in = np.empty(array.shape, array.dtype)
    return _view(stand_in), (array, stand_in)
