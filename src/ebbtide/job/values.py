"""Turns a job's values into bytes and back, so exactly that no job can tell whether its data has travelled.

Whatever would come back subtly different (a set, a subclass, a view in a state) is refused, never approximated.

The format is a prefix (version, form, length of the tree), a msgpack tree, and then the bytes of each array at a
multiple of 64. In the tree None, bools, floats, strings, bytes and 64-bit ints stand for themselves, and everything
else is a list that begins with a tag. Equal values give equal bytes, and decoding runs no code of the sender's choice.
"""

import struct
from collections.abc import Callable, Iterable
from functools import lru_cache
from itertools import pairwise
from types import SimpleNamespace
from typing import Any

import msgspec
import numpy as np
import xxhash
from numpy.typing import NDArray

from ebbtide.job import numerics
from ebbtide.job.api import JobError
from ebbtide.job.frozen import FrozenDict, FrozenList, FrozenNamespace

Buffer = bytes | bytearray | memoryview
Parts = list[bytes | memoryview]

# Version 2 added dtypes' extras and generators with no seeds. A value without them keeps its bytes, and so its digest.
VERSION = 2
VERSION_IF_PLAIN = 1
ALIGNMENT = 64
MAX_DEPTH = 100

_PREFIX = struct.Struct("<BBI")
_TREE, _LONE_ARRAY = range(2)  # forms; a lone array is the usual message, and its head can be cached
_LIST, _TUPLE, _DICT, _NAMESPACE, _ARRAY, _SCALAR, _BIG_INT, _COMPLEX = range(8)
_BYTEARRAY, _SLICE, _RANGE, _SPARSE, _GENERATOR, _NUMPY_TEXT = range(8, 14)
_ATOMS = frozenset({type(None), bool, float, str, bytes})
_INT_LIMIT = 1 << 63
_PLAIN_BYTES = 1 << 30  # so many are sure to encode
_VIEW_BYTES = 4096  # smaller arrays are copied, so that a state of many small arrays is still few parts

_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder().decode


class _Writer:
    """One walk over a value, which builds its tree and collects its arrays."""

    def __init__(self, name: str) -> None:
        self.name = name
        self.path: list[Any] = []
        self.arrays: list[memoryview] = []
        self.size = 0
        self.version = VERSION_IF_PLAIN

    def where(self, path: Iterable[Any]) -> str:
        return self.name + "".join(f"[{key!r}]" for key in path)

    def parts(self, value: Any) -> Parts:
        try:
            head = _head(self.node(value), _LONE_ARRAY if type(value) is np.ndarray else _TREE, self.version)
        except (UnicodeEncodeError, msgspec.EncodeError, struct.error) as error:
            raise JobError(f"{self.name} cannot be sent: {error}") from None
        parts: Parts = []
        small: Parts = [head]
        end = len(head)
        for array in self.arrays:
            gap = -end % ALIGNMENT
            small.append(bytes(gap))
            end += gap + len(array)
            if len(array) < _VIEW_BYTES:
                small.append(array)
            else:
                parts += b"".join(small), array
                small = []
        return [*parts, b"".join(small)] if small else parts

    def children(self, items: Iterable[tuple[Any, Any]]) -> list[Any]:
        if len(self.path) >= MAX_DEPTH:
            raise JobError(f"{self.where(self.path[:3])} contains itself, or is nested over {MAX_DEPTH} deep")
        nodes = []
        for key, item in items:
            kind = type(item)
            if kind not in _ATOMS and not (kind is int and -_INT_LIMIT <= item < _INT_LIMIT):
                self.path.append(key)
                item = self.node(item)
                self.path.pop()
            nodes.append(item)
        return nodes

    def node(self, value: Any) -> Any:
        kind = type(value)
        if kind in _ATOMS:
            return value
        if kind is int:
            return value if -_INT_LIMIT <= value < _INT_LIMIT else [_BIG_INT, hex(value)]
        if kind is np.ndarray:
            return self.array(value)
        if kind is tuple:
            return [_TUPLE, self.children(enumerate(value))]
        if kind is list or kind is FrozenList:
            self.mutable(value)
            return [_LIST, self.children(enumerate(value))]
        if kind is dict or kind is FrozenDict:
            self.mutable(value)
            return [_DICT, self.children(zip(value, value, strict=True)), self.children(value.items())]
        return self.rare(value)

    def rare(self, value: Any) -> Any:
        kind = type(value)
        if kind is np.str_ or kind is np.bytes_:
            return [_NUMPY_TEXT, value[:]]
        if isinstance(value, np.generic) and not value.dtype.hasobject:
            data = bytes(numerics.array_bytes(np.asarray(value), False))
            return [_SCALAR, self.dtype(value.dtype), data]
        if kind is complex:
            return [_COMPLEX, value.real, value.imag]
        if kind is slice or kind is range:
            return [_SLICE if kind is slice else _RANGE, self.node((value.start, value.stop, value.step))]
        if kind is bytearray:
            self.mutable(value)
            return [_BYTEARRAY, value]
        if kind is SimpleNamespace or kind is FrozenNamespace:
            return [_NAMESPACE, self.node(vars(value))]
        if numerics.is_sparse(value):
            self.mutable(value)
            shape = [int(length) for length in value.shape]
            return [_SPARSE, kind.__name__, shape, self.node(numerics.sparse_fields(value))]
        if numerics.is_generator(value):
            self.mutable(value.bit_generator)
            fields = numerics.generator_fields(value)
            if not isinstance(fields["seeds"], dict):
                self.version = VERSION
            return [_GENERATOR, self.node(fields)]
        raise JobError(f"{self.where(self.path)} is a {kind.__qualname__}, which cannot be sent: {_advice(value)}")

    def array(self, array: NDArray[Any]) -> list[Any]:
        if array.dtype.hasobject:
            raise JobError(
                f"{self.where(self.path)} is an array of {array.dtype}, which cannot be sent: use a list instead"
            )
        fortran = array.flags.fnc
        offset = self.size + -self.size % ALIGNMENT
        self.arrays.append(numerics.array_bytes(array, fortran))
        self.size = offset + array.nbytes
        return [_ARRAY, self.dtype(array.dtype), array.shape, fortran, offset]

    def dtype(self, dtype: np.dtype[Any]) -> Any:
        if numerics.has_extras(dtype):
            self.version = VERSION
        try:
            return numerics.describe_dtype(dtype)
        except JobError as error:
            raise JobError(f"{self.where(self.path)} cannot be sent: {error}") from None

    def mutable(self, value: object) -> None:
        """Meet an object whose identity matters. In a message it does not, since every message is copied."""


class _StateWriter(_Writer):
    """Also refuses what would behave one way while a block stays put, and another once it has moved."""

    def __init__(self) -> None:
        super().__init__("state")
        self.seen: dict[int, tuple[object, tuple[Any, ...]]] = {}  # holds the object, so that its id is not reused
        self.spans: list[tuple[int, int, tuple[Any, ...], object]] = []

    def parts(self, value: Any) -> Parts:
        parts = super().parts(value)
        self.spans.sort(key=lambda span: span[0])
        for (_, end, first, _), (start, _, second, _) in pairwise(self.spans):
            if start < end:
                raise self.shared(first, second, "share memory")
        return parts

    def shared(self, first: Iterable[Any], second: Iterable[Any], how: str) -> JobError:
        return JobError(
            f"{self.where(first)} and {self.where(second)} {how}, which a move would silently undo: "
            "store a copy, or keep only one of them"
        )

    def mutable(self, value: object) -> None:
        if id(value) in self.seen:
            raise self.shared(self.seen[id(value)][1], self.path, "are the same object")
        self.seen[id(value)] = value, tuple(self.path)

    def array(self, array: NDArray[Any]) -> list[Any]:
        if not (array.flags.forc and array.flags.aligned):
            raise JobError(
                f"{self.where(self.path)} is not contiguous and aligned. A move would make it so, "
                "and that changes how NumPy rounds sums over it: store its .copy()"
            )
        self.occupy(array)
        return super().array(array)

    def rare(self, value: Any) -> Any:
        if isinstance(value, np.void):  # unlike other scalars, a record is a view of the array that it came from
            self.occupy(np.asarray(value))
        return super().rare(value)

    def occupy(self, array: NDArray[Any]) -> None:
        if array.nbytes:
            start = array.ctypes.data
            self.spans.append((start, start + array.nbytes, tuple(self.path), array))


def _advice(value: object) -> str:
    if isinstance(value, set | frozenset):
        return "its order would change; use a sorted list, or the keys of a dict"
    if hasattr(value, "tocsr"):
        return "convert it with .tocsr()"
    for base in (np.ndarray, dict, list, tuple, int, float, str):
        if isinstance(value, base):
            return f"convert it to a plain {base.__name__}"
    return "use arrays, numbers, strings, lists, tuples, dicts or SimpleNamespace, or rebuild it in the cache hook"


def _head(tree: Any, form: int, version: int = VERSION_IF_PLAIN) -> bytes:
    packed = _encode(tree)
    return _PREFIX.pack(version, form, len(packed)) + packed


@lru_cache(maxsize=1024)
def _plain_array_head(dtype: np.dtype[Any], shape: tuple[int, ...]) -> bytes | None:
    """All that precedes the bytes of a lone C-ordered array, if they can be sent as they are."""
    if dtype.hasobject or dtype.names is not None or numerics.padding_mask(dtype) is not None:
        return None
    head = _head([_ARRAY, dtype.str, shape, False, 0], _LONE_ARRAY)
    return head + bytes(-len(head) % ALIGNMENT)


@lru_cache(maxsize=1024)
def _lone_array_layout(tree: bytes) -> tuple[Any, ...]:
    return _layout(*_decode(tree)[1:])


def _layout(dtype: Any, shape: list[int], fortran: bool, offset: int) -> tuple[Any, ...]:
    return numerics.build_dtype(dtype), tuple(shape), "F" if fortran else "C", offset


def _array(buffer: Buffer, start: int, layout: tuple[Any, ...]) -> NDArray[Any]:
    dtype, shape, order, offset = layout
    array: NDArray[Any] = np.ndarray(shape, dtype, buffer, start + offset, None, order)
    # 16 is what NumPy's own allocations guarantee, so compiled kernels may count on it.
    if type(buffer) is not bytes and array.flags.writeable and array.ctypes.data % 16 == 0:
        return array
    return array.copy(order)


def _build(node: Any, buffer: Buffer, start: int, array: Callable[..., Any] = _array) -> Any:
    if type(node) is not list:
        return node
    tag, first = node[:2]
    if tag == _ARRAY:
        return array(buffer, start, _layout(*node[1:]))
    if tag <= _DICT:
        items = [_build(item, buffer, start, array) if type(item) is list else item for item in first]
        if tag == _DICT:
            return {key: _build(item, buffer, start, array) for key, item in zip(items, node[2], strict=True)}
        return items if tag == _LIST else tuple(items)
    if tag == _SCALAR:
        return np.ndarray((), numerics.build_dtype(first), bytearray(node[2]))[()]
    if tag == _NUMPY_TEXT:
        return np.str_(first) if type(first) is str else np.bytes_(first)
    if tag == _BIG_INT:
        return int(first, 16)
    if tag == _COMPLEX:
        return complex(first, node[2])
    if tag == _BYTEARRAY:
        return bytearray(first)
    inner = _build(node[-1], buffer, start, array)
    if tag == _NAMESPACE:
        return SimpleNamespace(**inner)
    if tag in (_SLICE, _RANGE):
        return slice(*inner) if tag == _SLICE else range(*inner)
    if tag == _SPARSE:
        return numerics.build_sparse(first, tuple(node[2]), inner)
    if tag == _GENERATOR:
        return numerics.build_generator(inner)
    raise ValueError(f"unknown tag {tag} in an encoded value")


def dumps(value: Any, name: str = "value") -> bytes:
    """Encode a copy of the value. If it cannot be sent, the JobError calls it `name`."""
    kind = type(value)
    if kind is np.ndarray and value.nbytes < _VIEW_BYTES * 16 and (value.ndim == 1 or not value.flags.fnc):
        head = _plain_array_head(value.dtype, value.shape)
        if head is not None and value.dtype.metadata is None:
            body: bytes = value.tobytes()
            return head + body
    elif kind is float or (kind is bytes and len(value) < min(_VIEW_BYTES * 16, _PLAIN_BYTES)):
        return _head(value, _TREE)
    return b"".join(dump_parts(value, name))


def dump_parts(value: Any, name: str = "value") -> Parts:
    """The bytes of `dumps` in pieces. Large arrays are views, good only until the value next changes."""
    return _Writer(name).parts(value)


def dump_state(state: Any) -> Parts:
    """`dump_parts`, for a value that must behave the same whether or not it is ever decoded."""
    return _StateWriter().parts(state)


def reloaded(parts: Parts) -> Any:
    """Decode a copy of the parts. It lies in NumPy's memory, which unlike Python's has huge pages where it is large."""
    return loads_apart(np.concatenate([np.frombuffer(part, np.uint8) for part in parts]).data)


def loads(buffer: Buffer) -> Any:
    """Decode a value. Its arrays are writable and aligned, and live in the buffer if that is writable."""
    version, form, length = _PREFIX.unpack_from(buffer)
    if not VERSION_IF_PLAIN <= version <= VERSION:
        raise ValueError(f"this value is in format {version}, and this Ebbtide reads formats up to {VERSION}")
    end = _PREFIX.size + length
    tree = (buffer if length < _VIEW_BYTES else memoryview(buffer))[_PREFIX.size : end]
    start = end + -end % ALIGNMENT
    if form == _LONE_ARRAY:
        return _array(buffer, start, _lone_array_layout(bytes(tree)))
    return _build(_decode(tree), buffer, start)


def loads_apart(buffer: Buffer) -> Any:
    """As `loads`, but each array owns its memory, as a new one does. So it can be resized, and is its views' base."""

    def array_apart(*where: Any) -> NDArray[Any]:
        array = _array(*where)
        return array if array.flags.owndata else array.copy("K")

    version, _, length = _PREFIX.unpack_from(buffer)
    if not VERSION_IF_PLAIN <= version <= VERSION:
        return loads(buffer)  # which says what is wrong
    return _build(_decode(buffer[_PREFIX.size : _PREFIX.size + length]), buffer, head_length(buffer), array_apart)


def head_length(prefix: Buffer) -> int:
    """How many bytes of an encoded value precede its first array. `prefix` is its first 6 bytes or more."""
    end: int = _PREFIX.size + _PREFIX.unpack_from(prefix)[2]
    return end + -end % ALIGNMENT


def outline(head: Buffer, stand_in: Callable[[np.dtype[Any], tuple[int, ...], str, int], Any]) -> Any:
    """What `loads` gives, but each array is `stand_in(dtype, shape, order, its offset in the whole value)`."""

    def array(_: Buffer, start: int, layout: tuple[Any, ...]) -> Any:
        dtype, shape, order, offset = layout
        return stand_in(dtype, shape, order, start + offset)

    tree = head[_PREFIX.size : _PREFIX.size + _PREFIX.unpack_from(head)[2]]
    return _build(_decode(tree), head, head_length(head), array)


def checksum(parts: Iterable[Buffer]) -> str:
    hasher = xxhash.xxh3_128()
    for part in parts:
        hasher.update(part)
    return hasher.hexdigest()


def digest(checksums: Iterable[str]) -> str:
    """One fingerprint for a whole job's state, from its blocks' checksums in block order."""
    return checksum(text.encode() for text in checksums)
