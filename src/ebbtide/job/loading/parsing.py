"""Parses Python source, whatever other threads and finalizers do meanwhile."""

import ast
import gc
import symtable
import threading
from pathlib import Path
from typing import TypeGuard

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


def is_main_block(node: ast.stmt) -> TypeGuard[ast.If]:
    return isinstance(node, ast.If) and ast.unparse(node.test) in ("__name__ == '__main__'", "'__main__' == __name__")


def is_set_in_main_block(script: Path, name: str) -> bool:
    """Whether the script's `if __name__ == "__main__":` block gives the global a value."""
    for node in parse(script.read_bytes(), str(script)).body:
        if is_main_block(node):
            table = symtable.symtable("\n".join(map(ast.unparse, node.body)), str(script), "exec")
            if name in table.get_identifiers() and table.lookup(name).is_assigned():
                return True
    return False
