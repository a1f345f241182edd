"""Each worker has a working directory of its own."""

import pytest

from tests.data.one_changes import AppendsAlike, MakesAStampedTable, MergesParts
from tests.data.test_files_of_all_blocks import run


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
