"""How a simulated machine tells a replayed job that its work takes longer: one number, in a file that both map."""

import mmap
import os
import struct
from pathlib import Path

VARIABLE = "EBBTIDE_SLOWDOWN"


def set_factor(path: Path, factor: float) -> None:
    """In place, so that those who have mapped the file see it."""
    with open(os.open(path, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
        file.write(struct.pack("d", factor))


def watch() -> "memoryview[float]":
    """Item 0 is always the present factor, and costs no system call to read. Off a simulated machine it is 1."""
    path = os.environ.get(VARIABLE)
    if path is None:
        return memoryview(struct.pack("d", 1.0)).cast("d")
    with open(path, "rb") as file:
        return memoryview(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)).cast("d")
