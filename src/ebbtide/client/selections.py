"""How a caller picks iterations of a job's saved data, and what it is told of the arrays there."""

from typing import NamedTuple

Iterations = range | slice | int | None


class ArrayInfo(NamedTuple):
    """An array that blocks have written. Its shape and dtype are those of the last of its iterations."""

    shape: tuple[int, ...]
    dtype: str
    iterations: list[int]
