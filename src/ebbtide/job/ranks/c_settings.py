"""The settings that C's libraries and the kernel keep for a process, and of which each block has its own."""

import ctypes
import locale
import os
import platform
import time
from collections.abc import Callable
from typing import Any, NamedTuple

_libm = ctypes.CDLL("libm.so.6")
_raised = (0x3F << 32 | 0xFFFF << 16) * (platform.machine() == "x86_64")  # bits that are no settings
_tzset, _umask, _setlocale = time.tzset, os.umask, locale._setlocale  # type: ignore[attr-defined]
_last = {"zone": os.environ.get("TZ"), "umask": 0o022}


def float_mode() -> int:
    """How this thread or greenlet rounds, and whether it flushes tiny numbers to zero."""
    _libm.fegetmode(ctypes.byref(mode := ctypes.c_uint64()))
    return mode.value & ~_raised


def set_float_mode(mode: int) -> None:
    _libm.fesetmode(ctypes.byref(ctypes.c_uint64(mode)))


def note_zone() -> None:
    """`time.tzset` is about to read the variable."""
    _last["zone"] = os.environ.get("TZ")


def _set_zone(zone: str | None) -> None:
    """The variable itself may have been changed since."""

    def put(value: str | None) -> None:
        os.environ.pop("TZ", None) if value is None else os.environ.update(TZ=value)

    variable, _last["zone"] = os.environ.get("TZ"), zone
    put(zone)
    _tzset()
    put(variable)


def _read_umask() -> Any:
    """It can be read only by setting it, which other threads do not notice if it has not changed."""
    if (mask := _umask(_last["umask"])) != _last["umask"]:  # type: ignore[arg-type]
        _set_umask(mask)
    return mask


def _set_umask(mask: int) -> None:
    _umask(mask)
    _last["umask"] = mask


def _setenv(name: bytes, value: bytes, overwrite: int = 1) -> int:
    if not name or b"=" in name:
        return -1
    if overwrite or name not in os.environb:
        os.environb[name] = value or b""
    return 0


def _unsetenv(name: bytes) -> int:
    os.environb.pop(name, None)
    return 0


# For the job's libraries to call in place of C's own, since only a change that Python knows of is the block's.
ENVIRONMENT_CALLS = {
    "setenv": ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_char_p, ctypes.c_char_p, ctypes.c_int)(_setenv),
    "unsetenv": ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_char_p)(_unsetenv),
    "putenv": ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_char_p)(lambda text: _setenv(*text.partition(b"=")[::2])),
}


class Setting(NamedTuple):
    read: Callable[[], Any]
    write: Callable[[Any], object]


SETTINGS = {
    "zone": Setting(lambda: _last["zone"], _set_zone),
    "locale": Setting(lambda: _setlocale(locale.LC_ALL), lambda name: _setlocale(locale.LC_ALL, name)),
    "umask": Setting(_read_umask, _set_umask),
}


def read() -> dict[str, Any]:
    return {name: setting.read() for name, setting in SETTINGS.items()}


def change(old: dict[str, Any], new: dict[str, Any]) -> None:
    for name, value in new.items():
        if value != old[name]:
            SETTINGS[name].write(value)
