"""Lets a rank print without a stop.

Any `write` may change a file, and a filter sees only the descriptor's number. So writes to 1 and 2 pass for as long as
those are the worker's. Before a process closes or replaces either, it gets a second filter, which stops them again.
"""

import fcntl
import termios

from ebbtide.snapshot.seccomp import Test, When

STREAMS = 1, 2
WRITES = "write", "writev"
REDIRECTIONS: dict[str, When] = {
    "close": [[Test(0, STREAMS)]],
    "close_range": [[Test(0, [0, *STREAMS])]],
    "dup2": [[Test(1, STREAMS)]],
    "dup3": [[Test(1, STREAMS)]],
    # These would have `exec` close one.
    "fcntl": [[Test(0, STREAMS), Test(1, [fcntl.F_SETFD])]],
    "ioctl": [[Test(0, STREAMS), Test(1, [termios.FIOCLEX])]],
}
STOPS: dict[str, When] = {**REDIRECTIONS, **{name: [[Test(0, STREAMS, negated=True)]] for name in WRITES}}
