"""A rank that ed243df4 or b21e84fa has saved holds that release's modules, and imports any others from this one.

The helpers for hooks work in that mixture. The client and `ebbtide.run` cannot, so there they only say so.
"""

import sys
from typing import NoReturn


def is_this_process_one() -> bool:
    return "run_for" not in sys.modules["ebbtide"].__all__


def refuse(*_args: object, **_kwargs: object) -> NoReturn:
    raise RuntimeError(
        "a job that an earlier release began cannot use ebbtide.Client or ebbtide.run; submit it again with --from"
    )
