"""Reads the variables that releases 0.4.0 and 0.5.0 saved beside a block's state, with none of those releases' code.

The piece is a head, a series of pickles and the bytes of arrays. Each pickle is a call that would have restored
something, and the calls mark what had changed since the block's build. Nothing that they name is imported or run.
Whatever this module does not know counts as a change that cannot be restored.
"""

import io
import pickle
import struct
import sys
import zlib
from collections.abc import Callable
from functools import partial, reduce
from typing import Any

import numpy as np

from ebbtide.job import values
from ebbtide.job.api import Block, Job, JobError

_HEADS = {1: struct.Struct("<BQ"), 2: struct.Struct("<BQ?"), 3: struct.Struct("<BQ?")}  # length, and if compressed
_PLAIN_CLASSES = {"builtins": ("slice", "range", "complex"), "numpy._core.multiarray": ("scalar",)}
_NO_CHANGE = ("itself", "ignore", "set_origins", "set_recipes", "path", "text", "block", "reorder", "vars_of", "method")
# The settings that are empty unless a hook had changed them. Those under "python" follow.
_SETTINGS = (
    *("lacks_variables", "spare_normal", "environ", "c", "held_files", "handles", "removed", "packages", "signals"),
    *("older", "native", "c_positions", "sizes", "changed_files"),
    *("errors", "printing", "digits", "variables", "filters", "streams", "loggers", "positions", "buffer", "on_error"),
)
_DEFAULT_FLOAT_MODE = 0x1F80_0000_037F
_TWISTER = struct.Struct("<2496si")  # NumPy's global generator: its words, and its place among them


class _Opaque:
    """Stands for any object that is not a plain value."""

    def __init__(self, *_: Any, **__: Any) -> None:
        pass

    def __call__(self, *_: Any) -> "_Opaque":
        return _Opaque()

    __setstate__ = __setitem__ = append = extend = add = __call__


class _Built(_Opaque):
    """Stands for the object that the build made at this path, such as `self.mesh`."""

    def __init__(self, path: str) -> None:
        self.path = path


class OlderVariables(pickle.Unpickler):
    """`changes` has the name of each variable that had changed, with a way to restore it if it is plain."""

    def __init__(self, piece: memoryview, job: Job, block: Block) -> None:
        head = _HEADS[piece[0]]
        self.version, length, *is_compressed = head.unpack_from(piece)
        pickles, self._arrays = piece[head.size :][:length], piece[head.size + length :]
        super().__init__(io.BytesIO(zlib.decompress(pickles) if any(is_compressed) else pickles))
        self.changes: dict[str, Callable[[], None] | None] = {}
        self.is_build_random = False
        self.is_cache_as_built = False
        self._roots, self._block = sys.modules | {"self": job, "block": block}, block
        try:
            self.changes |= dict.fromkeys(f"the module {name}" for name in self.load()[0])
            while (call := self.load())[0] != "end":
                self.persistent_load(call)
            self._read_settings(call[1])
        except Exception as error:  # such as an object that `_Opaque` cannot stand for
            self.changes[f"something that cannot be read ({error!r})"] = None

    def restore(self) -> list[str]:
        """Gives the job its plain variables, and returns the names of the others."""
        failed = [name for name, restore in self.changes.items() if not restore]
        for name, restore in self.changes.items():
            try:
                if restore:
                    restore()
            except (JobError, AttributeError, LookupError, ValueError):
                failed.append(name)
        return failed

    def find_class(self, module: str, name: str) -> Any:
        if (module, name) == ("ebbtide.job.ranks.saving", "call"):
            return lambda _, *call: self.persistent_load(call)
        if (module, name) == ("numpy", "dtype"):
            return _plain_dtype
        return super().find_class(module, name) if name in _PLAIN_CLASSES.get(module, ()) else _Opaque

    def persistent_load(self, call: Any) -> Any:
        match call:
            case ("find" | "same" | "number" | "factors", path, _) | ("handle", path, None):
                return _Built(path)
            case ("nan",):
                return np.nan
            case ("array", path, checksum, source, _, shape, dtype, strides, _):
                return _Built(path) if checksum else self._changed_array(path, source, shape, dtype, strides)
            case ("set_entries", _Built(path=path), entries, changed):
                for label in () if path.endswith("._plans") else changed:  # `Grid` works its plans out again
                    name = f"{path}.{label}" if type(label) is str else f"{path}{list(label)}"
                    self.changes[name] = partial(self._set_entry, path, label, entries)
            case ("set_members", _Built(path=path), members, changed):
                self.changes |= {path: partial(self._set_members, path, members)} if changed else {}
            case ("set_contents", _Built(path=path), _, changed):
                self.changes |= {path: None} if changed else {}
            case ("set_files", files):
                self.changes |= {"its temporary files": None} if files else {}
            case ("set_cache", cache):
                parts = cache if type(cache) is tuple else [cache]
                is_found = all(type(part) is _Built and part.path.startswith("block.cache") for part in parts)
                self.is_cache_as_built = is_found or cache is self._block.cache
            case _ if call[0] not in (*_NO_CHANGE, "inner", "view"):
                self.changes[next((part for part in call[1:] if type(part) is str), call[0])] = None
        return _Opaque()

    def _changed_array(self, path: str | None, source: Any, *layout: Any) -> Any:
        if type(source) is not slice:  # it shares memory with the state, or is work space
            self.changes[path or "a view of its state"] = None
            return _Opaque()
        shape, dtype, strides = layout
        array = np.ndarray(shape, dtype, self._arrays[source], 0, strides).copy("K")
        if not path:
            return array
        self.changes[path] = partial(self._fill, path, array)
        return _Built(path)

    def _read_settings(self, settings: dict[str, Any]) -> None:
        self.is_build_random = bool(settings.get("start", [None])[0])
        changed = [name for name in _SETTINGS if (settings | settings.get("python", {})).get(name)]
        changed += ["float_mode"] * (settings.get("float_mode", _DEFAULT_FLOAT_MODE) != _DEFAULT_FLOAT_MODE)
        self.changes |= dict.fromkeys(f"the process's `{name}`" for name in changed)
        for name in settings["drawn"]:
            restore = partial(_set_twister, settings["generators"][name]) if name == "numpy.random" else None
            self.changes[f"the generator of `{name}`"] = restore

    def _find(self, path: str) -> Any:
        root, *attributes = path.split(".")
        return reduce(getattr, attributes, self._roots[root])

    def _set_entry(self, path: str, label: Any, entries: dict[Any, Any]) -> None:
        holder, value = self._find(path), entries[label]
        values.dumps((label, value))  # which refuses what is not plain
        if type(label) is str:
            setattr(holder, label, value)
        elif type(holder) is dict:
            holder[label[0]] = value
        else:
            self._set_members(path, list(entries.values()))

    def _set_members(self, path: str, members: Any) -> None:
        values.dumps(members)
        if type(holder := self._find(path)) is not list:
            raise ValueError(f"{path} is no list")
        holder[:] = members

    def _fill(self, path: str, saved: Any) -> None:
        if type(array := self._find(path)) is not np.ndarray or (array.shape, array.dtype) != (
            saved.shape,
            saved.dtype,
        ):
            raise ValueError(f"{path} is another kind of array now")
        array[...] = saved


def _plain_dtype(code: object, *options: Any) -> Any:
    """NumPy would take `_Opaque`, in place of `numpy.record`, to mean objects, and read stored bytes as pointers."""
    if type(code) is not str or np.dtype(code).hasobject:
        raise ValueError("an array of records or objects")
    return np.dtype(code, *options)


def _set_twister(image: tuple[bytes, bytes]) -> None:
    if len(image[0]) != _TWISTER.size:
        raise ValueError("the job had chosen another bit generator")
    words, place = _TWISTER.unpack(image[0])
    has_spare_normal, spare_normal = struct.unpack("id", image[1])
    np.random.set_state(("MT19937", np.frombuffer(words, np.uint32), place, has_spare_normal, spare_normal))
