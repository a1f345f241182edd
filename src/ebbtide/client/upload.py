"""Uploads what is too large to go inside a submission: the job's inputs, and its files if they are many or large."""

import importlib
import io
import os
import zipfile
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import replace
from pathlib import Path
from typing import IO, Any, cast

import msgspec
import numpy as np
from msgspec import Struct, structs
from numpy.typing import NDArray

from ebbtide.client.errors import ClientError
from ebbtide.client.objects import objects_to_write
from ebbtide.client.own_output import output_files
from ebbtide.client.transport import Transport
from ebbtide.job.inputs import InputFile, open_array, read_box
from ebbtide.job.loading import shipping
from ebbtide.job.loading.whole_folder import Plan
from ebbtide.job.numerics import describe_dtype
from ebbtide.job.tiles import Box, slabs, whole
from ebbtide.job.values import checksum
from ebbtide.protocol import api
from ebbtide.protocol.data import SKIPPED_UPLOAD, Upload, UploadRequest
from ebbtide.store.blobs import Buffer, Objects
from ebbtide.store.bundle import INDEX_MEMBER, BundleIndex, StoredInput
from ebbtide.store.chunks import CHUNK_BYTES, STRIPE_CHUNKS, ChunkWriter, Span

INLINE_BYTES = CHUNK_BYTES  # files that come to no more than this go inside the submission


class LargeFiles(Struct, frozen=True):
    """The files of a submission that have to be uploaded separately."""

    files: Plan | None  # None if they are in the submission's `code`
    inputs: Sequence[InputFile]
    compared: bytes = b""  # that `code` in the form in which repeats are compared
    versions: dict[Path, tuple[int, int, int]] = {}  # as in `Plan`


class LargeSubmission(api.Submission, frozen=True, kw_only=True):
    """A submission whose large files are still on this computer. `Client.send` uploads them first."""

    large: LargeFiles


class _DiscardedObjects:
    """Takes the place of the store when only the files' checksums are needed."""

    def put(self, key: str, parts: Sequence[Buffer]) -> None:
        pass

    def get(self, key: str, offset: int = 0, length: int | None = None) -> Buffer:
        raise LookupError(key)


def with_files(submission: api.Submission, files: Plan, inputs: Sequence[InputFile]) -> api.Submission:
    """Adds the job's files and inputs to a submission that has no code yet."""
    files = replace(files, own_logs=frozenset(output_files()))
    if files.size > INLINE_BYTES:
        return LargeSubmission(**structs.asdict(submission), large=LargeFiles(files, inputs, b"", files.versions))
    submission, compared = structs.replace(submission, code=_packed(files)), _packed(_as_compared(files))
    if inputs:
        return LargeSubmission(**structs.asdict(submission), large=LargeFiles(None, inputs, compared, files.versions))
    return _with_contents(submission, compared)


def _packed(files: Plan) -> bytes:
    shipping.write(files, code := io.BytesIO())
    return code.getvalue()


def _as_compared(files: Plan) -> Plan:
    """What a repeated submission must have alike: neither the times, nor a file that this command prints to."""
    printed_to = {Path(os.path.realpath(f"/proc/self/fd/{descriptor}")) for descriptor in (1, 2)}
    return replace(files, files=[file for file in files.files if file not in printed_to], keeps_times=False)


def _with_contents(submission: api.Submission, compared: bytes) -> api.Submission:
    environment = structs.replace(submission.environment, contents=checksum([compared]))
    return structs.replace(submission, environment=environment)


def _with_index(code: bytes, index: BundleIndex) -> bytes:
    with zipfile.ZipFile(bundle := io.BytesIO(code), "a") as zipped:
        zipped.writestr(zipfile.ZipInfo(INDEX_MEMBER), msgspec.msgpack.encode(index))
    return bundle.getvalue()


@contextmanager
def uploaded(transport: Transport, submission: api.Submission, key: str) -> Iterator[api.Submission]:
    """Stores the submission's large files, if it has any, and yields what is left to send with this key."""
    if not isinstance(submission, LargeSubmission):
        yield submission
        return
    large = submission.large
    size = (large.files.size if large.files else 0) + sum(map(_size, large.inputs))
    request = msgspec.json.encode(UploadRequest(submission.spec, size + size // STRIPE_CHUNKS))
    begun = msgspec.json.decode(transport.request("POST", "/v1/uploads", request, key, api.COPY_S), type=Upload)
    try:
        catalog = _store(objects_to_write(transport, begun) if begun.name else _DiscardedObjects(), large)
        timeless = large.files and _store_files(_DiscardedObjects(), _as_compared(large.files))
        compared = _with_index(large.compared, structs.replace(catalog, files=timeless))
        fields = {field: getattr(submission, field) for field in api.Submission.__struct_fields__}
        rest = _with_contents(api.Submission(**fields), compared)
        yield structs.replace(rest, code=_with_index(submission.code, catalog), upload=begun.name or SKIPPED_UPLOAD)
    except BaseException:
        # This does nothing if the job was made after all. The controller would otherwise wait for an hour.
        with suppress(ClientError):
            Transport(transport.access, 0).request("POST", f"/v1/uploads/{begun.name}/abandon", None, key)
        raise


def as_packed_without_real_paths(submission: api.Submission, scratch: Path) -> api.Submission | None:
    """A program as it was sent before bundles had real paths. None if it has a secret, or a link that leads out."""
    if not ((program := submission.spec.program) and program.start):
        return None
    if not (files := submission.large.files if isinstance(submission, LargeSubmission) else None):
        shipping.unpack(submission.code, scratch)
        added = {name: scratch / name for name in [program.stdin] if name}
        files = Plan(scratch, scratch, sorted(scratch.rglob("*")), 0, added=added, keeps_times=True)
    home, top = files.root / program.start, os.path.realpath(files.root)
    own = [path for path in (*files.files, *files.links) if home in path.parents]
    ends = {one: files.root / os.path.realpath(one).removeprefix(top).lstrip("/") for one in own if one.is_symlink()}
    if files.withheld or not all(end.is_relative_to(home) for end in ends.values()):
        return None
    own, links = [one for one in own if one not in ends], {one: os.path.relpath(ends[one], one.parent) for one in ends}
    spec = structs.replace(submission.spec, program=structs.replace(program, start=""))
    fields = {field: getattr(submission, field) for field in api.Submission.__struct_fields__}
    older = structs.replace(api.Submission(**fields), spec=spec, code=b"")
    return with_files(older, replace(files, root=home, files=own, links=links, above=[], is_older_layout=True), ())


def _size(source: InputFile) -> int:
    with open_array(Path(source.path), source.dataset) as array:
        return int(array.nbytes)


def _store(objects: Objects, large: LargeFiles) -> BundleIndex:
    inputs = [_store_input(objects, f"input-{at}", one, large.versions) for at, one in enumerate(large.inputs)]
    return BundleIndex(inputs, _store_files(objects, large.files) if large.files else None)


def _store_files(objects: Objects, files: Plan) -> Span:
    with ChunkWriter(objects, "files") as writer:
        shipping.write(files, cast(IO[bytes], writer))
    return writer.span


def _store_input(objects: Objects, key: str, source: InputFile, versions: dict[Path, Any]) -> StoredInput:
    """Reads the input twice, for the reason that `shipping.write` gives."""
    before = versions.setdefault(Path(source.path), shipping.version_of(source.path))
    stored = _copy_input(objects, key, source)
    if _copy_input(_DiscardedObjects(), key, source) != stored or shipping.version_of(source.path) != before:
        raise ClientError(f"the input {source.path} changed while it was being uploaded; submit again once it is whole")
    return stored


def _copy_input(objects: Objects, key: str, source: InputFile) -> StoredInput:
    with open_array(Path(source.path), source.dataset) as array, ChunkWriter(objects, key) as writer:
        shape, dtype, transposed = tuple(array.shape), array.dtype, False
        if isinstance(array, np.memmap):  # read as a file, since mapped pages would count as this process's memory
            transposed = array.flags.fnc
            with open(source.path, "rb", buffering=0) as file:
                file.seek(array.offset)
                writer.write_from(file, array.nbytes)
        else:
            for slab in slabs(shape, dtype.itemsize, whole(shape)):
                writer.write(_read_slab(source, array, slab).reshape(-1).view(np.uint8).data)
    return StoredInput(source.names, source.dataset, shape, describe_dtype(dtype), transposed, writer.span)


def _read_slab(source: InputFile, array: Any, slab: Box) -> NDArray[Any]:
    """The job may import `hdf5plugin` for a compression filter, but it has done so in another process."""
    with suppress(OSError):
        return read_box(array, slab)
    with suppress(ImportError):
        importlib.import_module("hdf5plugin")
    try:
        return read_box(array, slab)
    except OSError as error:
        raise ClientError(f"cannot read the input {source.path}: {error}") from None
