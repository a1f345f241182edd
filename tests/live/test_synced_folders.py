"""What syncs have brought to a folder is no input of that job's repeat, or of the next job of its chain."""

import os

import pytest

from ebbtide.client import ClashError, RefusedError
from tests.conftest import eventually, run_command
from tests.job.test_shipping import write

PATIENCE_S = 120


@pytest.fixture(scope="module")
def client(shared_cluster):
    with shared_cluster.client() as connected:
        yield connected


@pytest.fixture
def case(tmp_path):
    write(case := tmp_path / "case", {"table": "head\n", "deck": "first\n", "old": "to go\n"})
    return case


def run_half(client, case, script, rest, **options):
    """Submits a job, and brings back what it has done before a gate. Returns the job, and the call that opens that."""
    command = ["sh", "-ec", f"{script}; echo ready; until [ -e {case.parent}/go ]; do sleep 0.1; done; {rest}"]
    job = client.run(command, 1, directory=case, **options).id
    eventually(lambda: any(line.text == "ready\n" for line in client.logs(job)), PATIENCE_S)
    client.suspend(job)
    eventually(lambda: client.job(job).state == "suspended", PATIENCE_S)
    assert not client.sync(job, case).failures
    return job, command, lambda: ((case.parent / "go").touch(), client.resume(job), client.wait(job, PATIENCE_S))


def test_a_repeat_is_the_same_job_unless_somebody_else_has_changed_a_file(client, case):
    script = "mkdir out; echo 1 > out/step; echo row >> table; echo second > deck; rm old; ln -s out latest"
    job, command, finish = run_half(client, case, script, "true", submission_id=case.parent.name)

    def repeat():
        return client.run(command, 1, directory=case, submission_id=case.parent.name).id

    assert repeat() == job
    finish(), client.sync(job, case)
    assert repeat() == job
    write(case, {"deck": "edited\n"})
    with pytest.raises(RefusedError, match="different job"):
        repeat()


def test_a_chained_job_starts_with_the_files_that_the_first_finally_leaves(client, case):
    script = "mkdir draft; echo coarse | tee part.1 > draft/a; echo 1 >> table; echo second > deck"
    rest = "rm -r part.1 draft; echo fine > part.2; echo 2 >> table; echo third > deck"
    first, _, finish = run_half(client, case, script, rest)
    command = ["sh", "-ec", "[ ! -e draft ]; cat part.* deck > answer; echo 3 >> table"]
    second = client.run(command, 1, directory=case, files_from=first).id
    finish()
    assert client.wait(second, PATIENCE_S).state == "completed"
    assert not client.sync(first, case).failures + client.sync(second, case).failures
    assert [(case / name).read_text() for name in ("answer", "table")] == ["fine\nthird\n", "head\n1\n2\n3\n"]


def test_a_fetch_by_pattern_finds_the_real_folder_and_names_a_clash(client, shared_cluster, case, monkeypatch):
    (link := case.with_name("a link")).symlink_to(case)
    monkeypatch.setenv("PWD", str(link)), monkeypatch.chdir(case)
    jobs = [client.run(["sh", "-c", "echo row >> table"], 1, name=f"{case.parent.name}-{n}").id for n in range(2)]
    for job in jobs:
        client.wait(job, PATIENCE_S)
    assert [place for _, place in client.fetch_folders(*jobs, folder=case)] == [case, case]
    write(case, {"table": "sorted\n"})
    with pytest.raises(ClashError, match="cannot be joined"):
        client.save_files(jobs[0], case)
    write(case, {"table": "sorted again\n"})
    run_command("result", "-C", shared_cluster.directory, jobs[1], "--files", ".", cwd=case, status=os.EX_IOERR)
