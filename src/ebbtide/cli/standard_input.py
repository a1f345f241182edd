"""Takes the standard input of a command that runs an MPI program."""

import contextlib
import os
import shutil
import sys
import tempfile
import threading
from collections.abc import Iterator

from ebbtide.cli import output

SLOW_INPUT_S = 2.0


@contextlib.contextmanager
def standard_input() -> Iterator[str | None]:
    """Yields a file with all of it, since a rank that is rolled back reads a part of it again."""
    if sys.stdin is None or sys.stdin.isatty():
        yield None
        return
    waiting = "ebbtide: waiting for the end of standard input. If the program reads none, add `< /dev/null`."
    (remark := threading.Timer(SLOW_INPUT_S, output.remark, [waiting])).start()
    with tempfile.NamedTemporaryFile(prefix="ebbtide-stdin-") as copy:
        try:
            shutil.copyfileobj(sys.stdin.buffer, copy)
        finally:
            remark.cancel()
        copy.flush()
        yield copy.name if os.path.getsize(copy.name) else None
