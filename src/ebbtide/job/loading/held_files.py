"""Gives all the jobs of an array the version of each file that the first of them was given."""

import filecmp
import os
import shutil
from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

from ebbtide.job.api import JobError
from ebbtide.job.loading.plain_files import Version, version_of
from ebbtide.job.loading.project import Project
from ebbtide.job.loading.whole_folder import Plan

MOST_HELD_BYTES = 256 << 20  # further files are not copied, so a change to one stops the array


class HeldFiles:
    def __init__(self, folder: Path, reads_home_once: bool = False) -> None:
        """With `reads_home_once`, the jobs have either one bundle or a directory each, so that needs no copy."""
        self._folder, self._room = folder, min(MOST_HELD_BYTES, shutil.disk_usage(folder).free // 4)
        self._reads_home_once = reads_home_once
        self._plans: dict[str, Plan] = {}
        self._last: Plan | None = None
        self._copies: dict[str, str] = {}
        self._versions: dict[str, Version] = {}
        self._grounds: dict[Path, object] = {}  # what plans are made from: listings, links and Python's sources

    def plan(self, make: Callable[..., Plan], *arguments: object) -> Plan:
        """What `make(*arguments)` gave when it was first called."""
        if (key := repr(arguments)) not in self._plans:
            self._plans[key] = self._held(make(*arguments), has_sources=make is Project.plan)
        if self._last and self._last is not self._plans[key]:
            self._last.packed.clear()  # or a thousand bundles might be in memory
        self._last = self._plans[key]
        return self._last

    def _held(self, chosen: Plan, has_sources: bool) -> Plan:
        grounds = {path: set(os.listdir(path)) for path in chosen.others if path.is_dir()} | chosen.links
        sources = {
            path: version_of(path)
            for path in chosen.runnable
            if has_sources and path.suffix == ".py" and path not in chosen.links
        }
        for path, ground in (grounds | sources).items():
            if self._grounds.setdefault(path, ground) != ground:
                raise JobError(f"{path} changed while the array was being submitted")
        versions = {str(path): version_of(path) for path in (*chosen.others, *chosen.added.values()) if path.is_file()}
        versions |= {file: seen[:3] for file, seen in chosen.plain.items()}
        new = {file: version for file, version in versions.items() if file not in self._versions}
        self._versions |= new
        home = os.path.join(chosen.home, "")
        read_again = (file for file in new if not (self._reads_home_once and file.startswith(home)))
        for file in sorted(read_again, key=lambda file: new[file][1]):
            self._copy(file)
        return replace(chosen, copies=self._copies, versions=self._versions)

    def _copy(self, file: str) -> None:
        if (size := self._versions[file][1]) <= self._room:
            self._room -= size
            with suppress(OSError):
                shutil.copy2(file, copy := f"{self._folder}/{len(self._copies)}")
                if filecmp.cmp(file, copy, shallow=False) and version_of(file) == self._versions[file]:
                    self._copies[file] = copy
