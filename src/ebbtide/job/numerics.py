"""Takes NumPy's and SciPy's objects apart into plain values, and puts them together exactly as they were."""

import secrets
import sys
from contextlib import suppress
from copy import deepcopy
from functools import lru_cache
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from ebbtide.job.api import JobError

_COMPRESSED = ("data", "indices", "indptr")
_SPARSE_FIELDS = {
    "csr": _COMPRESSED,
    "csc": _COMPRESSED,
    "bsr": _COMPRESSED,
    "coo": ("data", "coords", "has_canonical_format"),
    "dia": ("data", "offsets"),
}
SPARSE_CLASSES = frozenset(f"{layout}_{kind}" for layout in _SPARSE_FIELDS for kind in ("array", "matrix"))
BIT_GENERATORS = frozenset({"MT19937", "PCG64", "PCG64DXSM", "Philox", "SFC64"})

_X87_MANTISSA_BITS, _X87_BYTES = 63, 10

UNSEEDED = "unseeded"  # stands for a seed sequence that came from the system, and that no draw has depended on
_STREAM_MARKS = {"PCG64": "inc", "PCG64DXSM": "inc", "Philox": "key"}  # parts of a state that only its seed decides
_drawn: set[int] = set()  # the entropy that NumPy has drawn from the system
_prune_at = 1024


def describe_dtype(dtype: np.dtype[Any]) -> Any:
    description: Any
    if dtype.subdtype is not None:
        description = [describe_dtype(dtype.base), dtype.shape]
    elif dtype.names is None:
        description = dtype.str
    else:
        fields: Any = dtype.fields
        description = {
            "names": dtype.names,
            "formats": [describe_dtype(fields[name][0]) for name in dtype.names],
            "offsets": [fields[name][1] for name in dtype.names],
            "itemsize": dtype.itemsize,
            "aligned": dtype.isalignedstruct,
        }
    if not _has_own_extras(dtype):
        return description
    extras: dict[str, Any] = {"record": dtype.type is np.record}
    if dtype.metadata is not None:
        extras["metadata"] = dict(dtype.metadata)
    if dtype.names:
        extras["titles"] = [(*fields[name], None)[2] for name in dtype.names]
    with suppress(TypeError, OverflowError, msgspec.MsgspecError):
        if msgspec.msgpack.decode(msgspec.msgpack.encode(extras)) == extras:
            return {"of": description, **extras}
    raise JobError(f"the titles and metadata of a dtype may hold only plain numbers, text, lists and dicts: {extras}")


def _has_own_extras(dtype: np.dtype[Any]) -> bool:
    titled = dtype.names is not None and any(len(field) > 2 for field in (dtype.fields or {}).values())
    return titled or dtype.metadata is not None or dtype.type is np.record


def has_extras(dtype: np.dtype[Any]) -> bool:
    """Whether the dtype, or any part of it, has titles or metadata, or gives its rows as `numpy.record`."""
    if dtype.names is None and dtype.subdtype is None:
        return dtype.metadata is not None
    parts = [dtype.base] if dtype.subdtype else [dtype[name] for name in dtype.names or ()]
    return _has_own_extras(dtype) or any(map(has_extras, parts))


def build_dtype(description: Any) -> np.dtype[Any]:
    options = {}
    if isinstance(description, list):
        description = (build_dtype(description[0]), tuple(description[1]))
    elif isinstance(description, dict) and "of" in description:
        inner = description["of"]
        options = {"metadata": description["metadata"]} if "metadata" in description else {}
        plain = build_dtype(inner | {"titles": description["titles"]} if "titles" in description else inner)
        description = (np.record, plain) if description["record"] else plain
    elif isinstance(description, dict):
        description = {**description, "formats": [build_dtype(item) for item in description["formats"]]}
    dtype: np.dtype[Any] = np.dtype(description, **options)
    if dtype.hasobject:  # bytes from outside must never be taken for pointers
        raise ValueError(f"an array of {dtype} cannot be decoded")
    return dtype


def _significant_bytes(dtype: np.dtype[Any]) -> NDArray[np.uint8]:
    if dtype.subdtype is not None:
        return np.resize(_significant_bytes(dtype.base), dtype.itemsize)
    mask = np.zeros(dtype.itemsize, np.uint8)
    if dtype.fields is not None:
        for field, offset, *_ in dtype.fields.values():
            mask[offset : offset + field.itemsize] |= _significant_bytes(field)
    elif dtype.char in "gG" and np.finfo(np.longdouble).nmant == _X87_MANTISSA_BITS:
        numbers = mask.reshape(-1, np.dtype(np.longdouble).itemsize)
        (numbers if dtype.isnative else numbers[:, ::-1])[:, :_X87_BYTES] = 0xFF
    else:
        mask[:] = 0xFF
    return mask


@lru_cache(maxsize=256)
def padding_mask(dtype: np.dtype[Any]) -> NDArray[np.uint8] | None:
    """Zero for each byte of an item that is only padding; None if there is no such byte."""
    mask = _significant_bytes(dtype)
    return None if mask.all() else mask


def array_bytes(array: NDArray[Any], fortran: bool) -> memoryview:
    """The array's bytes: a view where that is possible. Padding holds leftovers of the heap, so it is zeroed."""
    if array.nbytes == 0:
        return memoryview(b"")
    raw = np.ascontiguousarray(array.T if fortran else array).reshape(-1).view(np.uint8)
    mask = padding_mask(array.dtype)
    return (raw if mask is None else (raw.reshape(-1, mask.size) & mask).reshape(-1)).data


def is_sparse(value: object) -> bool:
    # Nobody can hold a sparse matrix before SciPy is imported, and importing it would cost every worker memory.
    name = type(value).__name__
    return name in SPARSE_CLASSES and type(value) is getattr(sys.modules.get("scipy.sparse"), name, None)


def sparse_fields(matrix: Any) -> dict[str, Any]:
    return {name: getattr(matrix, name) for name in _SPARSE_FIELDS[matrix.format]}


def build_sparse(name: str, shape: tuple[int, ...], fields: dict[str, Any]) -> Any:
    import scipy.sparse

    if name not in SPARSE_CLASSES:
        raise ValueError(f"{name} is not a sparse matrix")
    # SciPy's constructors may narrow the index type, so the arrays are put into an empty matrix instead.
    matrix = getattr(scipy.sparse, name)(shape)
    for field in _SPARSE_FIELDS[matrix.format]:
        setattr(matrix, field, fields[field])
    return matrix


def draw_entropy(bits: int) -> int:
    """What NumPy calls for a seed sequence that is given no seed."""
    global _drawn, _prune_at
    if len(_drawn) >= _prune_at:  # an entropy that only this set refers to is in no seed sequence any more
        _drawn.add(secrets.randbits(bits))
        counts = {entropy: sys.getrefcount(entropy) for entropy in list(_drawn)}
        unused = min(counts.values())
        _drawn = {entropy for entropy, count in counts.items() if count > unused}
        _prune_at = 2 * len(_drawn) + 1024
    _drawn.add(entropy := secrets.randbits(bits))
    return entropy


def is_generator(value: Any) -> bool:
    return (
        type(value) is getattr(sys.modules.get("numpy.random"), "Generator", None)
        and type(value.bit_generator).__name__ in BIT_GENERATORS
        and type(value.bit_generator.seed_seq) in (np.random.SeedSequence, type(None))
    )


def generator_fields(generator: Any) -> dict[str, Any]:
    """The seed sequence decides what `spawn` returns. A generator that was made from a key has none."""
    bits = generator.bit_generator
    seeds = None if bits.seed_seq is None else UNSEEDED if _has_stray_seeds(bits) else deepcopy(bits.seed_seq.state)
    return {"state": bits.state, "seeds": seeds}


def _has_stray_seeds(bits: Any) -> bool:
    """`jumped()` makes an unseeded generator and then sets its state. Its seeds differ in every run, to no effect."""
    if type(entropy := bits.seed_seq.entropy) is not int or entropy not in _drawn:
        return False
    mark = _STREAM_MARKS.get(type(bits).__name__)
    return not mark or bool(np.any(type(bits)(bits.seed_seq).state["state"][mark] != bits.state["state"][mark]))


def build_generator(fields: dict[str, Any]) -> Any:
    name, seeds = fields["state"]["bit_generator"], fields["seeds"]
    if name not in BIT_GENERATORS:
        raise ValueError(f"{name} is not a bit generator")
    if seeds == UNSEEDED:
        seeds = {"entropy": draw_entropy(128)}
    bits = getattr(np.random, name)(0)
    bits.__setstate__((fields["state"], seeds and np.random.SeedSequence(**seeds)))
    return np.random.Generator(bits)
