"""Notices that a checked job passes data from one block to another through its working directory."""

import os
import sys
from contextlib import suppress
from pathlib import Path
from typing import Any

from ebbtide.job.loading.import_hooks import after_import
from ebbtide.job.process.position import tracker
from ebbtide.job.ranks import hdf5_openings
from ebbtide.job.ranks.context import process


def watch(folder: Path, advice: list[str]) -> None:
    """Watches this process for good. The first step or result that reads what another block's wrote adds `advice`."""
    start, written_by, has_advised = f"{folder.resolve()}/", dict[str, set[int]](), False

    def on_opening(path: str, flags: int) -> None:
        nonlocal has_advised
        block, writers = process.current.index, written_by.setdefault(path, set())
        if flags & (os.O_TRUNC | os.O_EXCL) or not os.path.exists(path):
            writers.clear()
        if flags & (os.O_WRONLY | os.O_RDWR):
            writers.add(block)
        elif (others := writers - {block}) and not has_advised:
            has_advised = True
            advice.append(
                f"block {block} reads the file {path.removeprefix(start)}, which block {min(others)} has written. On a "
                "cluster it finds only what the blocks of its own worker have written. Unless it makes the file "
                "where that is missing, send the data in a message."
            )

    def on_event(event: str, args: tuple[Any, ...]) -> None:
        if event in ("open", hdf5_openings.EVENT, "os.rename") and tracker.in_hook and tracker.iteration >= 0:
            name, flags = (args[1], os.O_WRONLY | os.O_TRUNC) if event == "os.rename" else (args[0], args[2])
            with suppress(TypeError, OSError):  # it is a descriptor or a stream, or the current folder is gone
                if (path := os.fsdecode(os.path.abspath(name))).startswith(start) and "/__pycache__/" not in path:
                    on_opening(path, flags)

    sys.addaudithook(on_event)
    after_import("h5py", hdf5_openings.audit)
