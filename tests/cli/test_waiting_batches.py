"""A submission freezes the script's text, and touches nothing else until the script starts."""

import os
import signal

import pytest

from ebbtide.cli.batch.script import Script
from tests.cli.scripts import desk_on


@pytest.fixture
def desk(shared_cluster, tmp_path, monkeypatch):
    yield from desk_on(shared_cluster, tmp_path, monkeypatch)


def test_a_batch_that_never_starts_changes_no_file(desk):
    desk.put("job.sh", f"#SBATCH -o energies\necho first; {desk.gate()}; echo second")
    first = desk.submit("job.sh")
    desk.wait_for("energies", "first")
    retry = desk.submit("-d", f"afternotok:{first}", "job.sh")
    desk.open()
    desk.wait(retry)
    assert desk.text("energies") == "first\nsecond\nebbtide: the script has ended with status 0\n"
    assert f"afternotok:{first}, which has ended with status 0" in desk.text("slurm-*.out")


def test_streams_and_the_folder_are_opened_when_the_script_starts(desk):
    for name in "stage/deck", "stage/logs/out":
        desk.put(name, "old")
    desk.put("prepare.sh", f"{desk.gate()}; mv stage old; mkdir -p stage/logs stage/new; echo new > stage/deck")
    desk.put("solve.sh", "#SBATCH -D stage -i deck -o logs/out -e new/err\ncat; touch solved")
    second = desk.submit("-d", f"afterok:{desk.submit('prepare.sh')}", "solve.sh")
    desk.open()
    desk.wait(second)
    assert (desk.text("stage/logs/out"), desk.text("old/logs/out")) == ("new\n", "old")
    assert (desk.case / "stage/solved").exists()


def test_a_file_that_cannot_be_opened_is_named_and_the_output_is_kept(desk):
    desk.put("out", "yesterday")
    desk.put("job.sh", "#SBATCH -i deck -o out\ncat")
    assert "there is no file" in desk.through("job.sh", status=2).stderr
    desk.put("first.sh", "true")
    late = desk.through("-d", f"afterok:{desk.submit('first.sh')}", "job.sh", status=127)
    assert "deck: No such file" in late.stderr and desk.text("out") == "yesterday"


def test_an_array_empties_its_common_output_once_and_no_output_of_a_task_that_never_starts(desk):
    for name in "common", "errors.2":
        desk.put(name, "yesterday\n")
    desk.put(
        "job.sh",
        f"#SBATCH -o common -e errors.%a\necho $SLURM_ARRAY_TASK_ID; [ $SLURM_ARRAY_TASK_ID = 0 ] || {desk.gate()}",
    )
    array = desk.submit("--array", "0-2%1", "job.sh")
    desk.wait_for("common", "1")
    os.kill(array, signal.SIGTERM)
    desk.wait(array)
    assert (desk.text("common"), desk.text("errors.2")) == ("0\n1\n", "yesterday\n")


def test_a_linked_script_runs_as_it_was_submitted_and_finds_both_its_folders(desk):
    text = 'echo 300 "$(dirname "$0")" "$(dirname "$(readlink -f "$0")")" > seen\ncp "$0" own'
    (desk.case / "job.sh").symlink_to(common := desk.put("common/job.sh", text))
    desk.put("first.sh", desk.gate())
    second = desk.submit("-d", f"afterok:{desk.submit('first.sh')}", "job.sh")
    common.write_text(text.replace("300", "350"))
    desk.open()
    desk.wait(second)
    assert (desk.text("seen"), desk.text("own")) == (f"300 {desk.case} {common.parent}\n", text)
    assert not list(desk.case.rglob(".ebbtide-copy*"))


def test_in_a_closed_folder_the_script_itself_runs_only_while_it_is_unchanged(tmp_path):
    (path := tmp_path / "job.sh").write_text("echo 300")
    (tmp_path / ".ebbtide-copy-1").touch()  # even root can then make no copy there
    script = Script.read(path)
    with script.laid_out("1") as first:
        assert first.path == path and not first.is_spoilt()
        path.write_text("echo 350")
        assert first.is_spoilt()
    with script.laid_out("1") as second:
        assert second.path.read_text() == "echo 300"
    assert not second.path.exists()
