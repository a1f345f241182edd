"""pandas copies shared memory before it writes, by records of who shares it. Its pickles leave those records out."""

from collections.abc import Iterable
from typing import Any

import numpy as np

Links = list[tuple[Any, list[int]]]  # each frame, series or index, with a number for the record of each of its parts


def is_frame(cls: type) -> bool:
    return hasattr(cls, "_typ") and any(base.__name__ in ("NDFrame", "Index") for base in cls.__mro__)


def _parts(frame: Any) -> list[tuple[Any, str]]:
    """Whatever has a record, and the attribute that holds it."""
    if hasattr(frame, "_mgr"):
        return [(block, "refs") for block in frame._mgr.blocks]
    return [] if frame._typ in ("rangeindex", "multiindex") else [(frame, "_references")]


def columns_of(frame: Any) -> list[Any]:
    """The plain arrays that hold its values."""
    held = (getattr(part, "values", None) for part, name in _parts(frame) if name == "refs")
    return [one for one in held if type(one) is np.ndarray]


def links_of(frames: Iterable[Any]) -> Links:
    numbers: dict[int, int] = {}
    return [
        (
            frame,
            [numbers.setdefault(id(getattr(part, name, None) or part), len(numbers)) for part, name in _parts(frame)],
        )
        for frame in frames
    ]


def link(links: Links) -> None:
    """Makes the copies share records as the originals did."""
    records: dict[int, Any] = {}
    for frame, numbers in links:
        for (part, name), number in zip(_parts(frame), numbers, strict=True):
            if (own := getattr(part, name, None)) and (record := records.setdefault(number, own)) is not own:
                setattr(part, name, record)
                record.add_reference(part) if name == "refs" else record.add_index_reference(part)
