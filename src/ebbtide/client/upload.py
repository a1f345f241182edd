"""Uploads what is too large to go inside a submission: the job's inputs, and its files if they are many or large."""

import importlib
import io
import os
import zipfile
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import replace
from pathlib import Path
from typing import IO, Any, cast

import msgspec
import numpy as np
from msgspec import Struct, structs
from numpy.typing import NDArray

from ebbtide.client.errors import ClientError, RefusedError
from ebbtide.client.objects import objects_to_write
from ebbtide.client.own_output import batch_logs, output_files
from ebbtide.client.transport import Transport
from ebbtide.job.inputs import InputFile, open_array, read_box
from ebbtide.job.loading import shipping
from ebbtide.job.loading.environment import Archive
from ebbtide.job.loading.plain_files import Version, version_of
from ebbtide.job.loading.whole_folder import Plan
from ebbtide.job.numerics import describe_dtype
from ebbtide.job.tiles import Box, slabs, whole
from ebbtide.job.values import checksum
from ebbtide.protocol import api
from ebbtide.protocol.data import SKIPPED_UPLOAD, Upload, UploadRequest
from ebbtide.store import environments
from ebbtide.store.blobs import Buffer, Objects
from ebbtide.store.bundle import INDEX_MEMBER, BundleIndex, StoredInput
from ebbtide.store.chunks import CHUNK_BYTES, STRIPE_CHUNKS, ChunkWriter

INLINE_BYTES = CHUNK_BYTES  # files that come to no more than this go inside the submission


class LargeFiles(Struct, frozen=True):
    """The files of a submission that have to be uploaded separately."""

    files: Plan | None  # None if they are in the submission's `code`
    inputs: Sequence[InputFile]
    versions: dict[str, Version] = {}  # as in `Plan`
    software: Archive | None = None


class Packed(Struct):
    """A bundle, which all the jobs of an array share as long as they ship the same files and inputs."""

    code: bytes = b""  # empty if the files are large
    contents: str = ""  # as in `Environment`
    sent: api.Submission | None = None  # the last submission that has uploaded the large files
    job: str | None = None  # that it has made


class Prepared(api.Submission, frozen=True, kw_only=True):
    """A submission with what `Client.send` needs besides, such as the large files, which it uploads first."""

    plan: Plan
    packed: Packed
    large: LargeFiles | None

    def bare(self) -> api.Submission:
        return api.Submission(**{field: getattr(self, field) for field in api.Submission.__struct_fields__})


class DiscardedObjects:
    """Takes the place of the store when only the files' checksums are needed."""

    def put(self, key: str, parts: Sequence[Buffer]) -> None:
        pass

    def get(self, key: str, offset: int = 0, length: int | None = None) -> Buffer:
        raise LookupError(key)


def with_files(
    submission: api.Submission, files: Plan, inputs: Sequence[InputFile], software: Archive | None = None
) -> api.Submission:
    """Adds the job's files, inputs and environment to a submission that has no code yet."""
    is_large = files.size + len(files.plain) * shipping.ITEM_BYTES > INLINE_BYTES
    files = replace(files, own_logs=frozenset(output_files()), batch_logs=frozenset(batch_logs()))
    # A job's constructor may have written an input anew, under the name that the last job of its array has used.
    key = repr([(one, version_of(one.path), os.stat(one.path).st_ctime_ns) for one in inputs])
    if (packed := files.packed.get(key)) is None:
        code = io.BytesIO()
        contents = "" if is_large else shipping.write(files, code)
        files.packed.clear()
        packed = files.packed[key] = Packed(code.getvalue(), contents)
    spec = structs.replace(submission.spec, environment=software.spec if software else None)
    submission = with_contents(structs.replace(submission, spec=spec, code=packed.code), packed.contents)
    large = LargeFiles(files if is_large else None, inputs, files.versions, software)
    has_large = is_large or inputs or software
    return Prepared(**structs.asdict(submission), plan=files, packed=packed, large=large if has_large else None)


def with_contents(submission: api.Submission, contents: str) -> api.Submission:
    return structs.replace(submission, environment=structs.replace(submission.environment, contents=contents))


def with_index(code: bytes, index: BundleIndex) -> bytes:
    with zipfile.ZipFile(bundle := io.BytesIO(code), "a") as zipped:
        zipped.writestr(zipfile.ZipInfo(INDEX_MEMBER), msgspec.msgpack.encode(index))
    return bundle.getvalue()


def send(
    transport: Transport, submission: api.Submission, key: str, post: Callable[[api.Submission], api.JobStatus]
) -> api.JobStatus:
    """Calls `post` with what is left to send once the large files, if there are any, are in the store."""
    if not isinstance(submission, Prepared):
        return post(submission)
    bare, packed = submission.bare(), submission.packed
    if submission.large is None:
        return post(bare)
    if sent := packed.sent:
        try:
            again = structs.replace(bare, code=sent.code, upload_of=packed.job)
            return post(with_contents(again, sent.environment.contents))
        except RefusedError as error:
            if error.code != api.NO_SUCH_UPLOAD:
                raise
    with _uploaded(transport, bare, submission.large, key) as rest:
        job = post(rest)
    packed.sent, packed.job = rest, job.id
    return job


@contextmanager
def _uploaded(
    transport: Transport, submission: api.Submission, large: LargeFiles, key: str
) -> Iterator[api.Submission]:
    size = (large.files.size if large.files else 0) + sum(map(_size, large.inputs))
    request = msgspec.json.encode(UploadRequest(submission.spec, size + size // STRIPE_CHUNKS))
    begun = msgspec.json.decode(transport.request("POST", "/v1/uploads", request, key, api.COPY_S), type=Upload)
    try:
        objects = objects_to_write(transport, begun) if begun.name else DiscardedObjects()
        catalog, contents = _store(objects, large)
        if large.software and begun.wants_environment:
            environments.upload(objects, large.software.file)
        compared = msgspec.msgpack.encode([contents or submission.environment.contents, catalog.inputs])
        rest = with_contents(submission, checksum([compared]))
        yield structs.replace(rest, code=with_index(submission.code, catalog), upload=begun.name or SKIPPED_UPLOAD)
    except BaseException:
        # This does nothing if the job was made after all. The controller would otherwise wait for an hour.
        with suppress(ClientError):
            Transport(transport.access, 0).request("POST", f"/v1/uploads/{begun.name}/abandon", None, key)
        raise


def _size(source: InputFile) -> int:
    with open_array(Path(source.path), source.dataset) as array:
        return int(array.nbytes)


def _store(objects: Objects, large: LargeFiles) -> tuple[BundleIndex, str]:
    """Also returns what `shipping.write` does, if there are files."""
    inputs = [_store_input(objects, f"input-{at}", one, large.versions) for at, one in enumerate(large.inputs)]
    if not large.files:
        return BundleIndex(inputs), ""
    with ChunkWriter(objects, "files") as writer:
        contents = shipping.write(large.files, cast(IO[bytes], writer))
    return BundleIndex(inputs, writer.span), contents


def _store_input(objects: Objects, key: str, source: InputFile, versions: dict[str, Version]) -> StoredInput:
    """Reads the input twice, for the reason that `shipping.write` gives."""
    before = versions.setdefault(source.path, version_of(source.path))
    stored = _copy_input(objects, key, source)
    if _copy_input(DiscardedObjects(), key, source) != stored or version_of(source.path) != before:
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
