"""Each worker has a working directory of its own."""

import pytest

from tests.data.at_exit import OpensAFileAtItsEnd
from tests.data.one_changes import MakesAStampedTable, MergesParts
from tests.data.test_files_of_all_blocks import run


@pytest.mark.xfail(reason="no file passes between workers within a hook", raises=AssertionError, strict=True)
def test_a_block_finds_the_parts_that_the_others_have_written(shared_cluster, tmp_path):
    run(shared_cluster, tmp_path, MergesParts, "", ())
    assert (tmp_path / "fetched/whole").read_text() == "012345"


@pytest.mark.xfail(reason="nothing shows that the difference does not matter", raises=AssertionError, strict=True)
def test_a_job_goes_on_with_another_workers_version_of_a_table(shared_cluster, tmp_path):
    run(shared_cluster, tmp_path, MakesAStampedTable, "", (1,))


@pytest.mark.xfail(reason="a worker finalizes the objects of a block that leaves", raises=AssertionError, strict=False)
def test_a_finalizer_that_opens_a_file_writes_to_it_once(shared_cluster, tmp_path):
    files, _ = run(shared_cluster, tmp_path, OpensAFileAtItsEnd, "", (3, 1))
    assert [path.read_text() for path in files] == ["end\n"] * OpensAFileAtItsEnd.blocks
