"""`python -m ebbtide.rank DESCRIPTOR` is a rank. Without the descriptor, it is the template that ranks are forked from.

The template loads a fixed list of libraries, and never the job's code: see journal/blocks-on-mpi.md.
"""

import gc
import sys

from ebbtide.rank.main import main

if len(sys.argv) == 1:
    from ebbtide.snapshot.forking import serve_forks

    gc.freeze()  # or a rank's first collection would write to every object that it shares with the others
    serve_forks()
main(int(sys.argv[-1]))  # a forked rank has the whole command line
