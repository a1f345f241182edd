"""Kills a host's machines when the process that runs them dies, even by SIGKILL.

It reads lines of "+GROUP CONTROL_GROUP" and "-GROUP" from a pipe. When the pipe closes, it kills the process groups
that are left, and removes their control groups. It is run as a script, with the standard library alone, to stay small.
"""

import contextlib
import os
import signal
import sys


def main() -> None:
    groups: dict[int, str] = {}
    for line in sys.stdin:
        number, *control_group = line[1:].split()
        if line[0] == "+":
            groups[int(number)] = control_group[0]
        else:
            groups.pop(int(number), None)
    for group in groups:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(group, signal.SIGKILL)
    if groups:
        os.execl(sys.executable, sys.executable, "-P", "-m", "ebbtide.base.control_groups", *groups.values())


if __name__ == "__main__":
    main()
