"""Turns the files that a user names for `ebbtide put` into an edit: their names in the job, and their contents."""

import logging
import os
import secrets
import shlex
import shutil
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path

from ebbtide.base.cluster_files import ClusterFiles
from ebbtide.base.text import some_of
from ebbtide.client.errors import ClientError
from ebbtide.client.objects import ControllerObjects
from ebbtide.client.transport import Transport, job_path
from ebbtide.job.api import JobError
from ebbtide.job.loading.plain_files import version_of
from ebbtide.job.loading.whole_folder import sendable_in
from ebbtide.protocol.api import JobStatus
from ebbtide.protocol.data import MAX_EDITED_FILES, NewEdit
from ebbtide.store.chunks import CHUNK_BYTES, ChunkWriter
from ebbtide.store.edits import EditedFile

log = logging.getLogger(__name__)

_ON_LEFT_OUT = "These are ignored, are links or seem to hold secrets, and are not sent unless you name each itself"
_MOST_NAMED = 5

Files = Sequence[str | Path] | Mapping[str, str | Path]  # paths here; or, by its name in the job, each one's path here


def new_edit(transport: Transport, job: JobStatus, files: Files) -> NewEdit:
    """The first few megabytes go in the request, and the rest is uploaded now."""
    named = files.items() if isinstance(files, Mapping) else [(_name_in_job(job, Path(path)), path) for path in files]
    sources: dict[str, Path] = {}
    for name, path in (found for top, given in named for found in _files_at(job, top, Path(given))):
        if sources.setdefault(name, path).resolve() != path.resolve():
            raise ClientError(f"both {sources[name]} and {path} would be the job's {name}")
        if len(sources) > MAX_EDITED_FILES:
            raise ClientError(f"one edit may have {MAX_EDITED_FILES:,} files at most")
    if not sources:
        raise ClientError("there is no file to put")
    edited, room = [], CHUNK_BYTES
    for name, path in sources.items():
        version, status = version_of(path), path.stat()
        mode = status.st_mode & 0o777
        if status.st_size <= room:
            edited.append(EditedFile(name, path.read_bytes(), mode=mode))
            room -= status.st_size
        else:
            objects = ControllerObjects(transport, job_path(job.id, "edited"))
            with open(path, "rb") as file, ChunkWriter(objects, secrets.token_hex(12)) as writer:
                shutil.copyfileobj(file, writer)
            edited.append(EditedFile(name, stored=writer.span, mode=mode))
        if version_of(path) != version:
            raise ClientError(f"{path} changed while it was being sent; put it again once it is whole")
    return NewEdit(edited)


def _name_in_job(job: JobStatus, path: Path) -> str:
    """A file in the folder that the job was submitted from keeps its place there. Any other has the name as typed."""
    real = path.resolve() if path.name in ("", "..") else path.parent.resolve() / path.name
    for folder in job.spec.directory_names:
        for known in (Path(os.path.abspath(path)), real) if ".." not in path.parts else (real,):
            if known.is_relative_to(folder):
                return str(known.relative_to(folder))
    is_asked_for = f"`ebbtide put {job.id} {shlex.quote(str(real))}`" in (job.error or "")  # a placeholder's file
    if is_asked_for or any(real.is_relative_to(folder) for folder in job.spec.own):
        return str(real)
    if path.is_absolute() or ".." in path.parts:
        raise ClientError(f"{path} is not in the job's directory or in a folder that it owns; name it with --as")
    return str(path)


def _files_at(job: JobStatus, name: str, path: Path) -> Iterator[tuple[str, Path]]:
    """A file that the user has named goes, unless it is a cluster's. Of a folder, what `run` would ship goes."""
    if not path.exists():
        raise ClientError(f"there is no file {path}")
    if path in ClusterFiles(Path.cwd()):
        raise ClientError(f"cannot put {path}: it belongs to a cluster, whose files hold its secrets")
    if not (path.is_dir() or path.is_file()):
        raise ClientError(f"cannot put {path}: it is a pipe, a socket or a device")
    for inner, file in (_sendable_in(job, path) if path.is_dir() else {Path(): path}).items():
        if (full := os.path.normpath(Path(name, inner))) != full.encode(errors="replace").decode():
            raise ClientError(f"the name {full!r} is not text in UTF-8")
        yield full, file


def _sendable_in(job: JobStatus, folder: Path) -> dict[Path, Path]:
    """The ignore file that counts is that of the job's folder in which this one lies, or else of the current one."""
    roots = (Path(root) for root in (*job.spec.directory_names[:1], *job.spec.own))
    try:
        found = sendable_in(folder, next(filter(folder.resolve().is_relative_to, roots), Path.cwd()))
    except JobError as error:
        raise ClientError(str(error)) from None
    if names := [str(folder / name) for name in found.left_out]:
        log.warning("%s: %s", _ON_LEFT_OUT, some_of(names, _MOST_NAMED))
    return found.files
