"""Keeps working the module names that were once documented or stored, for imports, job targets and `python -m`."""

import importlib
import importlib.util
import sys
from importlib.machinery import ModuleSpec, SourceFileLoader
from types import ModuleType

# A package's entry covers every module inside it.
MOVED = {
    # A replayed job is stored with its own file, which imports these. They come before the entry of their package.
    "ebbtide.job.position": "ebbtide.job.process.position",
    "ebbtide.workload.pacer": "ebbtide.lab.workload.compute",
    "ebbtide.workload.spending": "ebbtide.lab.workload.compute",
    "ebbtide.replay": "ebbtide.lab.replay",
    "ebbtide.simulate": "ebbtide.lab.simulate",
    "ebbtide.workload": "ebbtide.lab.workload",
}


class OldNameFinder:
    """An entry for `sys.meta_path`. It must come first, or a moved package's files would be loaded a second time."""

    def find_spec(self, name: str, *_: object) -> ModuleSpec | None:
        new_name = _new_name(name)
        if new_name and (spec := importlib.util.find_spec(new_name)) and spec.origin:
            return importlib.util.spec_from_file_location(name, spec.origin, loader=_AliasLoader(name, spec.origin))
        return None


class _AliasLoader(SourceFileLoader):
    """An import gets the very module that the new name gives. `python -m` runs its source file."""

    def exec_module(self, module: ModuleType) -> None:
        sys.modules[self.name] = importlib.import_module(_new_name(self.name))


def _new_name(name: str) -> str:
    """Empty if the module has not moved."""
    return next((new + name.removeprefix(old) for old, new in MOVED.items() if f"{name}.".startswith(f"{old}.")), "")
