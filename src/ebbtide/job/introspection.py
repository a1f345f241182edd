"""Looks into objects and classes without calling their methods, any of which may change something."""

import sys
import types
from contextlib import suppress
from typing import Any

from ebbtide.job.loading.user_code import is_users_file

_IS_IMMUTABLE, _IS_HEAP_TYPE = 1 << 8, 1 << 9  # in a class's `__flags__`
_DESCRIPTORS = (types.GetSetDescriptorType, types.MemberDescriptorType)
_ASKED_BY_PICKLE = frozenset({"__getnewargs__", "__getnewargs_ex__", "__getattr__"})  # which `object` lacks
_NOT_ASKED_BY_PICKLE = frozenset(
    {"__init__", "__new__", "__repr__", "__str__", "__doc__", "__module__", "__dict__", "__weakref__", "__slots__"}
    | {"__annotations__", "__firstlineno__", "__static_attributes__", "__slotnames__", "__eq__", "__hash__"}
    | {"__del__"}
)


def dictionary_of(one: object) -> dict[str, Any]:
    """As `vars`, but it passes by `__getattribute__` and `__getattr__`, so a lazy module does not load."""
    for base in type(one).__mro__:
        if type(descriptor := vars(base).get("__dict__")) in _DESCRIPTORS:
            return dict(descriptor.__get__(one))  # type: ignore[union-attr]
    return {}


def attributes_of(one: object) -> dict[str, Any]:
    """Those in its dictionary, and those in its slots."""
    found = dictionary_of(one)
    for base in type(one).__mro__:
        for name, member in list(vars(base).items()) if "__slots__" in vars(base) else ():
            if type(member) is types.MemberDescriptorType:
                with suppress(AttributeError):  # the slot is empty
                    found[name] = member.__get__(one)
    return found


def is_own(module: object) -> bool:
    """Whether this is one of the user's modules. `__main__` is, even if it has no file."""
    is_module = issubclass(type(module), types.ModuleType)
    attributes = vars(types.ModuleType)["__dict__"].__get__(module) if is_module else dictionary_of(module)
    file = attributes.get("__file__")
    if isinstance(file, str) and file != "<stdin>":
        return is_users_file(file)
    return bool(attributes.get("__name__") == "__main__")


def public_globals(module: object) -> dict[str, Any]:
    return {name: value for name, value in dictionary_of(module).items() if not name.startswith("__")}


def has_own_code(definition: Any) -> bool:
    """Of a class or a function."""
    return definition.__module__ not in sys.modules or is_own(sys.modules[definition.__module__])


def is_standard(kind: type) -> bool:
    """Whether the class is Python's or NumPy's, whose ways of pickling are known to change nothing."""
    package = str(kind.__module__).partition(".")[0]
    return (package == "numpy" or package in sys.stdlib_module_names) and not has_own_code(kind)


def is_compiled(kind: type) -> bool:
    has_compiled_new = type(vars(kind).get("__new__")) is types.BuiltinFunctionType
    return has_compiled_new or bool(kind.__flags__ & _IS_IMMUTABLE) or not kind.__flags__ & _IS_HEAP_TYPE


def compiled_base(kind: Any) -> type:
    """The class that holds all of an instance that is not in attributes. It is `object` if there is no such part."""
    while not is_compiled(kind):
        kind = kind.__base__
    return kind  # type: ignore[no-any-return]


def overrides_in(kind: type) -> list[Any]:
    """The hooks of `pickle` that the user has written, and overrides of methods that a library's hook might call."""
    own = [base for base in kind.__mro__ if has_own_code(base) and not is_compiled(base)]
    inherited = _ASKED_BY_PICKLE.union(*(vars(base) for base in kind.__mro__ if base not in own))
    asked = inherited - _NOT_ASKED_BY_PICKLE
    return [member for base in own for name, member in list(vars(base).items()) if name in asked]


class OwnCodeIsNeeded(BaseException):
    """It is no `Exception`, so that a library does not catch it and go on."""


def reduce_without(overrides: list[Any], one: object) -> object:
    """What `pickle` sees of the object. If that calls one of these functions, it ends before their first line."""
    if sys.getprofile() or any(type(member) is not types.FunctionType for member in overrides):
        raise OwnCodeIsNeeded
    barred = {id(function.__code__) for function in overrides}

    def bar(frame: types.FrameType, event: str, _: object) -> None:
        if event == "call" and id(frame.f_code) in barred:
            raise OwnCodeIsNeeded

    sys.setprofile(bar)
    try:
        return type(one).__reduce_ex__(one, 4)
    finally:
        sys.setprofile(None)
