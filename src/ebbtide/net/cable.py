"""How the simulated cloud cuts one of its machines off the network, with no privileges.

The file that the environment names holds one byte. While it is nonzero, that machine's processes neither send to other
machines nor hear from them. Traffic is held, as TCP would hold it, and flows again when the byte is cleared. Change
the byte in place: the file is mapped, and must never be shorter than one byte.
"""

import functools
import mmap
import os
import time

FILE_VARIABLE = "EBBTIDE_CABLE"
POLL_S = 0.05

Cable = mmap.mmap | bytes  # cut while `cable[0]` is nonzero


def state(machine_local: bool = False) -> Cable:
    """The cable that a connection runs through. One between processes of the same machine is never cut."""
    path = os.environ.get(FILE_VARIABLE)
    return _mapped(path) if path and not machine_local else b"\0"


def wait(machine_local: bool = False) -> None:
    """Blocks while the cable is cut."""
    cable = state(machine_local)
    while cable[0]:
        time.sleep(POLL_S)


@functools.cache
def _mapped(path: str) -> mmap.mmap:
    with open(path, "rb") as file:
        return mmap.mmap(file.fileno(), 1, access=mmap.ACCESS_READ)
