"""What still goes wrong with a job's files."""

import numpy as np
import pytest

from tests.conftest import found_under
from tests.data import test_drawn_databases as databases
from tests.data import test_shared_maps as maps
from tests.data.common_files import (
    ConsumesElsewhere,
    DrawnInConstructor,
    OneLogAndALibrary,
)
from tests.data.shared_maps import ClearsInItsBuild
from tests.data.test_files_of_all_blocks import run
from tests.ranks import moves
from tests.ranks import test_files_elsewhere as elsewhere


@pytest.mark.xfail(reason="the kernel does not say who has read a file", strict=False)
def test_another_program_may_read_the_log_of_a_job_that_loads_compiled_code(shared_cluster, tmp_path):
    def read_logs():
        assert [path.read_text() for path in found_under(shared_cluster.directory, "appended")]

    run(shared_cluster, tmp_path, OneLogAndALibrary, "", (3, *[read_logs] * 5))


@pytest.mark.xfail(reason="stamps would triple the cost of each large map", raises=AssertionError, strict=True)
def test_a_large_map_that_each_worker_has_filled_is_fetched_whole(shared_cluster, tmp_path):
    maps.test_a_map_is_fetched_whole(shared_cluster, tmp_path, "setup, large, filled", 2, ())


@pytest.mark.xfail(reason="nothing shows which files elsewhere a program opens", raises=AssertionError, strict=True)
def test_a_script_that_works_out_a_path_does_not_empty_what_programs_write_there(tmp_path):
    folder = elsewhere.with_script(tmp_path, "sh begin.sh {self.own.name}", ': > "$(cat where)/$1"')
    (folder / "where").write_text(f"{tmp_path}/out")
    assert isinstance(outcome := moves.moved(folder), str) or outcome == elsewhere.always(1)


@pytest.mark.xfail(reason="a build must find the files that it makes", raises=AssertionError, strict=False)
def test_a_program_does_not_find_a_removed_file_elsewhere_while_its_block_is_built_again(shared_cluster, tmp_path):
    run(shared_cluster, tmp_path, ConsumesElsewhere, "a program looks", (4,))


@pytest.mark.xfail(
    reason="a discarded build's file may be the only one of its kind", raises=AssertionError, strict=True
)
def test_a_file_whose_name_a_discarded_build_has_drawn_is_not_fetched(shared_cluster, tmp_path):
    files, _ = run(shared_cluster, tmp_path, DrawnInConstructor, "", ())
    assert len(files) == DrawnInConstructor.blocks


@pytest.mark.xfail(reason="how such a connection was set up is not known", raises=AssertionError, strict=True)
def test_a_database_with_a_drawn_name_and_a_factory_moves(shared_cluster, tmp_path):
    option = "factory=sqlite3.Connection"
    databases.test_a_move_starts_the_job_again_only_if_it_has_a_factory(shared_cluster, tmp_path, option, rollbacks=0)


@pytest.mark.xfail(reason="it looks as if each worker had filled the other's half", raises=AssertionError, strict=True)
def test_a_filled_map_that_the_blocks_clear_wholly_is_fetched_as_one_file(shared_cluster, tmp_path):
    files, _, _ = maps.run(shared_cluster, tmp_path, "filled, all cleared", 2, (), maps.ClearsItsCell)
    assert len(files) == 1


@pytest.mark.xfail(reason="a build's zeros look like cells that it has not written", raises=AssertionError, strict=True)
def test_a_filled_map_that_the_builds_clear_wholly_keeps_its_zeros(shared_cluster, tmp_path):
    files, _, _ = maps.run(shared_cluster, tmp_path, "filled, all cleared", 2, (), ClearsInItsBuild)
    assert all(any(not np.load(path)[:, block].any() for path in files) for block in range(maps.BLOCKS))
