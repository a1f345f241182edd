"""Turns the configuration of an array into one for each of its jobs. To the cluster, those are ordinary jobs."""

import os
import re
from typing import TYPE_CHECKING, Any

from msgspec import structs

from ebbtide.base.text import some_of
from ebbtide.base.tomlfile import ConfigError

if TYPE_CHECKING:
    from ebbtide.client.submission import JobConfig

INDEX = "{index}"
MOST_JOBS = 1000
_MOST_NAMED = 5
_RANGE = re.compile(r"\s*(\d{1,15})\s*(?:-\s*(\d{1,15})\s*(?::\s*(\d{1,15})\s*)?)?", re.ASCII)
_FILLED_KEYS = ("params", "command", "env", "stdin", "directory", "include", "from_job", "files_from", "own")


def indices(text: str) -> list[int]:
    """Reads a list of numbers and ranges, as Slurm's `--array` has them."""
    found: dict[int, None] = {}
    for part in text.strip().removesuffix(",").split(","):
        match = _RANGE.fullmatch(part)
        step = int(match[3] or 1) if match else 0
        if not (match and step and (numbers := range(int(match[1]), int(match[2] or match[1]) + 1, step))):
            raise ConfigError(f"an array is numbers and rising ranges, such as 0-19 or 1,4,10-50:10, not {part!r:.50}")
        found |= dict.fromkeys(numbers[: MOST_JOBS + 1])
        if len(found) > MOST_JOBS:
            raise ConfigError(f"an array may have at most {MOST_JOBS} jobs")
    return list(found)


def elements(config: "JobConfig") -> dict[int, "JobConfig"]:
    given = {key: getattr(config, key) for key in _FILLED_KEYS}
    numbers = indices(config.array or "")
    if INDEX not in repr(given):
        raise ConfigError(
            f"the jobs of this array would all be alike; put {INDEX} in a parameter, an argument, --directory or --env"
        )
    given |= {"name": config.name, "after": config.after}
    made = {index: structs.replace(config, array=None, **_filled(given, index)) for index in numbers}
    if missing := [one.directory for one in made.values() if one.directory and not os.path.isdir(one.directory)]:
        raise ConfigError(f"there is no directory {some_of(missing, _MOST_NAMED)}")
    return made


def reads_home_once(config: "JobConfig") -> bool:
    """Whether the jobs are programs that have a directory each, or that all ship the very same files."""
    return bool(config.command) and (
        INDEX in (config.directory or "") or INDEX not in repr([config.include, config.stdin])
    )


def _filled(given: dict[str, Any], index: int) -> dict[str, Any]:
    """A parameter that is only the placeholder becomes a number."""

    def fill(value: Any, alone: int | str) -> Any:
        if isinstance(value, str):
            return alone if value == INDEX else value.replace(INDEX, str(index))
        if type(value) is dict:
            return {key: fill(part, alone) for key, part in value.items()}
        return type(value)(fill(part, alone) for part in value) if type(value) in (list, tuple) else value

    return {key: fill(value, index if key == "params" else str(index)) for key, value in given.items()}
