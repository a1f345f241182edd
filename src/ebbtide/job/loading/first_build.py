"""Builds a job once, in a fresh process, before it is shipped. That finds its mistakes before a machine is paid for.

The build runs in a copy of the user's files. The modules that it loads there are those that are shipped and run.
"""

import atexit
import operator
import os
import sys
import tempfile
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import ExitStack
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Any

from msgspec import Struct, structs

from ebbtide.base.cluster_files import ClusterFiles
from ebbtide.base.folders import remove_tree
from ebbtide.base.userfiles import exiting_on_termination
from ebbtide.job.api import JobError
from ebbtide.job.inputs import InputFile, LocalFiles, Opened, use_source
from ebbtide.job.loading.ignoring import CREDENTIALS, IGNORE_FILE, IgnoreFile, holds_secret
from ebbtide.job.loading.program import MAIN_NAMES
from ebbtide.job.loading.project import ON_SECRETS, Plan, SeenImports, check_bundles, is_personal, plan
from ebbtide.job.loading.trial_copy import TrialCopy
from ebbtide.job.loading.trial_program import TrialProgram
from ebbtide.job.loading.whole_folder import MOST_BYTES
from ebbtide.job.process import fresh


class BuildReport(Struct, frozen=True):
    """What the first build has shown about the job."""

    blocks: int
    params: list[str]  # the names of those that the class was called with
    seen: SeenImports
    inputs: list[InputFile]
    state_only: bool
    looked_at: set[Path]  # as in `TrialCopy`
    read: set[Path]
    listed: set[Path]


def build(
    target: str,
    include: Iterable[str],
    params: Mapping[str, Any],
    optional: Iterable[str] = (),
    variables: Mapping[str, str] = {},
    python: str = sys.executable,
    planning: Callable[..., Plan] = operator.call,
) -> tuple[Plan, BuildReport]:
    """Returns the files to ship, those that only the build revealed included. See `Program.build` for the rest."""
    include = list(include)
    attempt = partial(_build_in_copy, dict(params), set(optional), {**variables, **python_path(variables)}, python)
    built = attempt(planning(plan, target, include), sees_all=True)
    chosen = planning(plan, target, include, built.seen)
    if data := _unnamed_data(chosen, built):
        built.seen.data.extend(map(str, data))
        chosen = planning(plan, target, include, built.seen)
    check_bundles(chosen, built.seen)
    unshipped = {path.resolve() for path in built.looked_at.difference(chosen.files)}
    if found := unshipped & {Path(one.path).resolve() for one in built.inputs}:
        advice = (
            f"the job looks for the files of its inputs, such as {min(found)}, and a block's directory lacks those. "
            "Name them in the code or in a parameter, and do not test whether they exist"
        )
        try:
            again = attempt(chosen, sees_all=False)
        except JobError as error:
            raise JobError(f"{advice}. Without them, {error}") from None
        if _outline(again) != _outline(built):
            raise JobError(advice)
    chosen.remark("These files are shipped too, since the build has read them", data)
    chosen.remark("The build has read files that the blocks will lack", built.read.difference(chosen.files))
    chosen.remark("These hidden files are not shipped, unless --include names them", chosen.hidden)
    chosen.remark(ON_SECRETS, chosen.withheld)
    return replace(chosen, keeps_times=True), built


def python_path(variables: Mapping[str, str]) -> dict[str, str]:
    """The job's PYTHONPATH, if it has one, with the absolute paths that Python would make of it here."""
    value = (os.environ | variables).get("PYTHONPATH")
    return {"PYTHONPATH": os.pathsep.join(map(os.path.abspath, value.split(os.pathsep)))} if value else {}


def _outline(built: BuildReport) -> tuple[int, set[tuple[tuple[str, ...], str | None]]]:
    return built.blocks, {(one.names, one.dataset) for one in built.inputs}


def _unnamed_data(chosen: Plan, built: BuildReport) -> list[Path]:
    """The further files that the build has read. Each block builds the job again, and might silently do without."""
    home, inputs, room = chosen.file.parent, {Path(one.path).resolve() for one in built.inputs}, MOST_BYTES
    data, private = [], ClusterFiles(home)
    unread = built.looked_at.difference(built.read, chosen.files)
    partly_read = built.listed & {folder for path in unread for folder in path.parents}
    used = {folder for path in built.read.union(chosen.files) for folder in (path, *path.parents)}
    has_unused_folders = {one for one in built.listed if set(filter(Path.is_dir, one.glob("[!._]*"))) - used}
    for path in sorted(built.read.difference(chosen.files)):
        if (real := path.resolve()) in inputs or "__pycache__" in path.parts or not path.is_file():
            continue
        name, size = Path(os.path.relpath(path, home)), path.stat().st_size
        is_secret = path in private or not CREDENTIALS.isdisjoint(real.parts)
        is_secret |= is_personal(path) or holds_secret(path, [".env"])  # whatever its name, it may have settings
        why = "may be secret" if is_secret else "is large" if size > room else "is one of several that it lists"
        is_one_of_several = partly_read.intersection(path.parents) or has_unused_folders.intersection(path.parents[1:])
        if size <= room and not (is_secret or is_one_of_several):
            data.append(path)
            room -= size
        elif not any(IgnoreFile(home).ignores(one.parts, one != name) for one in (name, *name.parents[:-1])):
            first = "Move it into the job's folder, and name" if ".." in name.parts else "Name"
            raise JobError(
                f"building the job reads {name}, which {why}, and so is not shipped unasked. "
                f"{first} what the blocks need with --include or, if they can do without it, list it in {IGNORE_FILE}"
            )
    return data


def _build_in_copy(
    params: dict[str, Any], optional: set[str], variables: Mapping[str, str], python: str, chosen: Plan, sees_all: bool
) -> BuildReport:
    with exiting_on_termination(), ExitStack() as cleanup:
        top = Path(tempfile.mkdtemp(prefix="ebbtide-build-")).resolve()
        cleanup.callback(remove_tree, top)
        root = TrialCopy(top).place_of(chosen.root)
        try:
            built = fresh.call(partial(_build_here, top, chosen, params, optional, sees_all), root, variables, python)
        except JobError as error:
            error.args = (str(error).replace(str(top), ""),)
            raise
        if any(Path(one.path).is_relative_to(top) for one in built.inputs):  # which have yet to be uploaded
            atexit.register(cleanup.pop_all().close)
    return built


def _build_here(top: Path, chosen: Plan, params: dict[str, Any], optional: set[str], sees_all: bool) -> BuildReport:
    copy = TrialCopy(top, chosen.copies)
    inputs = _Inputs(copy, [chosen.file.parent, Path.cwd()])
    program = TrialProgram(chosen, copy).enter()
    use_source(inputs)
    if sees_all:
        copy.watch()
    modules_before = set(sys.modules)
    try:
        job = program.build(params, optional)
    except JobError as error:
        if isinstance(error.__cause__, OSError):
            error.args = (f"{error}\nThe job is built in a copy of its shipped files; --include ships more.",)
        raise
    program.note_modules()
    loaded = {name.partition(".")[0] for name in sys.modules.copy().keys() - modules_before}
    seen = structs.replace(program.seen, installed=sorted(loaded.difference(program.seen.modules, MAIN_NAMES)))
    state_only = job.state_only is True
    uses = copy.looked_at, copy.read | copy.found_by_name(), copy.listed
    return BuildReport(job.blocks, list(program.params), seen, inputs.opened(), state_only, *uses)


class _Inputs:
    """Opens the originals of a job's inputs, unless the job has written them itself. See `LocalFiles` for `folders`."""

    def __init__(self, copy: TrialCopy, folders: Sequence[Path]) -> None:
        self._copy, self._originals, self._written = copy, LocalFiles(folders), LocalFiles([copy.place_of(folders[0])])

    def open(self, path: str, dataset: str | None, cwd: str) -> Opened:
        if self._copy.was_written(os.path.join(cwd, path)):
            return self._written.open(path, dataset, cwd)
        return self._originals.open(self._copy.original_of(path), dataset, self._copy.original_of(cwd))

    def opened(self) -> list[InputFile]:
        return [
            structs.replace(one, names=tuple(map(self._copy.original_of, one.names)))
            for one in (*self._originals.opened, *self._written.opened)
        ]
