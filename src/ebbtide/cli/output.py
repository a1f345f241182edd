"""How commands print. Data goes to standard output, and progress and remarks to standard error."""

import re
import sys
import time
from collections.abc import Iterable, Sequence
from typing import Self

import click
import msgspec

from ebbtide.job.spec import Limits
from ebbtide.protocol import api

NONE = "-"
INTERRUPTED = 130  # the exit status after Ctrl-C
LOG_EVERY_S = 15.0  # between two lines of progress, when there is no terminal to draw a bar on

_COLOURS = {
    "green": ("running", "completed", "granted", "up", "leading", "standby"),
    "yellow": ("queued", "starting", "recovering", "suspending", "booting", "draining", "paused"),
    "red": ("failed", "refused", "stopped", "silent"),
}
_STATE_COLOUR = {state: colour for colour, states in _COLOURS.items() for state in states}
_CONTROL = re.compile(r"[\x00-\x08\x0b-\x1f\x7f-\x9f]")


def plain(text: str) -> str:
    """Replaces control characters, since text that comes from a job must not control the reader's terminal."""
    return _CONTROL.sub("\N{REPLACEMENT CHARACTER}", text)


def one_line(text: str) -> str:
    return plain(" ".join(text.split()))


def remark(text: str) -> None:
    """Prints a message for the user on standard error."""
    click.echo(plain(text), err=True)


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


def saving(minutes: float, fixed_minutes: float) -> str | None:
    """The share of the cost at fixed size that was not spent. None if that cost rounds to nothing."""
    return f"{round(100 * (1 - minutes / fixed_minutes))}%" if fixed_minutes >= 0.005 else None


def reference(limits: Limits) -> str | None:
    """The fixed-size time that the job's owner has given."""
    covered = count(limits.reference_iterations, "iteration") if limits.reference_iterations else "the whole job"
    return f"{duration(limits.reference_s)} for {covered}" if limits.reference_s else None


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


class Bar:
    """The progress of a long command: a live bar on a terminal, or an occasional line in a log."""

    def __init__(self, title: str) -> None:
        from rich.console import Console  # here, since most commands show no bar
        from rich.progress import BarColumn, Progress, SpinnerColumn, TextColumn, TimeElapsedColumn
        from rich.table import Column

        self._title = one_line(title)
        self._progress = Progress(
            SpinnerColumn(),
            TextColumn("{task.description}", style="bold", markup=False),
            BarColumn(bar_width=20),
            TimeElapsedColumn(),
            TextColumn("{task.fields[detail]}", markup=False, table_column=Column(no_wrap=True, ratio=1)),
            console=Console(stderr=True),
            transient=True,
            expand=True,
            disable=not interactive(),
        )
        self._task = self._progress.add_task(self._title, total=None, detail="")
        self._began = self._logged = time.monotonic()

    def __enter__(self) -> Self:
        self._progress.start()
        return self

    def __exit__(self, *_: object) -> None:
        if interactive():
            self._progress.stop()

    def show(self, detail: str, done: float | None = None) -> None:
        """`done` is a fraction, where the end is known."""
        detail = one_line(detail)
        self._progress.update(self._task, detail=detail, total=None if done is None else 1, completed=done)
        if not interactive() and (now := time.monotonic()) - self._logged >= LOG_EVERY_S:
            self._logged = now
            remark(f"{self._title} [{duration(now - self._began)}] {detail}")

    def say(self, text: str) -> None:
        """A lasting line, above the bar."""
        if interactive():
            self._progress.console.out(text, highlight=False)
        else:
            remark(text)


def edit(status: api.EditStatus) -> str:
    taken = f"was taken after {count(status.iteration or 0, 'iteration')}"
    if status.is_early:
        taken += (
            ". The job went back before it had saved the edit, so that is earlier in its run than you put it. "
            "Put it again if the program may since have overwritten or removed it"
        )
    outcome = {
        "waiting": "is stored, and waits for the job's next boundary",
        "saving": "is in place, and the job is being saved with it",
        "unsaved": "is in place, but the job cannot be saved now, so after a rollback it would come earlier in the run",
        "taken": taken,
        "missed": "came too late, since the job has ended",
        "dropped": "could not be taken, and is left out",
    }[status.state]
    return f"{status.number} ({one_line(status.files)}) {outcome}"
