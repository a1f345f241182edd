"""Lets a build make a folder or file elsewhere that must not exist yet, though an earlier build has made it.

Such a call cannot simply be passed over: the job may be taking a lock, or looking for the first free name. So it fails
as ever. If the build fails of that, it is repeated, and then the calls from that line of the job's are passed over.
"""

import os
import sys
import time
import traceback
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from ebbtide.job.loading.user_code import is_users_file
from ebbtide.job.ranks import remade

Site = tuple[tuple[str, int], ...]  # the job's own lines on the stack

_passed_over: set[Site] = set()
_last: list[Site] = []  # at which a build has found its path taken
_began_ns = [0]


def begin() -> None:
    """Called before the job's code runs in this process."""
    _began_ns[0] = time.time_ns()


def passes_over(path: str, again: bool) -> bool:
    """Of a path that exists. A block's first build must not take what an earlier job has left."""
    frames = ((frame.f_code.co_filename, line) for frame, line in traceback.walk_stack(sys._getframe()))
    _last[:] = [tuple(one for one in frames if is_users_file(one[0]))]
    return _last[0] in _passed_over and (again or all(map(_is_this_jobs, _files_at(path))))


def learn_from(error: BaseException | None) -> bool:
    """Returns whether the build that has failed would now get further."""
    if not (_last and isinstance(os_error_behind(error), FileExistsError)) or _last[0] in _passed_over:
        return False
    _passed_over.add(_last.pop())
    return True


def os_error_behind(error: BaseException | None) -> OSError | None:
    while error is not None and not isinstance(error, OSError):
        error = error.__cause__ or error.__context__
    return error


def _files_at(top: str) -> Iterator[str]:
    if os.path.islink(top) or not os.path.isdir(top):
        return iter([top])
    return (os.path.join(parent, name) for parent, _, names in os.walk(top) for name in names)


def _is_this_jobs(path: str) -> bool:
    status = remade.status_of(path)
    return not status or remade.is_marked(status) or remade.is_needed(status) or status.st_mtime_ns > _began_ns[0]


@contextmanager
def trial() -> Iterator[None]:
    """Surrounds the build that `submit` makes, in a process of its own. Its files are marked, as a rebuild's are."""
    new: set[str] = set()

    def on_event(event: str, args: tuple[Any, ...]) -> None:
        is_link = event in ("os.link", "os.symlink")
        creates = is_link or event == "os.mkdir" or (event == "open" and args[2] & os.O_CREAT)
        if creates and isinstance(path := args[is_link], str | bytes | os.PathLike) and not os.path.lexists(path):
            new.add(os.path.abspath(os.fsdecode(path)))

    sys.addaudithook(on_event)
    yield
    remade.mark({file for path in [*new] for file in _files_at(path)})
