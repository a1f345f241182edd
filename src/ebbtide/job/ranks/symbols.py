"""Tells a library's variables that are the user's from the bookkeeping of the C runtime and of binding generators."""

import os
import re

from ebbtide.job.ranks import elf, heap
from ebbtide.job.ranks.elf import Variable
from ebbtide.job.ranks.heap import Heap, word_at, words_of

# Cython's `__pyx_v_` are the user's.
_GENERATED = re.compile(
    r"completed\.|__dso_handle|__[pP]yx_(?!v_)|_cffi|.*(pybind11|nanobind|moduledef|f2py|PyArray_API)"
)
# How a C++ name begins: as a guard or a temporary, within functions, within a namespace or a class, and then a length.
_MANGLED = re.compile(r"_Z(?:G[VR])?(?P<local>Z*)(?:N[rVKRO]*)?L?(?P<length>\d+)")

cython_globals: dict[str, dict[str, int] | None] = {}  # addresses, by library and symbol; None if it is stripped


def statics(path: str, base: int, file: elf.Elf, memory: Heap) -> tuple[list[Variable], list[Variable]]:
    """The user's: those that formats 1 and 2 had, and the rest."""
    everything, is_module = file.variables(elf.OBJECT), b"PyInit_" in file.data
    first = [one for one in everything if not _GENERATED.match(one.name)]
    later = [one for one in everything if _GENERATED.match(one.name) and _only_seems_generated(one.name, is_module)]
    if [one.size for one in later if one.name.startswith("completed.")] == [1]:  # that of the C runtime
        later = [one for one in later if not one.name.startswith("completed.")]
    if b"cython_runtime" in file.data:  # it counts its references to Python's objects, so none may be duplicated
        named = {_outermost(name): base + at for at, _, name in first}
        globals_ = {name: address for name, address in named.items() if name.startswith("__pyx_v_")}
        cython_globals[os.path.basename(path)] = globals_ if all(named) else None
        places = {one: (base + one.offset) & -8 for one in first if one.name}
        pointers = {one for one, at in places.items() if heap.addresses(words_of(heap.view(at, 8)))}
        first = [one for one in places if one not in pointers]
        own = [one for one in pointers if not is_generated(one)]
        later += [one for one in own if not memory.is_object(word_at(places[one]))]
    return first, sorted(later)


def is_generated(variable: Variable) -> bool:
    """Some that formats 1 and 2 had are Cython's caches, under their C++ names."""
    return bool(_GENERATED.match(_outermost(variable.name)))


def thread_locals(file: elf.Elf) -> tuple[list[Variable], list[Variable]]:
    """As `statics`."""
    everything = file.variables(elf.THREAD_LOCAL)
    later = [one for one in everything if _GENERATED.match(one.name) and _only_seems_generated(one.name, True)]
    return [one for one in everything if not _GENERATED.match(one.name)], later


def _outermost(name: str) -> str:
    """Of a C++ name, the namespace, class or function that holds the variable, if any does."""
    found = _MANGLED.match(name)
    return name[found.end() :][: int(found["length"])] if found else name


def _only_seems_generated(name: str, is_module: bool) -> bool:
    if is_module and (found := _MANGLED.match(name)):  # such a name also has the types of its function's arguments
        is_in_body = found["local"] and re.match(r"pybind11_init_|nanobind_(init_|.*_exec_impl)", _outermost(name))
        return bool(is_in_body) or not _GENERATED.match(_outermost(name))
    return "_MOD_" in name or name.startswith("completed.") or not (is_module or name.startswith(("__", "_cffi")))
