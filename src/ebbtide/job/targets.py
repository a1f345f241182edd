"""Finds the file and the name by which another process can load a job's class."""

import inspect
import sys
from pathlib import Path

from ebbtide.job.api import JobError
from ebbtide.job.loading.parsing import is_set_in_main_block


def locate_class(kind: type) -> tuple[Path, str, str]:
    """The class's file, the dotted name by which that was imported (empty for a script), and its name there."""
    try:
        file = Path(inspect.getfile(kind)).absolute()
    except (OSError, TypeError):
        file = Path()
    if not file.is_file():
        raise JobError(f"{kind.__name__} is not defined in a file, so its blocks cannot import it; move it to one")
    module = sys.modules[kind.__module__]
    if not (names := [name for name, value in vars(module).copy().items() if value is kind]):
        raise JobError(
            f"no name at the top of {file} means this class, {kind.__qualname__}, so its blocks cannot find it. "
            "Give it one there, or use a class that takes parameters"
        )
    name = kind.__name__ if kind.__name__ in names else names[0]
    if kind.__module__ == "__main__" and is_set_in_main_block(file, name):
        raise JobError(f"{name} is set in the main block of {file}, which blocks do not run; move it above that")
    spec = getattr(module, "__spec__", None)  # a script has none at all under `python -m pdb`
    return file, spec.name if spec else "", name


def package_root(file: Path, module: str) -> Path | None:
    """The folder from which the file is imported as `module`, if that is within a package other than Ebbtide."""
    names = module.split(".") + ["__init__"] * (file.stem == "__init__")
    if len(names) == 1 or names[0] == "ebbtide" or list(file.with_suffix("").parts[-len(names) :]) != names:
        return None
    return file.parents[len(names) - 1]
