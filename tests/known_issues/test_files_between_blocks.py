"""Each worker has a working directory of its own."""

import pytest

from tests.data.one_changes import AppendsAlike, CallsFortran, MakesAStampedTable, MergesParts
from tests.data.test_files_of_all_blocks import run
from tests.ranks.test_compiled import build


@pytest.mark.xfail(reason="no file passes between workers within a hook", raises=AssertionError, strict=True)
def test_a_block_finds_the_parts_that_the_others_have_written(shared_cluster, tmp_path):
    run(shared_cluster, tmp_path, MergesParts, "", ())
    assert (tmp_path / "fetched/whole").read_text() == "012345"


@pytest.mark.xfail(reason="nothing shows that the difference does not matter", raises=AssertionError, strict=True)
def test_a_job_goes_on_with_another_workers_version_of_a_table(shared_cluster, tmp_path):
    run(shared_cluster, tmp_path, MakesAStampedTable, "", (1,))


@pytest.mark.xfail(reason="equal versions of a file count as copies", raises=AssertionError, strict=True)
def test_equal_parts_of_a_log_are_both_fetched(shared_cluster, tmp_path):
    files, names = run(shared_cluster, tmp_path, AppendsAlike, "", ())
    assert sum(len(path.read_text().split()) for path in files) == len(names)


@pytest.mark.xfail(reason="the file does not come with its block", raises=AssertionError, strict=False)
def test_a_block_moves_with_the_file_of_a_fortran_unit_that_it_never_opened(shared_cluster, tmp_path):
    build(tmp_path, "subroutine go(f, k)\nreal(8), external :: f\nwrite(20 + k, *) f()\nend", language="f95")
    run(shared_cluster, tmp_path, CallsFortran, str(tmp_path / "libk.so"), (3,))
