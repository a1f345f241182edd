"""Jobs that 0.4.0 and 0.5.0 stopped repeat from setup, and end with the right answer and files."""

import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from ebbtide.client import RefusedError
from tests.conftest import copy_of
from tests.upgrade import habits
from tests.upgrade.test_named_cluster import only_copy
from tests.upgrade.test_stored_cluster import Stored, resume

ALONE = """
import sys, types, habits
job, block = getattr(habits, sys.argv[1])(), types.SimpleNamespace()
state = job.setup(block)
for block.iteration in range(habits.ITERATIONS):
    job.step(block, state)
"""


def files_in(folder):
    return {path.relative_to(folder): path.read_bytes() for path in folder.rglob("*") if path.is_file()}


def files_of_a_plain_process(name, folder):
    folder.mkdir()
    if getattr(habits, name).writes:
        environment = {"PYTHONPATH": str(Path(habits.__file__).parent)}
        subprocess.run([sys.executable, "-Bc", ALONE, name], cwd=folder, env=environment, check=True)
    return files_in(folder)


def assert_a_job_starts_from_one_only_if_states_are_enough(client, folder):
    def run_from(name, **options):
        job = client.submit(f"{copy_of(habits, folder)}:{name}", workers=1, from_job=name, **options)
        try:
            client.resume(job.id, new_arithmetic=True)  # it inherits the fingerprint of the host that made the fixture
        except RefusedError as refusal:  # this host computes alike, so it has started
            assert "has workers" in str(refusal)
        return client.wait(job.id, 120)

    for name in "ReadsBack", "CountsInAFile", "FailedReader", "LaggedMemo":
        with pytest.raises(RefusedError, match=r"an earlier release saved the job.*--variables new"):
            run_from(name)
    assert run_from("ReadsBack", variables="new").state == "completed"


@pytest.mark.parametrize("release", ["0.4.0", "0.5.0"])
def test_every_job_ends_with_the_right_answer_and_files(release, tmp_path):
    stored, repeated = Stored(release, "habits"), set()
    with only_copy(stored, tmp_path) as cluster, cluster.client() as client:
        assert_a_job_starts_from_one_only_if_states_are_enough(client, tmp_path)
        for first in range(0, len(habits.NAMES), 4):
            for name in (some := habits.NAMES[first : first + 4]):
                resume(client, name)
            for name in some:
                assert (job := client.wait(name, 120)).state == "completed", job.error
        assert {name: client.result(name) for name in stored.jobs} == {
            name: job["result"] for name, job in stored.jobs.items()
        }
        for name in habits.NAMES:
            if client.files(name):
                client.save_files(name, tmp_path / name)
            assert files_in(tmp_path / name) == files_of_a_plain_process(name, tmp_path / f"{name} alone"), name
            if any("it starts again, because an earlier release" in line.text for line in client.logs(name)):
                repeated.add(name)
    shutil.rmtree(cluster.directory)
    assert repeated == set(habits.NAMES)
