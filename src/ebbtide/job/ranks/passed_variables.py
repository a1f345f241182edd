"""Follows a block's variables through the source of its hooks, into the functions that they are passed to.

An expression stands for the list of the build's objects that it may be. Nothing of the job's is run. Of the job's own
compiled code, and of any function without a source, it is assumed that it changes whatever it is given.
"""

import ast
import builtins
import ctypes
import inspect
import re
from collections import deque
from collections.abc import Container, Iterable
from contextlib import suppress
from functools import partial
from types import FunctionType, MethodType, ModuleType
from typing import Any

import numpy as np

from ebbtide.job.grid import Grid
from ebbtide.job.ranks import inventory, objects, sources
from ebbtide.job.ranks.inventory import Inventory
from ebbtide.job.ranks.objects import Kind

Values = list[Any]
Names = dict[str, Values]

# Of libraries' functions and methods, by name. A method's object counts as its first argument.
_CHANGES_FIRST = re.compile(
    r"(__)?(set|del)(item|attr)(__)?|(__)?i(add|sub|mul|truediv)(__)?|copyto|put(mask|_along_axis)?|place|fill_diagonal|"
    r"at|heap(push|pop|ify|replace|pushpop)|insort\w*|next|pack_into|memmove|memset|shuffle|I?[Rr]ecv|Bcast"
)
_CHANGES_ITS_OBJECT = re.compile(
    r"(append|extend|pop)(left|item)?|clear|fill|insert|remove|seed|set\w*|\w*update|add|discard|sort\w*|reverse|rotate|"
    r"resize|partition|subtract|move_to_end|sum_duplicates|eliminate_zeros|write|read\w*|seek"
)
_CHANGES_LAST = re.compile(r"shuffle|readinto|(Sendrecv|Allreduce|Reduce|Gather|Allgather|Scatter|Alltoall)\w*")
_GIVES_A_VIEW = re.compile(
    r"as\w*array|as_\w+|atleast_.d|reshape|ravel|view|transpose|swapaxes|moveaxis|squeeze|flip\w*|expand_dims|real|imag|"
    r"require|memoryview|from_?buffer|byref|pointer|cast|addressof|data_as|c_\w+_p|vars|values|iter|reversed"
)
_GIVES_A_MEMBER = re.compile(r"get|getattr|next|max|min|choice")
_HOLDS_MEMBERS = re.compile(r"list|tuple|sorted|dict|chain|islice|filter|split|array_split")
_HOLDS_ROWS = re.compile(r"zip|enumerate|items|product")


class _Instance(tuple[Any, ...]):
    """An object that a hook makes: its class, and then all that its constructor was given."""


def _distinct(values: Iterable[Any]) -> Values:
    return list({id(one): one for one in values if type(one) not in objects.SCALARS}.values())


def _ids_in(values: Iterable[Any]) -> frozenset[int]:
    """Tuples are left out, since each reading of an expression makes new ones."""
    return frozenset().union(*(_ids_in(one) if isinstance(one, tuple) else (id(one),) for one in values))


def _members(values: Values) -> Values:
    found: Values = []
    for one in values:
        if isinstance(one, np.ndarray) and not one.dtype.hasobject:
            found += [one] * (one.ndim > 1 or bool(one.dtype.names))
        elif isinstance(one, list | tuple | deque | set | frozenset | np.ndarray):
            found += list(one.flat if isinstance(one, np.ndarray) else one)
        elif isinstance(one, dict):
            found += dict.values(one)
        elif objects.kind_of(one, ()) is Kind.MUTABLE and not callable(one):
            found += objects.entries(one).values()
    return _distinct(found)


class Flow:
    """`changed` has the paths of the variables that the calls which it has followed may change."""

    def __init__(self, built: Inventory, harmless: Container[ast.AST]) -> None:
        self.harmless = harmless  # the places in the source that stand for work space
        self.changed: list[str] = []
        self._built = built
        self._returned: dict[Any, tuple[Values, Any]] = {}  # by function and arguments, which it keeps alive
        self.functions = [one.obj for one in built.items.values() if type(one.obj) is FunctionType]

    def change(self, values: Values, depth: int = 0) -> None:
        """Also what they hold, down to `depth`."""
        for one in values:
            item = self._built.items.get(id(objects.root_of(one) if isinstance(one, np.ndarray) else one))
            is_locked = isinstance(one, np.ndarray) and not one.flags.writeable
            if item and item.kind in (Kind.ARRAY, Kind.MUTABLE, Kind.OTHER) and not is_locked:
                is_exempt = item.path.startswith((inventory.CACHE, inventory.CONSTANT)) or inventory.is_memo(item.path)
                self.changed += [] if is_exempt or (depth and callable(one)) else [item.path]
        if depth > 1:
            self.change(_members([one for one in values if isinstance(one, tuple)]), depth - 1)

    def call(self, callee: Any, args: list[Values], keywords: Names) -> Values:
        cls = type(callee)
        if cls is MethodType and self._is_own(callee.__func__):
            return self.call(callee.__func__, [[callee.__self__], *args], keywords)
        if cls is partial:
            bound = {name: [one] for name, one in callee.keywords.items()}
            return self.call(callee.func, [*([one] for one in callee.args), *args], bound | keywords)
        if cls.__module__.startswith("numba.") and hasattr(callee, "py_func"):
            return self.call(callee.py_func, args, keywords)
        if cls is FunctionType and hasattr(callee, "memoized"):
            return []
        if self._is_own(callee) and (source := sources.definition_of(callee.__code__)):
            return self._follow(callee, source, args, keywords)
        given = _distinct(one for values in (*args, *keywords.values()) for one in values)
        if isinstance(callee, type) and objects.kind_of(callee, self._built.own) is Kind.MUTABLE:
            for constructor in self.attribute(made := _Instance((callee, *given)), "__init__"):
                self.call(constructor, args, keywords) if type(constructor) is MethodType else None
            return [made]
        if isinstance(callee, np.ndarray):  # such as `a.ctypes.data_as`
            return [callee]
        if cls is _Instance or (cls.__module__ in self._built.own and objects.has_only_attributes(callee)):
            methods = [one for one in self.attribute(callee, "__call__") if type(one) is MethodType]
            return [one for method in methods for one in self.call(method, args, keywords)]
        if self._is_unreadable(callee):
            self.change(given, depth=3)
            return []
        return self._call_library(callee, args, keywords)

    def _is_own(self, function: Any) -> bool:
        return type(function) is FunctionType and (
            function.__globals__.get("__name__") in self._built.own or objects.has_loose_globals(function)
        )

    def _is_unreadable(self, callee: Any) -> bool:
        homes = getattr(callee, "__module__", None), type(callee).__module__
        is_foreign = isinstance(callee, ctypes.CDLL | ctypes._CFuncPtr)  # type: ignore[attr-defined]
        is_foreign |= type(callee).__name__ in ("fortran", "Lib", "_CDataBase")
        return is_foreign or any(home in self._built.own for home in homes)

    def _call_library(self, callee: Any, args: list[Values], keywords: Names) -> Values:
        owner, name = getattr(callee, "__self__", None), getattr(callee, "__name__", "")
        owners = [] if isinstance(owner, ModuleType | type | np.ufunc | None) else [owner]
        if _CHANGES_ITS_OBJECT.fullmatch(name) or "inplace" in keywords or hasattr(owner, "standard_normal"):
            self.change(owners)
        if hasattr(callee, "nin"):
            self.change([one for values in args[callee.nin :] for one in values])
        elif isinstance(owner, Grid) and name == "exchange":
            self.change([one for values in args for one in values])
        with suppress(TypeError, ValueError):
            keywords = dict(zip(inspect.signature(callee).parameters, args, strict=False)) | keywords
        return self.call_by_name(name, [owners, *args] if owners else args, keywords)

    def call_by_name(self, name: str, args: list[Values], keywords: Names) -> Values:
        given = _distinct(one for values in (*args, *keywords.values()) for one in values)
        first = args[0] if args else []
        self.change([one for key in ("out", "output", "recvbuf", "buf") for one in keywords.get(key, ())], depth=2)
        self.change(first if _CHANGES_FIRST.fullmatch(name) else [])
        self.change([one for values in args[1:] for one in values] if _CHANGES_LAST.fullmatch(name) else [])
        self.change(given if any(key.startswith("overwrite") for key in keywords) else [], depth=1)
        data = [one for one in given if not callable(one)]
        for callback in (one for one in given if callable(one) and not isinstance(one, type)):
            if self._is_own(getattr(callback, "__func__", callback)) or self._is_unreadable(callback):
                held = _distinct([*data, *_members([one for one in data if isinstance(one, tuple | list)])])
                self.call(
                    callback, [held] * 8 if name in ("map", "submit", "partial") or "args" in keywords else [], {}
                )
        if _GIVES_A_VIEW.fullmatch(name):
            return first
        if _GIVES_A_MEMBER.fullmatch(name):
            return _members(first)
        if _HOLDS_ROWS.fullmatch(name):
            return [(tuple(_members(given)),)]
        return [tuple(_members(given))] if _HOLDS_MEMBERS.fullmatch(name) else []

    def _follow(
        self, function: FunctionType, source: sources.Definition, args: list[Values], keywords: Names
    ) -> Values:
        key = function, *map(_ids_in, (*args, *keywords.values())), *keywords
        if key not in self._returned:
            self._returned[key] = (returned := []), (args, keywords)
            names: Names = {name: [] for name in function.__code__.co_varnames + function.__code__.co_cellvars}
            for name, cell in zip(function.__code__.co_freevars, function.__closure__ or (), strict=True):
                names[name] = list(objects.entries(cell).values())
            for name, parameter in inspect.signature(function, follow_wrapped=False).parameters.items():
                names[name] = [] if parameter.default is parameter.empty else [parameter.default]
            returned += _Body(self, function.__globals__).run(source, names, args, keywords)
        return self._returned.get(key, ([],))[0]

    def attribute(self, owner: Any, name: str) -> Values:
        if isinstance(owner, np.ndarray):
            found = getattr(owner, name, owner)
            return [found] if inspect.isroutine(found) else [owner] * (name == "ctypes" or objects.can_change(found))
        if isinstance(owner, ctypes.CDLL) or type(owner).__name__ == "Lib":
            return [owner]
        is_made = type(owner) is _Instance
        found = inspect.getattr_static(owner[0] if is_made else owner, name, None)
        if found is None:
            return list(owner[1:]) if is_made else []
        if type(found) is property:
            return self.call(found.fget, [[owner]], {}) if self._is_own(found.fget) else []
        if type(found) is staticmethod:
            return [found.__func__]
        if type(found) is classmethod:
            return [
                MethodType(found.__func__, owner[0] if is_made else owner if isinstance(owner, type) else type(owner))
            ]
        is_class_member = not isinstance(owner, type | ModuleType) and name not in objects.attributes_of(owner)
        if is_class_member and (type(found) is FunctionType or inspect.ismethoddescriptor(found)):
            with suppress(TypeError, AttributeError):
                return [found.__get__(owner, type(owner))] if type(found).__module__ == "builtins" else []
        if is_class_member and inspect.ismemberdescriptor(found):
            return _distinct([getattr(owner, name, None)])
        return [found]


class _Body:
    """Goes through one call of a function. The functions that it defines share its names."""

    def __init__(self, flow: Flow, space: dict[str, Any]) -> None:
        self._flow, self._space = flow, space
        self._returned: Values = []
        self._inner: dict[str, sources.Definition] = {}

    def run(self, source: sources.Definition, names: Names, args: list[Values], keywords: Names) -> Values:
        parameters = [one.arg for one in (*source.args.posonlyargs, *source.args.args)]
        self._names = names | dict(zip(parameters, args, strict=False)) | keywords
        for rest, given in ((source.args.vararg, args[len(parameters) :]), (source.args.kwarg, keywords.values())):
            self._names |= {rest.arg: [tuple(one for values in given for one in values)]} if rest else {}
        if isinstance(source, ast.Lambda):
            return self._value(source.body)
        self._statements(source.body)
        return _distinct(self._returned)

    def _statements(self, body: list[ast.stmt]) -> None:
        for node in body:
            if isinstance(node, ast.Assign | ast.AnnAssign) and node.value:
                values = self._value(node.value)
                for target in node.targets if isinstance(node, ast.Assign) else [node.target]:
                    self._assign(target, values, node.value)
            elif isinstance(node, ast.AugAssign):
                self._value(node.value)
                for changed in (getattr(node.target, "value", node.target), node.target):
                    self._flow.change([] if node.target in self._flow.harmless else self._value(changed))
            elif isinstance(node, ast.Return) and node.value:
                self._returned += self._value(node.value)
            elif isinstance(node, ast.FunctionDef):
                self._call_inner(node, [], {})
                self._inner[node.name] = node
            elif isinstance(node, ast.Import | ast.ImportFrom):
                self._names |= sources.imported_by(node)
            else:
                for _ in range(2 if isinstance(node, ast.For | ast.While) else 1):
                    self._compound(node)

    def _compound(self, node: ast.AST) -> None:
        """Any of its bodies may or may not run."""
        if isinstance(node, ast.For):
            self._assign(node.target, _members(self._value(node.iter)))
        for _, field in ast.iter_fields(node):
            parts = field if isinstance(field, list) else [field]
            if parts and isinstance(parts[0], ast.stmt):
                before = dict(self._names)
                self._statements(parts)
                self._names |= {name: _distinct([*old, *self._names[name]]) for name, old in before.items()}
                continue
            for part in parts:
                if isinstance(part, ast.expr):
                    self._assign(part, []) if isinstance(node, ast.Delete) else self._value(part)
                elif isinstance(part, ast.AST):
                    self._compound(part)

    def _assign(self, target: ast.expr, values: Values, source: ast.expr | None = None) -> None:
        if isinstance(target, ast.Name):
            self._names[target.id] = values
        elif isinstance(target, ast.Tuple | ast.List):
            is_paired = isinstance(source, ast.Tuple) and len(source.elts) == len(target.elts)
            each = [self._value(one) for one in getattr(source, "elts", ())] if is_paired else None
            for place, one in enumerate(target.elts):
                self._assign(one, each[place] if each else _members(values))
        elif isinstance(target, ast.Attribute | ast.Subscript) and target not in self._flow.harmless:
            self._flow.change(self._value(target.value))

    def _value(self, node: ast.AST) -> Values:
        if node in self._flow.harmless:
            return []
        if isinstance(node, ast.Name):
            space = self._space if node.id in self._space else vars(builtins)
            return self._names.get(node.id, _distinct([space.get(node.id)]))
        if isinstance(node, ast.Attribute):
            return _distinct(one for base in self._value(node.value) for one in self._flow.attribute(base, node.attr))
        if isinstance(node, ast.Subscript):
            return self._item(node)
        if isinstance(node, ast.Call):
            return self._call(node)
        if isinstance(node, ast.Lambda):
            self._call_inner(node, [], {})
            return []
        if isinstance(node, ast.NamedExpr):
            self._assign(node.target, values := self._value(node.value))
            return values
        for loop in getattr(node, "generators", ()):
            self._assign(loop.target, _members(self._value(loop.iter)))
        inner = _distinct(one for child in ast.iter_child_nodes(node) for one in self._value(child))
        if isinstance(node, ast.Yield):
            self._returned.append(tuple(inner))
        if isinstance(node, ast.Starred):
            return _members(inner)
        if isinstance(node, ast.IfExp | ast.BoolOp | ast.keyword):
            return inner
        holds = isinstance(node, ast.Tuple | ast.List | ast.Dict) or hasattr(node, "generators")
        return [tuple(inner)] if holds and inner else []

    def _item(self, node: ast.Subscript) -> Values:
        found: Values = []
        self._value(node.slice)
        for base in self._value(node.value):
            if isinstance(node.slice, ast.Constant) and isinstance(base, dict) and node.slice.value in base:
                found.append(dict.get(base, node.slice.value))
            elif isinstance(base, np.ndarray) and not base.dtype.hasobject:
                is_one_number = base.ndim == 1 and type(getattr(node.slice, "value", None)) is int
                found += [] if is_one_number and not base.dtype.names else [base]
            else:
                found += [tuple(_members([base]))] if isinstance(node.slice, ast.Slice) else _members([base])
        return _distinct(found)

    def _call(self, node: ast.Call) -> Values:
        args, keywords = (
            [self._value(one) for one in node.args],
            {one.arg or "": self._value(one) for one in node.keywords},
        )
        for place, one in enumerate(node.args):
            if isinstance(one, ast.Starred):
                args[place:] = [[value for values in args[place:] for value in values]] * 8
                break
        name, callees = sources.last_name(node.func), self._value(node.func)
        if isinstance(node.func, ast.Name) and (inner := self._inner.pop(name, None)):
            returned = self._call_inner(inner, args, keywords)
            self._inner[name] = inner
            return returned
        if callees := [one for one in callees if not isinstance(one, tuple) or type(one) is _Instance]:
            return _distinct(one for callee in callees for one in self._flow.call(callee, args, keywords))
        # It is a method of something else, such as the block, the state or the cache.
        methods = [one for one in self._flow.functions if one.__name__ == name and "." in one.__qualname__]
        returned = [one for method in methods for one in self._flow.call(method, [[], *args], keywords)]
        return _distinct([*returned, *self._flow.call_by_name(name, args, keywords)])

    def _call_inner(self, source: sources.Definition, args: list[Values], keywords: Names) -> Values:
        body = _Body(self._flow, self._space)
        body._inner = dict(self._inner)
        hidden: Names = {one.arg: [] for one in ast.walk(source.args) if isinstance(one, ast.arg)}
        return body.run(source, self._names | hidden, args, keywords)
