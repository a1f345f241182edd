"""A descriptor that a build has closed is no longer the build's."""

from tests.data.common_files import WritesWithinItsFile
from tests.data.test_files_of_all_blocks import run


def test_a_blocks_arrival_leaves_the_stream_of_another_where_it_is(shared_cluster, tmp_path):
    run(shared_cluster, tmp_path, WritesWithinItsFile, "", (1, 2))
