"""Saves a class that `collections.namedtuple` has made and that no module holds, as for the rows of `itertuples`."""

from collections import namedtuple
from typing import Any

_MODEL = namedtuple("_MODEL", "")


def _make(name: str, fields: tuple[str, ...], defaults: Any, module: str) -> Any:
    """Pickles name this function."""
    return namedtuple(name, fields, rename=True, defaults=defaults, module=module)


def _file_of(member: Any) -> str | None:
    return getattr(getattr(getattr(member, "__func__", member), "__code__", None), "co_filename", None)


def recipe(cls: Any) -> tuple[Any, ...] | None:
    """None for any other class, and for one that has been given other attributes or methods."""
    members = vars(cls)
    if cls.__bases__ != (tuple,) or type(fields := members.get("_fields")) is not tuple:
        return None
    if members.keys() - {*fields, "__slotnames__"} != vars(_MODEL).keys():
        return None
    if any(_file_of(members[name]) != _file_of(one) for name, one in vars(_MODEL).items()):
        return None
    return _make, (cls.__name__, fields, cls.__new__.__defaults__, cls.__module__)
