"""Builds a job once, in a fresh process, before it is shipped. That finds its mistakes before a machine is paid for.

The build runs in a copy of the user's files. The modules that it loads there are those that are shipped and run.
"""

import atexit
import gc
import operator
import os
import sys
import tempfile
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import ExitStack, suppress
from dataclasses import replace
from functools import partial
from itertools import chain, filterfalse, islice
from pathlib import Path
from types import GeneratorType, SimpleNamespace
from typing import Any

from msgspec import Struct, structs

from ebbtide.base.cluster_files import ClusterFiles
from ebbtide.base.folders import remove_tree
from ebbtide.base.userfiles import exiting_on_termination
from ebbtide.job.api import Job, JobError
from ebbtide.job.fingerprints import MOST_OBJECTS, has_own_code, is_own, public_globals, walk
from ebbtide.job.inputs import InputFile, LocalFiles, Opened, use_source
from ebbtide.job.loading.ignoring import CREDENTIALS, IGNORE_FILE, IgnoreFile, holds_secret
from ebbtide.job.loading.program import MAIN_NAMES
from ebbtide.job.loading.project import ON_SECRETS, Plan, SeenImports, check_bundles, files_in, is_personal, plan
from ebbtide.job.loading.trial_copy import TrialCopy, is_search
from ebbtide.job.loading.trial_program import TrialProgram
from ebbtide.job.loading.whole_folder import MOST_BYTES, MOST_FILES
from ebbtide.job.process import fresh

_DEPTH, _MOST_PARTS = 4, 100  # of the dicts and objects whose parts are compared one by one


class BuildReport(Struct, frozen=True):
    """What the first build has shown about the job."""

    blocks: int
    params: list[str]  # the names of those that the class was called with
    seen: SeenImports
    inputs: list[InputFile]
    state_only: bool
    looked_at: set[Path]  # as in `TrialCopy`
    read: set[Path]
    listings: list[set[Path]]
    variables: set[tuple[str, object]]  # with their hashes, if a listing may have shaped them


_Builder = Callable[..., BuildReport]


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
    with exiting_on_termination(), ExitStack() as cleanup:
        folder = Path(tempfile.mkdtemp(prefix="ebbtide-build-")).resolve()
        cleanup.callback(remove_tree, folder)
        call = partial(fresh.call, variables={**variables, **python_path(variables)}, python=python)
        attempt = partial(_build_in_copy, folder, call, partial(_build_here, dict(params), set(optional)))
        built = attempt(planning(plan, target, include), sees_all=True)
        chosen = planning(plan, target, include, built.seen)
        data = list[Path]()

        def with_data(listings: Iterable[set[Path]]) -> Plan:
            data.extend(more := _unnamed_data(chosen, built, set[Path]().union(*listings)))
            built.seen.data.extend(map(str, more))
            return planning(plan, target, include, built.seen) if more else chosen

        chosen = with_data([])
        read = {place for path in data for place in (path, *path.parents)}
        chosen = with_data(listing for listing in built.listings if listing & read)
        chosen = with_data(built.listings) if _needs_what_it_lists(chosen, built, attempt) else chosen
        check_bundles(chosen, built.seen)
        _check_inputs(chosen, built, attempt)
        if any(Path(one.path).is_relative_to(folder) for one in built.inputs):  # which have yet to be uploaded
            atexit.register(cleanup.pop_all().close)
    chosen.remark("These files are shipped too, since the build has read or listed them", data)
    chosen.remark("The build has read files that the blocks will lack", built.read.difference(chosen.files))
    chosen.remark("These hidden files are not shipped, unless --include names them", chosen.hidden)
    chosen.remark(ON_SECRETS, chosen.withheld)
    return replace(chosen, keeps_times=True), built


def python_path(variables: Mapping[str, str]) -> dict[str, str]:
    """The job's PYTHONPATH, if it has one, with the absolute paths that Python would make of it here."""
    value = (os.environ | variables).get("PYTHONPATH")
    return {"PYTHONPATH": os.pathsep.join(map(os.path.abspath, value.split(os.pathsep)))} if value else {}


def _check_inputs(chosen: Plan, built: BuildReport, attempt: _Builder) -> None:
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


def _outline(built: BuildReport) -> tuple[int, set[tuple[tuple[str, ...], str | None]]]:
    return built.blocks, {(one.names, one.dataset) for one in built.inputs}


def _needs_what_it_lists(chosen: Plan, built: BuildReport, attempt: _Builder) -> bool:
    """Whether the build gives another job with only the files that blocks would have.

    A variable counts only if it is alike before and after that build, with all files, since it may hold the time.
    """
    if not set[Path]().union(*built.listings).difference(*((path, *path.parents) for path in chosen.files)):
        return False
    try:
        lost = built.variables - attempt(chosen, sees_all=False).variables
        return bool(lost and lost & attempt(chosen, sees_all=True).variables)
    except JobError:
        return True


def _unnamed_data(chosen: Plan, built: BuildReport, listed: set[Path]) -> list[Path]:
    """The further files that the build has read, and those in `listed`. Blocks might silently do without them."""
    home, inputs, room = chosen.file.parent, {Path(one.path).resolve() for one in built.inputs}, MOST_BYTES
    data, private, ignore_file = list[Path](), ClusterFiles(home), IgnoreFile(home)

    def is_ignored(path: Path) -> bool:
        name = Path(os.path.relpath(path, home))
        return any(ignore_file.ignores(one.parts, (home / one).is_dir()) for one in (name, *name.parents[:-1]))

    left = {one for one in listed if (one.name[0] == "." and is_personal(one)) or os.path.exists(one / "pyvenv.cfg")}
    below = (path for one in sorted(listed - left) if not is_ignored(one) for path in files_in(one, private, set()))
    read, known = built.read.difference(chosen.files), {*chosen.files, *chosen.withheld}
    for path in chain(filter(Path.is_file, sorted(read)), filterfalse(is_ignored, below)):
        is_read = path in read
        if (real := path.resolve()) in inputs or "__pycache__" in path.parts or (path in known and not is_read):
            continue
        known.add(path)
        name, size = Path(os.path.relpath(path, home)), path.stat().st_size
        is_secret = path in private or not CREDENTIALS.isdisjoint(real.parts)
        is_secret |= is_personal(path) or holds_secret(path, [".env"])  # whatever its name, it may have settings
        if size <= room and len(data) < MOST_FILES and not is_secret:
            data.append(path)
            room -= size
        elif not is_ignored(path):
            why = "may be secret" if is_secret else "is large" if size > room else "is one of very many"
            first = "Move it into the job's folder, and name" if ".." in name.parts else "Name"
            raise JobError(
                f"building the job {'reads' if is_read else 'lists'} {name}, which {why}, so is not shipped unasked. "
                f"{first} what the blocks need with --include or, if they can do without it, list it in {IGNORE_FILE}"
            )
    return data


def _build_in_copy(folder: Path, call: _Builder, build_here: _Builder, chosen: Plan, sees_all: bool) -> BuildReport:
    """Every build runs at one path, since the job's variables may hold it. The first one's files are kept."""
    top, first = folder / "copy", folder / "first"
    with ExitStack() as cleanup:
        if top.exists():
            top.rename(first)
            cleanup.callback(first.rename, top)
            cleanup.callback(remove_tree, top)
        top.mkdir()
        try:
            return call(partial(build_here, top, chosen, sees_all), TrialCopy(top).place_of(chosen.root))
        except JobError as error:
            error.args = (str(error).replace(str(top), ""),)
            raise


def _build_here(params: dict[str, Any], optional: set[str], top: Path, chosen: Plan, sees_all: bool) -> BuildReport:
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
    read = copy.read | copy.found_by_name()
    may_differ = not sees_all or copy.listings() or any(map(is_search, gc.get_objects()))
    variables = _hash_variables(job, copy) if may_differ else set()
    uses = copy.looked_at, read, copy.listings(), variables
    return BuildReport(job.blocks, list(program.params), seen, inputs.opened(), state_only, *uses)


def _hash_variables(job: Job, copy: TrialCopy) -> set[tuple[str, object]]:
    """The job's attributes and the user's globals, in parts, so that a time in one part hides no other."""
    with copy.unwatched():
        own = {name: public_globals(module) for name, module in sys.modules.copy().items() if is_own(module)}
    followed = dict[int, Any]()
    left, found = [(name, value, 0) for name, value in (own | {"": vars(job), "slots": (job,)}).items()], set[Any]()
    for name, value, depth in left:  # which grows meanwhile
        is_record = isinstance(value, SimpleNamespace) or has_own_code(type(value))
        parts = getattr(value, "__dict__", value) if is_record else value
        if isinstance(parts, dict | list):
            found.add((name, len(parts)))
        if isinstance(parts, dict) and depth < _DEPTH and (not depth or len(parts) < _MOST_PARTS):
            left += [(f"{name}.{key}", part, depth + 1) for key, part in parts.items()]
        else:
            with copy.unwatched():
                hashed = walk(value, lambda _: None, most_objects=MOST_OBJECTS)
            found.add((name, hashed.digest))
            met = {id(one): one for one in hashed.unreadable if id(one) not in followed}
            followed |= met
            left += [(f"{name}.", list(map(_still_to_come, met.values())), _DEPTH)] if met else []
    return found


def _still_to_come(iterator: Any) -> list[Any]:
    """Finishes a search for files, as a block would. No other generator is run, but its variables may hold a search."""
    if not is_search(iterator):
        return gc.get_referents(iterator) if type(iterator) is GeneratorType else []
    with suppress(Exception):  # a hook may make the folder first
        return sorted(map(str, islice(iterator, MOST_FILES + 1)))
    return []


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
