"""Notices that something other than a rank has removed a name from its TMPDIR or /dev/shm, as a cleaner does.

Those folders travel in the rank's image, and have no journal. The loss would be saved as if it were the job's doing.
"""

import os
from collections.abc import Iterable
from pathlib import Path

from ebbtide.base.cleaners import removed_by_a_cleaner
from ebbtide.directory.journal import names_below
from ebbtide.snapshot.file_events import AtHome
from ebbtide.snapshot.view import is_direct


class HomeNames:
    """The names that one rank's calls have left there. Only its tracer's thread uses this."""

    def __init__(self) -> None:
        self._known: set[str] = set()
        self._unsettled: set[str] = set()  # a slash at the end stands for all that is in a folder
        self._calls: list[AtHome] = []  # under way; one of them may be renaming the folder in which another works

    def check(self, names: Iterable[str] | None = None) -> None:
        for call in [call for call in self._calls if call.is_caller_gone()]:
            self.end_call(call)
        for name in () if self._calls else self._known.intersection(self._known if names is None else names):
            try:
                os.lstat(name)
            except FileNotFoundError:
                raise removed_by_a_cleaner(Path(name)) from None
            except PermissionError:  # the job has closed its folder
                continue

    def begin_call(self, call: AtHome) -> None:
        folders = tuple(name for name in call.names if name.endswith("/"))
        affected = {*call.names, *(name for name in (self._known if folders else ()) if name.startswith(folders))}
        self.check(() if call.is_done else affected)
        self._unsettled |= affected
        self._calls.append(call)

    def end_call(self, call: AtHome) -> None:
        self._calls.remove(call)
        if not self._calls:
            folders = [name[:-1] for name in self._unsettled if name.endswith("/")]
            found = self._unsettled.union(folder + name for folder in folders for name in names_below(folder))
            self._known -= self._unsettled
            self._known.update(name for name in found if is_direct(name, follow=False))
            self._unsettled.clear()
