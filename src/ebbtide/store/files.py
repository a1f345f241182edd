"""A job's file, as a client is told of it."""

from collections.abc import Iterator

from msgspec import Struct

from ebbtide.store.chunks import Span

ABOVE = "_parent"  # stands for ".." in the name of a file that lies above the working directory


class StoredFile(Struct, frozen=True):
    name: str  # relative to the working directory, as it is fetched
    seat: int  # the rank that has this version; up to 0.5.0, the worker
    term: int  # up to 0.5.0, that worker's attempt
    modified_ns: int
    checksum: str  # up to 0.5.0
    spans: list[Span]  # the contents, in order
    stamps: str = ""  # see `legacy/maps.py`

    @property
    def size(self) -> int:
        return sum(span.length for span in self.spans)

    def chunks(self) -> Iterator[Span]:
        """Its contents, in spans that each take one read."""
        return (part for span in self.spans for part in span.by_chunk())
