"""Reads and writes in place a library's object that shows its contents only to `pickle`: a frame, or a compiled one."""

import io
import pickle
from contextlib import suppress
from typing import Any, NamedTuple

import numpy as np

from ebbtide.job.ranks import frames, objects
from ebbtide.job.ranks.objects import Fingerprint, Kind


class State(NamedTuple):
    """The objects that it leads to count by their identity. A frame's own data is copied, into `pickled`."""

    digest: bytes
    held: list[Any]
    pickled: bytes | None


def has_state(obj: Any) -> bool:
    cls: Any = type(obj)
    if not hasattr(cls, "__setstate__") or hasattr(cls, "__next__") or objects.is_users_class(cls):
        return False
    is_compiled = not objects.is_plain(cls) and not objects.is_tree(obj)
    return frames.is_frame(cls) or (is_compiled and objects.kind_of(obj, ()) is Kind.OTHER)


def _copy_of_frame(state: Any) -> tuple[list[Any], bytes]:
    """A frame's own `copy` would lay its columns out anew, and sums over them would round differently."""
    cells: dict[int, Any] = {}
    held: list[Any] = []

    class Pickler(pickle.Pickler):
        def persistent_id(self, obj: Any) -> int | None:
            if type(obj) is np.ndarray and obj.dtype == object:
                cells.update({id(one): one for one in obj.flat if objects.can_change(one)})
            if id(obj) not in cells:
                return None
            held.append(obj)
            return len(held) - 1

    Pickler(file := io.BytesIO(), 4).dump(state)
    return held, file.getvalue()


def _identity_of(obj: Any) -> str | None:
    return str(id(obj)) if objects.can_change(obj) and type(obj) not in (dict, tuple, list, np.ndarray) else None


def read(obj: Any) -> State | None:
    with suppress(Exception):  # `pickle` refuses it, or makes it from arguments alone
        if (state := objects.reduce(obj)[2]) is not None:
            kept = _copy_of_frame(state) if frames.is_frame(type(obj)) else ([state], None)
            return State(Fingerprint(kept, (), _identity_of).digest, *kept)
    return None


def write(obj: Any, state: State) -> None:
    class Loader(pickle.Unpickler):
        persistent_load = staticmethod(lambda place: state.held[place])

    obj.__setstate__(state.held[0] if state.pickled is None else Loader(io.BytesIO(state.pickled)).load())
