"""Reads a TOML file into a struct. A mistake is reported with its key and its fix."""

import difflib
import math
import re
import tomllib
from pathlib import Path
from typing import Any, TypeVar

import msgspec
from msgspec import inspect

from ebbtide.cluster.errors import ConfigError
from ebbtide.syntax import explain_syntax_error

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


def read_toml(path: Path, kind: type[T]) -> T:
    try:
        with path.open(encoding="utf-8-sig") as file:
            text = file.read(MAX_FILE_BYTES + 1)
        if len(text) > MAX_FILE_BYTES:
            raise ConfigError("it is over 1 MiB, too large for a file of settings")
        return from_table(_parse(text), kind)
    except OSError as error:
        raise ConfigError(f"{path}: {error.strerror}") from None
    except UnicodeDecodeError:
        raise ConfigError(f"{path}: not UTF-8 text, which TOML requires; save it as UTF-8") from None
    except RecursionError:
        raise ConfigError(f"{path}: its lists or tables are nested too deeply") from None
    except ConfigError as error:
        raise ConfigError(f"{path}: {error}") from None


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
