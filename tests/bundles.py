"""Packs a job of one file in the test's own process, for rigs that stand in for the client and the controller."""

import io
import zipfile
from pathlib import Path


def bundle(target):
    """The job's file as a zip in memory, and the job's entry within it."""
    source, _, name = target.rpartition(":")
    with zipfile.ZipFile(archive := io.BytesIO(), "w") as zipped:
        zipped.write(source, Path(source).name)
    return archive.getvalue(), f"{Path(source).name}:{name}"
