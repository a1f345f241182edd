"""Reads the values of Slurm's options, for both `#SBATCH` lines and launchers. Each reader raises ValueError."""

import re
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Self

from ebbtide.base.tomlfile import ConfigError
from ebbtide.client.arrays import indices

TASKS_AT_ONCE = 32  # of an array that sets no limit, since each is a script on this host
# No `--export` withholds these. Slurm makes a login for its script, and the launchers need Ebbtide's own.
_OF_A_LOGIN = re.compile(r"HOME|USER|LOGNAME|SHELL|PATH|LANG|TMPDIR|XDG_STATE_HOME|(EBBTIDE|SLURM)_.*")
_EXPORTED_ITEM = re.compile(r"""(?:[^,"']|"[^"]*"?|'[^']*'?)+""")


@dataclass(frozen=True)
class Array:
    indices: list[int]  # in rising order
    at_once: int

    @classmethod
    def parse(cls, text: str) -> Self:
        """Reads Slurm's `0-19%4`. A limit of 0 is none."""
        numbers, _, limit = text.partition("%")
        if bracketed := re.fullmatch(r"\[(.*)\]", numbers):
            numbers = bracketed[1]
        try:
            return cls(sorted(indices(numbers)), count(limit) if limit.strip("0") else TASKS_AT_ONCE)
        except ConfigError as error:
            raise ValueError(str(error)) from None


@dataclass(frozen=True)
class Export:
    """A list such as `ALL,CASE=3`. A quoted comma divides nothing. Only quotes around a whole item are dropped."""

    text: str = "ALL"

    @property
    def items(self) -> list[str]:
        found = _EXPORTED_ITEM.findall(self.text)
        return [one[1:-1] if len(one) > 1 and one[0] == one[-1] and one[0] in "\"'" else one for one in found]

    @property
    def has_all(self) -> bool:
        return "ALL" in map(str.upper, self.items)

    @property
    def names(self) -> list[str]:
        return [item.partition("=")[0] for item in self.items if item.upper() not in ("ALL", "NONE", "NIL")]

    def for_a_script(self, inherited: Mapping[str, str]) -> dict[str, str]:
        """Under `sbatch`, a later item prevails over an earlier one, even if it is ALL."""
        found = {name: value for name, value in inherited.items() if _OF_A_LOGIN.fullmatch(name)}
        for item in self.items:
            name, is_assigned, value = item.partition("=")
            if item.upper() == "ALL":
                found |= inherited
            elif name and (is_assigned or name in inherited):
                found[name] = value if is_assigned else inherited[name]
        return found

    def for_a_step(self, inherited: Mapping[str, str]) -> dict[str, str]:
        """Under `srun`, ALL prevails wherever it stands."""
        return self.for_a_script(inherited) | (dict(inherited) if self.has_all else {})


def count(text: str) -> int:
    if not re.fullmatch(r"0*[1-9][0-9]{0,8}", text):
        raise ValueError(f"{text!r:.50} is not a whole number from 1 up")
    return int(text)


def least_nodes(text: str) -> int:
    """Slurm takes a range, such as 2-4."""
    return count(text.partition("-")[0])


def seconds(text: str) -> float:
    """Slurm's forms are M, M:S, H:M:S, D-H, D-H:M and D-H:M:S. No limit is 0."""
    if text.upper() in ("UNLIMITED", "INFINITE", "-1"):
        return 0.0
    if not (found := re.fullmatch(r"(?:([0-9]{1,9})-)?([0-9]{1,9}(?::[0-9]{1,9}){0,2})", text)):
        raise ValueError(f"{text!r:.50} is not a time such as 90, 1:30:00 or 2-12")
    parts = list(map(int, found[2].split(":")))
    units = (3600, 60, 1) if found[1] or len(parts) == 3 else (60, 1)
    return int(found[1] or 0) * 86400.0 + sum(part * unit for part, unit in zip(parts, units, strict=False))


def megabytes(text: str) -> int | None:
    """Reads Slurm's `4G`. None for another form, since nothing but a variable depends on it."""
    if not (found := re.fullmatch(r"([0-9]{1,12})([KMGT]?)B?", text.upper())):
        return None
    kilobytes = int(found[1]) << 10 * "KMGT".index(found[2] or "M")
    return -(-kilobytes // 1024)


def open_mode(text: str) -> str:
    """Slurm reads only the first letter."""
    for mode in "append", "truncate":
        if text[:1].lower() == mode[0]:
            return mode
    raise ValueError("write append or truncate")
