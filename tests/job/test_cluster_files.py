"""No pattern, folder or link ships a cluster's files, which hold its secrets."""

import shutil

import pytest

from ebbtide import JobError
from ebbtide.cluster import ClusterConfig
from ebbtide.cluster.cluster import configure
from ebbtide.job.loading.project import plan
from tests.job.test_shipping import JOB, write

OWN = {
    "cases/services/bus/service.json": '{"kind": "bus"}',
    "job.py": JOB,
    "cases/plate.json": "{}",
    "cases/client.json": '{"name": "Ada"}',
    "grid.zarr/.zarray": "{}",
}


def shipped(folder, *patterns):
    return {str(file.relative_to(folder)) for file in plan(f"{folder}/job.py:Solver", patterns).files}


@pytest.mark.parametrize("directory", [".ebbtide", "state", "cases/deep/state", "."])
def test_patterns_leave_out_a_clusters_files(tmp_path, directory):
    write(tmp_path, OWN)
    configure(ClusterConfig(str(cluster := tmp_path / directory)))
    (tmp_path / "cases/link.txt").symlink_to(cluster / "authority.json")
    shutil.copy(cluster / "client.json", tmp_path / "cases/production.json")
    assert shipped(tmp_path, ".", "*", "**/*", "**/*.json") == set(OWN)
    with pytest.raises(JobError, match="belongs to a cluster"):
        shipped(tmp_path, f"{directory}/authority.json")
