"""Jobs that b21e84fa stopped end with the right files, though its private mode and its outside undo are gone."""

import os
import shutil
import signal
from pathlib import Path

import pytest

from ebbtide.protocol.api import ENDED
from tests.conftest import eventually
from tests.upgrade.installs import CURRENT, LAST_THAT_UNDID_OUTSIDE_FILES, Install, printed
from tests.upgrade.test_saved_ranks import CLUSTER, PATIENCE_S, SAVED

RANKS = 2


class Site:
    def __init__(self, folder, wheel, has_shared_folder):
        self.folder, self.end, self.install = folder, folder / "end", Install(folder / "install", wheel)
        (folder / "cluster.toml").write_text(CLUSTER + '[stores]\nshared = ""\n' * (not has_shared_folder))
        shutil.copytree(SAVED, folder / "case")

    def ebbtide(self, command, *words):
        self.install.ebbtide(command, "-C", self.folder / "cluster", *words, cwd=self.folder / "case")

    def submit(self, name, *others):
        """A class of `writers.py`, or else the program."""
        options = "--name", name, "--policy", "fixed", "--parsable"
        if name.islower():
            python = self.install.folder / "bin/python"
            self.ebbtide("run", *options, "-n", RANKS, "--", python, "writer.py", self.end, *others)
        else:
            self.ebbtide("submit", *options, f"writers.py:{name}", "--workers", RANKS, "-p", f"end={self.end}")

    def finish(self, client, name):
        """Returns the job's number of steps and its files."""
        job = client.wait(name, PATIENCE_S)
        assert job.state == "completed", (name, job.error)
        steps = int(printed(client, name)[-1]) if name.islower() else client.result(name)
        files = {path.name: path.read_text() for path in client.save_files(name, self.folder / f"files of {name}")}
        assert [lines(files[f"log-{rank}"]) for rank in range(RANKS)] == [list(range(steps))] * RANKS, name
        return steps, files


def lines(text):
    return sorted(map(int, text.split()))


def of_all_ranks(steps):
    return sorted(list(range(steps)) * RANKS)


def run_on(client, names, steps=3):
    def has_passed(name, iteration):
        job = client.job(name)
        assert job.state not in ENDED, (name, job.error)
        return job.state == "running" and job.iteration > iteration

    for name, reached in {name: client.job(name).iteration for name in names}.items():
        eventually(lambda name=name, reached=reached: has_passed(name, reached + steps), PATIENCE_S)


def crash(client, names):
    for name, before in {name: client.job(name).rollbacks for name in names}.items():
        workers = [task for task in client.seats(name) if (task.role, task.state) == ("worker", "member")]
        os.kill(workers[-1].pid, signal.SIGKILL)
        eventually(lambda name=name, before=before: client.job(name).rollbacks > before, PATIENCE_S)


def error_at_resume(client, name, **options):
    saved = client.job(name).saved
    client.resume(name, **options)
    job = client.wait(name, PATIENCE_S)
    assert job.state == "failed" and job.saved >= saved, name
    return job.error


@pytest.mark.parametrize("has_shared_folder", [True, False], ids=["shared folder", "none"])
def test_jobs_that_were_suspended_in_private_and_in_shared_mode_end_right(wheel_of, tmp_path, has_shared_folder):
    site = Site(tmp_path, wheel_of(LAST_THAT_UNDID_OUTSIDE_FILES), has_shared_folder)
    jobs = {"OwnFiles": [], "CommonLog": [], "own": [], "common": ["common"]}
    jobs |= {"ReadsAnother": []} if has_shared_folder else {}
    with site.install.up(tmp_path) as client:
        for name, others in jobs.items():
            site.submit(name, *others)
        run_on(client, jobs)
    site.install.take(wheel_of(CURRENT))
    with site.install.up(tmp_path) as client:
        for name in jobs:
            if not has_shared_folder:
                assert "--folders each" in error_at_resume(client, name)
                site.ebbtide("resume", name, "--folders", "each")
            elif name in ("CommonLog",):
                assert "--folders" in error_at_resume(client, name)
                site.ebbtide("resume", name, "--folders", "each")
            else:
                site.ebbtide("resume", name)
        run_on(client, jobs)
        crash(client, jobs)
        run_on(client, jobs)
        site.end.touch()
        for name in jobs:
            steps, files = site.finish(client, name)
            if "common" in name.lower():
                parts = (text for file, text in files.items() if file.startswith("common"))
                assert lines("".join(parts)) == of_all_ranks(steps), name


def test_programs_keep_a_directory_for_each_rank_when_the_upgrade_brings_a_shared_folder(wheel_of, tmp_path):
    site = Site(tmp_path, wheel_of(LAST_THAT_UNDID_OUTSIDE_FILES), has_shared_folder=False)
    with site.install.up(tmp_path) as client:
        site.submit("own")
        run_on(client, ["own"])
        overwrites = "sh", "-c", "echo $PMI_RANK > table"
        site.ebbtide("run", "--name", "queued", "--after", "own", "--parsable", "-n", RANKS, "--", *overwrites)
    (tmp_path / "cluster.toml").write_text(CLUSTER)
    site.install.take(wheel_of(CURRENT))
    with site.install.up(tmp_path) as client:
        assert "each had a directory of their own" in error_at_resume(client, "own")
        site.ebbtide("resume", "own", "--folders", "each")
        run_on(client, ["own"])
        site.end.touch()
        site.finish(client, "own")
        client.resume("queued")
        assert "both write 'table'" in client.wait("queued", PATIENCE_S).error


def test_a_job_whose_changes_to_an_outside_file_were_still_to_be_undone_stops_by_name(wheel_of, tmp_path):
    site = Site(tmp_path, wheel_of(LAST_THAT_UNDID_OUTSIDE_FILES), has_shared_folder=True)
    logs = {name: tmp_path / f"{name}.log" for name in ("suspended", "failed")}
    with site.install.up(tmp_path) as client:
        for name, log in logs.items():
            site.submit(name, log)
        run_on(client, logs)
        client.suspend("suspended")
        eventually(lambda: client.job("suspended").state == "suspended" and client.job("failed").saved, PATIENCE_S)
        (fails := Path(f"{site.end}.fail")).touch()
        assert client.wait("failed", PATIENCE_S).state == "failed"
    fails.unlink()
    site.install.take(wheel_of(CURRENT))
    before = {name: log.read_text() for name, log in logs.items()}
    with site.install.up(tmp_path) as client:
        for name, log in logs.items():
            assert str(log) in (error := error_at_resume(client, name)) and log.read_text() == before[name]
            assert ("still to be undone" in error) == (name == "failed"), error
        site.ebbtide("resume", "suspended", "--unsaved", logs["suspended"])
        run_on(client, ["suspended"])
        site.end.touch()
        steps, _ = site.finish(client, "suspended")
    assert lines(logs["suspended"].read_text()) == of_all_ranks(steps)
