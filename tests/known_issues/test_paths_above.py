"""Listings of the folders above a program's directory."""

import pytest

from tests.programs import test_run

case, cluster, go, job, start = test_run.case, test_run.cluster, test_run.go, test_run.job, test_run.start


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/paths-above-the-directory.md")
def test_a_pattern_above_the_directory_finds_its_files_or_fails(start, client, job, case, go):
    (case.parent / "mesh.dat").touch()
    process = test_run.run_unseen(start, client, job, case, go, "echo ../*.dat")
    out = process.communicate(timeout=test_run.PATIENCE_S)[0]
    assert out == b"../mesh.dat\n" or process.returncode
