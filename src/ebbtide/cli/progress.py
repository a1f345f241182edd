"""Progress of long commands: a live bar on a terminal, and an occasional line in a log."""

import time
from typing import Self

from ebbtide.cli.output import duration, interactive, one_line, remark

LOG_EVERY_S = 15.0


class Bar:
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
