"""A folder that `--own` names is shipped, saved, rolled back and returned like the job's directory."""

import os
import signal

import pytest

from ebbtide.client import RefusedError
from ebbtide.client.submission import JobConfig, load_job_config, prepare
from ebbtide.job.api import JobError
from ebbtide.job.loading import whole_folder
from tests.conftest import eventually, run_command
from tests.corpus.sites import cluster_at
from tests.job.test_shipping import write

# Each step adds a line to a log and replaces a restart file. They go by three paths: real, linked and relative.
STEP = """
import os, time
from pathlib import Path
TOP = Path({top!r})

def step(number):
    assert (TOP / "disk/results/restart").read_text() == str(number)
    with open(TOP / "scratch/results/log", "a") as log:
        print(number, file=log)
    Path("../disk/results/new").write_text(str(number + 1))
    os.rename(TOP / "scratch/results/new", TOP / "disk/results/restart")
    (TOP / "disk/results/old").unlink(missing_ok=True)
    time.sleep(0.05)
    return (TOP / "scratch/results/stop").exists()
"""
PROGRAM = "import itertools, steps; any(map(steps.step, itertools.count()))"
JOB = """
import ebbtide, steps

class Solver(ebbtide.Job):
    blocks = 1

    def __init__(self):
        assert (steps.TOP / "scratch/results/restart").exists()
        (steps.TOP / "scratch/results/built").touch()

    def setup(self, block):
        return 0

    def step(self, block, state):
        return steps.step(block.iteration)
"""


@pytest.fixture(scope="module", params=["here", "docker"], ids=["namespaces", "plain"])
def site(request, tmp_path_factory):
    with cluster_at(request.param, tmp_path_factory.mktemp("site")) as (cluster, _):
        yield cluster


@pytest.mark.parametrize("kind", ["program", "python"])
@pytest.mark.story
def test_an_own_folder_comes_back_as_after_an_undisturbed_run(site, tmp_path, kind):
    write(tmp_path, {"case/steps.py": STEP.format(top=str(tmp_path)), "case/job.py": JOB})
    write(results := tmp_path / "disk/results", {"restart": "0", "log": "earlier\n", "old": ""})
    (tmp_path / "scratch").symlink_to(tmp_path / "disk")
    words = ["run", "-n", 1, "--", "python", "-c", PROGRAM] if kind == "program" else ["submit", "job.py:Solver"]
    options = "-C", site.directory, "--parsable", "--own", "../scratch/results"
    submitted = run_command(words[0], *options, *words[1:], cwd=tmp_path / "case")
    assert "not shipped" not in submitted.stderr
    job = submitted.stdout.strip()
    with site.client() as client:
        eventually(lambda: (now := client.job(job)).saved and now.iteration > now.saved, 120)
        assert sorted(os.listdir(results)) == ["log", "old", "restart"]
        os.kill(next(task.pid for task in client.seats(job) if task.role == "worker"), signal.SIGKILL)
        eventually(lambda: (now := client.job(job)).rollbacks and now.state == "running", 120)
        write(results, {"stop": ""})
        client.put(job, tmp_path / "scratch/results/stop")
        assert (ended := client.wait(job, 120)).state == "completed", ended.error
    run_command("result", "-C", site.directory, job, "--files", ".", cwd=tmp_path / "case")
    steps = int((results / "restart").read_text())
    assert steps and (results / "log").read_text().split() == ["earlier", *map(str, range(steps))]
    assert set(os.listdir(results)) - {"built", ".ebbtide-notes"} == {"log", "restart", "stop"}


def test_a_job_may_own_the_folder_that_holds_its_directory(shared_cluster, tmp_path):
    write(tmp_path, {"project/case/.ebbtideignore": "large", "project/case/large": "", "project/notes": "a\n"})
    script = f"echo b >> {tmp_path}/project/notes; mkdir ../made; echo c > ../made/c; echo d > d"
    options = "-C", shared_cluster.directory, "-n", 1, "--own", "..", "--own", ".", "--own", tmp_path / "project"
    run_command("run", *options, "--", "sh", "-c", script, cwd=tmp_path / "project/case")
    assert [(tmp_path / "project" / name).read_text() for name in ("notes", "made/c", "case/d")] == [
        "a\nb\n",
        "c\n",
        "d\n",
    ]
    files = whole_folder.plan_folder(tmp_path / "project/case", own=[tmp_path / "project"]).files
    assert tmp_path / "project/notes" in files and tmp_path / "project/case/large" not in files


def test_a_job_that_starts_from_another_must_own_the_same_folders(shared_cluster, tmp_path):
    steps = f"from pathlib import Path\nTOP = Path({str(tmp_path)!r})\nstep = lambda _: True"
    write(
        tmp_path,
        {"case/steps.py": steps, "case/job.py": JOB.replace("touch()", "exists()"), "scratch/results/restart": ""},
    )
    target, own = f"{tmp_path}/case/job.py:Solver", tmp_path / "scratch/results"
    with shared_cluster.client() as client:
        first = client.wait(client.submit(target, own=[own]).id, 120)
        assert first.spec.own == [str(own)]
        with pytest.raises(RefusedError, match="needs the same --own"):
            client.submit(target, from_job=first.id)
        assert client.wait(client.submit(target, own=own, from_job=first.id).id, 120).state == "completed"


@pytest.mark.parametrize(
    ("folder", "why"),
    [
        ("absent", "make it first"),
        ("file", "is not a folder"),
        ("", "not a path"),
        ("/", "each machine's system"),
        ("/usr/share", "each machine's system"),
        ("/dev/shm", "each machine's system"),
        ("CLUSTER", "belongs to a cluster"),
        ("CLUSTER/services", "belongs to a cluster"),
        ("large", "large goes with the job, whose files then come to over 1.0 GiB"),
    ],
)
def test_a_folder_that_cannot_be_owned_is_refused_by_name(shared_cluster, tmp_path, monkeypatch, folder, why):
    write(tmp_path, {"case/deck": "", "file": "", "large/sparse": ""})
    os.truncate(tmp_path / "large/sparse", 1 << 40)
    monkeypatch.chdir(tmp_path)
    own = [folder.replace("CLUSTER", str(shared_cluster.directory))]
    with pytest.raises(JobError, match=why):
        prepare(JobConfig(command=["true"], workers=1, directory="case", own=own))


def test_a_job_files_folders_are_relative_to_the_file(tmp_path):
    write(tmp_path, {"case/job.toml": 'command = ["true"]\nworkers = 1\nown = ["../out"]', "out/a": ""})
    assert prepare(load_job_config(f"{tmp_path}/case/job.toml")).spec.own == [str(tmp_path / "out")]
