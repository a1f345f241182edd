"""Builds a job once, in a fresh process, before it is shipped. That finds its mistakes before a machine is paid for."""

import os
import sys
from collections.abc import Iterable, Mapping
from functools import partial
from pathlib import Path
from typing import Any

from msgspec import Struct

from ebbtide.job.inputs import InputFile, LocalFiles, use_source
from ebbtide.job.loading.program import Program, is_within, lies_in
from ebbtide.job.loading.project import Plan, SeenImports, plan
from ebbtide.job.process import fresh


class BuildReport(Struct, frozen=True):
    """What the first build has shown about the job."""

    blocks: int
    params: list[str]  # the names of those that the class was called with
    seen: SeenImports
    inputs: list[InputFile]
    state_only: bool


def build(
    target: str,
    include: Iterable[str],
    params: Mapping[str, Any],
    optional: Iterable[str] = (),
    variables: Mapping[str, str] = {},
    python: str = sys.executable,
) -> tuple[Plan, BuildReport]:
    """Returns the files to ship, those that only the build revealed included. See `Program.build` for the rest."""
    include = list(include)
    first = plan(target, include)
    shipped = set(first.files)
    unshipped = [file.stem for file in first.file.parent.glob("*.py") if file not in shipped]
    built = fresh.call(
        partial(_build_here, first.root, first.entry, dict(params), set(optional), unshipped),
        first.root,
        variables=variables,
        python=python,
    )
    return plan(target, include, built.seen), built


def _build_here(
    root: Path, entry: str, params: dict[str, Any], optional: set[str], unshipped: list[str]
) -> BuildReport:
    users_folder = Path.cwd()
    program = Program(root, entry, unshipped).enter()
    files = LocalFiles([program.file.parent, users_folder])
    use_source(files)
    path_before, modules_before = set(sys.path), set(sys.modules)
    job = program.build(params, optional)
    # A folder that the job puts on its path is part of its project if it lies nearby, as ../lib does.
    nearby = [folder for folder in (program.import_root.parent, users_folder) if folder.name]
    added = [Path(os.path.abspath(folder)) for folder in sys.path if folder not in path_before]
    folders = [folder for folder in added if any(is_within(folder, top) for top in nearby)]
    homes = [program.import_root, *folders]
    modules = {
        name.partition(".")[0]
        for name, module in sys.modules.copy().items()
        if name not in modules_before and any(lies_in(module, home) for home in homes)
    }
    installed = {name.partition(".")[0] for name in sys.modules.copy().keys() - modules_before} - modules
    seen = SeenImports(sorted(modules), [str(folder) for folder in folders], sorted(installed))
    return BuildReport(job.blocks, list(program.params), seen, list(files.opened), job.state_only is True)
