"""After any move or restore a block finds its files as it left them, or else the job starts again at a fixed size."""

import pytest

from tests.conftest import eventually
from tests.data import travelling


def disturb(client, habit, folder, actions=(2, "suspend", 1, 3)):
    """An action is a size, or a suspension."""

    def run_on():
        reached = eventually(lambda: (status := client.job(job)).state == "running" and status, 100).iteration
        eventually(lambda: (status := client.job(job)).iteration > reached + 2 or status.rollbacks, 100)

    job = client.submit(getattr(travelling, habit), {"until": str(folder / "until")}, workers=1, policy="fixed").id
    try:
        run_on()
        for action in actions:
            if action == "suspend":
                client.suspend(job)
                eventually(lambda: client.job(job).state == "suspended", 100)
                client.resume(job)
            else:
                client.wait_scaled(job, client.scale(job, action).key, 100)
            run_on()
    finally:
        (folder / "until").touch()
    status = client.wait(job, 100)
    assert status.state == "completed", status.error
    assert client.result(job) == [status.iteration] * 4
    return status


def undisturbed_files(client, habit, folder):
    status = disturb(client, habit, folder)
    assert not status.rollbacks, "".join(line.text for line in client.logs(status.id))
    return status.iteration, {path.name: path for path in client.save_files(status.id, folder / "files")}


def test_a_block_takes_all_its_output_along(client, tmp_path):
    steps, files = undisturbed_files(client, "LargeOutput", tmp_path)
    for block in range(4):
        for name in "abc":
            assert files.pop(f"{block}-{name}").read_bytes() == name.encode() * travelling.LARGE
    assert files.keys() == {f"{block}-{step:06}.snapshot" for block in range(4) for step in range(steps - 3, steps)}


@pytest.mark.parametrize("habit", ["InputOfOneName", "ProgramsInputOfOneName"])
def test_a_file_that_all_blocks_write_under_one_name_goes_with_each(client, tmp_path, habit):
    assert undisturbed_files(client, habit, tmp_path)[1].keys() == {"mesh.in"}


@pytest.mark.parametrize(
    ("habit", "writers"),
    [
        ("OneWritesWhatAllOpen", [3]),
        *((name, range(4)) for name in ("OneStreamForAll", "OneStreamFromSetup", "OneLogForAll")),
    ],
)
def test_a_file_that_all_blocks_hold_open_has_each_line_once(client, tmp_path, habit, writers):
    steps, files = undisturbed_files(client, habit, tmp_path)
    lines = [line for path in files.values() for line in path.read_text().splitlines()]
    assert sorted(lines) == sorted(f"{step},{block}" for step in range(steps) for block in writers)


@pytest.mark.parametrize("habit", ["CDescriptor", "CDescriptorToReadToo"])
def test_a_file_that_compiled_code_holds_open_goes_on(client, tmp_path, habit):
    steps, files = undisturbed_files(client, habit, tmp_path)
    assert {name: path.read_text() for name, path in files.items()} == {f"{n}.txt": "x\n" * steps for n in range(4)}


@pytest.mark.parametrize(
    "habit", ["ScratchOfOneName", "WrittenUnseen", "OneHdf5ForAll", "AddsToTheHdf5OfAll", "TablesFromTheBuild"]
)
def test_a_job_that_reads_nothing_that_it_misses_goes_on_moving(client, tmp_path, habit):
    undisturbed_files(client, habit, tmp_path)


@pytest.mark.parametrize(
    ("habit", "actions"),
    [
        ("ReadsTheLogOfAll", [2]),
        ("ReadsTheLogOfAll", [2, "suspend", 1, "suspend"]),
        ("ProgramReadsTheLogOfAll", [2]),
        ("OwnPartOfOneFile", [2, 1]),
        ("ReadsTheHdf5OfAll", [2]),
        ("SearchesTheHdf5OfAll", [2]),
        ("GrowsInTheHdf5OfAll", [2]),
        ("GrowsADatasetThatAllBuild", [2]),
        ("ScriptEmptiesLogElsewhere", [2]),
        ("ScriptEmptiesLogElsewhere", ["suspend"]),
        ("CDescriptorFromSetup", [2]),
        ("CDescriptorFromSetup", ["suspend"]),
    ],
)
def test_a_job_starts_again_if_a_block_needs_what_could_not_come_along(client, tmp_path, habit, actions):
    assert disturb(client, habit, tmp_path, actions).rollbacks == 1


@pytest.mark.parametrize("habit", ["ReadsTheLogOfAll", "ReadsTheHdf5OfAll"])
def test_blocks_that_are_restored_together_miss_nothing(client, tmp_path, habit):
    assert not disturb(client, habit, tmp_path, ["suspend"]).rollbacks
