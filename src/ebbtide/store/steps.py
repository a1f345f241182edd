"""How both record stores cut a commit into atomic steps, so that they behave alike."""

from collections.abc import Mapping

MAX_STEP_WRITES = 100
MAX_STEP_BYTES = 1 << 20

Step = list[tuple[str, bytes | None]]


def split(writes: Mapping[str, bytes | None]) -> list[Step]:
    """Always at least one step: committing nothing still proves that the spell lasts."""
    steps: list[Step] = [[]]
    room = MAX_STEP_BYTES
    for key, value in writes.items():
        size = len(key.encode()) + len(value or b"")
        if size > MAX_STEP_BYTES:
            raise ValueError(f"record {key[:100]!r} takes {size} bytes; the limit is {MAX_STEP_BYTES}")
        if size > room or len(steps[-1]) == MAX_STEP_WRITES:
            steps.append([])
            room = MAX_STEP_BYTES
        steps[-1].append((key, value))
        room -= size
    return steps


def prefix_end(prefix: bytes) -> bytes:
    """A bound above every UTF-8 key that starts with the prefix: UTF-8 never holds this byte."""
    return prefix + b"\xff"
