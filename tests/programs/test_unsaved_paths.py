"""An unsaved path is the machine's by whatever path the job names it, so that jobs can share a lock there."""

import tempfile

import pytest

from ebbtide.client.submission import ConfigError, JobConfig, prepare
from tests.programs.test_run import PATIENCE_S


@pytest.fixture
def case(tmp_path):
    (tmp_path / "sweep/case").mkdir(parents=True)
    return tmp_path / "sweep/case"


@pytest.mark.parametrize(
    ("unsaved", "claiming"),
    [
        ("claim", "mkdir ../claim"),
        ("*.lock", "set -C; : > ../a.lock"),
        ("locks/a", "mkdir -p ../locks; mkdir ../locks/a"),
    ],
)
def test_only_one_job_wins_a_new_name_above_its_directory(shared_cluster, case, unsaved, claiming):
    config = JobConfig(command=["sh", "-ec", claiming], ranks=1, directory=str(case), unsaved=[f"{case}/../{unsaved}"])
    with shared_cluster.client() as client:
        states = [client.wait(client.submit_config(config).id, PATIENCE_S).state for _ in range(2)]
    assert states == ["completed", "failed"]


@pytest.mark.parametrize("name", ["case", "case/new.lock", "case/locks/*", "total"])
def test_an_unsaved_path_among_the_shipped_files_is_refused(case, name):
    (total := case.parent / "total").touch()
    options = {"directory": str(case), "include": [str(total)], "unsaved": [str(case.parent / name)]}
    with pytest.raises(ConfigError, match="cannot be unsaved, since it lies among the files that are shipped"):
        prepare(JobConfig(command=["true"], ranks=1, **options))


def test_a_folder_round_the_directory_and_a_link_out_of_it_may_be_unsaved(case, tmp_path):
    (case / "lock").symlink_to(tmp_path / "lock")
    prepare(JobConfig(command=["true"], ranks=1, directory=str(case), unsaved=[str(case.parent), str(case / "lock")]))


def test_a_file_that_the_user_has_staged_in_shared_memory_is_not_missed_in_silence(shared_cluster, case):
    with tempfile.NamedTemporaryFile(dir="/dev/shm") as staged, shared_cluster.client() as client:
        script = f"[ -e {staged.name} ] || [ -e {staged.name}.other ] || echo afresh"
        job = client.submit_config(JobConfig(command=["sh", "-c", script], ranks=1, directory=str(case))).id
        assert client.wait(job, PATIENCE_S).state == "completed"
        (failure,) = client.sync(job, case).failures
    assert "looked in vain" in failure and staged.name in failure
