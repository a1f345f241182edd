"""What a sync, or the writer of a job's output, still gets wrong."""

import os
import subprocess
import sys
from unittest.mock import patch

import pytest

from ebbtide.cli import writer
from ebbtide.client.sync.writing import Writing
from tests.cli.test_writer import COMMAND, DYING, LINES
from tests.job.test_shipping import write
from tests.known_issues.shown import Shown, expect
from tests.programs.runs import Crash, Run


@pytest.mark.xfail(strict=True, raises=Shown, reason="journal/bugs/returned-file-is-torn-or-early.md")
def test_a_marker_waits_for_a_result_that_has_changed_here_too(tmp_path):
    write(case := tmp_path.resolve() / "user/case", {"result": "yesterday"})
    (run := Run(case)).rank.write("result", b"today"), run.rank.write("DONE", b"")
    write(case, {"result": "another run's"})
    assert run.save("save").waiting[0] == b"result"
    expect(not (case / "DONE").exists(), "the marker has come before its result")


@pytest.mark.xfail(strict=True, raises=Shown, reason="journal/bugs/inherited-repository-replaces-the-users.md")
def test_a_repository_that_a_job_inherits_does_not_replace_the_users(tmp_path):
    write(case := tmp_path.resolve() / "user/case", {"input": ""})
    (first := Run(case)).rank.mkdir(".git")
    first.rank.write(".git/HEAD", b"the first job's"), first.save()
    second = Run(case, after=first)
    write(case, {".git/HEAD": "the user's"})  # as for any repository, the bundle does not have it
    second.start(first).complete()
    expect((case / ".git/HEAD").read_text() == "the user's", "the user's branch has been replaced")


@pytest.mark.xfail(strict=True, raises=Shown, reason="journal/bugs/returned-file-is-torn-or-early.md")
def test_a_folder_that_the_job_has_filled_and_then_renamed_appears_whole(tmp_path):
    write(case := tmp_path.resolve() / "user/case", {"mesh": ""})
    (run := Run(case)).rank.mkdir("draft"), run.rank.write("draft/result", b"1"), run.rank.rename("draft", "out")
    run.save()
    with patch.object(Writing, "run", side_effect=Crash), pytest.raises(Crash):
        run.bring("save")
    expect(not (case / "out").exists(), "the folder has come before its file")


@pytest.mark.xfail(strict=True, raises=Shown, reason="journal/bugs/delivered-files-are-not-on-the-disk.md")
def test_a_writer_that_is_killed_doubles_nothing_in_a_pipe(tmp_path):
    (dying := tmp_path / "dying.py").write_text(DYING.format(writer=writer.__file__, line=b"two\n", count=4))
    variables, printed = os.environ | {"XDG_STATE_HOME": str(tmp_path)}, ""
    for script in dying, "":
        done = subprocess.run([sys.executable, "-c", COMMAND, script], capture_output=True, text=True, env=variables)
        printed += done.stdout
    assert set(printed.split()) == set(LINES.split())
    expect(printed == LINES, "a line has come twice")
