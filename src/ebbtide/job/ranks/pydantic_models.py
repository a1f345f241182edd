"""Reaches what a pydantic model keeps in its compiled validator, such as its default factories."""

import functools
from types import BuiltinMethodType, FunctionType, ModuleType
from typing import Any

from ebbtide.job.ranks.context import process

_TABLES = ("__pydantic_fields__", "__private_attributes__", "__pydantic_validator__", "__pydantic_serializer__")


def tables_of(cls: type) -> dict[str, Any]:
    """The attributes that hold its factories, its validators and the classes of its fields."""
    return {name: vars(cls)[name] for name in _TABLES if name in vars(cls)}


def factories_of(cls: type) -> list[Any]:
    """Those that are functions, and the private attributes that have one."""
    fields, private = (vars(cls).get(name, {}).values() for name in _TABLES[:2])
    functions = [one.default_factory for one in fields if type(one.default_factory) is FunctionType]
    return functions + [one for one in private if one.default_factory]


def _in_cell(factory: Any) -> Any:
    """A restore cannot write to the validator. It can give a cell the saved factory, such as a counter's `__next__`."""
    owner = factory.__self__ if type(factory) is BuiltinMethodType else factory
    if owner is None or isinstance(owner, type | FunctionType | ModuleType):
        return factory

    def make(*args: Any) -> Any:
        return factory(*args)

    vars(make)["__wrapped__"] = factory  # pydantic reads the signature
    return make


@functools.cache
def adapt(fields: Any) -> None:
    """Takes the module `pydantic.fields`."""

    @functools.wraps(initialize := fields.FieldInfo.__init__)
    def initialize_with_cell(field: Any, *args: Any, **options: Any) -> None:
        if process.current.index >= 0 and callable(options.get("default_factory")):
            options["default_factory"] = _in_cell(options["default_factory"])
        initialize(field, *args, **options)

    fields.FieldInfo.__init__ = initialize_with_cell
