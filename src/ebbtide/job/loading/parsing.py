"""Parses Python source, whatever other threads and finalizers do meanwhile."""

import ast
import gc
import threading

_PARSING = threading.Lock()  # held while the garbage collector is switched off


def parse(source: str | bytes, name: str = "<unknown>") -> ast.Module:
    """Parses with the garbage collector off, since a collection is what lets another thread run in mid-parse.

    Before Python 3.11.8 the parse fails if that thread parses anything too, as `numpy.load` does (CPython's gh-106905).
    """
    with _PARSING:
        was_enabled = gc.isenabled()
        gc.disable()
        try:
            return ast.parse(source, name)  # noqa: TID251
        finally:
            if was_enabled:
                gc.enable()
