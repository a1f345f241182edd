"""Known issues of `logs`, `check` and repeated submissions."""

import subprocess
import sys

import pytest

from ebbtide.client import RefusedError
from ebbtide.client.splicer import Splicer
from tests.conftest import run_command
from tests.control.test_logs import LINES, STDOUT, LogChunk, Printout
from tests.control.world import World
from tests.job.test_shipping import write
from tests.known_issues.shown import Shown, expect
from tests.upgrade.test_repeated_programs import send_as_before


@pytest.mark.xfail(strict=True, raises=Shown, reason="the controller keeps only the newest output")
def test_all_unsaved_output_can_be_read():
    world = World()
    job = world.core.jobs[world.start()]
    loud = [Printout(0, STDOUT, 1000 * n, line.encode(), world.now, 1, 1) for n, line in enumerate(LINES * 6)]
    job.log.printed(world.now, job.tasks.machines()[0], "", LogChunk(job.id, 1, "", 1 << 30, loud))
    (splicer := Splicer()).hold([line.printout for _, line in job.log.lines if line.rank is not None])
    read = [line.text for line in splicer.release(0, everything=True)]
    assert read[-1] == LINES[-1]
    expect(read == LINES * 6, read[0])


@pytest.mark.xfail(strict=True, raises=RefusedError, reason="links that lead out were followed then")
def test_a_program_with_a_link_that_was_submitted_before_bundles_had_real_paths_can_be_repeated(client, tmp_path):
    (tmp_path / "deck").touch()
    (case := tmp_path / "case").mkdir()
    (case / "latest").symlink_to("../deck")
    job, repeat = send_as_before(client, case, [case / "latest"], {})
    assert repeat() == job


@pytest.mark.xfail(strict=True, raises=Shown, reason="an ended job's unsaved lines are all that may explain its end")
def test_the_output_of_a_job_that_ends_unsaved_is_of_the_same_moment_as_its_files():
    (splicer := Splicer(never_repeats=True)).hold([Printout(0, STDOUT, 0, b"unsaved\n", 0, 1, 1)])
    expect(all(line.rank is None for line in splicer.release(0, everything=True)), "an unsaved line was passed on")


@pytest.fixture(scope="module")
def case(shared_cluster, tmp_path_factory):
    """A directory to which one run has brought its files back."""
    script = "echo first; sleep 0.5; cp out.log seen; rm -rf out; mkdir out; echo job > out/new"
    write(folder := tmp_path_factory.mktemp("case"), {"go.sh": script, ".ebbtideignore": "out/", "out/old": ""})
    line = f"{sys.executable} -m ebbtide run -C {shared_cluster.directory} -n 1 --name go sh go.sh > out.log"
    subprocess.run(line, shell=True, cwd=folder, stdin=subprocess.DEVNULL, check=True)
    return folder


@pytest.mark.xfail(strict=True, raises=Shown, reason="only the command writes to that file, and not the job")
def test_a_script_can_read_the_file_to_which_the_commands_output_goes(case):
    expect((case / "seen").read_text() == "first\n", "the script has read an empty file")


@pytest.mark.xfail(strict=True, raises=Shown, reason="the job had no such folder to remove")
def test_an_ignored_folder_that_the_script_makes_afresh_has_no_older_files(case):
    expect(not (case / "out/old").exists(), "an earlier run's file is among the new ones")


@pytest.mark.xfail(strict=True, raises=Shown, reason="such a link may be the user's choice of where to fetch to")
def test_a_fetch_changes_nothing_behind_a_link_to_a_folder(shared_cluster, case, tmp_path):
    write(tmp_path, {"base/new": "mine"})
    (tmp_path / "out").symlink_to("base")
    with shared_cluster.client() as client:
        client.save_files("go", tmp_path)
    expect((tmp_path / "base/new").read_text() == "mine", "the file behind the link was overwritten")


@pytest.mark.xfail(strict=True, raises=Shown, reason="nothing shows what a file in TMPDIR was made from")
def test_an_input_that_a_failed_job_has_unpacked_in_tmpdir_is_kept(shared_cluster, tmp_path):
    write(tmp_path, {"in.gz": "mesh", "go.sh": "mv in.gz $TMPDIR; cd $TMPDIR; cat in.gz in.gz > in; rm in.gz; exit 3"})
    run_command("run", "-C", shared_cluster.directory, "-n", 1, "sh", "go.sh", cwd=tmp_path, status=3)
    expect((tmp_path / "in.gz").exists(), "the only copy was removed")
