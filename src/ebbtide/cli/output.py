"""How commands print. Data goes to standard output, and progress and remarks to standard error."""

import re
import sys
import time
from collections.abc import Iterable, Sequence

import click
import msgspec

NONE = "-"

_COLOURS = {
    "green": ("running", "completed", "granted", "up", "leading", "standby"),
    "yellow": ("queued", "starting", "recovering", "suspending", "booting", "draining", "paused"),
    "red": ("failed", "refused", "stopped", "silent"),
}
_STATE_COLOUR = {state: colour for colour, states in _COLOURS.items() for state in states}
_CONTROL = re.compile(r"[\x00-\x08\x0b-\x1f\x7f-\x9f]")


def plain(text: str) -> str:
    """Names, causes and logs come from jobs, and must not drive the reader's terminal."""
    return _CONTROL.sub("\N{REPLACEMENT CHARACTER}", text)


def one_line(text: str) -> str:
    return plain(" ".join(text.split()))


def remark(text: str) -> None:
    click.echo(text, err=True)


def print_json(value: object) -> None:
    click.echo(msgspec.json.format(msgspec.json.encode(value), indent=2))


def print_table(heads: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    """One line a row, never wrapped, so that grep and awk work. A head that starts with > aligns its column right."""
    titles = [head.lstrip(">") for head in heads]
    cells = [[NONE if cell is None else one_line(str(cell)) for cell in row] for row in rows]
    widths = [max(map(len, column)) for column in zip(titles, *cells, strict=True)]

    def line(row: Sequence[str]) -> str:
        padded = []
        for head, width, cell in zip(heads, widths, row, strict=True):
            gap = " " * (width - len(cell))
            shown = state(cell) if head == "STATE" else cell
            padded.append(gap + shown if head.startswith(">") else shown + gap)
        return "  ".join(padded).rstrip()

    click.echo("\n".join([click.style(line(titles), bold=True), *map(line, cells)]))


def print_fields(fields: Iterable[tuple[str, str | None]]) -> None:
    shown = [(name, value) for name, value in fields if value]
    width = max(len(name) for name, _ in shown) + 1
    for name, value in shown:
        text = state(value) if name == "State" else one_line(value)
        click.echo(f"{click.style(f'{name}:'.ljust(width), bold=True)}  {text}")


def state(word: str) -> str:
    return click.style(word, fg=_STATE_COLOUR[word]) if word in _STATE_COLOUR else word


def number(value: float | None, digits: int = 2) -> str:
    return NONE if value is None else f"{value:.{digits}f}"


def duration(seconds: float | None) -> str:
    if seconds is None:
        return NONE
    sign, seconds = "-" if seconds < 0 else "", abs(seconds)
    if seconds < 9.95:
        return f"{sign}{seconds:.1f}s"
    whole = round(seconds)
    for big, small, names in ((86400, 3600, "dh"), (3600, 60, "hm"), (60, 1, "ms")):
        if whole >= big:
            return f"{sign}{whole // big}{names[0]}{whole % big // small:02}{names[1]}"
    return f"{sign}{whole}s"


def age(at: float) -> str:
    return duration(max(0.0, time.time() - at))


def moment(at: float | None) -> str | None:
    return None if at is None else time.strftime("%Y-%m-%d %H:%M:%S %Z", time.localtime(at))


def count(amount: int, noun: str) -> str:
    return f"{amount} {noun}{'' if amount == 1 else 's'}"


def interactive() -> bool:
    return sys.stderr.isatty()
