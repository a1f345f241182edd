"""Saving and restoring a block's variables within one process: the reuse of a save, old formats and local numbers."""

import importlib
import json
import subprocess
import sys

import pytest

from tests.ranks import jobs, saving_cases


def seen_by(folder, function, *arguments):
    (temporary := folder / "tmp").mkdir()
    return json.loads(subprocess.check_output([sys.executable, saving_cases.__file__, temporary, function, *arguments]))


def test_a_change_after_a_save_is_in_the_next_save(tmp_path):
    seen = seen_by(tmp_path, "make_changes")
    assert {change for change, (before, _) in seen.items() if before != [True, True]} == set()
    assert {change for change, (_, (reused, _)) in seen.items() if reused} == {""}


@pytest.mark.parametrize("name", [kind.__name__ for kind in jobs.Right.__subclasses__()])
def test_a_save_that_is_used_again_equals_a_new_one(folder, name):
    assert all(right for _, right in seen_by(folder, "step_job", name, folder))


def test_variables_of_format_1_are_restored(tmp_path):
    assert seen_by(tmp_path, "restore_version_1") == [7, 15]


def test_a_call_that_a_block_has_kept_is_restored_as_this_versions_code(tmp_path):
    assert seen_by(tmp_path, "restore_kept_call") is True


def test_a_method_of_ebbtides_that_a_block_has_kept_is_restored_as_this_versions_code(tmp_path):
    assert seen_by(tmp_path, "restore_kept_method") is True


@pytest.mark.parametrize("module", ["calls", "fiber", "messages"])
def test_a_module_that_such_a_call_was_once_saved_under_can_be_imported(module):
    assert importlib.import_module(f"ebbtide.job.{module}").__name__.startswith("ebbtide.job.engine.")


@pytest.mark.parametrize("later_size", ["1404", "500"])
def test_a_number_that_happens_to_equal_the_process_id_or_a_descriptor_keeps_its_value(tmp_path, later_size):
    assert seen_by(tmp_path, "move_numbers", later_size) == [True] * 12


def test_a_drawn_number_that_equals_a_descriptor_stays_in_its_list(tmp_path):
    assert seen_by(tmp_path, "move_draws", "", "") == [[], []]


def test_a_descriptor_is_still_renewed_at_a_move_after_the_job_started_from_another(tmp_path):
    assert seen_by(tmp_path, "move_draws", "saved", "") == [[], []]
