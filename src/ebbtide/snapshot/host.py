"""What this host allows."""

import functools

from msgspec import Struct

from ebbtide.snapshot.setup import Mode


class Host(Struct, frozen=True):
    mode: Mode  # the best that works here
    why: str  # why no better one does; empty with namespaces
    processor: str  # a rank moves only between hosts that agree in this


@functools.cache
def this_host() -> Host:
    """Tries each mode once, which takes some milliseconds."""
    raise NotImplementedError
