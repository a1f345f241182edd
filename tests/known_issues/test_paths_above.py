"""Listings of the folders above a program's directory, on a machine that does not see the user's files."""

import sys

import pytest

from tests.known_issues.shown import Shown, expect
from tests.programs import test_run

case, cluster, go, job, start = test_run.case, test_run.cluster, test_run.go, test_run.job, test_run.start


@pytest.mark.xfail(strict=True, raises=Shown, reason="journal/bugs/paths-above-the-directory.md")
@pytest.mark.parametrize("by_python", [False, True], ids=["by its absolute path", "as Python's importer lists it"])
def test_a_pattern_above_the_directory_finds_its_files_or_fails(start, client, job, case, go, by_python):
    (case.parent / "mesh.dat").touch()
    (case.parent / "solver.py").touch()
    (case / "solver.py").symlink_to("../solver.py")
    in_python = f"""{sys.executable} -c 'import glob; print(glob.glob("../*.dat"))'"""
    process = test_run.run_unseen(start, client, job, case, go, in_python if by_python else f"echo {case.parent}/*.dat")
    out = process.communicate(timeout=test_run.PATIENCE_S)[0]
    expect(b"mesh.dat" in out or process.returncode, f"it exits with 0, and has printed {out}")
