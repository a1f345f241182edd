"""Makes the `tempfile` objects of a later hook again. Their files travel as any others do."""

import tempfile
import weakref
from typing import Any

from ebbtide.job.ranks.temporary import is_temporary


def recipe(resource: Any) -> tuple[Any, ...] | None:
    cls = type(resource)
    if cls is tempfile.TemporaryDirectory:
        return _folder, (resource.name, resource._finalizer.alive)
    if cls is tempfile._TemporaryFileWrapper:
        return cls, (resource.file, resource.name, resource._closer.delete and not resource.file.closed)
    if cls is tempfile.SpooledTemporaryFile:
        if not resource.closed:
            resource.rollover()
        return cls, (), dict(vars(resource))
    return None


def _folder(name: str, is_removed_at_end: bool) -> Any:
    folder: Any = tempfile.TemporaryDirectory()
    folder.cleanup()
    folder.name = name
    if is_removed_at_end:
        folder._finalizer = weakref.finalize(folder, folder._rmtree, name, True)
    return folder


def keep_file(resource: Any) -> None:
    """Its block is leaving. The temporary folder has been saved, but a file in any other place is still needed."""
    if type(resource) is tempfile.TemporaryDirectory and not is_temporary(str(resource.name)):
        vars(resource)["_finalizer"].detach()
    elif type(resource) is tempfile._TemporaryFileWrapper and not is_temporary(str(resource.name)):
        vars(resource)["_closer"].delete = False
