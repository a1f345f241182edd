"""Files that every block's build opens under one name keep all that the blocks write, and the job stays elastic."""

import h5py
import pytest

from tests.conftest import eventually, found_under
from tests.data.common_files import (
    BLOCKS,
    ClosesTheFolderOfAll,
    CopiesTheBest,
    CountsElsewhere,
    DrawnDatabase,
    DrawnSettings,
    HasANamedPipe,
    LinksASymbolicLink,
    LocksItsDatabase,
    MapUnderItsOtherName,
    OnceInSteps,
    OneHdf5File,
    OneLog,
    OneLogAndAProgram,
    OneMap,
    OneWritesTheDatabase,
    OwnDatasets,
    ProgramWritesInConstructor,
    ReadsDrawnDatabase,
    RenamesToAUsedName,
    ShortensAList,
)
from tests.data.test_drawn_files import disturb


def run(cluster, folder, job_class, how, events):
    with cluster.client() as client:
        job = client.submit(job_class, {"until": str(folder / "until"), "how": how}, workers=2, policy="fixed").id
        try:
            disturb(client, job, events)
        finally:
            (folder / "until").touch()
        status = client.wait(job, 100)
        assert (status.state, status.rollbacks) == ("completed", 0), status.error
        names = sorted(f"{block}-{step}" for block in range(BLOCKS) for step in range(status.iteration))
        return client.save_files(job, folder / "fetched"), names


@pytest.mark.parametrize("how", ["emptied", "filled", "one writer"])
def test_each_block_finds_its_bytes_in_one_map(shared_cluster, tmp_path, how):
    files, _ = run(shared_cluster, tmp_path, OneMap, how, (3, 2, 0, 4, 3, 0, 1))
    assert {path.stat().st_size for path in files} == {8 * BLOCKS}


def test_a_suspension_repeats_no_step(shared_cluster, tmp_path):
    run(shared_cluster, tmp_path, CountsElsewhere, "", (0,))


def test_an_hdf5_file_from_once_keeps_its_datasets(shared_cluster, tmp_path):
    files, names = run(shared_cluster, tmp_path, OneHdf5File, "", (0, 3, 0))
    found = []
    for path in files:
        with h5py.File(path) as file:
            found += file
    assert sorted(found) == names


def test_a_log_that_once_opens_in_a_step_keeps_its_lines(shared_cluster, tmp_path):
    files, names = run(shared_cluster, tmp_path, OnceInSteps, "", (0, 3, 0))
    assert sorted(line for path in files for line in path.read_text().split()) == names


def test_another_program_may_read_a_log_that_a_block_misses(shared_cluster, tmp_path):
    def read_logs():
        assert [path.read_text() for path in found_under(shared_cluster.directory, "appended")]

    run(shared_cluster, tmp_path, OneLog, "", (3, *[read_logs] * 5))


def test_saving_a_connections_settings_is_no_reading_of_its_database(shared_cluster, tmp_path):
    run(shared_cluster, tmp_path, OneWritesTheDatabase, "", (3, 0, 1))


def test_a_job_starts_again_if_a_blocks_dataset_is_not_in_its_new_workers_file(shared_cluster, tmp_path):
    with shared_cluster.client() as client:
        job = client.submit(OwnDatasets, {"until": str(tmp_path / "until")}, workers=2, policy="fixed").id
        try:
            disturb(client, job, ())
            client.scale(job, 1)
            eventually(lambda: (now := client.job(job)).rollbacks or now.state == "failed", 100)
        finally:
            (tmp_path / "until").touch()
        status = client.wait(job, 100)
        assert (status.state, status.rollbacks) == ("completed", 1), status.error


def test_another_program_may_read_the_log_of_a_job_that_starts_programs(shared_cluster, tmp_path):
    def read_logs():
        assert [path.read_text() for path in found_under(shared_cluster.directory, "appended")]

    run(shared_cluster, tmp_path, OneLogAndAProgram, "", (3, *[read_logs] * 5))


def test_a_file_whose_name_each_build_draws_is_fetched_once(shared_cluster, tmp_path):
    files, _ = run(shared_cluster, tmp_path, DrawnSettings, "", (0,))
    assert len(files) == DrawnSettings.blocks


def test_a_database_whose_name_each_build_draws_does_not_start_the_job_again(shared_cluster, tmp_path):
    run(shared_cluster, tmp_path, DrawnDatabase, "", (3,))


@pytest.mark.parametrize("how", ["", "wal", "elsewhere"])
def test_a_block_finds_its_rows_in_a_database_whose_name_each_build_draws(shared_cluster, tmp_path, how):
    events = (3, 1, 2) if how == "elsewhere" else (3, 1, 0, 2)  # a resume may repeat a step, whose row stays there
    files, _ = run(shared_cluster, tmp_path, ReadsDrawnDatabase, how, events)
    assert len(files) == (0 if how == "elsewhere" else BLOCKS)


def test_what_a_program_writes_in_a_discarded_build_is_not_fetched(shared_cluster, tmp_path):
    files, _ = run(shared_cluster, tmp_path, ProgramWritesInConstructor, "", (4, 0))
    assert sorted(path.name for path in files) == [f"began-{block}" for block in range(BLOCKS)]


@pytest.mark.parametrize("block", [0, BLOCKS - 1])
def test_a_folder_keeps_the_mode_that_one_of_its_blocks_has_set(shared_cluster, tmp_path, block):
    run(shared_cluster, tmp_path, ClosesTheFolderOfAll, str(block), (1, 2, 0))


@pytest.mark.parametrize(
    "how", [WAL := "pragma journal_mode=wal", ALONE := "pragma locking_mode=exclusive", f"{ALONE}; {WAL}"]
)
def test_a_database_keeps_its_locks(shared_cluster, tmp_path, how):
    run(shared_cluster, tmp_path, LocksItsDatabase, how, (3, 0))


def test_a_map_stays_the_file_that_its_last_hard_link_names(shared_cluster, tmp_path):
    run(shared_cluster, tmp_path, MapUnderItsOtherName, "", (3, 0))


@pytest.mark.parametrize("place", ["working directory", "TMPDIR"])
def test_two_names_of_a_symbolic_link_stay_one_file(shared_cluster, tmp_path, place):
    run(shared_cluster, tmp_path, LinksASymbolicLink, place, (3, 0, 1))


def test_a_rebuilds_version_of_a_renamed_file_is_not_fetched(shared_cluster, tmp_path):
    cue = tmp_path / "rename"
    files, _ = run(shared_cluster, tmp_path, RenamesToAUsedName, str(cue), (1, 2, cue.touch, 1))
    assert sorted(path.name for path in files) == [f"second-{block}" for block in range(BLOCKS)]


@pytest.mark.parametrize(("rest", "events"), [("a", (1,)), ("", (1,)), ("", ())])
def test_a_file_that_one_block_has_shortened_stays_so(shared_cluster, tmp_path, rest, events):
    run(shared_cluster, tmp_path, ShortensAList, rest, events)
    assert (tmp_path / "fetched/list").read_text() == rest


@pytest.mark.parametrize("how", ["copy2", "move"])
def test_the_last_file_to_get_a_name_keeps_it_though_its_time_is_older(shared_cluster, tmp_path, how):
    run(shared_cluster, tmp_path, CopiesTheBest, how, ())
    assert (tmp_path / "fetched/best").read_text() == "0"


def test_a_rebuild_does_not_read_another_blocks_named_pipe(shared_cluster, tmp_path):
    run(shared_cluster, tmp_path, HasANamedPipe, "", (6, 1))
