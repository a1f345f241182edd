"""Raises an audit event like Python's `open` for each file that h5py opens, since HDF5 does that in C."""

import os
import sys
from typing import Any

EVENT = "ebbtide.open_hdf5"
_FLAGS = {"r": os.O_RDONLY, "a": os.O_RDWR | os.O_APPEND, "r+": os.O_RDWR | os.O_APPEND}


def audit(h5py: Any) -> None:
    initialize = h5py.File.__init__

    def open_file(file: Any, name: Any, mode: str = "r", *args: Any, **options: Any) -> None:
        sys.audit(EVENT, name, mode, _FLAGS.get(mode, os.O_WRONLY | os.O_TRUNC))
        initialize(file, name, mode, *args, **options)

    h5py.File.__init__ = open_file
