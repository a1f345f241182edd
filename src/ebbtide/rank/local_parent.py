"""`python -m ebbtide.rank.local_parent LIFELINE LINK FOLDER`: forks the ranks of `LocalRanks`, and reports their ends.

A supervisor ends every process that the job has started, and removes the folder, once the caller closes the lifeline.
"""

import gc
import os
import signal
import socket
import sys
import tempfile

from ebbtide.fabric.environment import rank_environment
from ebbtide.job.process import supervisor
from ebbtide.rank.local import DESCRIPTORS, ENDING
from ebbtide.rank.main import main


def _fork_ranks(link: socket.socket) -> None:
    """Returns only in the ranks."""
    gc.freeze()  # or a rank's first collection would write to every object that it shares with the others
    blocks = {}
    for block in range(int(os.environ["PMI_SIZE"])):
        _, received, _, _ = socket.recv_fds(link, 1, len(DESCRIPTORS))
        if not (pid := os.fork()):
            link.close()
            return _become_rank(block, received)
        blocks[pid] = block
        for descriptor in received:
            os.close(descriptor)
    while blocks:
        pid, status = os.wait()
        link.send(ENDING.pack(blocks.pop(pid), status))
    os._exit(0)


def _become_rank(block: int, received: list[int]) -> None:
    for descriptor, number in zip(received, DESCRIPTORS, strict=True):
        os.dup2(descriptor, number)
        os.close(descriptor)
    os.mkdir(temporary := os.path.join(tempfile.gettempdir(), str(block)))
    os.environ.update(rank_environment(block), TMPDIR=temporary)
    tempfile.tempdir = None


def _taken(argument: str) -> socket.socket:
    """Moves an inherited socket to a low number, since `select` takes none above 1,023 and ranks need their own."""
    with socket.socket(fileno=int(argument)) as inherited:
        return inherited.dup()


if __name__ == "__main__":
    signal.signal(signal.SIGINT, signal.SIG_DFL)  # the caller gets the same Ctrl-C, and reports it
    with _taken(sys.argv[1]) as lifeline:
        to_caller = _taken(sys.argv[2])
        supervisor.fork_supervised(lifeline, sys.argv[3])
    _fork_ranks(to_caller)
    main(DESCRIPTORS[-2])
