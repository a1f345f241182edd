"""The list of a job's large files, which are stored in chunks beside its code bundle.

The list is a member of the bundle, so the bundle's checksum covers it. The keys in it are relative to the bundle's,
so that the same files always give the same bundle, and a repeated submission can be recognised.
"""

from pathlib import Path
from typing import Any

import msgspec
from msgspec import Struct, structs

from ebbtide.store.chunks import Span
from ebbtide.store.redundancy import FILES_SUFFIX

FORMAT = 1
MEMBER = ".ebbtide-catalog"


class StoredInput(Struct, frozen=True):
    """The elements of an `Input`."""

    names: tuple[str, ...]
    dataset: str | None
    shape: tuple[int, ...]
    dtype: Any  # as `describe_dtype` gives it
    transposed: bool  # the elements lie in Fortran order
    span: Span


class Catalog(Struct, frozen=True):
    inputs: list[StoredInput] = []
    files: Span | None = None  # the zip of the job's files, if that is too large to be the bundle itself
    format: int = FORMAT


def read_catalog(folder: Path) -> Catalog:
    """The catalog of a bundle that is unpacked in `folder`. Most bundles have none, which is an empty one."""
    if not (folder / MEMBER).exists():
        return Catalog()
    catalog = msgspec.msgpack.decode((folder / MEMBER).read_bytes(), type=Catalog)
    if catalog.format != FORMAT:
        raise ValueError(f"the job's catalog has format {catalog.format}, and this Ebbtide reads format {FORMAT}")
    return catalog


def beside(code_key: str, span: Span) -> Span:
    """A span of the catalog, with its whole key."""
    return structs.replace(span, key=code_key + FILES_SUFFIX + span.key)
