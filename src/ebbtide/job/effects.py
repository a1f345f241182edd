"""Tells whether a call has left its process as it was, so that another process could do without the call."""

import os
import random
import re
import stat
import sys
from contextlib import suppress
from types import BuiltinFunctionType, CodeType, FunctionType, ModuleType
from typing import Any

import numpy as np

from ebbtide.job.fingerprints import MOST_OBJECTS, Walk, walk
from ebbtide.job.introspection import dictionary_of, is_own

# Any other package, and the user's compiled code, may keep a generator or a setting where no fingerprint sees it.
_WITHOUT_HIDDEN_STATE = (
    "abc array bisect builtins bz2 cmath collections copy copyreg csv dataclasses datetime ebbtide enum fractions "
    "functools glob gzip h5py hashlib heapq io itertools json logging lzma math numpy operator os pandas pathlib "
    "pickle posix posixpath random re scipy statistics string struct time types typing zipfile zlib"
)
_SETTER = re.compile(r"(set(?!tings|default|up)|register|use_)\w+|options|get_config|umask|putenv|basicConfig|tzset")


class Effects:
    """Make this before the call. `call` holds the function and its arguments."""

    def __init__(self, call: object) -> None:
        self._call = call
        self._before = self._look().digest

    def are_ruled_out(self) -> bool:
        now = self._look()
        return now.is_whole and now.digest == self._before and not any(map(_may_hide_state, now.objects))

    def _look(self) -> Walk:
        generators = random.getstate(), np.random.get_state(legacy=False)
        process = generators, dict(os.environb), os.getcwd(), _offsets()
        return walk((self._call, process), with_globals=True, most_objects=MOST_OBJECTS)


def _offsets() -> dict[int, int]:
    """Of the open files, but for the standard streams."""
    found = {}
    for descriptor in map(int, os.listdir("/proc/self/fd")):
        with suppress(OSError):  # that of the listing is closed by now
            if descriptor > 2 and stat.S_ISREG(os.fstat(descriptor).st_mode):
                found[descriptor] = os.lseek(descriptor, 0, os.SEEK_CUR)
    return found


def _may_hide_state(one: Any) -> bool:
    if type(one) is CodeType:  # those packages still have settings
        return any(map(_SETTER.fullmatch, one.co_names))
    if issubclass(type(one), ModuleType):
        name = dictionary_of(one).get("__name__")
    else:
        name = (one if issubclass(type(one), type | FunctionType | BuiltinFunctionType) else type(one)).__module__
    if name is None:  # a built-in method, whose object is judged apart
        return False
    if is_own(module := sys.modules.get(name)):
        return not dictionary_of(module).get("__file__", ".py").endswith(".py")
    return name.partition(".")[0].lstrip("_") not in _WITHOUT_HIDDEN_STATE.split()
