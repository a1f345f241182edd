"""Writes files so that their runs of zeros take no room, since a job's sparse file may be larger than its disk."""

import itertools
import os

_ZEROS = bytes(64 << 10)


def write_sparsely(descriptor: int, data: bytes | bytearray | memoryview) -> None:
    """Appends to a new file, whose position is at its end."""
    view, size = memoryview(data).cast("B"), len(_ZEROS)
    are_zeros = [_ZEROS.startswith(view[at : at + size]) for at in range(0, len(view), size)]
    for is_hole, blocks in itertools.groupby(are_zeros):
        run, view = view[: (length := size * len(list(blocks)))], view[length:]
        if is_hole:
            os.ftruncate(descriptor, os.lseek(descriptor, len(run), os.SEEK_CUR))
        while run and not is_hole:
            run = run[os.write(descriptor, run) :]
