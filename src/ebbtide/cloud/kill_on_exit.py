"""Kills a host's machines when the process that runs them dies, even by SIGKILL.

It reads lines of "+GROUP" and "-GROUP" from a pipe. When the pipe closes, it kills the process groups that are left. It
is run as a script, with the standard library alone, to stay small.
"""

import contextlib
import os
import signal
import sys


def main() -> None:
    groups: set[int] = set()
    for line in sys.stdin:
        (groups.add if line[0] == "+" else groups.discard)(int(line[1:]))
    for group in groups:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(group, signal.SIGKILL)


if __name__ == "__main__":
    main()
