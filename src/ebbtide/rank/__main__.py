"""`python -m ebbtide.rank DESCRIPTOR` is a rank. Without the descriptor, it is the template that ranks are forked from.

The template loads a fixed list of libraries, and never the job's code: see journal/blocks-on-mpi.md.
"""

import gc
import importlib
import sys

import numpy.random

from ebbtide.rank.main import main

if len(sys.argv) == 1:
    serve_forks = importlib.import_module("ebbtide.snapshot.forking").serve_forks

    gc.freeze()  # or a rank's first collection would write to every object that it shares with the others
    serve_forks()
    # Python seeds its own generator afresh at a fork, but NumPy does not.
    numpy.random.set_bit_generator(numpy.random.MT19937())  # type: ignore[attr-defined]
main(int(sys.argv[1]))
