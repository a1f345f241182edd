"""The records of what blocks publish: values from `Block.emit`, and parts of arrays from `Block.write`."""

import operator
import re
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from ebbtide.job.api import JobError
from ebbtide.job.cuts import unmasked
from ebbtide.job.numerics import describe_dtype

_NAME = re.compile(r"\w[\w.-]{0,99}", re.ASCII)


class Placement(Struct, frozen=True, array_like=True):
    """Where one block's part lies in a named array."""

    name: str
    shape: tuple[int, ...]  # of the whole array
    start: tuple[int, ...]
    stop: tuple[int, ...]
    dtype: Any  # as `describe_dtype` gives it


class Emitted(Struct, array_like=True):
    """One published value. On a cluster, a large `value` is replaced by a reference to it once it is stored."""

    iteration: int
    block: int
    value: bytes
    part: Placement | None = None  # set if the value is a part of an array


class ArrayPart(NamedTuple):
    """What `Block.write` emits."""

    values: NDArray[Any]
    placement: Placement


def array_part(name: str, values: Any, region: slice | Sequence[slice], shape: int | Sequence[int]) -> ArrayPart:
    """Checks the arguments of `Block.write`. Axes of `values` beyond those of `shape` are whole in every part."""
    if not isinstance(name, str) or not _NAME.fullmatch(name):
        raise JobError(f"an array's name is 1 to 100 letters, digits or _.-, not {name!r:.120}")
    lengths = tuple(map(operator.index, shape if isinstance(shape, Sequence) else [shape]))
    slices = tuple(region) if isinstance(region, Sequence) else (region,)
    if len(slices) > len(lengths) or not all(type(one) is slice and one.step in (None, 1) for one in slices):
        raise JobError(f"the region of {name} must be a slice without a step for each axis of {lengths}, not {region}")
    array = np.asarray(unmasked(values), order="C")
    lengths += array.shape[len(lengths) :]
    slices += (slice(None),) * (len(lengths) - len(slices))
    spans = [range(length)[one] for length, one in zip(lengths, slices, strict=True)]
    if array.shape != tuple(map(len, spans)):
        raise JobError(
            f"region {region} of {name}, an array of shape {lengths}, takes values of shape "
            f"{tuple(map(len, spans))}, not {array.shape}"
        )
    start = tuple(span.start for span in spans)
    stop = tuple(map(operator.add, start, array.shape))
    return ArrayPart(array, Placement(name, lengths, start, stop, describe_dtype(array.dtype)))
