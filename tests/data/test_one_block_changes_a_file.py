"""One block changes a file that the others have used only in their builds or in `setup`."""

import os

import pytest

from tests.data import one_changes
from tests.data.common_files import BLOCKS
from tests.data.test_drawn_files import SUSPEND
from tests.data.test_files_of_all_blocks import run


def test_a_log_goes_with_the_only_block_that_writes_it(shared_cluster, tmp_path):
    files, names = run(shared_cluster, tmp_path, one_changes.OneAppends, "", (1, 3, SUSPEND, 1))
    assert [path.read_text().count("x") for path in files] == [len(names) // BLOCKS] * 2


def test_a_block_keeps_a_file_that_its_setup_has_found_made(shared_cluster, tmp_path):
    run(shared_cluster, tmp_path, one_changes.MakesItsMeshOnce, "", (4,))


@pytest.mark.parametrize("events", [(), (1,)])
def test_a_file_that_each_worker_has_set_up_stays_removed(shared_cluster, tmp_path, events):
    files, _ = run(shared_cluster, tmp_path, one_changes.OneRemoves, "", events)
    assert [path.name for path in files] == ["rewritten"]


def test_a_file_that_is_renamed_back_outlasts_its_removal(shared_cluster, tmp_path):
    cue = tmp_path / "away"
    files, _ = run(shared_cluster, tmp_path, one_changes.PutsBack, str(cue), (1, 2, cue.touch, BLOCKS, cue.unlink))
    assert sorted(os.path.relpath(path, tmp_path / "fetched") for path in files) == ["folder/mesh", "mesh"]


def test_a_block_that_returns_finds_its_file_though_each_build_writes_one(shared_cluster, tmp_path):
    run(shared_cluster, tmp_path, one_changes.WritesEarly, "", (4, 1))
    assert {(tmp_path / f"fetched/status-{block}").read_text() for block in range(BLOCKS)} == {"begun"}
