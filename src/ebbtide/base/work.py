"""Long computations that an event loop can interleave with other things, and that anyone else just runs to the end."""

from collections.abc import Callable, Generator, Iterable
from typing import TypeVar

T = TypeVar("T")
U = TypeVar("U")

Work = Generator[None, None, T]  # yields wherever it may be put aside for a moment


def finish(work: Work[T]) -> T:
    try:
        while True:
            next(work)
    except StopIteration as stop:
        result: T = stop.value
        return result


def each(function: Callable[[T], U], items: Iterable[T]) -> Work[list[U]]:
    """Over the items as they are now, whatever is added or removed meanwhile."""
    results = []
    for item in list(items):
        results.append(function(item))
        yield
    return results
