"""Refuses a run if its caller and its job both touch something whose state cannot be read.

No comparison can show what the caller has set there, so the list is closed: a package, a compiled module or a library
is either in the table of those whose settings are known, or refused. So is any object that `pickle` cannot read.
See journal/running-a-job-object.md.
"""

import functools
import importlib.metadata
import os
import re
import sys
import threading
from collections.abc import Collection, Iterable, Iterator
from contextlib import suppress
from types import FunctionType, ModuleType
from typing import Any

from ebbtide.job.copying import seeds
from ebbtide.job.copying.libraries import IN_EVERY_RANK
from ebbtide.job.copying.reach import Reach
from ebbtide.job.copying.statics import any_library_of
from ebbtide.job.copying.survey import JOB, Name, Survey, shown
from ebbtide.job.fingerprints import is_own

_C = "libc"
# For each module, the ways to its settings that neither `settings.py` carries nor `libraries.py` sees.
_SETTERS = {
    _C: "srand48 seed48 lcong48 drand48 lrand48 mrand48 fesetenv feenableexcept setlocale setenv putenv unsetenv",
    "attr": "resolve_types",
    "attrs": "resolve_types",
    "calendar": "setfirstweekday",
    "click": "",
    "codecs": "register register_error",
    "copyreg": "pickle",
    "csv": "register_dialect",
    "dateutil": "DEFAULTPARSER",
    "decimal": "DefaultContext",
    "h5py": "get_config register_driver register_filter h5pl",
    "joblib": "parallel_config parallel_backend register_parallel_backend register_compressor",
    "locale": "setlocale",
    "matplotlib": "register addfont",
    "mpi4py": "Set_attr Set_info",
    "mpmath": "",
    "multiprocessing": "set_start_method",
    "networkx": "config",
    "numba": "set_num_threads set_parallel_chunksize",
    "numpy": "setbufsize seterrcall set_bit_generator set_default_printstyle",
    "os": "putenv unsetenv",
    "pandas": "",
    "pytest": "",
    "rich": "reconfigure get_console _console",
    "scipy.fft": "set_backend set_global_backend register_backend skip_backend set_workers",
    "scipy.sparse.linalg": "use_solver",
    "scipy.special": "seterr errstate",
    "scipy.stats": "random_state",
    "sqlite3": "register_adapter register_converter",
    "sympy.core.random": "seed rng",
    "sympy": "assuming global_assumptions",
    "threadpoolctl": "",
    "tqdm": "",
    "yaml": "add_constructor add_multi_constructor add_representer add_multi_representer add_implicit_resolver "
    "add_path_resolver",
}
_READABLE = {*IN_EVERY_RANK, "_pytest", *(module.partition(".")[0] for module in _SETTERS)}
_CLICK_CONTEXT = {"get_current_context", "pass_context", "pass_obj", "make_pass_decorator", "pass_meta_key"}
_LOCKS = type(threading.Lock()), type(threading.RLock())


def find_common(job: Survey, repeated: Collection[str], unused: Collection[Name]) -> Iterator[str]:
    """Names each such thing, but for the `unused` variables. `repeated` has the modules that a rank imports."""
    held = (one for name, one in job.values.items() if name[0] == JOB)
    caller = Reach(repeated, {one.__code__ for one in held if type(one) is FunctionType})
    in_caller = _homes(caller.objects.values(), caller.names)
    in_job = _homes(job.objects(), job.used) | job.named_modules() | {"locale", "os"}  # which any library may consult
    touched, used = _packages(in_caller), _packages(in_job) - set(map(_library_name, job.carried_libraries()))
    if unknown := touched - _READABLE:
        yield from sorted(unknown & used)
        for other in used - _READABLE:  # one package may make or use the settings of another
            yield from (name for name in sorted(unknown - used) if name in _needs(other) or other in _needs(name))
    for module, setters in _SETTERS.items():
        is_used = module.partition(".")[0] in used or used - _READABLE
        if is_used and any(f"{home}.".startswith(f"{module}.") for home in in_caller):
            yield from (f"{module}.{name}" for name in setters.split() if name in caller.members)
    for patched, name in caller.patches:  # `libraries.py` sees those of other packages
        if name in job.used and patched.partition(".")[0] in IN_EVERY_RANK - {"__main__", "ebbtide", "sys"}:
            yield f"{patched}.{name}"
    if "set_state" in caller.members and "numpy.random" in in_job and seeds.numpys_may_have_been_set():
        yield "numpy.random.set_state"
    if "warnings" in touched and "error" in caller.names and any(name.endswith("Warning") for name in job.used):
        yield "warnings"  # the job may catch one that the caller has made an error
    if "click" in touched and _may_read_click_context(job, used):
        yield "click"
    for one in caller.objects.values():
        if "numba" in used and _seeds_numba(one):
            yield one.__name__
        is_harmless = type(one) in _LOCKS or any(one is stream for stream in (sys.stdout, sys.stderr))
        is_harmless |= job.unreadable.get(id(one)) in unused
        if id(one) in job.unreadable and not (is_harmless or any_library_of(one) or _packages(_homes([one])) & unknown):
            yield shown(job.unreadable[id(one)])


def _may_read_click_context(job: Survey, used: set[str]) -> bool:
    """The command that is under way is a setting which the caller makes without naming it."""
    codes = [one.__code__ for one in job.objects() if type(one) is FunctionType]  # also under an alias, or a decorator
    names = job.used.union(*((code.co_name, *code.co_names) for code in codes))
    return "click" in used and not _CLICK_CONTEXT.isdisjoint(names)


def _seeds_numba(one: Any) -> bool:
    """Numba's generators are seeded only from within compiled code."""
    function = str(type(one).__module__).startswith("numba.") and getattr(one, "py_func", None)
    return bool(function and "seed" in function.__code__.co_names)


def _homes(objects: Iterable[Any], strings: Iterable[str] = ()) -> set[str]:
    """The modules that the objects come from, and the libraries."""
    homes = {_library_name(text) for text in strings if re.fullmatch(r"\S+\.so[.\d]*", text)}
    for one in objects:
        kind = one if issubclass(type(one), type) else type(one)
        if library := any_library_of(one):
            homes.add(_library_name(library._name))
        elif issubclass(type(one), ModuleType):
            homes.add(object.__getattribute__(one, "__dict__").get("__name__", ""))
        elif kind.__name__ == "fortran":  # what f2py has wrapped does not name its module
            homes.update(name for name, scope in _compiled_modules() if any(one is item for item in scope.values()))
        elif "func" in kind.__name__:  # Python, Cython and nanobind each have types for functions
            homes.add(str(getattr(one, "__module__", None) or kind.__module__))
        else:
            homes.add(str(kind.__module__))
    return homes


def _library_name(path: object) -> str:
    name = os.path.basename(str(path))
    return _C if path is None or name.startswith(("libc.so", "libm.so")) else name


def _compiled_modules() -> Iterator[tuple[str, dict[str, Any]]]:
    for name, module in sys.modules.copy().items():
        if type(module) is ModuleType and str(vars(module).get("__file__")).endswith(".so"):
            yield name, vars(module)


def _packages(homes: set[str]) -> set[str]:
    """Leaves out the user's own Python, whose variables are carried."""
    compiled, found = dict(_compiled_modules()), set[str]()
    for home in homes:
        if home not in sys.modules:
            found.update([home] if home == _C or ".so" in home else [])
        elif not is_own(sys.modules[home]) and getattr(sys.modules[home], "__dict__", {}).get("__file__", True):
            found.add(home.partition(".")[0])  # a folder with no `__init__.py` has None for its file, and no code
        elif home in compiled:
            found.add(home)
    return found


@functools.cache
def _distributions() -> dict[str, set[str]]:
    """The packages of each."""
    found: dict[str, set[str]] = {}
    for package, distributions in importlib.metadata.packages_distributions().items():
        for name in distributions:
            found.setdefault(_plain_name(name), set()).add(package)
    return found


def _plain_name(requirement: str) -> str:
    return re.sub(r"[-.]", "_", re.split(r"[^\w.-]", requirement)[0]).lower()


def _needs(package: str) -> set[str]:
    """The loaded packages that come with this one, or that it builds on."""
    found, waiting = set[str](), [package]
    while waiting:
        found.add(package := waiting.pop())
        for name in (name for name, packages in _distributions().items() if package in packages):
            with suppress(importlib.metadata.PackageNotFoundError):
                for needed in name, *(importlib.metadata.requires(name) or ()):
                    waiting += _distributions().get(_plain_name(needed), set()) & sys.modules.keys() - found - _READABLE
    return found
