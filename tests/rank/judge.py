"""Compares a job's run under moves and rollbacks with a run of plain, untraced processes."""

import shutil
import tempfile
from pathlib import Path
from typing import Any, Literal, NamedTuple

from ebbtide.job.api import JobError
from ebbtide.job.differences import NOT_REPEATABLE
from ebbtide.local.check_job import Runs
from ebbtide.rank.checked import Watch
from tests.launcher.rig import python_spec


class Verdict(NamedTuple):
    word: Literal["right", "not repeatable", "fails undisturbed", "refused", "undisturbed", "stopped", "differs"]
    details: str = ""


def judge(files: Path, entry: str, blocks: int, params: dict[str, Any], limit: int, elsewhere: Path) -> Verdict:
    """`files` is the job's one file, or its folder. Each run finds the folder `elsewhere` as it is now."""
    with tempfile.TemporaryDirectory() as top:
        shipped, original = Path(top, "shipped"), shutil.copytree(elsewhere, Path(top, "original"), symlinks=True)
        if files.is_dir():
            shutil.copytree(files, shipped, symlinks=True)
        else:
            shipped.mkdir()
            shutil.copy(files, shipped)

        class FreshRuns(Runs):
            def _spec_with(self, watch):  # with which every run begins
                shutil.rmtree(elsewhere)
                shutil.copytree(original, elsewhere, symlinks=True)
                return super()._spec_with(watch)

        runs = FreshRuns(python_spec(entry, blocks, **params), Watch([str(shipped)], []), shipped, lambda done: None)
        try:
            runs.run_plainly(limit)
        except JobError as error:
            return Verdict("fails undisturbed", str(error))
        return _disturbed(runs)


def _disturbed(runs: Runs) -> Verdict:
    for slowness in 0.7, 3, 10:
        try:
            moved, acts = runs.move(slowness)
        except JobError as error:
            return Verdict("stopped", str(error))
        difference, hint = runs.compare(moved, "")
        if difference:
            return Verdict("not repeatable" if hint == NOT_REPEATABLE else "differs", str(difference))
        if acts.refusals or (acts.moves and acts.rollbacks):
            break
    if warnings := runs.warnings_about_files():
        return Verdict("differs", " ".join(warnings))
    if acts.moves and acts.rollbacks:
        return Verdict("right")
    return Verdict("refused", acts.refusals[0]) if acts.refusals else Verdict("undisturbed", str(acts))
