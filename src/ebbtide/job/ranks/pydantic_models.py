"""Reaches what a pydantic model keeps in its compiled validator, such as its default factories."""

import functools
from contextlib import suppress
from types import BuiltinMethodType, FunctionType, ModuleType
from typing import Any

from ebbtide.job.ranks.context import process

_FIELDS = "__pydantic_fields__", "__private_attributes__"
_BUILT = "core_schema", "decorators", "generic_metadata", "serializer", "validator"


def tables_of(cls: Any) -> dict[str, Any]:
    """The attributes that hold its factories, its validators and the classes of its fields.

    A model that its first use would build is built now, since a copy cannot be.
    """
    if "__pydantic_validator__" in vars(cls) and hasattr(cls, "model_rebuild"):
        with suppress(Exception):  # the job may never use it
            cls.model_rebuild(_parent_namespace_depth=0)
    names = (*_FIELDS, *(f"__pydantic_{name}__" for name in _BUILT)) if vars(cls).get("__pydantic_complete__") else ()
    return {name: vars(cls)[name] for name in names if name in vars(cls)}


def factories_of(cls: type) -> list[Any]:
    """Those that are functions, and the private attributes that have one."""
    fields, private = (vars(cls).get(name, {}).values() for name in _FIELDS)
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
