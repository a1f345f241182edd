"""Apart from `habits.py`, since every job of a file that asks for sizes is in doubt."""

import os


def size_of(path):
    return os.path.getsize(path)
