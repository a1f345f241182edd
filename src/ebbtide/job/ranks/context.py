"""The parts of a process that each block has to itself, and that are swapped when another block is to run.

A switch is on the path of every call that waits. So a global generator is swapped only once some block has used it,
and the environment and the working directory only once some block has changed them.
"""

import _locale
import builtins
import ctypes
import importlib
import locale
import logging
import os
import random
import signal
import sys
import threading
import time
import warnings
import weakref
from collections.abc import Callable
from contextlib import AbstractContextManager, ExitStack, nullcontext
from dataclasses import dataclass
from functools import lru_cache, partial, wraps
from types import ModuleType
from typing import Any

import numpy as np

from ebbtide.job.numerics import draw_entropy
from ebbtide.job.ranks import c_settings

_TWISTER_BYTES = 2500  # a Mersenne Twister's 624 words and its position
FOLDER_SUFFIX_BYTES = 9
_NUMBA_BYTES = 2520  # the same, and a spare normal deviate

_libc = ctypes.CDLL(None)
_libc.seed48.restype = ctypes.c_void_p
_modules, _root_logger, _loggers = sys.modules, logging.root, logging.Logger.manager
_environ: dict[bytes, bytes] = os.environ._data  # type: ignore[attr-defined]
_builtins = vars(builtins)
_python_generator: Any = random._inst
rand_table, spare_rand_table = ctypes.create_string_buffer(128), ctypes.create_string_buffer(128)
set_rand_table = ctypes.PYFUNCTYPE(ctypes.c_size_t, ctypes.c_void_p)(("setstate", _libc))  # returns the former one
set_handler = signal.signal
contexts: "weakref.WeakValueDictionary[int, Context]" = weakref.WeakValueDictionary()  # all, by id
last_imports: dict[str, ModuleType] = {}  # of compiled modules, for a context that has not imported them
_interned = lru_cache(maxsize=256)(lambda key: key)


def memory_at(address: int, size: int) -> memoryview:
    return memoryview((ctypes.c_char * size).from_address(address)).cast("B")


def memory_of_random(generator: random.Random) -> memoryview:
    return memory_at(id(generator) + object.__basicsize__, _TWISTER_BYTES)


def _place_of(name: str) -> tuple[dict[str, Any], str]:
    """The dict and the key of a builtin, or of `module:name`."""
    module, _, key = name.rpartition(":")
    if not module:
        return _builtins, key
    return vars(_modules.get(module) or last_imports.get(module) or importlib.import_module(module)), key


@dataclass
class Region:
    """Memory of which each block has its own contents: a generator's state, or a library's static variables."""

    name: str
    parts: list[memoryview]
    reset: Callable[[], object]  # gives it the contents that it has in a new process

    def read(self) -> list[bytes]:
        return [part.tobytes() for part in self.parts]

    def write(self, image: list[bytes]) -> None:
        for at, part in enumerate(self.parts):
            part[:] = image[at]


class _Rand(Region):
    """C's `rand` keeps its position apart from its table, and stores or loads it when `setstate` changes tables."""

    def read(self) -> list[bytes]:
        set_rand_table(set_rand_table(spare_rand_table))
        return super().read()

    def write(self, image: list[bytes]) -> None:
        table = set_rand_table(spare_rand_table)
        super().write(image)
        set_rand_table(table)


class Context:
    """One block's share of the process. It starts with the settings of `parent`, and with unseeded generators."""

    def __init__(self, parent: "Context | None", owns: Callable[[ModuleType], bool], index: int, count: int) -> None:
        self.owns = owns  # whether a module that the block imports is the user's, and so the block's own
        self.index, self.count = index, count  # what MPI.COMM_WORLD answers
        self.asked_rank = False
        self.modules: dict[str, ModuleType] = {}
        self.images: dict[str, list[bytes]] = {}  # by region; one that is absent has not been used
        self.spare_normal: float | None = None  # of `random.gauss`
        self.environ: dict[bytes, bytes] = dict(parent.environ if parent else _environ)
        self.directory: str = parent.directory if parent else ""
        self.temporary = ""  # its own folder, if it has one
        self.folder_suffix = bytes(FOLDER_SUFFIX_BYTES)  # what that adds to the worker's
        self.c_settings: dict[str, Any] = parent.c_settings if parent else c_settings.read()
        # Each greenlet has a mode of its own, so this is set and read round the job's code, and not at a switch.
        self.float_mode: int = parent.float_mode if parent else c_settings.float_mode()
        # Those that it has added or replaced. An attribute that it has set on a library's module is `module:name`.
        self.builtins: dict[str, Any] = dict(parent.builtins) if parent else {}
        self.loggers: dict[str, Any] = dict(parent.loggers) if parent else _loggers.loggerDict
        self.handlers: list[logging.Handler] = list(parent.handlers) if parent else _root_logger.handlers
        self.stdout: Any = parent.stdout if parent else sys.stdout
        self.stderr: Any = parent.stderr if parent else sys.stderr
        self.filters: Any = list(parent.filters) if parent else warnings.filters
        self.log_level: int = parent.log_level if parent else _root_logger.level
        self.signals: dict[int, Any] = {}  # the handlers that it has set
        self.on_load: dict[str, Callable[[Region], None]] = {}  # for libraries that were restored before they load
        self.after_load: list[Callable[[], None]] = []  # for libraries that were restored before they load
        self.unreferenced: list[Any] = []  # its garbage, which is to be finalized when it is the current one
        self.before_leaving: Callable[[], None] | None = None  # called while it is still the current one
        self._parent = parent
        contexts[id(self)] = self
        self.while_current: Callable[[], AbstractContextManager[Any]] = nullcontext
        # The same object in contexts that have the same module names, streams and log level, and no `while_current`.
        self._shape = object()

    def set_while_current(self, manager: Callable[[], AbstractContextManager[Any]]) -> None:
        """The manager is entered whenever this context becomes the current one, and left when another does."""
        self.while_current, self._shape = manager, object()
        if process.current is self:
            self.capture()
            self.install()

    def own_handlers(self, parent: "Context") -> list[logging.Handler]:
        added = [logger for name, logger in self.loggers.items() if name not in parent.loggers]
        handlers = [*self.handlers, *(one for logger in added for one in getattr(logger, "handlers", ()))]
        return [handler for handler in handlers if handler not in parent.handlers]

    def bare_copy(self) -> "Context":
        """A context with the same memory and the same folder, but none of the block's objects."""
        bare = Context(self._parent, self.owns, self.index, self.count)
        bare.images, bare.temporary = self.images, self.temporary
        return bare

    def forget_objects(self) -> None:
        """The block is gone, and this context is not the current one."""
        vars(self).update(vars(self.bare_copy()))

    def enter(self) -> None:
        former = process.current
        if former is self:
            return
        if former.before_leaving:
            former.before_leaving()
        if process.before_switch:
            process.before_switch()
        if (
            process.must_swap
            or former._shape is not self._shape
            or len(_modules) + len(_builtins) != process.name_count
            or process.unused != process.probes
            or sys.stdout is not self.stdout
            or sys.stderr is not self.stderr
            or _root_logger.level != self.log_level
        ):
            former.capture()
            self.install()
            return
        _modules.update(self.modules)
        process.folder_suffix[:] = self.folder_suffix
        former.filters, warnings.filters = warnings.filters, self.filters
        _root_logger.handlers, _loggers.loggerDict, process.current = self.handlers, self.loggers, self

    def capture(self) -> None:
        """Brings the fields of the current context up to date with the process."""
        if len(_modules) + len(_builtins) != process.name_count:
            for name in _builtins.keys() - process.builtins.keys():
                process.note_builtin(name)
            for name in _modules.keys() - process.shared_modules - self.modules.keys():
                if self.owns(module := _modules[name]):
                    self.modules[name] = module
                else:
                    process.shared_modules.add(name)
            add_numba_generators()  # if another thread has imported it
            process.name_count = len(_modules) + len(_builtins)
        for name, first in process.first_builtins.items():
            space, key = _place_of(name)
            if (now := space.get(key, ...)) is not first or name in self.builtins:
                self.builtins[name] = now
        if process.unused != process.probes:
            for name, probe, unused in list(zip(process.watched, process.probes, process.unused, strict=True)):
                if probe != unused:
                    process.start_swapping(name)
        for region in process.swapped:
            self.images[region.name] = region.read()
        self.spare_normal, self.handlers = _python_generator.gauss_next, _root_logger.handlers
        self.stdout, self.stderr, self.filters = sys.stdout, sys.stderr, warnings.filters
        self.log_level, self._shape = _root_logger.level, object()
        if process.must_swap:
            self.c_settings = c_settings.read()
        if process.settings_vary:
            self.directory = os.getcwd()
            if self.environ != _environ:
                self.environ = dict(_environ)

    def install_builtins(self) -> None:
        for name in self.builtins:
            process.note_builtin(name)
        for name, value in (process.first_builtins | self.builtins).items():
            space, key = _place_of(name)
            space.pop(key, None) if value is ... else space.update({key: value})
        process.name_count = len(_modules) + len(_builtins)

    def install(self) -> None:
        """Makes this the current context, and gives the process its fields."""
        former, process.current = process.current, self
        if former.modules.keys() != self.modules.keys():
            for name in former.modules:
                _modules.pop(name, None)
        _modules.update(self.modules)
        self.install_builtins()
        for region in process.swapped:
            region.write(self.images[region.name]) if region.name in self.images else region.reset()
        _python_generator.gauss_next = self.spare_normal
        _root_logger.handlers, _loggers.loggerDict = self.handlers, self.loggers
        sys.stdout, sys.stderr, warnings.filters = self.stdout, self.stderr, self.filters
        if _root_logger.level != self.log_level:
            _root_logger.setLevel(self.log_level)
        if self.directory != former.directory:
            os.chdir(self.directory)
        if process.settings_vary and self.environ != _environ:
            for key in _environ.keys() - self.environ.keys():
                del os.environb[key]
            os.environb.update(self.environ.items() - _environ.items())
        if self.c_settings != former.c_settings:
            c_settings.change(former.c_settings, self.c_settings)
        process.folder_suffix[:] = self.folder_suffix
        for number, handler in self.signals.items():
            if threading.current_thread() is threading.main_thread():
                set_handler(number, handler)
        if former.while_current is not nullcontext or self.while_current is not nullcontext or former is self:
            process.exits.close()
            process.exits.enter_context(self.while_current())
        for one in (former, self):
            shape = frozenset(one.modules), id(one.stdout), id(one.stderr), one.log_level
            one._shape = _interned(shape) if one.while_current is nullcontext else object()


class Process:
    """What is known of the whole process. There is one, and `start` must be called before any context is made."""

    def __init__(self) -> None:
        self.current = Context(None, lambda _: False, -1, 1)
        self.regions: dict[str, Region] = {}
        self.swapped: list[Region] = []
        # For each generator that no block has used: its name, bytes that any use changes, and what they hold now.
        self.watched: list[str] = []
        self.probes: list[memoryview] = []
        self.unused: list[bytearray] = []  # which, unlike bytes, compare with a view by `memcmp`
        self.settings_vary = self.must_swap = False
        self.entropy_draws = 0  # how often NumPy has seeded a new generator from the system
        self.twister: Any = None  # behind NumPy's global functions, in a block that has chosen no other bit generator
        self.shared_modules: set[str] = set()
        self.name_count = self.thread = 0  # the first counts the modules and the builtins, to notice a new one
        self.builtins: dict[str, Any] = {}  # as they were when no block was running
        self.first_builtins: dict[str, Any] = {}  # those of them that some block has changed; `...` for a new one
        self.thread_followers: list[Callable[[], None]] = []  # each points a region at the calling thread's memory
        self.before_switch: Callable[[], None] | None = None  # called while the block that has run is still current
        self.exits = ExitStack()
        self.folder_suffix = memoryview(bytearray(FOLDER_SUFFIX_BYTES))  # the end of the TMPDIR that C code sees

    def start(self, swap_all: bool) -> Context:
        """Returns the context of the caller. `swap_all` is slower, but leaves the caller's generators as they are."""
        if not self.regions:
            self._set_up()
        self.thread = threading.get_ident()
        add_numba_generators()
        if swap_all:
            for name in self.watched[:]:
                self.start_swapping(name)
            self.settings_vary = True
        if self.current.index < 0:  # not within a block, whose step may itself call `ebbtide.run`
            self.current = Context(None, lambda _: False, -1, 1)
            self.current.directory = os.getcwd()
            self.shared_modules, self.name_count = set(_modules), len(_modules) + len(_builtins)
            self.builtins, self.first_builtins = dict(_builtins), {}
        self.current.capture()
        for at, name in enumerate(self.watched):
            self.regions[name].reset()  # a forked process would repeat its parent's stream
            self.unused[at] = bytearray(self.probes[at])
        return self.current

    def add(self, region: Region, probe: slice | None = None) -> None:
        """`probe` selects bytes of its first part that any use changes. With none, it is swapped from now on."""
        self.regions[region.name] = region
        self.watched.append(region.name)
        self.probes.append(region.parts[0][probe or slice(0)])
        self.unused.append(bytearray(self.probes[-1]))
        if probe is None or self.settings_vary:
            self.start_swapping(region.name)

    def start_swapping(self, name: str) -> None:
        if name in self.watched:
            at = self.watched.index(name)
            del self.watched[at], self.probes[at], self.unused[at]
            self.swapped.append(self.regions[name])
            self.must_swap = True

    def note_builtin(self, name: str) -> None:
        """Some libraries keep their own data there, under names with two underscores."""
        if ":" in name and name not in self.first_builtins:
            space, key = _place_of(name)
            self.first_builtins[name], self.must_swap = space.get(key, ...), True
        elif name not in self.first_builtins and (name[:2] != "__" or name in self.builtins):
            self.first_builtins[name], self.must_swap = self.builtins.get(name, ...), True

    def _set_up(self) -> None:
        builtins.__class__ = _Builtins
        _add_generators()
        for name in ("putenv", "unsetenv", "chdir", "fchdir", "umask"):  # `os.environ` calls the first two
            setattr(os, name, self._noting_change(getattr(os, name)))
        vars(time)["tzset"] = self._noting_change(time.tzset, c_settings.note_zone)
        vars(locale)["_setlocale"] = self._set_locale
        vars(signal)["signal"] = self._set_handler
        vars(np.random.bit_generator)["randbits"] = self._draw_entropy

    def _noting_change(
        self, function: Callable[..., Any], before: Callable[[], None] = lambda: None
    ) -> Callable[..., Any]:
        @wraps(function)
        def change(*args: Any, **kwargs: Any) -> Any:
            self.settings_vary = self.must_swap = True
            before()
            return function(*args, **kwargs)

        return change

    def _set_locale(self, category: int, name: str | None = None) -> str:
        self.must_swap |= name is not None
        return _locale.setlocale(category, name)

    def _set_handler(self, number: int, handler: Any) -> Any:
        former = set_handler(number, handler)
        if self.current.index >= 0 and number not in (signal.SIGINT, signal.SIGTERM):
            self.current.signals[number], self.must_swap = handler, True
        return former

    def _draw_entropy(self, bits: int) -> int:
        self.entropy_draws += 1
        return draw_entropy(bits)


class _Builtins(ModuleType):
    """Notices when a builtin is replaced, as `print` often is on all ranks but the first."""

    def __setattr__(self, name: str, value: Any) -> None:
        if process.current.index >= 0 and not sys._getframe(1).f_globals.get("__name__", "").startswith("ebbtide."):
            process.note_builtin(name)
        super().__setattr__(name, value)


process = Process()
_IN_TWISTER = slice(8, 16)  # the first draw after seeding rewrites every word


def _is_numpys_own(bits: Any) -> bool:
    """Whether the bit generator is like the one that NumPy starts with, whose seed is 128 random bits."""
    seed = getattr(bits.seed_seq, "entropy", None)
    return type(bits) is np.random.MT19937 and (seed is None or (type(seed) is int and seed >= 1 << 64))


def _add_generators() -> None:
    """The global generators' states are copied as memory, which takes a thirtieth of the time of their public calls."""
    process.add(Region("random", [memory_of_random(_python_generator)], random.seed), _IN_TWISTER)

    legacy: Any = np.random.mtrand._rand
    chosen = legacy._bit_generator
    process.twister = chosen if _is_numpys_own(chosen) else np.random.MT19937()
    if chosen is not process.twister:
        vars(np.random)["set_bit_generator"](process.twister)
    kept = legacy.get_state()
    legacy.set_state((*kept[:3], 1, np.pi))  # marks where it keeps its spare normal deviate, after a flag
    spare_at = memory_at(id(legacy), type(legacy).__basicsize__).tobytes().index(np.float64(np.pi).tobytes())
    legacy.set_state(kept)
    if chosen is not process.twister:
        vars(np.random)["set_bit_generator"](chosen)
    twister = memory_at(process.twister.ctypes.state_address, _TWISTER_BYTES)
    process.add(Region("numpy.random", [twister, memory_at(id(legacy) + spare_at - 8, 16)], _seed_numpy), _IN_TWISTER)

    seed_rand = partial(_libc.initstate, 1, rand_table, ctypes.c_size_t(len(rand_table)))
    _libc.initstate(1, spare_rand_table, ctypes.c_size_t(len(spare_rand_table)))
    seed_rand()
    process.add(_Rand("rand", [memoryview(rand_table).cast("B")], partial(_libc.srand, 1)), slice(4, None))

    # `seed48` returns the address of the second field of glibc's `struct drand48_data`.
    drand48 = memory_at(_libc.seed48(bytes(6)) - 6, 24)
    process.add(Region("drand48", [drand48], partial(_libc.seed48, bytes(6))), slice(6))


def _seed_numpy() -> None:
    np.random.seed(np.frombuffer(os.urandom(16), np.uint32))


def add_numba_generators() -> None:
    """Numba keeps them for each thread, so this is called on the thread that runs blocks. Other such memory follows."""
    if threading.get_ident() != process.thread:
        return
    for follow in process.thread_followers:
        follow()
    if not (helpers := sys.modules.get("numba._helperlib")):
        return
    for name, address in (("py", helpers.rnd_get_py_state_ptr()), ("np", helpers.rnd_get_np_state_ptr())):
        seed = partial(lambda at: helpers.rnd_seed(at, os.urandom(_TWISTER_BYTES)), address)
        region = Region(f"numba.{name}", [memory_at(address, _NUMBA_BYTES)], seed)
        if known := process.regions.get(region.name):
            known.parts, known.reset = region.parts, seed
            continue
        process.add(region, _IN_TWISTER)
        if image := process.current.images.get(region.name):  # the block was restored before it imported Numba
            region.write(image)
