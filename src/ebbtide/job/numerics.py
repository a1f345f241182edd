"""Takes NumPy's and SciPy's objects apart into plain values, and puts them together exactly as they were."""

import sys
from functools import lru_cache
from typing import Any

import numpy as np
from numpy.typing import NDArray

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


def describe_dtype(dtype: np.dtype[Any]) -> Any:
    if dtype.subdtype is not None:
        return [describe_dtype(dtype.base), dtype.shape]
    if dtype.names is None:
        return dtype.str
    fields: Any = dtype.fields
    return {
        "names": dtype.names,
        "formats": [describe_dtype(fields[name][0]) for name in dtype.names],
        "offsets": [fields[name][1] for name in dtype.names],
        "itemsize": dtype.itemsize,
        "aligned": dtype.isalignedstruct,
    }


def build_dtype(description: Any) -> np.dtype[Any]:
    if isinstance(description, list):
        description = (build_dtype(description[0]), tuple(description[1]))
    elif isinstance(description, dict):
        description = {**description, "formats": [build_dtype(item) for item in description["formats"]]}
    dtype: np.dtype[Any] = np.dtype(description)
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


def is_generator(value: Any) -> bool:
    return (
        type(value) is getattr(sys.modules.get("numpy.random"), "Generator", None)
        and type(value.bit_generator).__name__ in BIT_GENERATORS
        and type(value.bit_generator.seed_seq) is np.random.SeedSequence
    )


def generator_fields(generator: Any) -> dict[str, Any]:
    # The seed sequence decides what `spawn` returns.
    return {"state": generator.bit_generator.state, "seeds": generator.bit_generator.seed_seq.state}


def build_generator(fields: dict[str, Any]) -> Any:
    name = fields["state"]["bit_generator"]
    if name not in BIT_GENERATORS:
        raise ValueError(f"{name} is not a bit generator")
    bits = getattr(np.random, name)(np.random.SeedSequence(**fields["seeds"]))
    bits.state = fields["state"]
    return np.random.Generator(bits)
