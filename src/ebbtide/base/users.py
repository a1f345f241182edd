"""The name under which a person owns jobs."""

import getpass
import os

USER_VARIABLE = "EBBTIDE_USER"


def user_name() -> str:
    try:
        return os.environ.get(USER_VARIABLE) or getpass.getuser()
    except (KeyError, OSError):  # a container may run as a number that has no name
        return str(os.getuid())
