"""Builds a Python job once at submission, which finds its inputs, and its mistakes before a machine is paid for."""

import atexit
import operator
import os
import sys
import tempfile
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from contextlib import ExitStack
from dataclasses import replace
from functools import partial
from itertools import filterfalse
from pathlib import Path
from typing import Any

from msgspec import Struct

from ebbtide.base.folders import remove_tree
from ebbtide.base.userfiles import exiting_on_termination
from ebbtide.directory.building import build_tree
from ebbtide.directory.shipped import MIRRORED_AT, Shipped
from ebbtide.job.api import JobError
from ebbtide.job.inputs import InputFile
from ebbtide.job.loading import shipping, whole_folder
from ebbtide.job.loading.environment import NO_ENVIRONMENT, Located, with_links
from ebbtide.job.loading.ignoring import IGNORE_FILE, IgnoreFile
from ebbtide.job.loading.project import Project, find_project
from ebbtide.job.loading.whole_folder import HELD_PREFIX, ON_SECRETS, Plan, size_of, too_much
from ebbtide.job.process import fresh
from ebbtide.local.confined_build import Order, Outcome, build_in
from ebbtide.local.run import visible_temporary
from ebbtide.snapshot.host import this_host
from ebbtide.snapshot.setup import Mode

LARGE_BYTES = 4 << 20  # larger files are copied for the build only if it turns out to read one


class BuildReport(Struct, frozen=True):
    """What the first build has shown about the job."""

    project: Project
    import_folders: dict[str, str]  # as in `JobSpec`
    blocks: int
    params: list[str]  # this and the next two are as in `Built`
    state_only: bool
    installed: list[str]
    inputs: list[InputFile]


def build(
    target: str,
    include: Sequence[str],
    params: Mapping[str, Any],
    optional: Iterable[str] = (),
    variables: Mapping[str, str] = {},
    python: str = sys.executable,
    planning: Callable[..., Plan] = operator.call,
    unsaved: Sequence[str] = (),
    own: Sequence[Path] = (),
    environment: Located = NO_ENVIRONMENT,
) -> tuple[Plan, BuildReport]:
    """Also returns the files to ship. See `Order` for the arguments."""
    variables = {**variables, **python_path(variables)}
    project = find_project(target, [entry for entry in variables.get("PYTHONPATH", "").split(os.pathsep) if entry])
    chosen = planning(Project.plan, project, include, own, environment.roots)
    order = Order(project, project.places(chosen), dict(params), set(optional), variables, python, list(unsaved))
    with exiting_on_termination(), ExitStack() as cleanup:
        scratch = Path(tempfile.mkdtemp(prefix=HELD_PREFIX, dir=visible_temporary())).resolve()
        cleanup.callback(remove_tree, scratch)
        built, inputs, reached = fresh.call(partial(_build, scratch, chosen, order), project.root, may_fork=True)
        chosen = with_links(chosen, environment, own)  # the build has used the environment itself
        _check_reached(chosen, {path for path in map(Path, reached) if path.parent != project.root})
        named = {(project.file.parent / pattern).resolve() for pattern in include}
        chosen = _without(chosen, {Path(one.path).resolve() for one in inputs} - named - {project.file.resolve()})
        if _over_the_limit(chosen) or _room(chosen) < 0:
            raise too_much(chosen)
        if any(Path(one.path).is_relative_to(scratch) for one in inputs):  # which have yet to be uploaded
            atexit.register(cleanup.pop_all().close)
    chosen.remark(ON_SECRETS, chosen.withheld)
    return chosen, BuildReport(project, order.import_folders, *built, inputs)


def python_path(variables: Mapping[str, str]) -> dict[str, str]:
    """The job's PYTHONPATH, if it has one, with the absolute paths that Python would make of it here."""
    value = (os.environ | variables).get("PYTHONPATH")
    return {"PYTHONPATH": os.pathsep.join(map(os.path.abspath, value.split(os.pathsep)))} if value else {}


def copy_for_untraced(bundle: Path, tree: Path) -> None:
    """Makes a job's directory from an unpacked bundle. Its links lead within it, since no tracer will divert them."""
    build_tree(tree, Shipped(bundle, MIRRORED_AT, is_traced=False), [], lambda entry, path: None)


def _build(scratch: Path, chosen: Plan, order: Order) -> Outcome:
    """Large files are often inputs or old results. So at first they are placeholders, at which the tracer stops."""
    mode, too_large = this_host().mode, _over_the_limit(chosen)
    if mode is Mode.UNTRACED:
        shipping.copy_to(_without(chosen, too_large), scratch / "bundle")
        copy_for_untraced(scratch / "bundle", scratch / "tree")
        return build_in(scratch / "tree", mode, order)
    large = {path for path in chosen.others if size_of(path) > LARGE_BYTES}
    for left_out in [large | too_large, too_large] if large - too_large else [too_large]:
        remove_tree(scratch / "attempt")
        shipping.copy_to(_without(chosen, left_out), scratch / "attempt/tree" / MIRRORED_AT)
        try:
            return build_in(scratch / "attempt/tree", mode, order)
        except JobError as error:
            if not any(f"needs {path}," in str(error) for path in left_out):
                raise
    raise too_much(chosen)


def _room(chosen: Plan) -> int:
    return whole_folder.MOST_BYTES - sum(size for _, _, size in chosen.unasked_plain)


def _over_the_limit(chosen: Plan) -> set[Path]:
    """The largest files, without which the rest would keep to the limit on bytes."""
    room = _room(chosen)
    return {path for path in sorted(chosen.unasked, key=size_of) if (room := room - size_of(path)) < 0}


def _without(chosen: Plan, paths: Collection[Path]) -> Plan:
    """Puts placeholders where these files were."""
    others, left_out = [path for path in chosen.others if path not in paths], sorted(filter(chosen.ships, paths))
    plain = dict(chosen.plain)
    for path in left_out:
        plain.pop(str(path), None)
    unasked = {path: name for path, name in chosen.unasked.items() if path not in paths}
    size = chosen.size - sum(map(size_of, left_out))
    placeholders = chosen.placeholders | dict.fromkeys(left_out, "input")
    return replace(chosen, plain=plain, others=others, size=size, placeholders=placeholders, unasked=unasked)


def _check_reached(chosen: Plan, reached: set[Path]) -> None:
    """A block might silently do without what the build has found above the project."""
    ignore_file = IgnoreFile(chosen.home)
    for path in sorted(
        filterfalse(chosen.ships, reached.difference(chosen.above, chosen.withheld, chosen.placeholders))
    ):
        name = Path(os.path.relpath(path, chosen.home))
        if not ignore_file.ignores(name.parts, path.is_dir()):
            raise JobError(
                f"building the job finds {path}, which is outside the job's folder and so is not shipped. Ship it with "
                f"`--include {path}`. If every machine has it, or the job can do without it, add the line `{name}` to "
                f"{chosen.home / IGNORE_FILE}"
            )
