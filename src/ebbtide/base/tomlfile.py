"""Reads a TOML file into a struct. A mistake is reported with its key and its fix."""

import difflib
import math
import os
import re
import sys
import tomllib
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any, TypeVar

import msgspec
from msgspec import inspect

from ebbtide.base.text import explain_syntax_error

T = TypeVar("T")

MAX_FILE_BYTES = 1 << 20
_SYNTAX = 'write key = 1.5, key = true or key = "some/text", with straight quotes and no backslash'
_TYPE_WORDS = {
    "int": "a whole number",
    "float": "a number",
    "str": "text in quotes",
    "bool": "true or false",
    "array": "a list in square brackets",
    "object": "a table",
}


class ConfigError(Exception):
    """A setting is wrong. The message names it and says what to write instead."""


def read_toml(path: Path, kind: type[T]) -> T:
    with _naming(path):
        return from_table(_parse(_read(path)), kind)


def read_folder_setting(path: Path, key: str, default: str, known: Sequence[str]) -> Path:
    """The folder that one top-level key of the file names.

    The rest of the file is checked only as far as a misspelt or misplaced `key` could hide in it. `known` are all the
    top-level keys that the file may have, and the dotted names of any keys in its tables that resemble `key`.
    """
    with _naming(path):
        table = _parse(_read(path))
        top_level = [name for name in known if "." not in name]
        for name in table:
            if name not in top_level:
                raise ConfigError(f"unknown key `{name}`; {_suggest(name, top_level, [])}")
        for name in _resembling(key, table):
            if name not in known:
                raise ConfigError(f"unknown key `{name}`; `{key}` goes at the top of the file, above every [table]")
        folder = table.get(key, default)
        if not isinstance(folder, str):
            raise ConfigError(f"`{key}` must be {_TYPE_WORDS['str']}")
        return Path(absolute_folder(key, folder, path.absolute().parent))


def _resembling(key: str, table: dict[str, Any]) -> Iterator[str]:
    """The dotted names of the keys, at any depth, that are spelt like `key` or nearly so."""
    yield from difflib.get_close_matches(key, table, cutoff=0.75)
    for name, inner in table.items():
        if isinstance(inner, dict):
            yield from (f"{name}.{found}" for found in _resembling(key, inner))


def absolute_folder(key: str, path: str, base: Path) -> str:
    if os.path.exists(found := absolute_path(key, path, base)) and not os.path.isdir(found):
        raise ConfigError(f"`{key}` is {found}, which is a file; name a folder")
    return found


def absolute_path(key: str, path: str, base: Path) -> str:
    """What setting `key` names, where a relative `path` starts from `base`."""
    if re.search(r"[\x00-\x1f]", path):
        raise ConfigError(f"`{key}` is {path!r}, which holds a control character; write paths with / and not \\")
    try:
        found = str((base / Path(path).expanduser()).resolve())
        found.encode()  # the services' settings are UTF-8
    except UnicodeError:
        raise ConfigError(
            f"`{key}` is {str(base / path)!a}, which cannot be a path while file names are read as "
            f"{sys.getfilesystemencoding()}; use a UTF-8 locale, or a path of ASCII characters"
        ) from None
    except (RuntimeError, OSError) as error:  # an unknown ~user, a loop of links, or too long a name
        raise ConfigError(f"`{key}` is {path!r}: {error}") from None
    return found


@contextmanager
def _naming(path: Path) -> Iterator[None]:
    """Turns whatever is wrong with the file into a `ConfigError` that names the file."""
    try:
        yield
    except OSError as error:
        raise ConfigError(f"{path}: {error.strerror}") from None
    except UnicodeDecodeError:
        raise ConfigError(f"{path}: not UTF-8 text, which TOML requires; save it as UTF-8") from None
    except RecursionError:
        raise ConfigError(f"{path}: its lists or tables are nested too deeply") from None
    except ConfigError as error:
        raise ConfigError(f"{path}: {error}") from None


def _read(path: Path) -> str:
    with path.open(encoding="utf-8-sig") as file:
        text = file.read(MAX_FILE_BYTES + 1)
    if len(text) > MAX_FILE_BYTES:
        raise ConfigError("it is over 1 MiB, too large for a file of settings")
    return text


def _parse(text: str) -> dict[str, Any]:
    if "\0" in text:  # UTF-16 with no byte order mark passes for UTF-8
        raise ConfigError("it holds NUL characters, as UTF-16 does; save it as UTF-8")
    try:
        return tomllib.loads(text)
    except ValueError as error:  # not only TOMLDecodeError: Python refuses a number of thousands of digits
        place = re.search(r"\(at line (\d+), column (\d+)\)$", str(error))
        advice = explain_syntax_error(text, int(place[1]), int(place[2]), _SYNTAX) if place else _SYNTAX
        raise ConfigError(f"not valid TOML: {error}; {advice}") from None


def from_table(table: dict[str, Any], kind: type[T]) -> T:
    shape = inspect.type_info(kind)
    assert isinstance(shape, inspect.StructType)
    _check_keys(table, shape, "", _all_keys(shape, ""))
    check_finite(table, "")
    try:
        return msgspec.convert(table, kind)
    except msgspec.ValidationError as error:
        raise ConfigError(_reword(str(error))) from None


def _table_of(field: inspect.Type) -> inspect.StructType | None:
    options = field.types if isinstance(field, inspect.UnionType) else (field,)
    return next((option for option in options if isinstance(option, inspect.StructType)), None)


def _all_keys(shape: inspect.StructType, prefix: str) -> list[str]:
    keys = []
    for field in shape.fields:
        keys.append(prefix + field.name)
        if inner := _table_of(field.type):
            keys += _all_keys(inner, f"{prefix}{field.name}.")
    return keys


def _check_keys(table: dict[str, Any], shape: inspect.StructType, prefix: str, everywhere: list[str]) -> None:
    fields = {field.name: field for field in shape.fields}
    for key, value in table.items():
        if key not in fields:
            raise ConfigError(f"unknown key `{prefix}{key}`; {_suggest(key, list(fields), everywhere)}")
        if isinstance(choice := fields[key].type, inspect.LiteralType) and value not in choice.values:
            choices = ", ".join(f'"{option}"' for option in choice.values)
            raise ConfigError(f"`{prefix}{key}` must be one of {choices}, not {value!r}")
        if (inner := _table_of(fields[key].type)) and isinstance(value, dict):
            _check_keys(value, inner, f"{prefix}{key}.", everywhere)


def _suggest(key: str, here: list[str], everywhere: list[str]) -> str:
    for full in everywhere:
        table, _, name = full.rpartition(".")
        if name == key:
            return f"move it under [{table}]" if table else "move it to the top of the file, above every [table]"
    if close := difflib.get_close_matches(key.lower(), here, n=1):
        return f"did you mean `{close[0]}`?"
    keys = f"the keys here are {', '.join(here)}"
    return f"an argument of the job's class goes under [params], and {keys}" if "params" in here else keys


def check_finite(value: object, key: str) -> None:
    """TOML has nan and inf; the JSON in which settings travel has neither, and would turn them into null."""
    if isinstance(value, float) and not math.isfinite(value):
        raise ConfigError(f"`{key}` must be a finite number, not {value}")
    if isinstance(value, dict):
        for name, item in value.items():
            check_finite(item, f"{key}.{name}".lstrip("."))
    elif isinstance(value, list | tuple):
        for item in value:
            check_finite(item, key)


def _reword(message: str) -> str:
    problem, _, where = message.partition(" - at `$.")
    key = where.rstrip("`")
    if missing := re.fullmatch(r"Object missing required field `(\w+)`", problem):
        return f"`{key + '.' if key else ''}{missing[1]}` is missing; add it"
    problem = re.sub(r"`(\w+)(?: \| null)?`", lambda found: _TYPE_WORDS.get(found[1], found[0]), problem)
    if problem.startswith("Expected "):
        return f"`{key}` must be {problem.removeprefix('Expected ').replace(', got', ', not')}"
    return f"`{key}`: {problem}" if key else problem
