"""Lets a rank print without a stop.

Any `write` may change a file, and a filter sees only the descriptor's number. So writes to 1 and 2 pass for as long as
those are the worker's. Before a process closes or replaces either, it gets a second filter, which stops them again.
"""

import fcntl
import struct
import termios

from ebbtide.snapshot import seccomp, x86_64
from ebbtide.snapshot.errors import CannotGoOn
from ebbtide.snapshot.ptrace import Task
from ebbtide.snapshot.seccomp import Test, When
from ebbtide.snapshot.tree import Tree
from ebbtide.snapshot.x86_64 import Registers

STREAMS = 1, 2
_WRITES = "write", "writev"
REDIRECTIONS: dict[str, When] = {
    "close": [[Test(0, STREAMS)]],
    "close_range": [[Test(0, [0, *STREAMS])]],
    "dup2": [[Test(1, STREAMS)]],
    "dup3": [[Test(1, STREAMS)]],
    # These would have `exec` close one.
    "fcntl": [[Test(0, STREAMS), Test(1, [fcntl.F_SETFD])]],
    "ioctl": [[Test(0, STREAMS), Test(1, [termios.FIOCLEX])]],
}
STOPS: dict[str, When] = {**REDIRECTIONS, **{name: [[Test(0, STREAMS, negated=True)]] for name in _WRITES}}


def stop_all_writes(tree: Tree, task: Task, registers: Registers) -> None:
    """Turns the call that the task is entering into one that adds the filter. The task then makes its own again."""
    number, code = registers.number, seccomp.stopping(_WRITES)
    at = registers.below_stack(16 + len(code))

    def call_again(after: Registers) -> None:
        if after.result:
            raise CannotGoOn(
                "the rank redirects its output, and a seccomp filter of its own keeps that from being seen"
            )
        tree.redirected.add(task.pid)
        after.wind_back(number)

    task.write_anywhere(at, struct.pack("HQ", len(code) // 8, at + 16) + code)
    task.at_return.append(call_again)
    registers.number = x86_64.CALL_NUMBERS["seccomp"]
    task.change_arguments(registers, {0: seccomp.SET_MODE_FILTER, 1: seccomp.SPEC_ALLOW | seccomp.ALL_THREADS, 2: at})
