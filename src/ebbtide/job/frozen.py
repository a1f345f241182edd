"""Makes constant data read-only: it is saved only once, so a change to it would be lost at the next move."""

import copy
from types import SimpleNamespace
from typing import Any, NoReturn

import numpy as np

from ebbtide.job.api import JobError
from ebbtide.job.numerics import is_generator, is_sparse, sparse_fields


def _refuse(*_args: object, **_kwargs: object) -> NoReturn:
    raise TypeError("block.constant is read-only; keep what changes in the state")


class FrozenDict(dict[Any, Any]):
    """A dict that refuses every change."""

    __setitem__ = __delitem__ = __ior__ = clear = pop = popitem = setdefault = update = _refuse

    def __reduce__(self) -> tuple[Any, ...]:  # so that copy.deepcopy gives a dict that can be changed
        return dict, (dict(self),)


class FrozenList(list[Any]):
    """A list that refuses every change."""

    __setitem__ = __delitem__ = __iadd__ = __imul__ = _refuse
    append = clear = extend = insert = pop = remove = reverse = sort = _refuse

    def __reduce__(self) -> tuple[Any, ...]:
        return list, (list(self),)


class FrozenNamespace(SimpleNamespace):
    """A namespace that refuses every change."""

    __setattr__ = __delattr__ = _refuse

    def __reduce__(self) -> tuple[Any, ...]:
        return SimpleNamespace, (), dict(vars(self))


def freeze(value: Any, made: dict[int, Any] | None = None) -> Any:
    """Return a read-only form of a decoded value. Its arrays are locked in place, not copied.

    `made` has the form of each collection met so far, by id, so that one which is held twice stays one.
    """
    made = {} if made is None else made
    if isinstance(value, np.ndarray):
        value.flags.writeable = False
    elif id(value) in made:
        return made[id(value)]
    elif isinstance(value, dict):
        dict.update(made.setdefault(id(value), FrozenDict()), {key: freeze(item, made) for key, item in value.items()})
        return made[id(value)]
    elif isinstance(value, list):
        list.extend(made.setdefault(id(value), FrozenList()), [freeze(item, made) for item in value])
        return made[id(value)]
    elif isinstance(value, tuple):
        return tuple(freeze(item, made) for item in value)
    elif isinstance(value, SimpleNamespace):
        vars(made.setdefault(id(value), FrozenNamespace())).update(freeze(vars(value), made))
        return made[id(value)]
    elif isinstance(value, bytearray):
        return bytes(value)
    elif is_sparse(value):
        freeze(sparse_fields(value))
    elif is_generator(value):
        raise JobError("a random generator changes with every draw, so it belongs in the state, not in the constant")
    return value


def thawed(value: Any) -> Any:
    """The value itself, but with a writable copy in place of each part that is read-only, such as a constant's."""
    if isinstance(value, FrozenDict | FrozenList | FrozenNamespace):
        return copy.deepcopy(value)
    if isinstance(value, np.ndarray) or is_sparse(value):
        writable = (value if isinstance(value, np.ndarray) else value.data).flags.writeable
        return value if writable else copy.deepcopy(value)
    if type(value) is tuple:
        return tuple(map(thawed, value))
    if type(value) in (dict, list, SimpleNamespace):
        items: Any = vars(value) if type(value) is SimpleNamespace else value
        for key in items if type(items) is dict else range(len(items)):
            items[key] = thawed(items[key])
    return value
