"""Gives all the jobs of an array the version of each file that the first of them was given."""

import filecmp
import os
import shutil
from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

from ebbtide.job.api import JobError
from ebbtide.job.loading.project import Project
from ebbtide.job.loading.shipping import version_of
from ebbtide.job.loading.whole_folder import Plan

MOST_HELD_BYTES = 256 << 20  # further files are not copied, so a change to one stops the array


class HeldFiles:
    def __init__(self, folder: Path) -> None:
        self._folder, self._room = folder, min(MOST_HELD_BYTES, shutil.disk_usage(folder).free // 4)
        self._plans: dict[str, Plan] = {}
        self._copies: dict[Path, Path] = {}
        self._versions: dict[Path, tuple[int, int, int]] = {}
        self._grounds: dict[Path, object] = {}  # what plans are made from: listings, links and Python's sources

    def plan(self, make: Callable[..., Plan], *arguments: object) -> Plan:
        """What `make(*arguments)` gave when it was first called."""
        if (key := repr(arguments)) not in self._plans:
            chosen = make(*arguments)
            grounds = {path: set(os.listdir(path)) for path in chosen.files if path.is_dir()} | chosen.links
            sources = {path: version_of(path) for path in chosen.files if make is Project.plan and path.suffix == ".py"}
            for path, ground in (grounds | sources).items():
                if self._grounds.setdefault(path, ground) != ground:
                    raise JobError(f"{path} changed while the array was being submitted")
            for path in sorted(filter(Path.is_file, [*chosen.files, *chosen.added.values()]), key=os.path.getsize):
                if path not in self._versions:
                    self._hold(path)
            self._plans[key] = replace(chosen, copies=self._copies, versions=self._versions)
        return self._plans[key]

    def _hold(self, path: Path) -> None:
        self._versions[path] = _, size, _ = version_of(path)
        if size <= self._room:
            self._room -= size
            with suppress(OSError):
                shutil.copy2(path, copy := self._folder / str(len(self._versions)))
                if filecmp.cmp(path, copy, shallow=False) and version_of(path) == self._versions[path]:
                    self._copies[path] = copy
