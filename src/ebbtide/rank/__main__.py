"""`python -m ebbtide.rank DESCRIPTOR` is a rank. Without the descriptor, it is the template that ranks are forked from.

The template loads a fixed list of libraries, and never the job's code: see journal/blocks-on-mpi.md.
"""

import sys

from ebbtide.base.memory import kept_for_good

with kept_for_good():
    from ebbtide.rank.main import main

if len(sys.argv) == 1:
    from ebbtide.snapshot.forking import serve_forks

    serve_forks()
main(int(sys.argv[-1]))  # a forked rank has the whole command line
