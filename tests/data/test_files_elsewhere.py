"""Workers that join build blocks while those run on, and `submit` has run the constructor before any of them."""

import pytest

from tests.conftest import eventually, globbed
from tests.data.common_files import BLOCKS, ConsumesElsewhere, RemakesElsewhere, RotatesALogElsewhere, RotatesElsewhere
from tests.data.test_files_of_all_blocks import run


def test_a_constructor_may_make_a_folder_with_a_file_that_a_hook_uses_up(shared_cluster, tmp_path):
    def look():
        eventually(lambda: [path.name for path in globbed(tmp_path, "until-*/*")] == ["used"] * BLOCKS)

    run(shared_cluster, tmp_path, ConsumesElsewhere, "", (4, look, 1, look, 3, 0))
    assert [path.name for path in globbed(tmp_path, "until-*/*")] == ["used"] * BLOCKS


def test_a_hook_does_not_find_a_removed_file_while_its_block_is_built_again(shared_cluster, tmp_path):
    run(shared_cluster, tmp_path, ConsumesElsewhere, "slowly", (4, 2))


@pytest.mark.parametrize("maker", ["a program", "h5py", "another block"])
def test_a_file_that_the_steps_make_again_is_neither_hidden_nor_removed(shared_cluster, tmp_path, maker):
    run(shared_cluster, tmp_path, RemakesElsewhere, maker, (4, 1, 3))


def test_a_block_that_moves_does_not_write_on_in_a_log_that_it_has_rotated(shared_cluster, tmp_path):
    run(shared_cluster, tmp_path, RotatesALogElsewhere, "", (3, 2, 3, 1))


def test_a_job_may_remove_its_old_files_elsewhere_though_a_script_removes_others_like_them(shared_cluster, tmp_path):
    run(shared_cluster, tmp_path, RotatesElsewhere, "", (3, 1))
