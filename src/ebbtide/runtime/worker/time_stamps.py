"""Recognises the readings of the clock that this process may have put in a name or a value."""

import re
import time
from functools import lru_cache
from typing import Any

_BEGAN = time.time()
_OLDEST_S = 3600
UUID = re.compile(r"[0-9a-f]{8}-?[0-9a-f]{4}-?4[0-9a-f]{3}-?[89ab][0-9a-f]{3}-?[0-9a-f]{12}")
_GAP = "[-_:./ Thm]?"
_DATES = ("%Y|%m|%d", "%d|%m|%Y", "%m|%d|%Y", "%Y|%b|%d", "%d|%b|%Y")
_SHORT_DATES = ("%y|%m|%d", "%d|%m|%y", "%m|%d|%y", "%m|%d", "%d|%m", "%b|%d", "%a %b %e")  # only before a time
_SECONDS = r"|[0-5]\d(?:[-_.,]?\d{6}|[.,]\d+)?"
draws_uuids = False  # by the job's source


def _earliest() -> float:
    return max(_BEGAN - 1, time.time() - _OLDEST_S)


def recent() -> re.Pattern[str]:
    return _within(int(_earliest() // 60), int(time.time() // 60))


@lru_cache(maxsize=1)
def _within(first_minute: int, last_minute: int) -> re.Pattern[str]:
    found = dict[str, None]()
    for at in range(first_minute * 60, last_minute * 60 + 1, 60):
        for moment in (time.localtime(at), time.gmtime(at)):
            dates, short, minute = (
                "|".join(time.strftime(one.replace("|", _GAP), moment) for one in formats)
                for formats in (_DATES, _SHORT_DATES, ["%H|%M"])
            )
            seconds = _SECONDS.replace("|", _GAP, 1)
            found |= dict.fromkeys([f"(?:{dates}|{short}){_GAP * 2}{minute}(?:{seconds})?", minute + seconds, dates])
        found |= dict.fromkeys(rf"{one // 100}\d\d(?:\.?\d+)?" for one in (at, at + 59))
    return re.compile(rf"(?<!\d)(?:{'|'.join(sorted(found, key=len, reverse=True))})(?!\d)")


def without_times(value: Any) -> Any:
    """Nor with a UUID, which differs between equal builds too."""
    if isinstance(value, str):
        return recent().sub("", UUID.sub("", value) if draws_uuids else value)
    return None if isinstance(value, int | float) and _BEGAN - 1 <= value <= time.time() + 1 else value


def at_any_time(name: str) -> re.Pattern[str]:
    """Matches the names that the same code would have made at other times."""
    stamps = [re.sub(r"\d", r"\\d", re.sub(r"[A-Z][a-z]{2}", "...", re.escape(one))) for one in recent().findall(name)]
    stamps = [re.sub(r"\\\.(\\d)+$", r"\\.\\d+", one) for one in stamps]  # a fraction has no fixed length
    parts = zip(map(re.escape, recent().split(name)), [*stamps, ""], strict=True)
    return re.compile("".join(text + stamp for text, stamp in parts))
