"""Loads a job in a `TrialCopy`. It brings there each module of the project that the job asks for, and notes it."""

import importlib
import inspect
import os
import sys
from collections.abc import Iterable, Sequence
from importlib.machinery import ModuleSpec, PathFinder, SourceFileLoader
from pathlib import Path
from types import FrameType, ModuleType
from typing import Any, Self

from ebbtide.job.loading.program import Program, is_within
from ebbtide.job.loading.project import Plan, SeenImports, find_module, folders_for, gather
from ebbtide.job.loading.trial_copy import TrialCopy

_IMPORTERS = ("importlib", "_frozen_importlib", "pkgutil", "runpy", "ebbtide.job.loading")  # which act for a caller


class TrialProgram(Program):
    """`chosen` is what is known to be shipped before the job has run. Make it in the folder where the user stands."""

    def __init__(self, chosen: Plan, copy: TrialCopy) -> None:
        copy.bring(chosen.files)
        self._copy, self._main, self._shipped = copy, chosen.file, set(chosen.files)
        unshipped = [file.stem for file in chosen.file.parent.glob("*.py") if file not in self._shipped]
        super().__init__(copy.place_of(chosen.root), chosen.entry, chosen.import_folders, unshipped)
        self._home = Path(copy.original_of(str(self.import_root)))
        # A folder that is named by its absolute path is part of the project if it lies nearby, as ../lib does.
        self._nearby = [folder for folder in (self._home, self._home.parent, Path.cwd()) if folder.name]
        asked = {os.path.abspath(entry) for entry in os.environ.get("PYTHONPATH", "").split(os.pathsep) if entry}
        self._installations = {entry for entry in sys.path if entry not in asked or self._is_installation(entry)}
        self._entries: dict[str, Path | None] = {}
        self.seen = SeenImports([], [], [], [], {}, {})

    def enter(self) -> Self:
        import_module = importlib.import_module

        def importing(name: str, package: str | None = None) -> ModuleType:
            self._on_import(name.partition(".")[0])  # no finder is asked for a module that Ebbtide has loaded already
            return import_module(name, package)

        importlib.import_module = importing
        sys.addaudithook(self._on_event)
        super().enter()
        self._on_import("")
        self._lead_children_to_copies()
        return self

    def find_spec(self, name: str, path: Sequence[str] | None = None, *_: object) -> ModuleSpec | None:
        if path is None:
            self._on_import(name)
        return super().find_spec(name, path)

    def note_modules(self) -> None:
        """Notes the modules that have been loaded from the copy in any way, and their `BUNDLE` lists."""
        for module in sys.modules.copy().values():
            attributes = getattr(module, "__dict__", {})  # an ordinary look-up would make a lazy module load
            loader = attributes.get("__loader__")
            file = loader.path if isinstance(loader, SourceFileLoader) else attributes.get("__file__")
            if isinstance(file, str) and (original := self._note_file(file)):
                patterns = _patterns(attributes.get("BUNDLE"), may_be_one=original == str(self._main))
                self.seen.bundles[original] = list(map(self._copy.original_of, patterns))
        with self._copy.unwatched():
            self._note_folders()
            self._bring()

    def _import(self) -> ModuleType:
        module = super()._import()
        self.note_modules()
        return module

    def _on_event(self, event: str, arguments: tuple[Any, ...]) -> None:
        if event == "exec":  # as by `runpy.run_path`, which leaves no module behind
            self._note_file(getattr(arguments[0], "co_filename", "<"))

    def _note_file(self, file: str) -> str | None:
        if file.startswith("<") or not self._copy.holds(file := os.path.abspath(file)):
            return None
        if not os.path.isfile(original := self._copy.original_of(file)) or self._copy.was_written(file):
            return None
        self.seen.files.extend({original}.difference(self.seen.files))
        return original

    def _on_import(self, name: str) -> None:
        with self._copy.unwatched() as is_own_import:
            if is_own_import:
                return
            has_grown = self._note_folders()
            if name and name not in (*self.seen.modules, "ebbtide") and self._means_the_projects(name):
                self.seen.modules.append(name)
                has_grown = True
            if has_grown:
                self._bring()

    def _means_the_projects(self, name: str) -> bool:
        """A library that imports `random` does not mean an unrelated random.py beside the job."""
        if name in self._installed or name in sys.modules:
            frame: FrameType | None = sys._getframe()
            while frame and str(frame.f_globals.get("__name__")).startswith(_IMPORTERS):
                frame = frame.f_back
            if not (frame and self._copy.holds(frame.f_code.co_filename)):
                return False
        folders = [self._home, self._main.parent, self._main.resolve().parent, *map(Path, self.seen.folders)]
        return find_module(name, folders_for(name, folders, self._main)) is not None

    def _note_folders(self) -> bool:
        """Returns whether the import path has gained a folder of the project."""
        known = len(self.seen.folders)
        for entry in (os.path.abspath(entry) for entry in sys.path if isinstance(entry, str)):
            if entry not in self._entries:
                folder = self._entries[entry] = self._folder_of_project(entry)
                self.seen.folders.extend([str(folder)] if folder else [])
                if folder and not self._copy.holds(entry):
                    self.seen.entries[entry], self._copies[entry] = str(folder), str(self._copy.place_of(folder))
        return len(self.seen.folders) > known

    def _folder_of_project(self, entry: str) -> Path | None:
        if self._copy.holds(entry):
            return Path(self._copy.original_of(entry))
        forms = () if entry in self._installations else (Path(entry), Path(os.path.realpath(entry)))
        return next((form for form in forms if any(is_within(form, top) for top in self._nearby)), None)

    def _is_installation(self, entry: str) -> bool:
        """Whether a folder on PYTHONPATH is one that pip has filled, or shares only the user's home with the job."""
        folder, home = Path(os.path.realpath(entry)), Path(os.path.realpath(os.path.expanduser("~")))
        tops = [top for top in self._nearby if top == self._home or not home.is_relative_to(top)]
        is_near = any(form.is_relative_to(top) for form in (Path(entry), folder) for top in tops)
        return not is_near or any(folder.glob("*.dist-info"))

    def _bring(self) -> None:
        new = gather(self._main, self._home if self._module_name else None, [], self.seen).files - self._shipped
        self._shipped |= new
        self._copy.bring(sorted(new))
        PathFinder.invalidate_caches()
        names = {inspect.getmodulename(file) or "" for file in new if file.parent == self._home}
        self._hide(names | {file.parent.name for file in new if file == self._home / file.parent.name / "__init__.py"})


def _patterns(bundle: object, may_be_one: bool) -> list[str]:
    """A helper's `BUNDLE` that is no collection of paths means something else, such as a file of certificates."""
    items: Iterable[object] = bundle if isinstance(bundle, list | tuple | set | frozenset) else [bundle] * may_be_one
    return sorted(os.fspath(item) for item in items if isinstance(item, str | os.PathLike))
