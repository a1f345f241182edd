"""Says which of the two runtimes runs Python jobs: the one that `EBBTIDE_RUNTIME` names, or else the older."""

import os
from collections.abc import Iterator
from contextlib import contextmanager
from typing import cast, get_args

from ebbtide.job.spec import RuntimeName

VARIABLE = "EBBTIDE_RUNTIME"


def runtime() -> RuntimeName:
    name = os.environ.get(VARIABLE) or "processes"
    if name not in get_args(RuntimeName):
        raise ValueError(f"{VARIABLE} must be {' or '.join(get_args(RuntimeName))}, not {name!r}")
    return cast(RuntimeName, name)


@contextmanager
def using(name: RuntimeName) -> Iterator[None]:
    before, os.environ[VARIABLE] = os.environ.get(VARIABLE, ""), name
    try:
        yield
    finally:
        os.environ[VARIABLE] = before
