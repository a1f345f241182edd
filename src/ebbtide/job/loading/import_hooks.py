"""Adapts a library as soon as the job has imported it, and without importing it for a job that does not."""

import sys
from collections.abc import Callable, Sequence
from importlib.machinery import ModuleSpec
from types import ModuleType
from typing import Any


class _Finder:
    def __init__(self) -> None:
        self.waiting: dict[str, list[Callable[[Any], None]]] = {}

    def find_spec(self, name: str, path: Sequence[str] | None, target: ModuleType | None = None) -> ModuleSpec | None:
        if name not in self.waiting:
            return None
        specs = (finder.find_spec(name, path, target) for finder in sys.meta_path if finder is not self)
        spec = next(filter(None, specs), None)
        if spec and spec.loader:
            execute = spec.loader.exec_module

            def execute_and_adapt(module: ModuleType) -> None:
                execute(module)
                for adapt in self.waiting.pop(name, ()):
                    adapt(module)

            spec.loader.exec_module = execute_and_adapt  # type: ignore[method-assign]
        return spec


_finder = _Finder()


def after_import(name: str, adapt: Callable[[Any], None]) -> None:
    """Calls `adapt` with the module: now, if it is imported already."""
    if name in sys.modules:
        adapt(sys.modules[name])
        return
    if adapt not in (waiting := _finder.waiting.setdefault(name, [])):
        waiting.append(adapt)
    if _finder not in sys.meta_path:
        sys.meta_path.insert(0, _finder)
